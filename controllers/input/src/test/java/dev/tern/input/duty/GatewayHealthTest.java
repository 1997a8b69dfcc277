package dev.tern.input.duty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Presence;
import dev.tern.input.health.SwitchFitness;
import dev.tern.node.Shards;
import dev.tern.universal.AgentReport;
import dev.tern.universal.Seat;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An external network with the gateways 1 and 2. */
class GatewayHealthTest {
  private static final LaggingSwitch DEAD = entry("not connected", Condition.DOUBTFUL, 0);
  private static final LaggingSwitch FOREIGN = entry("adopt it", Condition.DOUBTFUL, 7);
  private static final LaggingSwitch AGENTLESS = entry(AgentReport.MISSING, Condition.SOUND, 0);

  private final GatewayHealth health = new GatewayHealth("uplink/out", 0);
  private final Map<Integer, LaggingSwitch> entries = new HashMap<>();
  private List<Integer> down = List.of();
  private Presence verdict = Presence.AWAY;

  private static LaggingSwitch entry(String reason, Condition condition, long foreign) {
    boolean driven = !reason.equals("not connected");
    var contact = driven ? LaggingSwitch.Contact.REACHED : LaggingSwitch.Contact.LOST;
    return new LaggingSwitch(
        0, "", reason, List.of(), foreign, false, driven, List.of(), condition, contact, 0, 0);
  }

  private static LaggingSwitch without(String uplink) {
    String note = AgentReport.outOfService(List.of(AgentReport.code(Seat.mark(uplink))));
    return entry(AgentReport.reasonFor(note), Condition.SOUND, 0);
  }

  private InstallStatus status() {
    var disputed = new Int2ObjectOpenHashMap<Presence>();
    entries.forEach(
        (key, entry) -> disputed.put((int) key, entry.driven() ? Presence.REACHED : verdict));
    return new InstallStatus(
        0,
        List.of(),
        new Int2ObjectOpenHashMap<>(entries),
        Int2LongMaps.EMPTY_MAP,
        disputed,
        List.of(Shards.where(1, _ -> true)),
        List.of(),
        null);
  }

  private List<Integer> downAfter(int millis) {
    for (int review = 0; review < millis / 200; review++) {
      InstallStatus now = status();
      health.review(
          Set.of(1, 2), key -> SwitchFitness.of(key, now), key -> SwitchFitness.seenOn(key, now));
      down = health.down(List.of(1, 2), down);
    }
    return down;
  }

  @Test
  void aGatewayIsDownAfterASecondAndBackAfterTen() {
    entries.put(1, DEAD);
    assertThat(downAfter(800)).isEmpty();
    assertThat(downAfter(200)).containsExactly(1);
    entries.clear();
    assertThat(downAfter(9800)).containsExactly(1);
    assertThat(downAfter(200)).isEmpty();
  }

  @Test
  void aGatewayIsDownWhileItsUplinkToThisNetworkHasNoLink() {
    entries.put(1, without("uplink/out2"));
    assertThat(downAfter(2000)).isEmpty();
    entries.put(1, without("uplink/out"));
    assertThat(downAfter(1000)).containsExactly(1);
    assertThat(downAfter(60_000)).containsExactly(1);
    entries.clear();
    assertThat(downAfter(10_000)).isEmpty();
  }

  @Test
  void nobodyMovesIfAllSeemDown() {
    entries.putAll(Map.of(1, DEAD, 2, DEAD));
    assertThat(downAfter(20_000)).isEmpty();
  }

  @Test
  void aGatewayThatHasJustReturnedTakesOverFromTheLastOne() {
    entries.put(1, DEAD);
    assertThat(downAfter(2000)).containsExactly(1);
    entries.clear();
    downAfter(400);
    entries.put(2, DEAD);
    assertThat(downAfter(800)).containsExactly(1);
    assertThat(downAfter(200)).containsExactly(2);
  }

  @Test
  void aGatewayDoesNotReturnWithoutItsAgent() {
    entries.put(1, DEAD);
    downAfter(2000);
    entries.put(1, AGENTLESS);
    assertThat(downAfter(60_000)).containsExactly(1);
    entries.clear();
    assertThat(downAfter(10_000)).isEmpty();
  }

  @Test
  void aGatewayServesWithoutItsAgentUntilItMayHaveRestarted() {
    entries.put(1, AGENTLESS);
    assertThat(downAfter(60_000)).isEmpty();
    entries.put(1, DEAD);
    downAfter(200);
    entries.clear();
    downAfter(2000);
    entries.put(1, AGENTLESS);
    assertThat(downAfter(60_000)).containsExactly(1);
  }

  @Test
  void aGatewayThatWaitsToBeAdoptedKeepsItsTenants() {
    entries.put(1, FOREIGN);
    assertThat(downAfter(60_000)).isEmpty();
  }

  @Test
  void aListedGatewayMovesOnlyOnceItIsKnownToBeAwayAndThenAtOnce() {
    entries.put(1, DEAD);
    verdict = Presence.REACHED;
    assertThat(downAfter(20_000)).isEmpty();
    verdict = Presence.UNKNOWN;
    assertThat(downAfter(20_000)).isEmpty();
    verdict = Presence.AWAY;
    assertThat(downAfter(200)).containsExactly(1);
    verdict = Presence.UNKNOWN;
    assertThat(downAfter(20_000)).containsExactly(1);
  }

  @Test
  void aGatewayThatRefusesABundleServesUnlessItsTableIsWrong() {
    entries.put(1, entry("refused a bundle", Condition.DOUBTFUL, 0));
    assertThat(downAfter(20_000)).isEmpty();
    entries.put(
        1, new LaggingSwitch(0, "", "", List.of(), 0, false, true, List.of(7), Condition.DOUBTFUL));
    assertThat(downAfter(1000)).containsExactly(1);
  }
}
