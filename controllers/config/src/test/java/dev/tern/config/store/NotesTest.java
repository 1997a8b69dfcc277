package dev.tern.config.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Caller.Token;
import dev.tern.config.command.Command;
import dev.tern.config.field.Labels;
import dev.tern.config.field.Limits;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Access.Role;
import dev.tern.model.Kind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Labels, descriptions and locks; edits of a group's rules; and what a put leaves alone. */
class NotesTest {
  private final Driver driver = Driver.withTenants();

  private Token token(Role role, String name) {
    Token token = Token.of(role + name);
    driver.apply(new Command.GrantToken(role, name, token, 0, 0));
    return token;
  }

  private String labels(String resource) {
    return driver.get(resource).path("labels").toString();
  }

  @Test
  void aPatchMergesLabelsAndAPutReplacesThem() {
    driver.accept("put port acme/p {subnet: 'web', labels: {b: '2', a: '1'}, description: 'x'}");
    driver.accept("patch port acme/p {labels: {a: null, c: '3'}}");
    driver.accept("patch subnet acme/web {cidr: '10.5.0.0/24', labels: {d: ''}}");
    driver.reload();
    assertThat(labels("port acme/p")).isEqualTo("{\"b\":\"2\",\"c\":\"3\"}");
    assertThat(labels("subnet acme/web")).isEqualTo("{\"d\":\"\"}");
    assertThat(driver.field("port acme/p", "description")).isEqualTo("x");
    driver.accept("put port acme/p {subnet: 'web', labels: {}}");
    assertThat(driver.get("port acme/p").propertyNames()).doesNotContain("labels", "description");
  }

