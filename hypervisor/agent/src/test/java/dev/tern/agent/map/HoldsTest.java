package dev.tern.agent.map;

import static dev.tern.agent.map.Hold.NONE;
import static dev.tern.agent.map.Hold.SILENT;
import static dev.tern.agent.map.Hold.STRANGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.Interface;
import dev.tern.openflow.SwitchPort;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoldsTest {
  private static final SwitchPort OPEN = port(0x36_00_00_00_00_01L, true);

  @TempDir Path folder;
  private Holds holds;

  @BeforeEach
  void startAgent() {
    holds = new Holds(new Bequest(folder.resolve("devices")));
  }

  private static SwitchPort port(long mac, boolean linked) {
    return new SwitchPort(1, "tap0", mac, false, false, linked);
  }

  private static Interface tap(long mark, int ifindex, String uplink) {
    return new Interface(
        "row",
        "tap0",
        "",
        Map.of(),
        mark,
        "52:54:00:00:00:0a",
        1,
        0,
        ifindex,
        "",
        uplink,
        false,
        true,
        false);
  }

  private Hold of(Interface row, SwitchPort port, Hold before, Hold ended) {
    holds.read(List.of(row));
    Hold hold = holds.of(row, port, before, ended);
    holds.keep();
    return hold;
  }

  @Test
  void aTapIsSilentUntilItIsHeardAndAgainOnceItsMachineHasLeft() {
    Interface row = tap(1, 7, "");
    assertThat(of(row, OPEN, SILENT, NONE)).isEqualTo(SILENT);
    assertThat(of(row, OPEN, SILENT, SILENT)).isEqualTo(NONE);
    assertThat(of(row, OPEN, NONE, NONE)).isEqualTo(NONE);
    startAgent();
    assertThat(of(row, OPEN, SILENT, NONE)).as("on a switch that has restarted").isEqualTo(NONE);
    assertThat(of(row, port(OPEN.mac(), false), NONE, NONE)).isEqualTo(SILENT);
    assertThat(of(row, OPEN, SILENT, NONE)).isEqualTo(SILENT);
  }

  @Test
  void aNamesakeIsStrangeUntilItSendsFromThePortsMacAlsoToTheNextAgent() {
    of(tap(1, 7, ""), OPEN, SILENT, SILENT);
    Interface namesake = tap(1, 8, "");
    assertThat(of(namesake, OPEN, SILENT, SILENT)).isEqualTo(STRANGE);
    startAgent();
    assertThat(of(namesake, OPEN, NONE, NONE)).isEqualTo(STRANGE);
    assertThat(of(namesake, OPEN, STRANGE, STRANGE)).isEqualTo(NONE);
    assertThat(of(namesake, OPEN, NONE, NONE)).isEqualTo(NONE);
  }

  @Test
  void aNewLabelOrLibvirtsMacVouchesForADevice() {
    of(tap(1, 7, ""), OPEN, SILENT, NONE);
    assertThat(of(tap(2, 8, ""), OPEN, SILENT, NONE)).isEqualTo(SILENT);
    assertThat(of(tap(2, 9, ""), port(0xfe_54_00_00_00_0aL, true), SILENT, NONE)).isEqualTo(SILENT);
  }

  @Test
  void anUplinkIsNeverHeld() {
    of(tap(1, 7, "uplink/public"), OPEN, SILENT, NONE);
    assertThat(of(tap(1, 8, "uplink/public"), OPEN, SILENT, NONE)).isEqualTo(NONE);
  }
}
