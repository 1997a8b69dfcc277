package dev.tern.confirm.tier;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.node.Shards;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Who has not confirmed a change.
 *
 * @param switches lagging switches that are known to hold it up
 * @param undecided shards that have not finished with it, or cannot be heard; any switch of theirs
 *     that carries one of its tenants may lack it
 * @param allAway none of the {@code switches} can be reached
 * @param among the switches that those shards answer for, which in a rollout are not all
 */
public record Pending(
    List<LaggingSwitch> switches, Shards undecided, boolean allAway, IntPredicate among) {
  public static final Pending NONE = new Pending(List.of(), Shards.NONE);

  public Pending(List<LaggingSwitch> switches, Shards undecided) {
    this(switches, undecided, switches.isEmpty());
  }

  public Pending(List<LaggingSwitch> switches, Shards undecided, boolean allAway) {
    this(switches, undecided, allAway, _ -> true);
  }

  public Pending onlyShards() {
    return new Pending(List.of(), undecided, true, among);
  }

  /** Whether every switch that can be reached has confirmed it. */
  public boolean reached() {
    return allAway && undecided.isEmpty();
  }

  public boolean installed() {
    return switches.isEmpty() && undecided.isEmpty();
  }

  /** Whether the switch belongs to an undecided shard. */
  public boolean undecided(int switchKey) {
    return undecided.own(switchKey) && among.test(switchKey);
  }
}
