package dev.tern.agent.upkeep;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a switch's counters whether another release's rules have stopped its traffic. They
 * have if it delivered steadily before them, and right after them both sends less and drops more of
 * what comes in. Traffic that merely ends shows only the first, and a flood only the second.
 */
final class LossAfterNewRules {
  private static final int SAMPLES = 2;
  private static final int LEAST_STEADY = 2;
  private static final int LEAST_LOST = 3;
  private static final double MARGIN = 0.2;

  /** By then the rollout has been decided. */
  private static final int MOST_SAMPLES_LOSING = 60;

  private record Packets(long in, long out) {
    static Packets sum(Collection<Packets> all) {
      return new Packets(
          all.stream().mapToLong(Packets::in).sum(), all.stream().mapToLong(Packets::out).sum());
    }

    double lostShare() {
      return in <= out ? 0 : (double) (in - out) / in;
    }
  }

  private final Deque<Packets> recent = new ArrayDeque<>();
  private long rules;

  /** What passed before the rules changed, while that is still of interest. */
  private @Nullable Packets before;

  private int samplesSince;
  private int steadySamples;

  /**
   * Takes the packets of one period, and says whether the switch is losing them.
   *
   * @param rulesNow stands for the rules version at its end, or is 0 if the switch has none
   * @param delivered those of {@code out} that did not go by the tunnel, whose probes never end
   */
  boolean sample(long rulesNow, long in, long out, long delivered) {
    if (rulesNow != rules) {
      boolean steady = steadySamples >= SAMPLES;
      before = steady && rules != 0 && rulesNow != 0 ? Packets.sum(recent) : null;
      rules = rulesNow;
      samplesSince = 0;
      steadySamples = 0;
      recent.clear(); // This period had both.
      return false;
    }
    steadySamples = delivered < LEAST_STEADY ? 0 : Math.min(steadySamples + 1, SAMPLES);
    recent.addLast(new Packets(in, out));
    if (recent.size() > SAMPLES) {
      recent.removeFirst();
    }
    if (before == null || ++samplesSince < SAMPLES) {
      return false;
    }
    Packets after = Packets.sum(recent);
    boolean losing =
        samplesSince <= MOST_SAMPLES_LOSING
            && after.out < (1 - MARGIN) * before.out
            && after.in - after.out >= LEAST_LOST
            && after.lostShare() >= before.lostShare() + MARGIN;
    before = losing ? before : null;
    return losing;
  }
}
