package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.WayBack;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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
  private Reverts reverts = new Reverts(driver);
  private long start;

  @BeforeEach
  void furnish() {
    driver.apply(new Command.IssueToken("acme", ACME));
    driver.accept(
        "patch port acme/vm {labels: {app: 'shop'}}",
        "put floating_ip acme/f {external_network: 'public', ip: '203.0.113.9', port: 'vm'}");
    start = driver.machine.position().group();
  }

  private Result apply(Command command) {
    return reverts.apply(command);
  }

  private void change(Caller caller, String... ops) {
    var change = new Change(OperationParser.change(Driver.body(ops)), null);
    Driver.accepted(apply(new Command.Submit(caller, change)));
  }

  private void change(String... ops) {
    change(Caller.OPERATOR, ops);
  }

  private Command.Revert revert(Caller caller, boolean keep, String key) {
    return reverts.plan(caller, reverts.wayTo(start, "acme"), "acme", keep, key);
  }

  private Result revert(Caller caller) {
    driver.settle();
    try {
      return apply(revert(caller, false, null));
    } catch (Refusal refusal) {
      return new Result.Refused(refusal.problem());
    }
  }

  /** Saves it, and gives the names of what it has not restored. */
  private List<String> notRestoredBy(Caller caller) {
    return Driver.accepted(revert(caller)).notRestored().stream()
        .map(each -> each.target().name())
        .toList();
  }

  private void beginHere() {
    start = driver.machine.position().group();
  }

  private void whileAway(Runnable changes) {
    Catalog before = driver.catalog();
    changes.run();
    reverts.past.leap(before, driver.catalog());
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
    reverts = new Reverts(driver);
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
      var leap = new RecordedPast();
      leap.leap(real, driver.catalog());
      Catalog halfway = states.get((states.lastIndexOf(real) + states.size()) / 2);
      for (String whose : List.of(name, "")) {
        var older = new WayBack(reverts.past, halfway, group, whose, null);
        for (WayBack each :
            List.of(
                reverts.wayTo(group, whose),
                new WayBack(leap, driver.catalog(), group, whose, null),
                new WayBack(reverts.past, driver.catalog(), group, whose, older.kept()))) {
          assertThat(shown(each.then(), whose)).isEqualTo(shown(real, whose));
        }
      }
      try {
        Command.Revert command =
            reverts.plan(Caller.OPERATOR, reverts.wayTo(group, name), name, false, null);
        var older = new WayBack(reverts.past, halfway, group, name, null);
        var _ = older.guests();
        var inTwo = new WayBack(reverts.past, driver.catalog(), group, name, older.kept());
        assertThat(reverts.plan(Caller.OPERATOR, inTwo, name, false, null)).isEqualTo(command);
        JsonNode listed = Json.MAPPER.readTree(command.submit().change().toJson()).get("ops");
        Driver replaying = driver.copy();
        Driver.accepted(apply(command));
        replaying.machine.replay(List.of(new Change(OperationParser.operations(listed), null)));
        assertThat(shown(replaying.catalog(), name)).isEqualTo(shown(driver.catalog(), name));
        if (command.reverting().notRestored().isEmpty()) {
          assertThat(shown(driver.catalog(), name, NOT_RESTORED))
              .isEqualTo(shown(real, name, NOT_RESTORED));
          reverted++;
        }
      } catch (Refusal refusal) {
        assertThat(refusal)
            .message()
            .containsPattern("another has its name|is taken by|its quota|external_network");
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
  void soIsAPoolThatNoLongerHasItsRoutersAddress() {
    change("delete tenant acme {cascade: true}", "delete tenant bolt {cascade: true}");
    change("patch external_network public {pool: '203.0.113.8/29'}");

    assertThat(Driver.refused(revert(Caller.OPERATOR))).contains("router acme/edge", "pool");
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
    assertThat(Driver.refused(revert(Caller.OPERATOR))).contains("another has its name");
  }

  @Test
  void aDeletionThatWasSkippedMayHideALock() {
    whileAway(
        () -> {
          change("patch port acme/vm {locked: true}");
          change("delete tenant acme {cascade: true}");
        });
    assertThat(Driver.refused(revert(Caller.OPERATOR))).startsWith("410");
  }

  @ParameterizedTest
  @ValueSource(strings = {"port acme/vm", "tenant acme {cascade: true}"})
  void soMayWhatCameAndWentWhileAMemberWasAway(String what) {
    change("delete floating_ip acme/f");
    beginHere();
    Caller caller = what.startsWith("port") ? ACME : Caller.OPERATOR;
    change(caller, "delete " + what);
    whileAway(
        () -> {
          Driver.accepted(revert(Caller.OPERATOR));
          change("patch port acme/vm {locked: true, enabled: false}");
          change("delete " + what);
        });
    assertThat(Driver.refused(revert(caller))).startsWith("410");
  }

  @Test
  void aLeapBeforeTheDeletionHidesNothing() {
    whileAway(() -> change("patch port acme/vm {locked: true}"));
    change("delete tenant acme {cascade: true}");
    assertThat(notRestoredBy(Caller.OPERATOR)).containsExactly("vm");
  }

  @Test
  void aTenantThatWasPutBackUnseenIsNotCalledAStranger() {
    change("delete tenant acme {cascade: true}");
    whileAway(() -> Driver.accepted(revert(Caller.OPERATOR)));
    change("put network acme/mistake");
    assertThat(Driver.refused(revert(Caller.OPERATOR))).startsWith("410");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norAreTwoThatCameOfOne(boolean related) {
    change("delete tenant acme {cascade: true}");
    if (related) {
      Driver.accepted(revert(Caller.OPERATOR));
    } else {
      change("put tenant acme");
    }
    change("put network acme/own");
    long between = driver.machine.position().group();
    change("delete tenant acme {cascade: true}");
    Driver.accepted(revert(Caller.OPERATOR));
    start = between;

    if (related) {
      Driver.accepted(revert(Caller.OPERATOR));
    } else {
      assertThat(Driver.refused(revert(Caller.OPERATOR))).contains("another has its name");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNamesakeLiftsNoLockOrLimit(boolean deletedAgain) {
    String id = driver.field("port acme/vm", "iface_id");
    change("delete floating_ip acme/f", "delete port acme/vm");
    Driver.accepted(revert(Caller.OPERATOR));
    change("patch port acme/vm {locked: true, enabled: false, limits: {egress_kbps: 80}}");
    change("delete floating_ip acme/f", "delete port acme/vm");
    change(ACME, "put port acme/vm {subnet: 'web'}");
    if (deletedAgain) {
      change(ACME, "delete port acme/vm");
    }

    assertThat(notRestoredBy(Caller.OPERATOR)).containsExactly("vm");

    assertThat(driver.get("port acme/vm").toString())
        .contains(id, "\"locked\":true", "\"enabled\":false", "\"egress_kbps\":80");
    change("patch port acme/vm {locked: false, limits: null}");
    assertThat(notRestoredBy(Caller.OPERATOR)).isEmpty();
  }

  @Test
  void aGuestKeepsTheLimitsThatItHadUnderAnotherName() {
    String id = driver.field("port acme/vm", "iface_id");
    change("delete floating_ip acme/f", "delete port acme/vm");
    change(
        "put port acme/slow {subnet: 'web', limits: {egress_kbps: 8}, iface_id: '%s'}"
            .formatted(id));

    assertThat(notRestoredBy(Caller.OPERATOR)).containsExactly("vm");

    assertThat(driver.get("port acme/vm").toString()).contains(id, "\"egress_kbps\":8");
  }

  @Test
  void aTenantsOwnNamesakeGivesWayToItsGuest() {
    var before = shown(driver.catalog(), "acme", "revision", "ofport");
    change(ACME, "delete floating_ip acme/f", "delete port acme/vm");
    change(ACME, "put port acme/vm {subnet: 'web'}");

    assertThat(notRestoredBy(ACME)).isEmpty();

    assertThat(shown(driver.catalog(), "acme", "revision", "ofport")).isEqualTo(before);
  }

  @Test
  void aTenantTakesNoInterfaceThatHasBeenAnothers() {
    String id = driver.field("port acme/vm", "iface_id");
    change(ACME, "delete floating_ip acme/f", "delete port acme/vm");
    change("put port bolt/next {subnet: 'web', switch: 'hv-2', iface_id: '%s'}".formatted(id));
    change("delete port bolt/next");

    assertThat(notRestoredBy(ACME)).containsExactly("vm");

    assertThat(driver.get("port acme/vm").has("switch")).isFalse();
  }

  @Test
  void norDoesAnOperatorsRevert() {
    String id = driver.field("port acme/vm", "iface_id");
    change("delete floating_ip acme/f", "delete port acme/vm");
    change("put port bolt/next {subnet: 'web', locked: true, iface_id: '%s'}".formatted(id));
    assertThat(Driver.refused(revert(Caller.OPERATOR))).endsWith("is taken by port bolt/next");
    change("delete port bolt/next");

    assertThat(notRestoredBy(Caller.OPERATOR)).containsExactly("vm");

    assertThat(driver.get("port acme/vm").toString()).doesNotContain(id, "switch");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTenantIsNotReadmittedWhereAnOperatorHasChosenOthers(boolean beforeItsDeletion) {
    change("delete tenant bolt {cascade: true}", "put tenant next");
    change("patch external_network public {tenants: ['acme']}");
    beginHere();
    change("delete floating_ip acme/f", "patch router acme/edge {external_network: null}");
    String handOver = "patch external_network public {tenants: ['next']}";
    String deletion = "delete tenant acme {cascade: true}";
    change(beforeItsDeletion ? handOver : deletion);
    change(beforeItsDeletion ? deletion : handOver);

    assertThat(Driver.refused(revert(Caller.OPERATOR))).contains("is not among the tenants");
  }

  @Test
  void twoThatWereDeletedTogetherAreBothReadmitted() {
    change("patch external_network public {tenants: ['acme', 'bolt']}");
    beginHere();
    change("delete tenant acme {cascade: true}", "delete tenant bolt {cascade: true}");
    driver.settle();
    Driver.accepted(
        apply(reverts.plan(Caller.OPERATOR, reverts.wayTo(start, "bolt"), "bolt", false, null)));

    assertThat(notRestoredBy(Caller.OPERATOR)).isEmpty();

    assertThat(driver.get("external_network public").get("tenants")).hasSize(2);
  }

  @Test
  void aLockedPortStaysInItsSubnetAndGroups() {
    change("delete floating_ip acme/f");
    beginHere();
    change(
        "put network acme/jail",
        "put subnet acme/jail {network: 'jail', cidr: '10.9.0.0/24'}",
        "put security_group acme/none",
        "patch port acme/vm {locked: true, subnet: 'jail', security_groups: ['none'], labels: null}");

    assertThat(notRestoredBy(Caller.OPERATOR)).contains("vm", "jail", "none");

    assertThat(driver.get("port acme/vm").toString()).contains("jail", "10.9.0.", "none", "shop");
  }

  @Test
  void anOfportThatPassesOnWhileThePlanIsMadeLosesNoPort() {
    String ofport = driver.field("port acme/vm", "ofport");
    change("delete floating_ip acme/f", "delete port acme/vm");
    driver.settle();
    WayBack early = reverts.wayTo(start, "acme");
    Command.Revert tried = revert(Caller.OPERATOR, false, "key");
    change("put port bolt/new {subnet: 'web', switch: 'hv-2', ofport: " + ofport + "}");

    assertThat(Driver.refused(apply(tried))).startsWith("503");
    Result saved = apply(reverts.plan(Caller.OPERATOR, early, "acme", false, "key"));

    assertThat(Driver.accepted(saved).notRestored()).isEmpty();
    assertThat(driver.field("port acme/vm", "switch")).isEqualTo("hv-2");
  }

  @Test
  void aGuestGetsNoEarlierInstancesMetadata() {
    change("patch port acme/vm {instance_id: 'first', project_id: 'one'}");
    beginHere();
    change("patch port acme/vm {instance_id: 'second', project_id: 'two', labels: null}");

    assertThat(notRestoredBy(Caller.OPERATOR)).containsExactly("vm");

    assertThat(driver.get("port acme/vm").toString()).contains("second", "two", "shop");
  }

  @Test
  void aKeptPlacementIsWhereTheGuestWasLast() {
    change("delete tenant acme {cascade: true}");
    Driver.accepted(revert(Caller.OPERATOR));
    change("patch port acme/vm {switch: 'hv-1'}");
    change("delete tenant acme {cascade: true}");
    driver.settle();

    Driver.accepted(apply(revert(Caller.OPERATOR, true, null)));

    assertThat(driver.field("port acme/vm", "switch")).isEqualTo("hv-1");
  }

  @Test
  void aLockedPortKeepsWhatItNeedsAndTheRestComesBack() {
    change("put port acme/db {subnet: 'web', ip: '10.0.0.99'}");
    beginHere();
    change(
        "delete floating_ip acme/f",
        "delete port acme/db",
        "put security_group acme/open",
        "put network acme/new",
        "put subnet acme/sub {network: 'new', cidr: '10.1.0.0/24'}",
        "put port acme/rogue {subnet: 'sub', security_groups: ['open'], locked: true}");
    driver.settle();
    change("put port acme/thief {subnet: 'web', ip: '10.0.0.99', locked: true}");

    assertThat(notRestoredBy(Caller.OPERATOR))
        .containsExactlyInAnyOrder("rogue", "open", "sub", "new", "thief", "db");

    assertThat(driver.field("floating_ip acme/f", "port")).isEqualTo("vm");
  }

  @ParameterizedTest
  @ValueSource(strings = {"label", "mtu", "made anew", "mac"})
  void aProviderNetworkBlocksNoRevert(String since) {
    change(
        "put external_network rack {cidr: '198.18.0.0/24', switches: ['hv-1']}",
        "put network acme/lab {external_network: 'rack'}",
        "put subnet acme/lab {network: 'lab', cidr: '198.18.0.0/24'}",
        "put port acme/db {subnet: 'lab', switch: 'hv-2'}",
        "put port acme/odd {subnet: 'lab', mac: '0c:00:00:00:00:01'}");
    beginHere();
    String ip = driver.field("port acme/db", "ip");
    change(ACME, "delete port acme/db");
    switch (since) {
      case "label" -> change(ACME, "patch network acme/lab {labels: {team: 'db'}}");
      case "mtu" -> change("patch external_network rack {mtu: 1400}");
      case "mac" -> change(ACME, "delete port acme/odd");
      default -> change(ACME, "delete network acme/lab", "put network acme/lab");
    }

    assertThat(notRestoredBy(since.equals("made anew") ? Caller.OPERATOR : ACME))
        .isEqualTo(since.equals("mac") ? List.of("odd") : List.of());

    assertThat(driver.field("port acme/db", "ip")).isEqualTo(ip);
    assertThat(driver.field("network acme/lab", "external_network")).isEqualTo("rack");
  }

  @Test
  void aFloatingIpGoesBackToAPortWithNoWayOut() {
    change("patch subnet acme/web {router: null}");
    beginHere();
    change("patch floating_ip acme/f {port: null}");

    assertThat(notRestoredBy(ACME)).isEmpty();

    assertThat(driver.field("floating_ip acme/f", "port")).isEqualTo("vm");
  }

  @Test
  void aRetryNamesWhatTheFirstTryDidNotRestore() {
    change("patch port acme/vm {locked: true}");
    Result.Accepted first = Driver.accepted(apply(revert(ACME, false, "key")));
    change("patch port acme/vm {locked: false}");
    driver.reload();

    assertThat(first.notRestored()).hasSize(1);
    assertThat(apply(revert(ACME, false, "key"))).isEqualTo(first);
  }

  @Test
  void whatCameAndWentTakesNoMemory() {
    change(ACME, "delete floating_ip acme/f", "delete port acme/vm");
    for (int i = 0; i < 2000; i++) {
      change("put port acme/job-" + i + " {subnet: 'web', switch: 'hv-1', labels: {a: 'b'}}");
      change(ACME, "delete port acme/job-" + i);
      driver.settle();
    }

    assertThat(notRestoredBy(ACME)).isEmpty();

    assertThat(reverts.past.mostHeld).isBetween(1000L, 20_000L);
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
    WayBack first = reverts.wayTo(start, "acme");
    Command.Revert overtaken = reverts.plan(ACME, first, "acme", false, "key");
    change(between);
    assertThat(Driver.refused(apply(overtaken))).startsWith("503");

    var second = new WayBack(reverts.past, driver.catalog(), start, "acme", first.kept());
    Command.Revert again = reverts.plan(ACME, second, "acme", false, "key");
    assertThat(again).isEqualTo(revert(ACME, false, "key"));
    change("put network bolt/elsewhere");
    Result saved = Driver.accepted(apply(again));

    change("put network acme/since");
    assertThat(apply(revert(ACME, false, "key"))).isEqualTo(saved);
    assertThat(driver.get("network acme/since")).isNotNull();
  }
}
