package dev.tern.confirm.log;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tenants that have left each switch, as far as the log does not show that the switch has
 * confirmed it. Apart from those that it carries, a switch can lack the changes of no others.
 *
 * @param group the last group that is counted
 * @param tenants by the key of the switch; nothing is known of one that is left out
 */
public record Departures(long group, Map<Integer, Set<Integer>> tenants) {
  public static final Departures UNKNOWN = new Departures(0, Map.of());

  public boolean mayHaveLeft(int tenant, int switchKey, long through) {
    Set<Integer> left = from(switchKey, through);
    return left == null || left.contains(tenant);
  }

  /** The tenants that have left the switch, or null if they are not known through that group. */
  public @Nullable Set<Integer> from(int switchKey, long through) {
    return group < through ? null : tenants.get(switchKey);
  }
}
