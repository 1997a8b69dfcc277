package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.change.RevertPlan;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Rewind;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Json;
import dev.tern.node.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Earlier states, and the changes that bring them back. */
class RevertPlanTest {
  private static final Caller.Token ACME = Caller.Token.of("secret");
  private static final String[] NOT_RESTORED =
      "revision quota share locked limits ofport migrating_to migrated_from earlier_sources gateway_switch down_members public6"
          .split(" ");

  private Driver driver = Driver.withWayOut();
  private final TreeMap<Long, List<Former>> formers = new TreeMap<>();
  private long start;
  private int earlierKey;

  @BeforeEach
  void furnish() {
    driver.apply(new Command.IssueToken("acme", ACME));
    driver.accept(
        "patch port acme/vm {labels: {app: 'shop'}}",
        "put floating_ip acme/f {external_network: 'public', ip: '203.0.113.9', port: 'vm'}");
    start = driver.machine.position().group();
  }

  private Result apply(Command command) {
    Result result = driver.apply(command);
    Group group = driver.lastGroup;
    if (group != null) {
      formers.put(
          group.position().group(),
          group.formers().stream()
              .map(it -> Former.read(ArrayBuf.of(Wire.toBytes(it::write)), it.owner()))
              .toList());
    }
    return result;
  }

  private void change(Caller caller, String... ops) {
    var change = new Change(OperationParser.change(Driver.body(ops)), null);
    Driver.accepted(apply(new Command.Submit(caller, change)));
  }

  private void change(String... ops) {
    change(Caller.OPERATOR, ops);
  }

  private void undo(Rewind rewind, long group, int owner) {
    since(rewind, group, owner).forEach(rewind::undo);
  }

  private Stream<Former> since(Rewind rewind, long group, int owner) {
    return formers
        .subMap(group, false, rewind.now().position().group(), true)
        .reversed()
        .values()
        .stream()
        .flatMap(some -> some.reversed().stream())
        .filter(former -> former.owner() == owner);
  }

  private Rewind rewind(long group, String tenant) {
    var rewind = new Rewind(driver.catalog());
    undo(rewind, group, Resource.SYSTEM_TENANT);
    rewind
        .heirsCalled(tenant, null)
        .forEach(heir -> since(rewind, group, heir).forEach(rewind::note));
    undo(rewind, group, rewind.tenantCalled(tenant));
    return rewind;
  }

  private RevertPlan plan(Caller caller, Rewind rewind, long group, String tenant, boolean keep) {
    Catalog then = rewind.catalog(group, rewind.tenantCalled(tenant));
    Resource old = then.find(ResourceName.ofTenant(tenant));
    earlierKey = old.key();
    return new RevertPlan(rewind, then, old, driver.machine.accessOf(caller), keep);
  }

  private Command.Revert command(Caller caller, String tenant, RevertPlan plan, String key) {
    return new Command.Revert(
        new Reverting(tenant, earlierKey, 7, driver.catalog().stampOf(tenant)),
        new Command.Submit(caller, new Change(plan.ops(), key)));
  }

  private Command.Revert revert(Caller caller, boolean keep, String key) {
    return command(caller, "acme", plan(caller, rewind(start, "acme"), start, "acme", keep), key);
  }

  private Result revert(Caller caller) {
    driver.settle();
    return apply(revert(caller, false, null));
  }

