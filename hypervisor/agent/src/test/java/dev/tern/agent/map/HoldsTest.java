package dev.tern.agent.map;

import static dev.tern.agent.map.Hold.NONE;
import static dev.tern.agent.map.Hold.SILENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.Seat;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldsTest {
  private static final SwitchPort OPEN = port(0x36_00_00_00_00_01L, true);

  @TempDir Path folder;
  private Holds holds;
  private int index = 7;

  @BeforeEach
  void startAgent() {
    holds = new Holds(new RestartNotes(folder.resolve("devices")), _ -> index, "this-boot");
  }

  private static SwitchPort port(long mac, boolean linked) {
    return new SwitchPort(1, "tap0", mac, false, false, linked);
  }

  /** Its own index is out of date. */
  private static Interface row(String name, String label) {
    return new Interface(
        "row",
        name,
        "",
        Map.of(),
        Seat.mark(label),
        "52:54:00:00:00:0a",
        1,
        0,
        7,
        "",
        label,
        false,
        true,
        false,
        false,
        "");
  }

  private Hold of(SwitchPort port, Hold before, boolean spoke) {
    Interface row = row("tap0", "first");
    holds.read(List.of(row));
    Hold hold = holds.of(row, port, before, spoke);
    holds.keep();
    return hold;
  }

  private boolean serves(String name, String label, long mac) {
    List<Interface> rows = List.of(row(name, label));
    var port = new SwitchPort(1, name, mac, false, false);
    holds.read(rows);
    return !holds.withoutNamesakes(rows, Map.of(1, port)).isEmpty();
  }

  private boolean serves(String label) {
    return serves("tap0", label, OPEN.mac());
  }

  @Test
  void aTapIsSilentUntilItIsHeardAndAgainOnceItsMachineHasLeft() {
    assertThat(of(OPEN, SILENT, false)).isEqualTo(SILENT);
    assertThat(of(OPEN, SILENT, true)).isEqualTo(NONE);
    assertThat(of(OPEN, NONE, false)).isEqualTo(NONE);
    startAgent();
    assertThat(of(OPEN, SILENT, false)).as("on a switch that has restarted").isEqualTo(NONE);
    assertThat(of(port(OPEN.mac(), false), NONE, false)).isEqualTo(SILENT);
    assertThat(of(OPEN, SILENT, false)).isEqualTo(SILENT);
  }

  @Test
  void aNamesakeIsRefusedAlsoByTheNextAgentUntilItIsLabelled() {
    assertThat(serves("first")).isTrue();
    index = 8;
    assertThat(serves("first")).isFalse();
    startAgent();
    assertThat(serves("first")).isFalse();
    assertThat(serves("second")).isTrue();
  }

  @Test
  void libvirtsMacVouchesForADevice() {
    assertThat(serves("first")).isTrue();
    index = 8;
    assertThat(serves("tap0", "first", 0xfe_54_00_00_00_0aL)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "tap3f2a9c1e-77, 3f2a9c1e-77aa-4c1d-9e55-0d6c3b1f8a42, true",
    "qvo3f2a9c1e-77, 3f2a9c1e-77aa-4c1d-9e55-0d6c3b1f8a42, true",
    "tap3f2a9c1e-78, 3f2a9c1e-77aa-4c1d-9e55-0d6c3b1f8a42, false",
    "tap0, tap0, false",
    "tap0, uplink/public, true"
  })
  void aNameThatComesFromTheLabelOrAnUplinkMayReturn(String name, String label, boolean served) {
    assertThat(serves(name, label, OPEN.mac())).isTrue();
    index = 8;
    assertThat(serves(name, label, OPEN.mac())).isEqualTo(served);
  }

  @Test
  void aNewLabelAwaitsItsFirstDeviceButOneFromBeforeTheBootDoesNot() {
    index = 0;
    serves("old");
    index = 8;
    assertThat(serves("old")).isFalse();

    index = 0;
    serves("new");
    startAgent();
    index = 9;
    assertThat(serves("new")).isTrue();
    index = 10;
    assertThat(serves("new")).isFalse();
  }
}
