package dev.tern.config.numbers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.state.HistoryOpening;
import dev.tern.node.FeatureLevel;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The external network public has the gateway hv-1, and hv-2 is a mere hypervisor. */
class HeldRangesTest {
  private static final String ANY = "put floating_ip bolt/any {external_network: 'public'}";
  private static final String NAMED =
      "put floating_ip bolt/named {external_network: 'public', ip: '203.0.113.77'}";
  private static final String NEW_SWITCH =
      "put switch hv-3 {address: 'tcp:h:3', datapath_id: '0000000000000003', tunnel_ip: '172.16.0.3'}";

  private Driver driver;

  private void restoreBackupOf(int level) {
    driver = Driver.atLevel(level).addTenants().addWayOut();
    driver.settle();
    driver.restore();
    upgrade();
  }

  private void recoverAtLevel7() {
    driver = Driver.atLevel(FeatureLevel.REGION).addTenants().addWayOut();
    assertThat(driver.machine.startHistory(1_800_000_000_000L, false)).isTrue();
  }

  private void upgrade() {
    driver.apply(new Command.RaiseLevel(FeatureLevel.TOP));
  }

  private void awaitOnly(String name) {
    driver.settle(driver.key("switch " + name));
  }

  private void assertHeldBy(String name) {
    driver.reload();
    assertThat(driver.refuse(ANY)).startsWith("503").contains("switch " + name);
    Caller.Token bolt = Caller.Token.of("bolt");
    driver.apply(new Command.IssueToken("bolt", bolt));
    assertThat(Driver.refused(driver.send(bolt, null, NAMED)))
        .startsWith("503")
        .doesNotContain(name);
    driver.settle();
    Driver.accepted(driver.send(bolt, null, ANY, NAMED));
    driver.settle();
    assertThat(driver.machine.awaitsSettling()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 8})
  void aSwitchThatMayHaveBecomeAGatewayAfterTheBackupHoldsEveryRange(int level) {
    restoreBackupOf(level);
    awaitOnly("hv-2");
    driver.accept(
        "put floating_ip acme/f {external_network: 'public', ip: '203.0.113.9'}",
        "patch external_network public {cidr6: '2001:db8::/64', pool6: '2001:db8:1::/48'}");
    assertThat(driver.refuse("patch subnet bolt/web {cidr6: 'auto'}")).contains("switch hv-2");
    assertHeldBy("hv-2");
  }

  @Test
  void soDoesOneThatIsRegisteredAgainButNotListed() {
    restoreBackupOf(FeatureLevel.TOP);
    driver.accept(NEW_SWITCH);
    awaitOnly("hv-3");
    assertHeldBy("hv-3");
  }

  @Test
  void aHypervisorThatIsNewToAConfirmedHistoryHoldsNothing() {
    restoreBackupOf(FeatureLevel.TOP);
    driver.settle();
    driver.accept(NEW_SWITCH);
    awaitOnly("hv-3");
    driver.accept(ANY);
  }

  @Test
  void atLevel7ASwitchHoldsTheRangeOnlyOnceItIsListed() {
    recoverAtLevel7();
    awaitOnly("hv-2");
    driver.accept("put router acme/r {external_network: 'public'}");
    String list = "patch external_network public {switches: ['hv-1', 'hv-2']}";
    assertThat(driver.refuse(list, ANY)).startsWith("503");
    driver.accept(list);
    assertHeldBy("hv-2");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void soDoesOneThatOnlyTheLostHistoryHad(int level) {
    restoreBackupOf(level);
    awaitOnly("hv-2");
    String list = "patch external_network public {switches: ['hv-1', 'hv-3']}";
    assertThat(driver.refuse(NEW_SWITCH, list, ANY)).startsWith("503");
    driver.settle();
    driver.accept(NEW_SWITCH, list);
    awaitOnly("hv-3");
    assertHeldBy("hv-3");
  }

  @Test
  void inAConfirmedHistoryOneChangeCanBringAGatewayAndUseIt() {
    restoreBackupOf(FeatureLevel.TOP);
    driver.settle();
    driver.accept(NEW_SWITCH, "patch external_network public {switches: ['hv-3']}", ANY);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void itGoesOnHoldingWhenItsNetworkIsDeclaredAgainWithoutIt(int level) {
    restoreBackupOf(level);
    driver.accept(
        "delete external_network public",
        "put external_network public {cidr: '203.0.113.0/24', switches: ['hv-2']}");
    awaitOnly("hv-1");
    assertHeldBy("hv-1");
  }

  @Test
  void aRecoveryOfAnOlderFolderHoldsThemAtOnce() {
    driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants().addWayOut();
    HistoryOpening opening = driver.machine.openHistory(false, 1_000_000, 0, new Random(1));
    assertThat(driver.machine.startHistory(opening.timeMillis(), false)).isTrue();
    opening.commands().forEach(driver::apply);
    awaitOnly("hv-1");
    assertHeldBy("hv-1");
  }

  @Test
  void aDeletedGatewayHoldsThemUntilItIsForgotten() {
    restoreBackupOf(FeatureLevel.TOP);
    int gateway = driver.key("switch hv-1");
    driver.accept("delete switch hv-1 {cascade: true}");
    driver.settle(gateway);
    assertThat(driver.refuse(ANY)).contains("switch hv-1");
    driver.apply(new Command.Forget("hv-1"));
    driver.settle();
    driver.accept(ANY);
  }

  @Test
  void aPoolThatHasGrownGivesOutTheRestAndReplaysAlike() {
    recoverAtLevel7();
    driver.accept("patch external_network public {cidr: '203.0.112.0/23', switches: ['hv-2']}");
    awaitOnly("hv-1");
    ConfigMachine replay = driver.copy().machine;
    for (int i = 0; i < 20; i++) {
      driver.accept("put floating_ip bolt/f" + i + " {external_network: 'public'}");
      assertThat(driver.field("floating_ip bolt/f" + i, "ip")).startsWith("203.0.112.");
      assertThat(replay.replay(driver.lastGroup.changes()).group().records())
          .isEqualTo(driver.lastGroup.records());
    }
  }

  @Test
  void anOperatorGivesAnAddressBackAfterTheRestoreOfABusyOlderBackup() {
    driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants().addWayOut();
    driver.accept("delete port acme/vm", "patch router acme/edge {external_network: null}");
    driver.restore();
    upgrade();
    driver.accept(NAMED);
    assertThat(driver.refuse(ANY)).startsWith("503");
  }

  @Test
  void aGatewayThatDiesLongAfterARestoreHoldsNothingAtTheUpgrade() {
    driver = Driver.atLevel(FeatureLevel.MENDED).addTenants().addWayOut();
    driver.restore();
    driver.settle();
    upgrade();
    awaitOnly("hv-1");
    driver.accept(ANY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHypervisorThatDiedUnderRelease040HoldsNothing(boolean through050) {
    dieUnderRelease040("hv-2", "patch port acme/vm {switch: 'hv-1'}", through050);
    driver.accept(ANY, NAMED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butAGatewayThatLostAnAddressThenDoes(boolean through050) {
    dieUnderRelease040("hv-1", "patch external_network public {switches: ['hv-2']}", through050);
    assertThat(driver.refuse(NAMED)).contains("down at the upgrade");
    assertHeldBy("hv-1");
  }

  private void dieUnderRelease040(String name, String meanwhile, boolean through050) {
    driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants().addWayOut();
    driver.accept(meanwhile);
    awaitOnly(name);
    if (through050) {
      driver.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
      awaitOnly(name);
      driver.reload();
    }
    upgrade();
    awaitOnly(name);
  }
}
