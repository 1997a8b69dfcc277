package dev.tern.config.numbers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Command;
import dev.tern.config.state.StaleSwitches;
import dev.tern.confirm.tier.Settled;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Shards;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many ports pass through hv-1, which confirms nothing. */
class FoldedReleasesTest {
  private static final int PORTS = 1_000;
  private static final int ROUNDS = ReleasedOfports.MOST_HELD / PORTS + 1;
  private static final String TAKE = "put port %s/x {subnet: 'web', switch: 'hv-1', ofport: %d}";

  private static Driver churned(int level) {
    Driver driver = Driver.atLevel(level).addTenants();
    driver.accept("put subnet acme/wide {network: 'net', cidr: '10.1.0.0/16'}");
    driver.accept(TAKE.formatted("bolt", 60_000));
    driver.accept("delete port bolt/x");
    for (int round = 0; round < ROUNDS; round++) {
      driver.accept(each("put port acme/p%d {subnet: 'wide', switch: 'hv-1'}"));
      driver.accept(each("delete port acme/p%d"));
    }
    return driver;
  }

  private static String[] each(String op) {
    return IntStream.range(0, PORTS).mapToObj(op::formatted).toArray(String[]::new);
  }

  private static Driver folded() {
    Driver driver = churned(FeatureLevel.MENDED);
    driver.settle(1);
    return driver;
  }

  @Test
  void eachNumberStillWaitsForAllButItsLastTenant() {
    Driver driver = folded();
    driver.reload();
    assertThat(driver.refuse(TAKE.formatted("bolt", 300))).contains("another tenant had 300 ");
    assertThat(driver.refuse(TAKE.formatted("acme", 60_000))).contains("another tenant had 60000 ");
    driver.accept(TAKE.formatted("acme", 300), TAKE.formatted("bolt", 60_000));
    driver.accept(TAKE.formatted("bolt", 60_001));
    driver.apply(new Command.Settle(5, List.of()));
    assertThat(driver.refuse(TAKE.formatted("bolt", 301))).startsWith("503");
    driver.settle();
    assertThat(driver.machine.awaitsSettling()).isFalse();
    driver.accept(TAKE.formatted("bolt", 301));
  }

  @Test
  void theyAreSmallAndFoldAlikeAfterASnapshot() {
    Driver driver = churned(FeatureLevel.MENDED);
    Driver other = driver.copy();
    int before = driver.image().length;
    driver.settle(1);
    other.settle(1);
    assertThat(other.image()).isEqualTo(driver.image());
    assertThat(driver.copy().image()).isEqualTo(driver.image());
    assertThat(before - driver.image().length).isGreaterThan(2 * ROUNDS * PORTS * 22);
  }

  @Test
  void anOlderMemberWouldNotFoldSoNoneDoesBelowLevelSix() {
    Driver driver = churned(FeatureLevel.GUESTS);
    byte[] before = driver.image();
    driver.settle(1);
    assertThat(driver.image()).hasSameSizeAs(before);
    driver.reload();
    assertThat(driver.refuse(TAKE.formatted("bolt", 300))).startsWith("503");
  }

  @Test
  void whoHasLeftTheSwitchIsStillKnown() {
    Driver driver = folded();
    int acme = driver.saved("tenant acme").key();
    int bolt = driver.saved("tenant bolt").key();
    driver.reload();
    assertThat(driver.machine.departures(List.of(1, 2)).tenants())
        .hasEntrySatisfying(1, left -> assertThat(left).containsExactlyInAnyOrder(acme, bolt))
        .hasEntrySatisfying(2, left -> assertThat(left).isEmpty());
    StaleSwitches leavers = driver.machine.leavers();
    assertThat(leavers.of(driver.catalog(), 1, List.of(bolt), List.of()).map(Resource::name))
        .containsExactly("hv-1");
    assertThat(leavers.of(driver.catalog(), 1, List.of(acme + bolt), List.of())).isEmpty();
  }

  @Test
  void progressFromBeforeTheSwitchWasRegisteredAgainDoesNotFreeThem() {
    Driver driver = folded();
    driver.accept("delete switch hv-1");
    long deleted = driver.machine.position().group();
    driver.accept(
        "put switch hv-1 {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}");
    assertThat(driver.machine.appliedLog().successions().getFirst().tenants()).hasSize(2);
    driver.apply(new Command.Settle(deleted, List.of()));
    assertThat(driver.refuse(TAKE.formatted("bolt", 300))).startsWith("503");
  }

  @Test
  void aSwitchThatLeftAnAbsentShardAfterTheReportsWereReadStillLags() {
    Driver driver = Driver.withTenants();
    driver.accept("delete switch hv-2");
    long deleted = driver.machine.position().group();
    var known = new Settled(deleted, List.of(), Shards.where(2, shard -> shard == 0));

    driver.accept(
        "put switch hv-2 {address: 'tcp:h:2', datapath_id: '0000000000000002', tunnel_ip: '172.16.0.2'}");

    assertThat(driver.machine.settling(known).lagging()).containsExactly(driver.key("switch hv-2"));
  }

  @Test
  void aShardThatIsAwayLagsWithEverySwitchThatItHasNow() {
    Driver driver = Driver.withTenants();
    driver.accept(
        "put switch hv-3 {address: 'tcp:h:3', datapath_id: '0000000000000003', tunnel_ip: '172.16.0.3'}");
    driver.accept("delete switch hv-3");
    var odd = new Shards(2, BitSet.valueOf(new long[] {0b10}));
    assertThat(driver.machine.settling(new Settled(4, List.of(2, 7), odd)))
        .isEqualTo(new Command.Settle(4, List.of(1, 2, 3)));
  }
}
