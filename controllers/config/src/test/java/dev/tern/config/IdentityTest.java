package dev.tern.config;

import static dev.tern.config.Driver.refused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.UpPorts;
import dev.tern.config.field.ResourceName;
import dev.tern.config.numbers.Seats;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Sha256;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interface ids, seats and zones: in a new cluster, across an upgrade, and after a restore. */
class IdentityTest {
  private static final String ON_1 = " {subnet: 'web', switch: 'hv-1'}";
  private static final String WITH_DATABASE = "patch switch hv-1 {ovsdb: 'tcp:h:6640'}";

  private Driver driver = Driver.withTenants();

  @Test
  void aPortKeepsItsIdUntilAnOperatorChangesIt() {
    driver.accept("put port acme/a" + ON_1);
    String id = port("a").ifaceId();
    assertThat(UUID.fromString(id).version()).isEqualTo(4);
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-2'}", "put port acme/b" + ON_1);
    assertThat(driver.field("port acme/a", "iface_id")).isEqualTo(id);

    assertThat(driver.refuse("put port bolt/c {subnet: 'web', iface_id: '" + id + "'}"))
        .isEqualTo("409 ops[0] (port bolt/c): iface_id: this id is taken by port acme/a");
    assertThat(driver.refuse("patch port acme/a {iface_id: 'a b'}"))
        .contains("not an interface id");
    driver.accept(
        "patch port acme/b {iface_id: '" + id + "'}", "patch port acme/a {iface_id: null}");
    assertThat(port("b").ifaceId()).isEqualTo(id);
    assertThat(port("a").ifaceId()).isNotNull().isNotEqualTo(id);
  }

  @Test
  void aTenantNeitherSeesNorSetsTheId() {
    var token = new Caller.Token(1, 2);
    driver.apply(new Command.IssueToken("acme", token));
    driver.accept("put port acme/a" + ON_1);
    Port before = port("a");
    assertThat(refused(driver.send(token, null, "patch port acme/a {iface_id: 'mine'}")))
        .startsWith("403");
    var answer = Driver.accepted(driver.send(token, null, "put port acme/a {subnet: 'web'}"));
    assertThat(answer.resources().getFirst().toJson()).doesNotContain("iface_id");
    assertThat(port("a").ifaceId()).isEqualTo(before.ifaceId());
    assertThat(port("a").binding()).isEqualTo(before.binding());
  }

  @Test
  void eachBindingAndEachIdGetsAFreshSeat() {
    driver.accept("put port acme/a" + ON_1);
    Binding first = port("a").binding();
    assertThat(first.seat()).isGreaterThan(32_768).isEqualTo(first.zone());

    driver.accept("patch port acme/a {ofport: 9, filtered: false}", WITH_DATABASE);
    assertThat(port("a").binding().seat()).isEqualTo(first.seat());
    driver.accept("patch port acme/a {iface_id: 'other'}");
    Binding relabelled = port("a").binding();
    assertThat(relabelled.seat()).isGreaterThan(first.seat());
    assertThat(relabelled.zone()).isEqualTo(first.zone());

    driver.accept("patch port acme/a {switch: 'hv-2'}");
    driver.accept("patch port acme/a {switch: 'hv-1'}");
    assertThat(port("a").binding().zone()).isGreaterThan(relabelled.seat());
  }

  @Test
  void aPortsNextInstanceGetsAFreshSeatAndZone() {
    driver.accept("put port acme/a" + ON_1);
    Binding first = port("a").binding();
    driver.accept("patch port acme/a {instance_id: 'first', migrating_to: 'hv-2'}");
    Binding second = port("a").migratingTo();
    driver.accept("patch port acme/a {hostname: 'vm', project_id: 'p'}");
    assertThat(port("a").bindings()).containsExactly(first, second);

    driver.accept("patch port acme/a {instance_id: 'next'}");
    assertThat(port("a").binding().seat()).isNotEqualTo(first.seat());
    assertThat(port("a").binding().zone()).isNotEqualTo(first.zone());
    assertThat(port("a").migratingTo().seat()).isNotEqualTo(second.seat());

    driver.accept("patch port acme/a {switch: 'hv-2'}");
    driver.accept("patch port acme/a {instance_id: 'third'}");
    assertThat(driver.field("port acme/a", "migrated_from")).isEqualTo("hv-1");
  }

