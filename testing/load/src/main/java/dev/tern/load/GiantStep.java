package dev.tern.load;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the {@link GiantTenant} does or suffers, in the order of a run. */
public enum GiantStep {
  /** All switches restart empty, before any load. */
  REFILL,
  /** Single ports migrate, go and come back, at a steady rate. */
  CHANGE,
  /** It gets its first port on one more switch. */
  JOIN,
  /** One of its 25 subnets moves to another network, in one change. */
  MOVE,
  /** It grows by a fifth, in many changes at once. */
  GROW,
  /** As {@link #CHANGE}, while one controller of each layer is killed, and until they are back. */
  KILL,
  /** It is deleted, in one change. */
  DELETE;

  /**
   * How a step went for the giant's client, on the wall clock.
   *
   * @param toUs when the last of its changes was known to be installed
   * @param each from when a change was due until the answer "installed", or "saved" in {@link
   *     #GROW}
   * @param refusals how many 429s came
   */
  public record Played(
      GiantStep step, int ports, long fromUs, long toUs, Latency each, long refusals) {
    public String text() {
      double seconds = (toUs - fromUs) / 1e6;
      String figures =
          switch (step) {
            case CHANGE, KILL ->
                String.format(
                    Locale.ROOT,
                    "%d changes, p50 %.1f ms, p99 %.1f ms, worst %.1f ms",
                    each.count(),
                    each.p50Ms(),
                    each.p99Ms(),
                    each.worstMs());
            default -> String.format(Locale.ROOT, "%d ports, %.2f s", ports, seconds);
          };
      return step + ": " + figures + (refusals == 0 ? "" : ", " + refusals + " 429s");
    }
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
