package dev.tern.config.numbers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Command;
import dev.tern.confirm.report.NamedTunnels;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a recovery, a table names the tunnel address 172.16.0.9. */
class UnknownSwitchesTest {
  private static final int TUNNEL = 0xac10_0009;
  private static final String ANY = "put floating_ip bolt/f {external_network: 'public'}";
  private static final String REGISTER =
      "put switch later {address: 'tcp:h:9', datapath_id: '0000000000000009', tunnel_ip: '172.16.0.9'}";

  private final Driver driver = Driver.withWayOut();
  private final long kept = driver.machine.position().group();

  @BeforeEach
  void recover() {
    assertThat(driver.machine.startHistory(1_000_000, false)).isTrue();
  }

  private void name(int tunnelIp, long group) {
    driver.apply(new Command.NameTunnels(Map.of(tunnelIp, group)));
    driver.settle();
    driver.reload();
  }

  @Test
  void itHoldsWhatNoOperatorNamesUntilItIsForgotten() {
    name(TUNNEL, kept + 1);
    assertThat(driver.refuse(ANY)).contains("503", "172.16.0.9");
    driver.accept("put floating_ip bolt/g {external_network: 'public', ip: '203.0.113.77'}");

    driver.apply(new Command.Forget("172.16.0.9"));
    name(TUNNEL, NamedTunnels.ANOTHER_CLUSTER);
    driver.accept(ANY);
  }

  @Test
  void orIsRegisteredAndHasConfirmed() {
    name(TUNNEL, NamedTunnels.ANOTHER_CLUSTER);
    driver.accept(REGISTER);
    driver.settle(driver.key("switch later"));
    assertThat(driver.refuse(ANY)).contains("503", "waits for switch later");
    driver.settle();
    driver.accept(ANY);
  }

  @Test
  void aTableThatHasOnlyLaggedIsNoSignOfOne() {
    name(TUNNEL, kept);
    name(TUNNEL, driver.machine.position().group());
    driver.accept(ANY);
  }

  @Test
  void norIsTheAddressOfASwitchThatThisHistoryHasOrHasHad() {
    driver.accept(REGISTER);
    driver.accept("delete switch later");
    driver.apply(new Command.Forget("later"));
    name(TUNNEL, kept + 1);
    name(0xac10_0001, kept + 1);
    driver.accept(ANY);
  }
}
