package dev.tern.chassis;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Counts, for each tenant's part of a group, the prompt switches that have yet to confirm it. */
final class InFlight {
  /** One tenant's part of one group. */
  static final class Step {
    private final long group;
    private final int tenant;
    final long computedAt;
    private int waitingFor;

    private Step(long group, int tenant, long computedAt) {
      this.group = group;
      this.tenant = tenant;
      this.computedAt = computedAt;
    }

    /** One switch has confirmed, or is now reported as lagging. Returns true if it was the last. */
    boolean release() {
      return --waitingFor == 0;
    }
  }

  private final List<Step> steps = new ArrayList<>();

  /** Waits for one more switch. */
  Step hold(long group, int tenant, long now) {
    if (steps.isEmpty() || steps.getLast().group != group || steps.getLast().tenant != tenant) {
      steps.add(new Step(group, tenant, now));
    }
    Step step = steps.getLast();
    step.waitingFor++;
    return step;
  }

  /** Forgets the steps that are done, and returns each tenant's first group that is not. */
  Int2LongMap firstGroups() {
    steps.removeIf(step -> step.waitingFor == 0);
    var first = new Int2LongOpenHashMap(Math.min(steps.size(), 1024));
    steps.forEach(step -> first.mergeLong(step.tenant, step.group, Math::min));
    return first;
  }
}