  @Test
  void anOfportNeverPassesForASeat() {
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1', ofport: 32769}");
    assertThat(port("a").binding().byNumber()).isFalse();
    driver.accept("patch port acme/a {ofport: " + port("a").binding().seat() + "}");
    assertThat(port("a").binding().byNumber()).isFalse();
  }

  @Test
  void aSeatComesRoundToAnotherTenantOnlyOnceTheSwitchHasLetItGo() {
    driver.accept(
        "put port bolt/old" + ON_1, "put port acme/stays" + ON_1, "put port acme/a" + ON_1);
    int released = port("old").binding().seat();
    driver.accept("delete port bolt/old");
    for (int i = 3; i < Seats.COUNT; i++) {
      driver.accept("patch port acme/a {iface_id: null}");
    }
    driver.reload();
    assertThat(driver.refuse("patch port acme/a {iface_id: null}")).startsWith("503");
    driver.settle();
    driver.accept("patch port acme/a {iface_id: null}");
    assertThat(port("a").binding().seat()).isEqualTo(released);
    driver.accept("patch port acme/a {iface_id: null}");
    assertThat(port("a").binding().seat()).as("past a seat and a zone").isEqualTo(released + 3);
  }

  @Test
  void portsGoUpAndDownInOneOrderOnEveryMember() {
    driver.accept("put port acme/a" + ON_1, "put port bolt/b" + ON_1);
    IntSet seats = IntSet.of(port("a").binding().seat(), port("b").binding().seat(), 40_000);
    var report = new Command.ReportUp(Map.of(port("a").binding().switchKey(), seats));
    driver.apply(report);
    Driver loaded = driver.copy();
    var a = new ResourceName(Kind.PORT, "acme", "a");
    for (Driver member : List.of(driver, loaded)) {
      member.accept("patch port acme/a {filtered: false}");
      assertThat(member.machine.upPorts().isUp(a)).isTrue();
      member.accept("delete tenant bolt {cascade: true}", "patch port acme/a {switch: 'hv-2'}");
      member.apply(report);
      assertThat(member.machine.upPorts().isUp(a)).isFalse();
    }
    assertThat(driver.machine.upPorts().from(0, 10))
        .map(event -> event.port().tenant() + "/" + event.port().name() + " " + event.up())
        .containsExactly("acme/a true", "bolt/b true", "bolt/b false", "acme/a false");
    assertThat(loaded.machine.upPorts().from(2, 10))
        .isEqualTo(driver.machine.upPorts().from(2, 10));
    assertThat(loaded.machine.upPorts().from(1, 10)).isNull();
    assertThat(loaded.image()).isEqualTo(driver.image());
  }

  @Test
  void aPausedMembersReportUndoesNoLaterOne() {
    driver.accept("put port acme/a" + ON_1);
    var at = port("a").binding();
    var up = Map.of(at.switchKey(), IntSet.of(at.seat()));
    var down = Map.of(at.switchKey(), IntSet.of());
    driver.apply(new Command.ReportUp(up, 0));
    driver.apply(new Command.ReportUp(down, 1));
    for (Driver member : List.of(driver.copy(), driver)) {
      member.apply(Command.decode(new Command.ReportUp(up, 0).encode()));
      assertThat(member.machine.upPorts().next()).isEqualTo(2);
      member.apply(new Command.ReportUp(up, 2));
      assertThat(member.machine.upPorts().seatsOn(at.switchKey()).contains(at.seat())).isTrue();
    }
  }

