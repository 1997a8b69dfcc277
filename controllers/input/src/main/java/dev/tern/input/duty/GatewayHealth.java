package dev.tern.input.duty;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.universal.AgentReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges which gateways of one external network are down, from a review of them five times a
 * second. One is down once no chassis controller has reached it for a second, or its uplink has
 * been missing or without a link for that long. It must then be well for ten, so that one which
 * comes and goes stays out, unless no other is left.
 */
final class GatewayHealth {
  static final int REVIEWS_UNTIL_DOWN = 5;
  static final int REVIEWS_UNTIL_BACK = 50;

  /** What the last reviews have shown of one switch. */
  private static final class Course {
    int lostFor;
    int wellFor;
    boolean agentless;

    /** Counts down from when it may have restarted. */
    int shaken;

    /** It forwards without an agent, but only the agent finds its uplink after a restart. */
    boolean down() {
      return lostFor >= REVIEWS_UNTIL_DOWN || (agentless && shaken > 0);
    }

    /** Another cluster's switch says nothing: it runs as before, until it is adopted. */
    void review(boolean heard, @Nullable LaggingSwitch entry, Predicate<String> noLink) {
      boolean known = heard && (entry == null || entry.foreignCluster() == 0);
      LaggingSwitch listed = known ? entry : null;
      String reason = listed == null ? "" : listed.reason();
      boolean lost =
          listed != null
              && (listed.condition() == LaggingSwitch.Condition.DOUBTFUL || noLink.test(reason));
      agentless = reason.endsWith(AgentReport.MISSING);
      boolean well = known && !lost && !agentless && !reason.contains(AgentReport.NO_TUNNEL);
      lostFor = lost ? Math.min(lostFor + 1, REVIEWS_UNTIL_DOWN) : 0;
      wellFor = well ? Math.min(wellFor + 1, REVIEWS_UNTIL_BACK) : 0;
      boolean mayHaveRestarted = lost || (listed != null && !listed.spoiled().isEmpty());
      shaken = mayHaveRestarted ? REVIEWS_UNTIL_BACK : Math.max(0, shaken - 1);
    }
  }

  private final Predicate<String> noLink;
  private Int2ObjectMap<Course> courses = new Int2ObjectOpenHashMap<>();

  /**
   * @param uplink the label of the network's uplinks
   */
  GatewayHealth(String uplink) {
    noLink = AgentReport.namesUplink(uplink);
  }

  /**
   * @param heard whether a switch would have an entry if something were wrong with it
   */
  void review(
      Set<Integer> switches, IntPredicate heard, IntFunction<@Nullable LaggingSwitch> entries) {
    Int2ObjectMap<Course> next = new Int2ObjectOpenHashMap<>();
    for (int key : switches) {
      Course course = courses.getOrDefault(key, new Course());
      course.review(heard.test(key), entries.apply(key), noLink);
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
