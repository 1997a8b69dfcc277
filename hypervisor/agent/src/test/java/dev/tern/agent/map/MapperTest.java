package dev.tern.agent.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.Interface;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Seat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MapperTest {
  private static final long MARK = Seat.mark("port");
  private static final long OWN_TAP = 0xfe_54_00_00_00_0aL;
  private static final long OTHER_TAP = 0xfe_54_00_00_00_0bL;

  private final Mapper mapper = new Mapper(Set.of());

  private static Interface row(String type) {
    return new Interface(
        "row",
        "vnet0",
        type,
        Map.of(),
        MARK,
        "52:54:00:00:00:0A",
        1,
        0,
        7,
        "",
        "",
        false,
        true,
        false,
        false,
        "");
  }

  /** The switch finds no index for a device in another namespace. */
  private static Interface internalElsewhere() {
    return new Interface(
        "row",
        "vnet0",
        "internal",
        Map.of(),
        MARK,
        "52:54:00:00:00:0A",
        1,
        0,
        0,
        "",
        "",
        false,
        true,
        false,
        false,
        "");
  }

  private static SwitchPort port(long mac, boolean down) {
    return new SwitchPort(1, "vnet0", mac, false, down);
  }

  private Set<Entry> entries(Interface row, SwitchPort port) {
    return mapper.entries(List.of(row), Map.of(1, port), _ -> true, Set.of());
  }

  @Test
  void aDeviceCountsOnlyByALabelThatWasReadAfterItCameUp() {
    Map<Integer, SwitchPort> ports = Map.of(1, port(OWN_TAP, false));
    assertThat(mapper.entries(List.of(row("")), ports, _ -> false, Set.of())).isEmpty();

    Set<Entry> mapped = mapper.entries(List.of(row("")), ports, _ -> true, Set.of());
    assertThat(mapped).containsExactly(new Entry(1, MARK, OWN_TAP));
    assertThat(mapper.entries(List.of(row("")), ports, _ -> false, mapped)).isEqualTo(mapped);
  }

  @Test
  void aDeviceThatIsDownOrHasVanishedDoesNotCountUnlessTheSwitchMadeItAndHasLostSightOfIt() {
    assertThat(entries(row(""), port(OWN_TAP, true))).isEmpty();
    assertThat(entries(row(""), port(0, false))).isEmpty();
    assertThat(entries(row("internal"), port(OWN_TAP, true))).isEmpty();

    Entry internal = entries(internalElsewhere(), port(0, true)).iterator().next();
    assertThat(internal.fits(port(0, true))).isTrue();
    assertThat(internal.fits(new SwitchPort(1, "stranger", 0, false, true))).isFalse();
  }

  @Test
  void aMacThatLooksLikeLibvirtsCountsAgainstADeviceOnlyIfTheRowHasHadItsOwnTap() {
    assertThat(entries(row(""), port(OTHER_TAP, false))).hasSize(1);
    assertThat(entries(row(""), port(OWN_TAP, false))).hasSize(1);
    assertThat(mapper.entries(List.of(row("")), Map.of(), _ -> true, Set.of())).isEmpty();
    assertThat(entries(row(""), port(OTHER_TAP, false))).isEmpty();
    assertThat(entries(row(""), port(OWN_TAP, false))).hasSize(1);
  }

  @Test
  void aRowThatHasHadItsOwnTapTakesNoOtherDeviceEvenUnderTheNextAgent() {
    entries(row(""), port(OWN_TAP, false));
    var next = new Mapper(mapper.memory());
    for (long mac : List.of(OTHER_TAP, 0x36_11_22_33_44_55L)) {
      assertThat(next.entries(List.of(row("")), Map.of(1, port(mac, false)), _ -> true, Set.of()))
          .isEmpty();
    }
  }

  @Test
  void anInternalInterfaceWithSuchAMacStaysMappedInAnotherNamespace() {
    entries(row("internal"), port(OWN_TAP, false));
    assertThat(entries(internalElsewhere(), port(0, true))).hasSize(1);
    assertThat(entries(internalElsewhere(), port(OWN_TAP, true))).as("on the kernel").hasSize(1);
  }

  private static Interface uplink(int number, boolean dead) {
    String name = "eth" + number;
    return new Interface(
        name,
        name,
        "",
        Map.of(),
        MARK,
        "",
        number,
        0,
        number,
        "",
        "uplink/public",
        dead,
        false,
        false,
        false,
        "");
  }

  @Test
  void anUplinkCountsOnlyWithALinkAndSoGivesWayToASpare() {
    var ports =
        Map.of(
            1, new SwitchPort(1, "eth1", 1, false, false),
            2, new SwitchPort(2, "eth2", 2, false, false));
    var first = Set.of(new Entry(1, MARK, 1));
    var spare = Set.of(new Entry(2, MARK, 2));
    assertThat(mapper.entries(List.of(uplink(1, true), uplink(2, true)), ports, _ -> true, first))
        .isEmpty();
    assertThat(mapper.entries(List.of(uplink(1, true), uplink(2, false)), ports, _ -> true, first))
        .isEqualTo(spare);
    assertThat(mapper.entries(List.of(uplink(1, false), uplink(2, false)), ports, _ -> true, spare))
        .isEqualTo(spare);
  }

  @Test
  void aSecondInterfaceWaitsThoughTheSwitchHasForgottenTheFirst() {
    entries(row(""), port(OWN_TAP, false));
    var rows =
        List.of(
            new Interface(
                "second", "a", "", Map.of(), MARK, "", 2, 0, 8, "", "", false, true, false, false,
                ""),
            row(""));
    var ports = Map.of(1, port(OWN_TAP, false), 2, new SwitchPort(2, "a", 5, false, false));
    assertThat(mapper.entries(rows, ports, number -> number == 2, Set.of())).isEmpty();
    assertThat(mapper.entries(rows, ports, _ -> true, Set.of()))
        .containsExactly(new Entry(1, MARK, OWN_TAP));
  }
}
