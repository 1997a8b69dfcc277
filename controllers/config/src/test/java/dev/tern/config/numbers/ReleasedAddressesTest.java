package dev.tern.config.numbers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedAddressesTest {
  private static final String TAKE =
      "put floating_ip bolt/f {external_network: 'public', ip: '203.0.113.77', port: 'vm'}";

  private Driver driver = Driver.withWayOut();
  private final int first = driver.saved("switch hv-1").key();

  @BeforeEach
  void acmeHasTheAddress() {
    driver.accept(TAKE.replace("bolt", "acme"));
  }

  private void failOver() {
    driver.accept(
        "patch external_network public {switches: ['hv-1', 'hv-2'], down_switches: ['hv-1']}");
  }

  private void assertHeldBack() {
    driver.reload();
    assertThat(driver.refuse(TAKE)).startsWith("503").contains("another tenant had 203.0.113.77");
    assertThatThrownBy(
            () -> driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(TAKE))))
        .hasMessageContaining("another tenant had");
  }

  @Test
  void itPassesOnceItsGatewayHasConfirmed() {
    driver.accept("delete floating_ip acme/f");
    assertHeldBack();
    driver.settle(driver.saved("switch hv-2").key());
    driver.accept(TAKE);
  }

  @Test
  void aGatewayThatHasConfirmedItAndThenLagsHoldsNothing() {
    driver.settle();
    driver.accept("delete floating_ip acme/f");
    long released = driver.machine.position().group();
    driver.accept("put tenant other");
    driver.apply(new Command.Settle(released + 1, List.of(first), Map.of(first, released - 1)));
    assertHeldBack();
    assertThat(driver.machine.departures(List.of(first)).tenants().get(first)).isNotEmpty();
    driver.apply(new Command.Settle(released + 1, List.of(first), Map.of(first, released)));
    assertThat(driver.machine.departures(List.of(first)).tenants().get(first)).isEmpty();
    driver.accept(TAKE);
  }

  @Test
  void whatWaitsForEverySwitchPassesOneThatIsAlwaysALittleBehind() {
    driver.settle();
    long released = driver.accept("patch switch hv-2 {tunnel_ip: '172.16.0.9'}").group();
    driver.accept("put tenant other");
    driver.apply(new Command.Settle(released + 1, List.of(first), Map.of(first, released - 1)));
    assertThat(driver.machine.awaitsSettling()).isTrue();
    driver.apply(new Command.Settle(released + 1, List.of(first)));
    assertThat(driver.machine.awaitsSettling()).isTrue();
    driver.apply(new Command.Settle(released + 1, List.of(first), Map.of(first, released)));
    assertThat(driver.machine.awaitsSettling()).isFalse();
  }

  @Test
  void atLevel8ThatWaitsUntilNoSwitchIsBehind() {
    driver = Driver.atLevel(FeatureLevel.SOUND).addTenants().addWayOut();
    driver.settle();
    int behind = driver.saved("switch hv-1").key();
    long released = driver.accept("patch switch hv-2 {tunnel_ip: '172.16.0.9'}").group();
    driver.accept("put tenant other");
    driver.apply(new Command.Settle(released + 1, List.of(behind), Map.of(behind, released)));
    assertThat(driver.machine.awaitsSettling()).isTrue();
    driver.settle();
    assertThat(driver.machine.awaitsSettling()).isFalse();
  }

  @Test
  void itWaitsForAGatewayThatItLeftEarlier() {
    failOver();
    driver.accept("delete floating_ip acme/f");
    driver.settle(first);
    assertHeldBack();
    driver.settle();
    driver.accept(TAKE);
    driver.settle();
    assertThat(driver.machine.awaitsSettling()).isFalse();
  }

  @Test
  void itWaitsForADeletedGatewayUntilThatIsForgotten() {
    failOver();
    driver.accept("delete switch hv-1 {cascade: true}", "delete floating_ip acme/f");
    driver.settle(first);
    assertHeldBack();
    driver.apply(new Command.Forget("hv-1"));
    driver.settle();
    driver.accept(TAKE);
  }

  @Test
  void itWaitsForTheNewKeyOfAGatewayThatWasRegisteredAgain() {
    driver.accept("delete floating_ip acme/f");
    long released = driver.machine.position().group();
    driver.accept(
        "delete switch hv-1",
        "put switch hv-1 {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}");
    driver.apply(new Command.Settle(released, List.of()));
    assertHeldBack();
  }

  @Test
  void itWaitsForAGatewayThatWentDownBeforeTheUpgrade() {
    driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants().addWayOut();
    acmeHasTheAddress();
    failOver();
    driver.accept("delete floating_ip acme/f");
    ConfigMachine replay = driver.copy().machine;
    driver.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
    driver.settle(first);
    driver.reload();
    assertThat(driver.refuse(TAKE)).startsWith("503").contains("down at the upgrade");
    driver.accept("patch router acme/edge {description: 'what has an address keeps it'}");
    driver.settle();
    driver.accept(TAKE);
    Driver.accepted(
        replay.replay(FeatureLevel.MENDED, driver.lastGroup.changes()).results().getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch external_network public {switches: ['hv-2'], down_switches: []}",
        "delete switch hv-1 {cascade: true}"
      })
  void andForOneThatWasRetiredBeforeTheUpgrade(String retire) {
    driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants().addWayOut();
    acmeHasTheAddress();
    failOver();
    driver.accept("delete floating_ip acme/f");
    driver.accept(retire);
    driver.settle(first);
    driver.reload();
    driver.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
    driver.settle(first);
    assertThat(driver.refuse(TAKE)).startsWith("503").contains("down at the upgrade");
    driver.settle();
    driver.accept(TAKE);
  }

  @Test
  void butNotForASwitchThatLagsAndHasLostNothing() {
    driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants().addWayOut();
    int other = driver.saved("switch hv-2").key();
    driver.settle(other);
    driver.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
    driver.accept(TAKE);
  }

  @Test
  void afterANewHistoryOnlyAnOperatorNamesAFreeOneUntilEachGatewayHasConfirmed() {
    String any = "put floating_ip bolt/any {external_network: 'public'}";
    long before = driver.machine.position().group();
    assertThat(driver.machine.startHistory(1_000_000, false)).isTrue();
    ConfigMachine replay = driver.copy().machine;
    Caller.Token bolt = Caller.Token.of("bolt");
    driver.apply(new Command.IssueToken("bolt", bolt));
    driver.apply(new Command.Settle(before, List.of()));
    driver.settle(first);
    driver.reload();
    assertThat(driver.refuse(any)).startsWith("503").contains("since a restore");
    assertThat(driver.refuse("put router bolt/r {external_network: 'public'}")).startsWith("503");
    assertThat(Driver.refused(driver.send(bolt, null, TAKE.replace(".77", ".78"))))
        .startsWith("503");

    driver.settle(driver.saved("switch hv-2").key());
    Driver.accepted(driver.send(bolt, null, any));
    assertThat(replay.replay(driver.lastGroup.changes()).group().records())
        .isEqualTo(driver.lastGroup.records());
  }

  @Test
  void aNewHistoryLeavesWhatHasAnAddressAndWhatAnOperatorGivesBack() {
    assertThat(driver.machine.startHistory(1_000_000, false)).isTrue();
    driver.accept("put router acme/edge {external_network: 'public'}", TAKE.replace(".77", ".78"));
    failOver();
  }

  @Test
  void itsOwnTenantNeedNotWait() {
    driver.accept("delete floating_ip acme/f");
    acmeHasTheAddress();
  }

  @Test
  void itDoesNotPassWithinOneChange() {
    assertThat(driver.refuse("delete floating_ip acme/f", TAKE))
        .startsWith("409")
        .contains("release it in an earlier change");
  }

  @Test
  void aTenantIsNotToldThePool() {
    Caller.Token acme = Caller.Token.of("acme");
    driver.apply(new Command.IssueToken("acme", acme));
    String outside = "patch floating_ip acme/f {ip: '198.51.100.1'}";
    assertThat(Driver.refused(driver.send(acme, null, outside)))
        .startsWith("400")
        .doesNotContain("203.0.113");
    assertThat(driver.refuse(outside)).contains("203.0.113.0/24");
  }

  @Test
  void itIsHeldFromATenantThatHasItOnAnotherNetwork() {
    driver.accept(
        "put external_network twin {cidr: '203.0.113.0/24', switches: ['hv-2']}",
        "put floating_ip bolt/f {external_network: 'twin', ip: '203.0.113.77'}");
    driver.accept("delete floating_ip acme/f");
    assertHeldBack();
  }

  @Test
  void anAllocationPassesOverItAndReplaysAlike() {
    driver.accept(
        IntStream.range(0, 240)
            .mapToObj(i -> "put router acme/r" + i + " {external_network: 'public'}")
            .toArray(String[]::new));
    driver.accept(
        IntStream.range(0, 240).mapToObj(i -> "delete router acme/r" + i).toArray(String[]::new));
    ConfigMachine replay = driver.copy().machine;
    // Of 254 hosts, the physical router has one, and the two tenants have three.
    for (int i = 0; i < 10; i += 2) {
      driver.accept(
          "put floating_ip bolt/f" + i + " {external_network: 'public'}",
          "put router bolt/r" + i + " {external_network: 'public'}");
      assertThat(replay.replay(driver.lastGroup.changes()).group().records())
          .isEqualTo(driver.lastGroup.records());
      assertThat(driver.lastGroup.saved())
          .containsSequence(
              Wire.toBytes(out -> Change.encode(out, driver.lastGroup.changes().getFirst())));
    }
    assertThat(driver.refuse("put floating_ip bolt/last {external_network: 'public'}"))
        .startsWith("503");
  }
}