  @Test
  void aDisabledPortIsDownAtOnceWhateverIsReported() {
    driver.accept("put port acme/a" + ON_1);
    var at = port("a").binding();
    var report = new Command.ReportUp(Map.of(at.switchKey(), IntSet.of(at.seat())));
    driver.apply(report);
    driver.accept("patch port acme/a {enabled: false}");
    driver.apply(report);
    assertThat(driver.machine.upPorts().from(0, 10))
        .map(UpPorts.Event::up)
        .containsExactly(true, false);
  }

  @Test
  void noPortIsUpAfterARestore() {
    driver.accept("put port acme/a" + ON_1);
    var at = port("a").binding();
    driver.apply(new Command.ReportUp(Map.of(at.switchKey(), IntSet.of(at.seat()))));
    driver.machine.found(99);
    assertThat(driver.machine.upPorts().isUp(new ResourceName(Kind.PORT, "acme", "a"))).isFalse();
    assertThat(driver.machine.upPorts().switches()).isEmpty();
  }

  @Test
  void belowTheLevelNothingNewIsTakenOrWritten() {
    driver = Driver.ofRelease020().addTenants();
    driver.accept("put port acme/a" + ON_1);
    byte[] record = driver.lastGroup.encoded().getFirst();
    var rest = Unpooled.wrappedBuffer(record).skipBytes(1);
    assertThat(ResourceCodec.readWithoutAdditions(rest)).isEqualTo(port("a"));
    assertThat(rest.isReadable()).isFalse();
    assertThat(driver.copy().machine.levels().current()).isEqualTo(FeatureLevel.FIRST);
    assertThat(driver.refuse(WITH_DATABASE))
        .startsWith("409 ops[0] (switch hv-1): ovsdb: this needs feature level 3");
  }

  @Test
  void aSwitchsIpv6AddressWaitsForItsLevel() {
    String change = "patch switch hv-1 {address: 'ssl:[2001:DB8:0::5]:6653'}";
    driver.accept(change);
    driver = Driver.ofRelease020().addTenants();
    assertThat(driver.refuse(change)).contains("address: this needs feature level 9");
  }

  @Test
  void oldPortsGetIdsAtOnceAndSeatsWithTheDatabase() {
    driver = Driver.ofRelease020().addTenants();
    driver.accept("put port acme/a" + ON_1, "put port acme/b" + ON_1, "put port bolt/c" + ON_1);
    Driver loaded = driver.copy();
    Port old = port("a");
    for (Driver member : List.of(driver, loaded)) {
      member.apply(new Command.RaiseLevel(FeatureLevel.IDENTITY));
    }
    assertThat(loaded.image()).isEqualTo(driver.image());
    assertThat(driver.lastGroup.encoded().stream().map(ConfigRecord::decode))
        .hasSize(3)
        .contains(new ConfigRecord.Put(old.with(old.binding(), port("a").ifaceId())));
    assertThat(port("a").ifaceId()).isNotNull();

    driver.accept("patch port acme/a {iface_id: 'from-libvirt'}", "patch port acme/b {ofport: 7}");
    assertThat(port("a").binding()).isEqualTo(old.binding());
    assertThat(port("b").binding().byNumber()).isFalse();

    driver.accept(WITH_DATABASE);
    driver.reload();
    assertThat(port("a").binding().seat()).isGreaterThan(32_768);
    assertThat(port("a").binding().zone()).isEqualTo(old.binding().ofport());
    assertThat(port("c").binding().byNumber()).isFalse();
    driver.accept(
        "put switch hv-1 {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}");
    assertThat(driver.field("switch hv-1", "ovsdb")).isEqualTo("tcp:h:6640");
  }

  @Test
  void aReplayOfTheListedGroupsCrossesTheUpgrade() {
    driver = Driver.ofRelease020().addTenants();
    driver.accept("put port acme/a" + ON_1);
    byte[] change =
        new Command.Submit(
                Caller.OPERATOR,
                new Change(OperationParser.change(Driver.body("put port acme/b" + ON_1)), null))
            .encode();
    var checker = driver.copy().machine;
    Group group =
        driver
            .machine
            .apply(0, List.of(change, new Command.RaiseLevel(FeatureLevel.IDENTITY).encode()))
            .group();
    long number = group.position().group();
    assertThat(driver.machine.levels().at(number - 1)).isEqualTo(FeatureLevel.FIRST);
    checker.replay(driver.machine.levels().at(number), group.changes());
    assertThat(checker.position()).isEqualTo(driver.machine.position());
  }

