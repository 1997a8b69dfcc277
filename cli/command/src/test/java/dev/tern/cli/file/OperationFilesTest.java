package dev.tern.cli.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class OperationFilesTest {
  private static final JsonNode PORT =
      Json.MAPPER.readTree(
          """
      [{"op": "put", "kind": "port", "tenant": "a", "name": "007", "ofport": 10, "enabled": false}]""");

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kind: port\ntenant: a\nname: 007\nofport: 010\nenabled: no",
        "\ufeff---\r\n# note\r\n- kind: Ports\r\n  tenant: a\r\n  name: '007'\r\n  ofport: '10'\r\n  enabled: False\r\n---\r\n",
        "tenant: a\nresources:\n- {kind: port, name: 007, ofport: 10, enabled: off}",
        "x-vm: &vm {kind: port, tenant: a, enabled: true}\nresources:\n- <<: *vm\n  name: 007\n  ofport: 10\n  enabled: false",
        "{\n\t\"ops\": [\n\t\t{\"op\":\"put\",\"kind\":\"port\",\t\"tenant\":\"a\",\"name\":\"00\\u0037\",\"ofport\":10.0,\"enabled\":false},\n\t]\n}",
        "{\"items\": [{\"kind\": \"port\", \"tenant\": \"a\", \"name\": \"007\", \"ofport\": 10, \"enabled\": false}], \"next\": \"007\"}"
      })
  void readsEveryShape(String text) throws IOException {
    assertThat(json(read(text.getBytes(UTF_8)))).isEqualTo(PORT);
  }

  @Test
  void readsUtf16AndNamesOtherEncodings() throws IOException {
    assertThat(
            json(
                read(
                    "{kind: port, tenant: a, name: 007, ofport: 10, enabled: no}"
                        .getBytes(UTF_16))))
        .isEqualTo(PORT);
    assertThatThrownBy(() -> read("name: caf\u00e9s".getBytes(ISO_8859_1)))
        .hasMessageContaining("save it as UTF-8");
  }

  @Test
  void aBlankListOrNoteIsHarmlessAndAnExportMayBeEmpty() throws IOException {
    assertThat(
            read("kind: security_group\nrules:\nlabels:\ndescription: a // b".getBytes(UTF_8))
                .ops())
        .hasSize(1);
    assertThat(read("items: []".getBytes(UTF_8)).ops()).isEmpty();
  }

  @Test
  void aBlankListAdmitsNobodyAndOnlyAWrittenNullResetsIt() throws IOException {
    String file =
        """
        - kind: external_network
          name: closed
          tenants:
          #  - bank
        - {kind: external_network, name: open, tenants: null}
        """;
    assertThat(read(file.getBytes(UTF_8)).ops())
        .extracting(op -> op.get("tenants").toString())
        .containsExactly("[]", "null");
  }

  @Test
  void aDotThatMayPartThousandsIsRefused() {
    String file = "{kind: port, tenant: t, name: p, limits: {egress_kbps: 500.000}}";
    assertThatThrownBy(() -> read(file.getBytes(UTF_8))).hasMessageContaining("500 or 500000");
  }

  @Test
  void whatAnOperationAvoidsHasTheTypeOfItsKind() throws IOException {
    String file =
        """
        - {kind: port, tenant: t, name: p, avoid: [3]}
        - {kind: router, tenant: t, name: r, avoid: [203.0.113.9]}
        """;
    assertThat(read(file.getBytes(UTF_8)).ops().toString())
        .contains("\"avoid\":[3]", "\"avoid\":[\"203.0.113.9\"]");
  }

  @Test
  void typesAValueByItsField() throws IOException {
    assertThat(
            read("""
    - {kind: switch, name: no, datapath_id: 0000000000000010}
    - {kind: tenant, name: t, quota: {security_groups: 2}}
    - {kind: port, tenant: t, name: p, switch: ~, security_groups: [2]}
    """
                    .getBytes(UTF_8))
                .ops()
                .toString())
        .contains(
            "\"name\":\"no\"",
            "\"0000000000000010\"",
            "\"switch\":null",
            "{\"security_groups\":2}",
            "[\"2\"]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      kind: network;name: a;kind: network;name: b | in.yaml:3: "kind" was given already on line 1
      kind: port;  name: a                        | in.yaml:2: not valid YAML or JSON
      tenant: a;resource:;- {kind: port}          | in.yaml:2: expected 'kind' and 'name', or a list under 'resources'; did you mean "resources"?
      tenat: a;resources: []                      | in.yaml:1: "tenat" is not known here; did you mean "tenant"?
      kind: security_group;rules:;- remote_cidr: | in.yaml:3: rules.remote_cidr has no value
            {kind: security_group, add_rules: [{port_min: null}]} | in.yaml:1: add_rules.port_min has no value
            kind: port;filtered:;name: a                | in.yaml:2: filtered has no value
            kind: tenant;quota:;  ports:                | in.yaml:3: quota.ports has no value
            kind:\u00a0port;name: a                     | in.yaml:1: this line has a no-break space
            kind: port;\u00a0\u00a0name: a               | in.yaml:2: this line has a no-break space
            kind: port;enabled: no // for now           | in.yaml:2: '//' and '/*' start no comment
            // web;{"kind": "port"}                     | in.yaml:1: '//' and '/*' start no comment
            {"kind": "port", // web;"name": "a"}        | in.yaml:1: '//' and '/*' start no comment
            // web;{;  "items": [];}                    | in.yaml:1: '//' and '/*' start no comment
          - just text                                 | in.yaml:1: expected a resource
      &loop [*loop]                               | an alias refers to itself
      `# nothing`                                 | found no resources in
      """)
  void namesTheLineAndTheCause(String lines, String expected) {
    assertThatThrownBy(() -> read(lines.replace(';', '\n').getBytes(UTF_8)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "Null", "NULL", "~", "", "''", "' '", "!!null a", "[a]", "{}"})
  void aTenantForAWholeListMustBeAName(String value) {
    String file = "tenant: " + value + "\nresources: [{kind: network, name: n}]";
    assertThatThrownBy(() -> read(file.getBytes(UTF_8)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("in.yaml:1: ");
  }

  @Test
  void onlyQuotesMakeNullAName() throws IOException {
    String list = "\nresources: [{kind: network, name: n}, {kind: network, tenant: ~, name: ~}]";
    assertThat(read(("tenant: 'null'" + list).getBytes(UTF_8)).ops())
        .extracting(OperationFiles::identity)
        .containsExactly(List.of("network", "null", "n"), List.of("network", "", ""));
  }

  @Test
  void refusesTwoDescriptionsOfOneResource() throws IOException {
    String first = "- {kind: port, tenant: a, name: p, switch: hv-0}\n";
    String second = "- {kind: ports, tenant: a, name: p, switch: hv-1}\n";
    assertThatThrownBy(() -> read((first + second).getBytes(UTF_8)))
        .hasMessageMatching(".*in.yaml:2: \"p\" is described differently at .*in.yaml:1; .*");
    for (String meant :
        List.of(first, second.replace("{", "{op: put, "), second.replace("a,", "b,"))) {
      assertThat(read((first + meant).getBytes(UTF_8)).ops()).hasSize(2);
    }
  }

  @Test
  void placesAProblemAtItsFieldInTheRightFile() throws IOException {
    Files.writeString(dir.resolve("1.yml"), "kind: tenant\nname: a");
    Files.writeString(
        dir.resolve("2.yaml"),
        "kind: security_group\nname: g\nrules:\n- direction: egress\n- direction: ingress\n  protocol: tpc");
    Files.writeString(dir.resolve("notes.txt"), "not: [yaml");
    OperationFiles manifest = OperationFiles.read(List.of(dir), "a");
    assertThat(manifest.ops()).extracting(op -> op.has("tenant")).containsExactly(false, true);
    assertThat(manifest.sourceOf(manifest.ops().get(1), "rules[1].protocol").place())
        .endsWith("2.yaml:6");
    assertThat(manifest.sourceOf(manifest.ops().get(1), "rules[1].port_min").place())
        .endsWith("2.yaml:5");
  }

  @Test
  void aFileThatOnlyPatchesAResourceDoesNotDeleteIt() throws IOException {
    OperationFiles manifest =
        read("- {kind: tenant, name: a}\n- {op: patch, kind: tenant, name: b}".getBytes(UTF_8));
    assertThatThrownBy(manifest::deletions)
        .hasMessageContaining("in.yaml:2: only what a file puts");
  }

  @Test
  void anyCharacterThatJsonMayHoldIsReadAnywhereInALongFile() throws IOException {
    for (String pad : List.of("", " ")) {
      String text = pad + "\uD83D\uDE00".repeat(40_000) + "\u007f\u0085\u009f\uFFFE";
      String file = "{\"kind\": \"tenant\", \"name\": \"a\", \"description\": \"" + text + "\"}";
      assertThat(json(read(file.getBytes(UTF_8))).at("/0/description").asString()).isEqualTo(text);
    }
  }

  @Test
  void twoSpellingsOfANameAreOneResource() {
    String file =
        "- {kind: tenant, name: caf\u00e9}\n- {kind: tenant, name: cafe\u0301, locked: true}";
    assertThatThrownBy(() -> read(file.getBytes(UTF_8)))
        .hasMessageContaining("is described differently");
  }

  @Test
  void aPatchBetweenTwoDescriptionsHidesNeither() {
    String file =
        "- {kind: tenant, name: a}\n- {op: patch, kind: tenant, name: a}\n- {kind: tenant, name: a, locked: true}";
    assertThatThrownBy(() -> read(file.getBytes(UTF_8)))
        .hasMessageContaining("described differently at");
  }

  @Test
  void aRepeatedMergeKeyIsRefusedLikeAnyOther() throws IOException {
    String anchors = "x-a: &a {kind: tenant}\nx-b: &b {name: t}\nresources:\n";
    assertThatThrownBy(() -> read((anchors + "- <<: *a\n  <<: *b").getBytes(UTF_8)))
        .hasMessageContaining("in.yaml:5: '<<' was given already");
    assertThat(read((anchors + "- <<: [*a, *b]\n- {<<: *a, name: u}").getBytes(UTF_8)).ops())
        .hasSize(2);
  }

  private OperationFiles read(byte[] bytes) throws IOException {
    return OperationFiles.read(List.of(Files.write(dir.resolve("in.yaml"), bytes)), null);
  }

  private static JsonNode json(OperationFiles manifest) {
    return Json.MAPPER.readTree(manifest.ops().toString());
  }
}
