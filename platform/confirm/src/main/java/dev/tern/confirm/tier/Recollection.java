package dev.tern.confirm.tier;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.ReportSnapshot;
import dev.tern.node.Shard;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What replicas that are gone had seen the switches confirm. A replica that starts while a switch
 * is away cannot learn that again, so without it an installed change would cease to be so. It never
 * changes, and any thread may read it.
 */
public final class Recollection {
  public static final Recollection NOTHING = new Recollection(0, List.of());

  /** Each start of a shard's replicas, while one of its switches is away, leaves one. */
  private static final int MOST_PER_SHARD = 16;

  private final long cluster;

  /** Oldest first. */
  private final List<ReportSnapshot> all;

  private final Map<Shard, List<ReportSnapshot>> byShard = new HashMap<>();
  private final List<Integer> shardCounts;
  private final long earliest;
  private final long latest;

  private Recollection(long cluster, List<ReportSnapshot> all) {
    this.cluster = cluster;
    this.all = all;
    all.forEach(each -> byShard.computeIfAbsent(each.shard(), _ -> new ArrayList<>()).add(each));
    shardCounts = byShard.keySet().stream().map(Shard::count).distinct().toList();
    earliest = all.stream().mapToLong(ReportSnapshot::through).min().orElse(Long.MAX_VALUE);
    latest = all.stream().mapToLong(ReportSnapshot::through).max().orElse(0);
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** The last group of which it says anything. */
  long latest() {
    return latest;
  }

  /** Whether the log has yet to come as far. */
  public boolean aheadOf(AppliedLog log) {
    return log.cluster() == 0 || (cluster == log.cluster() && latest > log.group());
  }

  Recollection with(long ofCluster, List<ReportSnapshot> news) {
    List<ReportSnapshot> kept = new ArrayList<>(ofCluster == cluster ? all : List.of());
    for (ReportSnapshot next : news) {
      if (kept.stream().noneMatch(old -> old.supersedes(next))) {
        kept.removeIf(next::supersedes);
        List<ReportSnapshot> earlier =
            kept.stream().filter(old -> old.shard().equals(next.shard())).toList();
        if (earlier.size() >= MOST_PER_SHARD) {
          kept.remove(
              earlier.stream()
                  .limit(MOST_PER_SHARD / 2)
                  .filter(ReportSnapshot::anyBlind)
                  .findFirst()
                  .orElse(earlier.getFirst()));
        }
        kept.add(next);
      }
    }
    return new Recollection(ofCluster, kept);
  }

  /** Nothing is kept of this one unless it is of that cluster. */
  Recollection with(long ofCluster, Recollection later) {
    return with(ofCluster, later.all);
  }

  /** Without what says nothing beyond the group. */
  public Recollection after(long group) {
    return earliest > group
        ? this
        : new Recollection(cluster, all.stream().filter(each -> each.through() > group).toList());
  }

  List<Integer> shardCounts() {
    return shardCounts;
  }

  List<ReportSnapshot> of(Shard shard) {
    return byShard.getOrDefault(shard, List.of());
  }

  private Stream<ReportSnapshot> about(int switchKey) {
    return shardCounts.stream()
        .flatMap(count -> of(new Shard(Shard.of(switchKey, count), count)).stream());
  }

  /** Whether the switch had the change, or had no part in it. */
  public boolean vouchesFor(int switchKey, AwaitedChange change, Departures departures) {
    return change.group() <= latest
        && about(switchKey).anyMatch(each -> each.vouchesFor(switchKey, change, departures));
  }

  /** The group through which the switch had confirmed every update, or 0. */
  public long confirmedThrough(int switchKey) {
    return about(switchKey).mapToLong(each -> each.confirmedThrough(switchKey)).max().orElse(0);
  }

  /** The group after that, if the switch was known to lack it; or else 0. */
  public long lackedFrom(int switchKey) {
    long confirmed = confirmedThrough(switchKey);
    return about(switchKey)
        .flatMap(each -> Stream.ofNullable(each.lagging().get(switchKey)))
        .filter(entry -> !entry.lacks().isEmpty())
        .mapToLong(LaggingSwitch::firstLacking)
        .filter(first -> first > confirmed)
        .max()
        .orElse(0);
  }

  public void write(ByteBuf out) {
    Wire.writeList(out.writeLong(cluster), all, (to, each) -> each.write(to));
  }

  public static Recollection read(ByteBuf in) {
    return new Recollection(in.readLong(), Wire.readList(in, ReportSnapshot::read));
  }
}
