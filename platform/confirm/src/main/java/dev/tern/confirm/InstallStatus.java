package dev.tern.confirm;

import dev.tern.node.Shard;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The chassis layer, as one input controller hears it.
 *
 * @param installed every switch has confirmed every group through this one, leaving out deleted
 *     switches that cannot be reached
 * @param lagging in order of key
 * @param covered the shards of which some replica is heard just now, and keeps up with the log
 */
public record InstallStatus(
    long installed, List<Reporter> reporters, List<LaggingSwitch> lagging, List<Shard> covered) {
  /** Whether the switch would be among the lagging, if something were wrong with it. */
  public boolean knows(int switchKey) {
    return covered.stream().anyMatch(shard -> shard.owns(switchKey));
  }

  /** Whether the switch's table is known to be right just now, but for groups that it lacks. */
  public IntPredicate sound() {
    Set<Integer> doubtful =
        lagging.stream()
            .filter(entry -> entry.condition() != LaggingSwitch.Condition.SOUND)
            .map(LaggingSwitch::key)
            .collect(Collectors.toSet());
    return key -> knows(key) && !doubtful.contains(key);
  }

  /**
   * One chassis replica with a link to this input controller.
   *
   * @param silent it has said nothing for a second, so its word is old
   * @param written see {@link Progress#written}
   */
  public record Reporter(
      String node,
      int shard,
      int shards,
      boolean loaded,
      boolean silent,
      long written,
      long installed) {}
}