  private static Map<ResourceName, JsonNode> shown(
      Catalog catalog, String name, String... without) {
    Resource tenant = catalog.find(ResourceName.ofTenant(name));
    Stream<Resource> all =
        name.isEmpty()
            ? Stream.of(Kind.SWITCH, Kind.TENANT, Kind.EXTERNAL_NETWORK)
                .flatMap(kind -> catalog.all(Resource.SYSTEM_TENANT, kind))
            : tenant == null ? Stream.empty() : catalog.resourcesOf(tenant.key()).stream();
    Map<ResourceName, JsonNode> shown = new HashMap<>();
    all.map(each -> catalog.view(Access.OPERATOR, each))
        .forEach(
            view ->
                shown.put(
                    view.id(),
                    ((ObjectNode) Json.MAPPER.readTree(view.toJson())).remove(List.of(without))));
    return shown;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyEarlierStateIsRecalledAndComesBack(long seed) {
    driver = new Driver();
    var changes = new DenseChanges(seed);
    var random = new SplittableRandom(seed);
    List<Catalog> states = new ArrayList<>();
    int reverted = 0;
    for (int step = 0; step < 2500; step++) {
      apply(new Command.Submit(Caller.OPERATOR, new Change(changes.next(), null)));
      driver.settle();
      states.add(driver.catalog());
      Catalog real = states.get(Math.max(0, states.size() - 1 - random.nextInt(40)));
      long group = real.position().group();
      String name = "tenant" + random.nextInt(2);
      Resource tenant = real.find(ResourceName.ofTenant(name));
      if (step % 3 != 0 || tenant == null) {
        continue;
      }
      Rewind rewind = rewind(group, name);
      var leap = new Rewind(driver.catalog());
      Rewind.between(real, driver.catalog(), leap::undo);
      var older = new Rewind(states.get((states.lastIndexOf(real) + states.size()) / 2));
      var inTwo = new Rewind(driver.catalog());
      for (int owner : List.of(Resource.SYSTEM_TENANT, tenant.key())) {
        undo(older, group, owner);
        undo(inTwo, older.now().position().group(), owner);
      }
      inTwo.undo(older.undone());
      for (Rewind each : List.of(rewind, leap, inTwo)) {
        assertThat(shown(each.catalog(group, tenant.key()), name)).isEqualTo(shown(real, name));
        assertThat(shown(each.catalog(group, 0), "")).isEqualTo(shown(real, ""));
      }
      try {
        RevertPlan plan = plan(Caller.OPERATOR, rewind, group, name, false);
        assertThat(plan(Caller.OPERATOR, inTwo, group, name, false).ops()).isEqualTo(plan.ops());
        Command.Revert command = command(Caller.OPERATOR, name, plan, null);
        JsonNode listed = Json.MAPPER.readTree(command.submit().change().toJson()).get("ops");
        Driver replaying = driver.copy();
        if (apply(command) instanceof Result.Refused(Problem problem)) {

          assertThat(problem.detail())
              .containsPattern("is taken by|its quota|external_network|port .* still refers to it");
          continue;
        }
        replaying.machine.replay(List.of(new Change(OperationParser.operations(listed), null)));
        assertThat(shown(replaying.catalog(), name)).isEqualTo(shown(driver.catalog(), name));
        if (plan.shortfalls().isEmpty()) {
          assertThat(shown(driver.catalog(), name, NOT_RESTORED))
              .isEqualTo(shown(real, name, NOT_RESTORED));
          reverted++;
        }
      } catch (Refusal refusal) {
        assertThat(refusal).hasMessageContaining("another has its name");
      }
    }
    assertThat(reverted).isGreaterThan(100);
  }

  @Test
  void aDeletedTenantReturnsWithItsAddressesAndItsExternalNetwork() {
    driver.accept("patch external_network public {tenants: ['bolt', 'acme']}");
    start = driver.machine.position().group();
    var before = shown(driver.catalog(), "acme", "revision");
    var other = shown(driver.catalog(), "bolt");
    change("delete tenant acme {cascade: true}");

    Driver.accepted(revert(Caller.OPERATOR));

    assertThat(shown(driver.catalog(), "acme", "revision")).isEqualTo(before);
    assertThat(shown(driver.catalog(), "bolt")).isEqualTo(other);
    assertThat(driver.machine.accessOf(ACME)).isNull();
    assertThat(Driver.accepted(revert(Caller.OPERATOR)).effective()).isFalse();
  }

  @Test
  void anAddressThatHasPassedOnIsTheCauseOfARefusal() {
    change("delete floating_ip acme/f");
    driver.settle();
    change("put floating_ip bolt/mine {external_network: 'public', ip: '203.0.113.9'}");

    assertThat(Driver.refused(revert(Caller.OPERATOR)))
        .endsWith("203.0.113.9 is taken by floating_ip bolt/mine");
    assertThat(Driver.refused(revert(ACME))).endsWith("203.0.113.9 is taken by another tenant");
  }

  @Test
  void anOfportThatHasPassedOnIsNone() {
    String ofport = driver.field("port acme/vm", "ofport");
    change("delete tenant acme {cascade: true}");
    change("put port bolt/new {subnet: 'web', switch: 'hv-2', ofport: " + ofport + "}");

    Driver.accepted(revert(Caller.OPERATOR));

    assertThat(driver.field("port acme/vm", "switch")).isEqualTo("hv-2");
    assertThat(driver.field("port bolt/new", "ofport")).isEqualTo(ofport);
  }

  @ParameterizedTest
  @ValueSource(strings = {"by its token", "by an operator", "after its deletion"})
  void noLockLimitOrQuotaIsLifted(String how) {
    change(
        "patch port acme/vm {locked: true, enabled: false, limits: {egress_kbps: 80}, labels: null}",
        "put port acme/later {subnet: 'web', locked: true}",
        "patch tenant acme {quota: {ports: 2}}");
    if (how.contains("deletion")) {
      change("delete tenant acme {cascade: true}");
    }

    Driver.accepted(revert(how.contains("token") ? ACME : Caller.OPERATOR));

    assertThat(driver.get("port acme/vm").toString())
        .contains("\"locked\":true", "\"enabled\":false", "\"egress_kbps\":80", "shop");
    assertThat(driver.get("tenant acme").at("/quota/ports").asInt()).isEqualTo(2);
    assertThat(shown(driver.catalog(), "acme").keySet().toString().contains("later"))
        .isEqualTo(!how.contains("deletion"));
  }

  @ParameterizedTest
  @CsvSource({
    "tenant acme {cascade: true},tenant acme {cascade: true}",
    "tenant acme {cascade: true},port acme/vm",
    "port acme/vm,port acme/vm"
  })
  void norIsOneOnWhatWasPutBackAndDeletedAgain(String first, String second) {
    change("delete floating_ip acme/f");
    start = driver.machine.position().group();
    change("delete " + first);
    Driver.accepted(revert(Caller.OPERATOR));
    change(
        "patch port acme/vm {locked: true, enabled: false, limits: {egress_kbps: 80}}",
        "patch tenant acme {quota: {ports: 2}}");
    change("delete " + second);

    Driver.accepted(revert(Caller.OPERATOR));

    assertThat(driver.get("port acme/vm").toString())
        .contains("\"locked\":true", "\"enabled\":false", "\"egress_kbps\":80");
    assertThat(driver.get("tenant acme").at("/quota/ports").asInt()).isEqualTo(2);
  }

  @Test
  void aQuotaRefusesWhatNoLongerFits() {
    change(ACME, "delete floating_ip acme/f", "delete port acme/vm");
    change("patch tenant acme {quota: {ports: 0}}");
    assertThat(Driver.refused(revert(ACME))).endsWith("its quota is 0");
  }

  @Test
  void aTenantGetsAPortBackWhereItWasLastAndMovesNone() {
    String id = driver.field("port acme/vm", "iface_id");
    change("patch port acme/vm {switch: 'hv-1'}");
    Driver.accepted(revert(ACME));
    change(ACME, "delete floating_ip acme/f", "delete port acme/vm");

    Driver.accepted(revert(ACME));

    assertThat(driver.field("port acme/vm", "iface_id")).isEqualTo(id);
    assertThat(driver.field("port acme/vm", "switch")).isEqualTo("hv-1");
    Driver.accepted(apply(revert(Caller.OPERATOR, true, null)));
    assertThat(driver.field("port acme/vm", "switch")).isEqualTo("hv-1");
    Driver.accepted(revert(Caller.OPERATOR));
    assertThat(driver.field("port acme/vm", "switch")).isEqualTo("hv-2");
  }

  @Test
  void aMigrationThatHasBegunSinceGoesOn() {
    change("patch port acme/vm {migrating_to: 'hv-1', labels: null}");
    Driver.accepted(revert(Caller.OPERATOR));
    assertThat(driver.get("port acme/vm").toString()).contains("shop", "\"migrating_to\":\"hv-1\"");
  }

  @Test
  void aTenantBindsNoPortThatAnOperatorDeleted() {
    change("delete floating_ip acme/f", "delete port acme/vm");
    Driver.accepted(revert(ACME));
    assertThat(driver.get("port acme/vm").has("switch")).isFalse();
  }

  @Test
  void norDoesItShedLimitsByGoingBackToAnInterfacesEarlierPort() {
    String id = driver.field("port acme/vm", "iface_id");
    change(ACME, "delete floating_ip acme/f", "delete port acme/vm");
    change(
        "put port acme/slow {subnet: 'web', switch: 'hv-2', limits: {egress_kbps: 8}, iface_id: '%s'}"
            .formatted(id));
    change(ACME, "delete port acme/slow");

    Driver.accepted(revert(ACME));

    assertThat(driver.field("port acme/vm", "iface_id")).isNotEqualTo(id);
  }

  @Test
  void aTenantThatWasPutBackCanBePutBackAgain() {
    var before = shown(driver.catalog(), "acme", "revision");
    for (int round = 0; round < 2; round++) {
      change("delete tenant acme {cascade: true}");
      Driver.accepted(revert(Caller.OPERATOR));
      change("put network acme/mistake", "delete floating_ip acme/f");
      Driver.accepted(revert(Caller.OPERATOR));
      assertThat(shown(driver.catalog(), "acme", "revision")).isEqualTo(before);
    }
  }

  @Test
  void aLaterTenantOfTheNameLosesNothing() {
    change("delete tenant acme {cascade: true}", "put tenant acme", "put network acme/own");
    assertThatThrownBy(() -> revert(Caller.OPERATOR)).hasMessageContaining("another has its name");
  }

  @Test
  void aDeletionThatWasSkippedMayHideALock() {
    Catalog before = driver.catalog();
    change("patch port acme/vm {locked: true}");
    change("delete tenant acme {cascade: true}");
    var leap = new Rewind(driver.catalog());
    Rewind.between(before, driver.catalog(), leap::undo);

    assertThatThrownBy(() -> plan(Caller.OPERATOR, leap, start, "acme", false))
        .hasMessageContaining("ask another");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch port acme/vm {locked: true}",
        "put network acme/more",
        "delete floating_ip acme/f",
        "patch tenant acme {quota: {ports: 1}}"
      })
  void aChangeAfterThePlanLeavesTheKeyForAnotherPlan(String between) {
    change("patch port acme/vm {labels: null}");
    Rewind first = rewind(start, "acme");
    Command.Revert overtaken = revert(ACME, false, "key");
    change(between);
    assertThat(Driver.refused(apply(overtaken))).startsWith("503");

    var second = new Rewind(driver.catalog());
    undo(second, first.now().position().group(), Resource.SYSTEM_TENANT);
    undo(second, first.now().position().group(), driver.key("tenant acme"));
    second.undo(first.undone());
    RevertPlan plan = plan(ACME, second, start, "acme", false);
    assertThat(plan.ops()).isEqualTo(revert(ACME, false, "key").submit().change().ops());
    Command.Revert again = command(ACME, "acme", plan, "key");
    change("put network bolt/elsewhere");
    Result saved = Driver.accepted(apply(again));

    change("put network acme/since");
    assertThat(apply(revert(ACME, false, "key"))).isEqualTo(saved);
    assertThat(driver.get("network acme/since")).isNotNull();
  }
}
