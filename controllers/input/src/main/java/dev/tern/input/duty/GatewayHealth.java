package dev.tern.input.duty;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.input.health.SwitchFitness;
import dev.tern.universal.AgentReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges which gateways of one external network are down, from a review of them five times a
 * second. One is down once no chassis controller has reached it for a second, or its uplink has
 * been missing or without a link for that long. It must then be well for ten, so that one which
 * comes and goes stays out, unless no other is left.
 */
final class GatewayHealth {
  static final int REVIEWS_UNTIL_BACK = 50;

  /** What the last reviews have shown of one switch. */
  private static final class Course {
    boolean lost;
    int missedFor;
    int wellFor;
    boolean agentless;

    /** Counts down from when it may have restarted. */
    int shaken;

    /** It forwards without an agent, but only the agent finds its uplink after a restart. */
    boolean down() {
      return (lost && missedFor == SwitchFitness.REVIEWS) || (agentless && shaken > 0);
    }

    void review(SwitchFitness fitness, @Nullable LaggingSwitch entry, Predicate<String> noLink) {
      LaggingSwitch listed = fitness == SwitchFitness.UNKNOWN ? null : entry;
      String reason = listed == null ? "" : listed.reason();
      SwitchFitness now = noLink.test(reason) ? SwitchFitness.LOST : fitness;
      lost = now == SwitchFitness.LOST;
      agentless = reason.endsWith(AgentReport.MISSING);
      boolean well =
          now == SwitchFitness.FIT && !agentless && !reason.contains(AgentReport.NO_TUNNEL);
      missedFor = now.missedFor(missedFor);
      wellFor = well ? Math.min(wellFor + 1, REVIEWS_UNTIL_BACK) : 0;
      boolean mayHaveRestarted = lost || (listed != null && !listed.spoiled().isEmpty());
      shaken = mayHaveRestarted ? REVIEWS_UNTIL_BACK : Math.max(0, shaken - 1);
    }
  }

  private final Predicate<String> noLink;
  private Int2ObjectMap<Course> courses = new Int2ObjectOpenHashMap<>();

  /**
   * @param uplink the label of the network's uplinks
   * @param vlan the network's, or 0
   */
  GatewayHealth(String uplink, int vlan) {
    noLink = AgentReport.namesUplink(uplink, vlan);
  }

  /**
   * @param entries see {@link SwitchFitness#seenOn}
   */
  void review(
      Set<Integer> switches,
      IntFunction<SwitchFitness> fitness,
      IntFunction<@Nullable LaggingSwitch> entries) {
    Int2ObjectMap<Course> next = new Int2ObjectOpenHashMap<>();
    for (int key : switches) {
      Course course = courses.getOrDefault(key, new Course());
      course.review(fitness.apply(key), entries.apply(key), noLink);
      next.put(key, course);
    }
    courses = next;
  }

  /**
   * Those of a network's switches that should now be listed as down. If none is well, the fault is
   * more likely the controllers', and moving tenants helps nobody.
   */
  List<Integer> down(List<Integer> switches, List<Integer> listed) {
    List<Integer> down =
        switches.stream()
            .filter(
                key -> listed.contains(key) ? of(key).wellFor < REVIEWS_UNTIL_BACK : of(key).down())
            .toList();
    if (switches.stream().anyMatch(key -> !down.contains(key) && of(key).wellFor > 0)) {
      return down;
    }
    List<Integer> unwell = down.stream().filter(key -> of(key).wellFor == 0).toList();
    return down.size() == switches.size() && unwell.size() < down.size() ? unwell : listed;
  }

  private Course of(int key) {
    return courses.get(key);
  }
}