  @Test
  void aRestoredClusterGivesOutNothingThatTheOldOneGaveAfterTheBackup() {
    var random = new Random(1);
    for (int round = 0; round < 20; round++) {
      driver =
          (round % 2 == 0 ? new Driver(random.nextLong()) : Driver.ofRelease020()).addTenants();
      driver.accept("put port acme/a" + ON_1);
      Driver restored = driver.copy();
      Set<Object> old = giveOut();
      driver = restored;
      driver.machine.found(random.nextLong());
      assertThat(giveOut()).doesNotContainAnyElementsOf(old);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredClusterTrustsNoNumber(boolean upgradedBeforeTheBackup) {
    driver = Driver.ofRelease020().addTenants();
    driver.accept("put port acme/a" + ON_1, "put port bolt/b" + ON_1);
    if (upgradedBeforeTheBackup) {
      driver.apply(new Command.RaiseLevel(FeatureLevel.IDENTITY));
    }
    Binding before = port("a").binding();
    assertThat(before.byNumber()).isTrue();

    driver.machine.found(0x5eed_0000_0000L);
    driver.reload();

    assertThat(port("a").binding().seat()).isGreaterThan(32_768);
    assertThat(port("a").binding().ofport()).isEqualTo(before.ofport());
    assertThat(port("a").binding().zone()).isEqualTo(before.zone());
  }

  @Test
  void aClusterFoundedAnewStartsElsewhere() {
    var random = new Random(1);
    driver = new Driver(random.nextLong()).addTenants();
    Set<Object> old = giveOut();
    driver = new Driver(random.nextLong()).addTenants();
    assertThat(giveOut()).doesNotContainAnyElementsOf(old);
  }

  /** Makes networks, routers and ports, and returns what they got that a switch or a VM holds. */
  private Set<Object> giveOut() {
    List<String> ops = new ArrayList<>();
    IntStream.range(0, 100)
        .forEach(
            i ->
                ops.addAll(
                    List.of(
                        "put network bolt/n" + i,
                        "put router bolt/r" + i,
                        "put port bolt/p" + i + ON_1)));
    driver.accept(ops.toArray(String[]::new));
    Set<Object> given = new HashSet<>();
    for (ConfigRecord record : driver.lastGroup.records()) {
      Resource resource = ((ConfigRecord.Put) record).resource();
      if (resource instanceof Port port) {
        given.addAll(List.of("mac " + port.mac(), "seat " + port.binding().seat()));
        given.add(port.ifaceId() == null ? port : port.ifaceId());
      } else {
        given.add(resource.key());
      }
    }
    return given;
  }

  private Port port(String name) {
    return (Port)
        driver.machine.capture().resources().stream()
            .filter(resource -> resource.kind() == Kind.PORT && resource.name().equals(name))
            .findAny()
            .orElseThrow();
  }

  @Test
  void twoIdsThatRulesCannotTellApartAreNotBothGiven() {
    String one = "a918c4cbe5948293";
    String other = "5a2af1245c7e25eb";
    assertThat(Sha256.mark(one)).isEqualTo(Sha256.mark(other));
    Driver cluster = Driver.withTenants();
    String first = "put port acme/a {subnet: 'web', iface_id: '" + one + "'}";
    String second = "put port bolt/b {subnet: 'web', iface_id: '" + other + "'}";
    assertThat(cluster.refuse(first, second)).startsWith("409");
    cluster.accept(first);
    cluster.accept("delete port acme/a", first.replace("acme/a", "acme/heir"));
    cluster.reload();
    assertThat(cluster.refuse(second)).startsWith("409").contains("iface_id");
    cluster.accept("delete port acme/heir");
    cluster.accept(second);
  }
}