  @Test
  void labelsEndWithTheirResourceAndARefusalOrDryRunLeavesThem() {
    driver.accept("put network acme/n {labels: {a: '1'}}");
    Catalog before = driver.catalog();
    byte[] image = driver.image();
    String many =
        IntStream.range(0, Limits.LABELS)
            .mapToObj(i -> "k" + i + ": 'v'")
            .collect(Collectors.joining(","));
    driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body("delete network acme/n")));
    assertThat(
            driver.refuse(
                "patch network acme/net {labels: {a: '1'}}",
                "patch network acme/n {labels: {" + many + "}}"))
        .startsWith("413 ops[1]");
    assertThat(driver.image()).isEqualTo(image);
    driver.accept("delete network acme/n", "put network acme/n");
    assertThat(labels("network acme/n")).isEmpty();
    assertThat(driver.machine.store().noteTable.freeze().get()).isEmpty();
    assertThat(before.labels(before.find(new ResourceName(Kind.NETWORK, "acme", "n"))))
        .matches(Labels.selector("a=1"));
  }

  @Test
  void aTenantCanNeitherEnableNorDeleteALockedPort() {
    Token acme = token(Role.TENANT, "acme");
    driver.accept("put port acme/p {subnet: 'web', enabled: false, locked: true}");
    for (String op :
        List.of(
            "delete port acme/p",
            "put port acme/p {subnet: 'web'}",
            "patch port acme/p {enabled: true}",
            "patch port acme/p {enabled: null}",
            "patch port acme/p {locked: false}",
            "patch port acme/p {locked: null}",
            "put port acme/q {subnet: 'web', locked: true}")) {
      assertThat(Driver.refused(driver.send(acme, null, op))).startsWith("403");
    }
    Driver.accepted(driver.send(acme, null, "put port acme/p {subnet: 'web', enabled: false}"));
    Driver.accepted(driver.send(acme, null, "patch port acme/p {locked: true, description: 'x'}"));
    assertThat(driver.field("port acme/p", "locked")).isEqualTo("true");
    driver.accept("patch port acme/p {locked: false}");
    Driver.accepted(driver.send(acme, null, "delete port acme/p"));
  }

  @Test
  void aTenantCanNeitherSetNorShedItsPortsInstance() {
    Token acme = token(Role.TENANT, "acme");
    driver.accept("put port acme/p {subnet: 'web'}");
    String ids = "patch port acme/p {instance_id: 'vm-1', project_id: 'acme'}";
    Driver.accepted(driver.send(token(Role.COMPUTE, "nova"), null, ids));
    for (String field : List.of("instance_id: 'other'", "project_id: null")) {
      assertThat(Driver.refused(driver.send(acme, null, "patch port acme/p {" + field + "}")))
          .startsWith("403");
    }
    Driver.accepted(driver.send(acme, null, "put port acme/p {subnet: 'web', hostname: 'a'}"));
    assertThat(driver.field("port acme/p", "instance_id")).isEqualTo("vm-1");
  }

  @Test
  void aComputeServiceOnlyBindsPorts() {
    Token nova = token(Role.COMPUTE, "nova");
    driver.accept("put port acme/p {subnet: 'web'}");
    driver.reload();
    Driver.accepted(driver.send(nova, null, "patch port acme/p {switch: 'hv-1', iface_id: 'vm'}"));
    assertThat(driver.lastGroup.callers()).map(Access::who).containsExactly("compute:nova");
    for (String op :
        List.of(
            "delete port acme/p",
            "put port acme/p {subnet: 'web'}",
            "patch port acme/p {enabled: true}",
            "patch port acme/p {locked: false}",
            "patch switch hv-1")) {
      assertThat(Driver.refused(driver.send(nova, null, op))).startsWith("403");
    }
  }

  @Test
  void aPutThatLeavesOutTheSwitchKeepsThePortBound() {
    driver.accept("put port acme/p {subnet: 'web', switch: 'hv-1'}");
    driver.accept("put port acme/p {subnet: 'web'}");
    assertThat(driver.field("port acme/p", "switch")).isEqualTo("hv-1");
    driver.accept("put port acme/p {subnet: 'web', switch: null}");
    assertThat(driver.field("port acme/p", "switch")).isEmpty();
  }

  @Test
  void oneRuleIsAddedOrRemovedInAnySpelling() {
    String ssh = "{direction: 'ingress', protocol: 'tcp', port_min: 22, remote_group: 'g'}";
    driver.accept("put security_group acme/g {rules: [{direction: 'egress'}]}");
    driver.accept("patch security_group acme/g {add_rules: [" + ssh + ", {direction: 'egress'}]}");
    driver.accept("patch security_group acme/g {add_rules: [" + ssh.replace("min", "max") + "]}");
    assertThat(driver.get("security_group acme/g").get("rules")).hasSize(2);
    driver.accept("patch security_group acme/g {remove_rules: [" + ssh + "]}");
    assertThat(driver.get("security_group acme/g").get("rules").toString())
        .isEqualTo("[{\"direction\":\"egress\"}]");
    assertThat(driver.refuse("patch security_group acme/g {remove_rules: [" + ssh + "]}"))
        .endsWith("remove_rules[0]: the group has no such rule");
    assertThat(driver.refuse("put security_group acme/g {add_rules: []}"))
        .endsWith("only in a patch");
  }

  private static String[] labelled(int from, int count) {
    String labels =
        IntStream.range(0, 32)
            .mapToObj(k -> "k%02d: '%s'".formatted(k, "v".repeat(29)))
            .collect(Collectors.joining(","));
    return IntStream.range(from, from + count)
        .mapToObj(i -> "put port acme/p" + i + " {subnet: 'web', labels: {" + labels + "}}")
        .toArray(String[]::new);
  }

  @Test
  void aTenantsNotesAreBoundedTogether() {
    Driver full = Driver.withTenants();
    int fit =
        Limits.NOTES_PER_TENANT / (Limits.LABELS_LENGTH + Limits.LABELS * Limits.MORE_PER_LABEL);
    full.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    full.accept(labelled(0, fit / 2));
    full.accept(labelled(fit / 2, fit - fit / 2));
    for (Driver member : List.of(full.copy(), full)) {
      assertThat(member.refuse(labelled(fit, 1))).startsWith("413").contains("tenant acme");
      member.accept("patch network bolt/net {labels: {a: 'b'}}");
      member.accept("delete port acme/p0", labelled(fit, 1)[0]);
      member.accept("patch port acme/p1 {labels: null}");
      member.accept(labelled(0, 1));
    }
  }

  @Test
  void anImageHasThemInSeveralBlocks() {
    Driver many = Driver.withTenants();
    many.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    many.accept(
        IntStream.rangeClosed(0, Notes.PER_BLOCK)
            .mapToObj(i -> "put port acme/p" + i + " {subnet: 'web', description: 'd" + i + "'}")
            .toArray(String[]::new));
    assertThat(Notes.of(many.machine.store()).capture()).hasSize(2);
    Driver loaded = many.copy();
    assertThat(loaded.image()).isEqualTo(many.image());
    assertThat(loaded.field("port acme/p" + Notes.PER_BLOCK, "description"))
        .isEqualTo("d" + Notes.PER_BLOCK);
  }
}
