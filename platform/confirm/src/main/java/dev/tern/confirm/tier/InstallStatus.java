package dev.tern.confirm.tier;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.OverdueWork;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The chassis layer, as one input controller hears it.
 *
 * @param installed every switch has confirmed every group through this one, leaving out deleted
 *     switches that cannot be reached
 * @param spokenThrough for each lagging switch, the last group of the replica that says so
 * @param disputed see {@link AbsenceJudge#disputed}
 * @param covered the shards of which some replica is heard just now, and keeps up with the log
 * @param arrears those of each such replica, or none if they confirm all that is a second old
 */
public record InstallStatus(
    long installed,
    List<Reporter> reporters,
    Int2ObjectMap<LaggingSwitch> laggingByKey,
    Int2LongMap spokenThrough,
    Int2ObjectMap<Presence> disputed,
    List<Shards> covered,
    List<OverdueWork> arrears,
    Shortfalls shortfalls) {
  /** In order of key. */
  public List<LaggingSwitch> lagging() {
    return laggingByKey.values().stream()
        .sorted(Comparator.comparingInt(LaggingSwitch::key))
        .toList();
  }

  /** Whether a newer release has taken a switch over, and no replica of it is heard for that. */
  public boolean anyOrphaned() {
    return laggingByKey.values().stream()
        .anyMatch(each -> each.reason().contains(LaggingSwitch.NEWER_RULES));
  }

  /** Whether the switch would be among the lagging, if something were wrong with it. */
  public boolean knows(int switchKey) {
    return covered.stream().anyMatch(shards -> shards.own(switchKey));
  }

  /** What Tern's own changes go by. */
  public Presence presence(int switchKey) {
    return knows(switchKey) ? disputed.getOrDefault(switchKey, Presence.REACHED) : Presence.UNKNOWN;
  }

  /** Whether it {@link #knows} every switch. */
  public boolean knowsAll() {
    return covered.stream().anyMatch(Shards::isAll);
  }

  /**
   * The first group in arrears that a switch with these tenants may lack, or {@link
   * OverdueWork#NONE}. What a replica confirms is a fact, so the one that knows most decides.
   */
  public long firstOverdue(int switchKey, IntCollection tenants) {
    return arrears.stream()
        .filter(each -> Shard.of(switchKey, each.shard().count()) == each.shard().index())
        .mapToLong(each -> each.firstGroup(switchKey, tenants))
        .max()
        .orElse(OverdueWork.NONE);
  }

  /** Whether the switch's table is known to be right just now, but for groups that it lacks. */
  public IntPredicate sound() {
    return key ->
        knows(key)
            && (!laggingByKey.containsKey(key)
                || laggingByKey.get(key).condition() == LaggingSwitch.Condition.SOUND);
  }

  /**
   * One chassis replica with a link to this input controller.
   *
   * @param silent it has said nothing for a second, so its word is old
   * @param written see {@code Progress.written}
   * @param whole see {@code Progress.whole}
   * @param cutOff see {@code Progress.cutOff}
   * @param starting its {@code written} is from before it loaded, and tells nothing of the load
   */
  public record Reporter(
      String node,
      int shard,
      int shards,
      boolean loaded,
      boolean silent,
      long written,
      long installed,
      long head,
      long whole,
      int rulesVersion,
      boolean cutOff,
      boolean starting) {
    /** One that holds no large part. */
    public Reporter(
        String node,
        int shard,
        int shards,
        boolean loaded,
        boolean silent,
        long written,
        long installed) {
      this(
          node, shard, shards, loaded, silent, written, installed, written, written, 0, false,
          false);
    }
  }
}
