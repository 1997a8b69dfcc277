package dev.tern.agent.upkeep;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.upkeep.FloodGuard.Counts;
import dev.tern.universal.Seat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The switch serves 16,000 misses a second. */
class FloodGuardTest implements FloodGuard.Datapath {
  private static final Bridge BRIDGE =
      new Bridge(
          "system",
          "secure",
          List.of(),
          Map.of(),
          List.of(row("loud", ""), row("quiet", ""), row("eth2", "uplink/public")),
          List.of(),
          null);

  private final FloodGuard guard = new FloodGuard(this);
  private final Map<String, Long> flows = new HashMap<>(Map.of("loud", 240L, "quiet", 110L));
  private Map<String, Long> slow = Map.of("quiet", 1_000_000L);
  private long served = 16_000;
  private long missed;
  private long lost;
  private long now;

  @Test
  void nobodyIsCappedWithoutLossesOrForAMomentOfThem() {
    assertThat(after(10, 0)).isEmpty();
    assertThat(after(1, 5_000)).isEmpty();
    assertThat(after(10, 0)).isEmpty();
  }

  @Test
  void aCapFallsUntilTheLossesEndAndLastsTwiceAsLongTheNextTime() {
    assertThat(after(3, 1)).isEqualTo(Map.of("loud", 2_000L));
    assertThat(after(2, 1)).isEqualTo(Map.of("loud", 500L));
    assertThat(after(29, 0)).isNotEmpty();
    assertThat(after(1, 0)).isEmpty();

    assertThat(after(2, 1)).isEqualTo(Map.of("loud", FloodGuard.LEAST_CAP));
    assertThat(after(59, 0)).isNotEmpty();
    assertThat(after(1, 0)).isEmpty();
  }

  @Test
  void onlyTheLatestPacketsThatTheSwitchAnsweredCount() {
    served = -1;
    assertThat(after(9, 1)).isEmpty();
    slow = Map.of("loud", 50_000L, "quiet", 1_000_001L);

    assertThat(after(1, 1)).containsOnlyKeys("loud");
  }

  @Test
  void aFloodFromOutsideCapsNoUplinkAndDoesNotStrangleItsTarget() {
    flows.put("eth2", 250L);

    assertThat(after(20, 1)).isEqualTo(Map.of("loud", FloodGuard.HIGHEST_CAP));
  }

  private Map<String, Long> after(int seconds, int lostInEach) {
    Map<String, Long> caps = Map.of();
    for (int i = 0; i < seconds; i++) {
      lost += lostInEach;
      missed += served + lostInEach;
      now += SECONDS.toNanos(1);
      caps = guard.caps(BRIDGE, now);
    }
    return caps;
  }

  @Override
  public Counts counts() {
    return new Counts(missed, lost);
  }

  @Override
  public Map<String, Long> newFlows() {
    return flows;
  }

  @Override
  public Map<String, Long> slowPackets() {
    return slow;
  }

  private static Interface row(String name, String uplink) {
    return new Interface(
        name, name, "", Map.of(), Seat.mark(name), "", 1, 0, 1, "", uplink, false, true);
  }
}
