package dev.tern.logical;

import dev.tern.node.Loop;
import dev.tern.node.Shards;
import dev.tern.stream.SnapshotSource.GradualRecords;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a replica's snapshots on other loops, a few slices ahead of each receiver. Receivers that
 * start together share one build, and one that falls far behind has its slices built again.
 */
final class SnapshotBuilder {
  private static final long SHARED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** While no switch waits for a snapshot, it leaves most of the builders to live changes. */
  private static final int SLICES_AHEAD_AT_LEISURE = 2;

  private final Loop loop;
  private final List<Loop> builders;
  private final long keptBytes;
  private final Runnable afterBuild;
  private @Nullable Build shared;
  private long sharedGroup;
  private int turn;

  /**
   * Makes a builder for a sender on the first loop.
   *
   * @param afterBuild run on that loop when more records are ready
   */
  SnapshotBuilder(Loop loop, List<Loop> builders, long keptBytes, Runnable afterBuild) {
    this.loop = loop;
    this.builders = builders;
    this.keptBytes = keptBytes;
    this.afterBuild = afterBuild;
  }

  /** The records of slices that were cut for this feed alone. */
  GradualRecords alone(SnapshotSlices slices, Shards feed) {
    return new Reader(new Build(slices, 0), feed, SLICES_AHEAD_AT_LEISURE);
  }

  /**
   * The records of a snapshot for which switches wait, and which other feeds may need too.
   *
   * @param forAllShards cuts the slices, unless that was lately done for the same group
   */
  GradualRecords shared(long group, Supplier<SnapshotSlices> forAllShards, Shards feed) {
    Build build = shared;
    if (build == null || sharedGroup != group) {
      Build made = new Build(forAllShards.get(), keptBytes);
      loop.schedule(SHARED_NANOS, () -> shared = made.equals(shared) ? null : shared);
      build = made;
      shared = made;
      sharedGroup = group;
    }
    return new Reader(build, feed, 3 * builders.size());
  }

  /** Call when the replica starts over, since a group's number may then mean another state. */
  void forget() {
    shared = null;
  }

  /** One slice, once it is built. */
  private static final class Slot {
    @Nullable RoutedRecords records;
  }

  private final class Build {
    final SnapshotSlices slices;
    private final RecentValues<Integer, RoutedRecords> built;
    private final Map<Integer, Slot> underWay = new HashMap<>();

    Build(SnapshotSlices slices, long keptBytes) {
      this.slices = slices;
      built = new RecentValues<>(keptBytes, (_, records) -> records.bytes());
      LogicalMetrics.SNAPSHOTS.inc();
    }

    Slot ask(int slice) {
      if (underWay.containsKey(slice)) {
        return underWay.get(slice);
      }
      var slot = new Slot();
      slot.records = built.get(slice);
      if (slot.records == null) {
        underWay.put(slice, slot);
        turn = (turn + 1) % builders.size();
        builders
            .get(turn)
            .execute(
                () -> {
                  RoutedRecords records = slices.build(slice);
                  loop.execute(() -> finish(slice, slot, records));
                });
      }
      return slot;
    }

    private void finish(int slice, Slot slot, RoutedRecords records) {
      slot.records = records;
      underWay.remove(slice);
      built.put(slice, records);
      afterBuild.run();
    }
  }

  private static final class Reader implements GradualRecords {
    private final Build build;
    private final Shards feed;
    private final int slicesAhead;
    private final ArrayDeque<Slot> ahead = new ArrayDeque<>();
    private Iterator<byte[]> current = Collections.emptyIterator();
    private int asked;

    Reader(Build build, Shards feed, int slicesAhead) {
      this.build = build;
      this.feed = feed;
      this.slicesAhead = slicesAhead;
    }

    @Override
    public boolean ready() {
      while (!current.hasNext()) {
        while (ahead.size() < slicesAhead && asked < build.slices.count()) {
          ahead.add(build.ask(asked++));
        }
        RoutedRecords first = ahead.isEmpty() ? null : ahead.element().records;
        if (first == null) {
          return ahead.isEmpty();
        }
        ahead.remove();
        current = first.recordsFor(feed).iterator();
      }
      return true;
    }

    @Override
    public boolean hasNext() {
      return current.hasNext();
    }

    @Override
    public byte[] next() {
      return current.next();
    }
  }
}
