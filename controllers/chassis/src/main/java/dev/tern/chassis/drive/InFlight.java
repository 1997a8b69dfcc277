package dev.tern.chassis.drive;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's unfinished deliveries, on the compute loop. A report costs the tenants in flight
 * and not the deliveries, so that reporting an overload does not deepen it.
 */
public final class InFlight {
  /** One tenant's deliveries of one group, in a list by group. */
  static final class Step {
    private final int tenant;
    private final long group;
    private int deliveries;
    private @Nullable Step earlier;
    private @Nullable Step later;

    private Step(int tenant, long group) {
      this.tenant = tenant;
      this.group = group;
    }
  }

  private final Int2ObjectMap<Step> lastSteps = new Int2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap firstGroups = new Int2LongOpenHashMap();

  /** A switch that was held gets its groups after others have had later ones. */
  Step begin(int tenant, long group) {
    Step later = null;
    Step step = lastSteps.get(tenant);
    while (step != null && step.group > group) {
      later = step;
      step = step.earlier;
    }
    if (step == null || step.group != group) {
      Step earlier = step;
      step = new Step(tenant, group);
      link(tenant, earlier, step);
      link(tenant, step, later);
    }
    step.deliveries++;
    return step;
  }

  void finish(Step step) {
    if (--step.deliveries == 0) {
      link(step.tenant, step.earlier, step.later);
    }
  }

  private void link(int tenant, @Nullable Step earlier, @Nullable Step later) {
    if (earlier != null) {
      earlier.later = later;
    } else if (later != null) {
      firstGroups.put(tenant, later.group);
    } else {
      firstGroups.remove(tenant);
    }
    if (later != null) {
      later.earlier = earlier;
    } else if (earlier != null) {
      lastSteps.put(tenant, earlier);
    } else {
      lastSteps.remove(tenant);
    }
  }

  /** A copy of each tenant's first group that is not finished. */
  public Int2LongMap firstGroups() {
    return firstGroups.clone();
  }

  /** The tenant's first group that is not finished, or {@link Long#MAX_VALUE}. */
  public long firstGroup(int tenant) {
    return firstGroups.getOrDefault(tenant, Long.MAX_VALUE);
  }
}
