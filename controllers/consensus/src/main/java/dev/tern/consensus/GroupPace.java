package dev.tern.consensus;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * How long the leader rests after forming an entry. Every group costs a sync on each disk and a
 * marker on each link, whatever it holds, so the rest grows with the load and with the shards. A
 * small cluster under a light load never rests. A number in the cluster file replaces all this. One
 * thread uses it.
 */
final class GroupPace {
  /**
   * The time from one entry to the next.
   *
   * @param urgentNanos what is left of it once an urgent command waits
   */
  record Rest(long nanos, long urgentNanos) {}

  /** Below this rate most groups would hold one change anyway, so a rest would save little. */
  private static final double IDLE_RATE = 400;

  private static final double BUSY_RATE = 1200;
  private static final long BUSY_MICROS = 500;

  private static final int ENTRIES_PER_COUNT = 256;
  private static final int FREE_SHARDS = 6;
  private static final long MICROS_PER_SHARD = 125;
  private static final long MOST_FOR_SHARDS_MICROS = 20_000;

  private static final double FREE_RATE = 3000;
  private static final double MICROS_PER_CHANGE_A_SECOND = 0.7;
  private static final long MOST_FOR_LOAD_MICROS = 10_000;

  /** Long enough that one burst of changes is not taken for a high rate. */
  private static final double MEMORY_SECONDS = 0.5;

  private final Tuning tuning;
  private final IntSupplier nodes;
  private long entries;
  private long shardMicros;
  private double rate;
  private long lastNanos;

  /** {@code nodes} counts both lower layers. */
  GroupPace(Tuning tuning, IntSupplier nodes, long nowNanos) {
    this.tuning = tuning;
    this.nodes = nodes;
    lastNanos = nowNanos;
  }

  /** It goes by the cluster file only while the log names no lower nodes. */
  static GroupPace of(ClusterFile cluster, Supplier<List<Member>> logged, long nowNanos) {
    int filed = cluster.logical().size() + cluster.chassis().size();
    IntSupplier nodes =
        () -> {
          int mapped = logged.get().size();
          return mapped == 0 ? filed : mapped;
        };
    return new GroupPace(cluster.tuning(), nodes, nowNanos);
  }

  /**
   * {@code full} says that commands were left out of the entry, so waiting would gather nothing.
   */
  Rest after(int commands, boolean full, long nowNanos) {
    rate *= Math.exp((lastNanos - nowNanos) / 1e9 / MEMORY_SECONDS);
    rate += commands / MEMORY_SECONDS;
    lastNanos = nowNanos;
    long loadMicros =
        Math.min((long) ((rate - FREE_RATE) * MICROS_PER_CHANGE_A_SECOND), MOST_FOR_LOAD_MICROS);
    if (entries++ % ENTRIES_PER_COUNT == 0) {
      shardMicros =
          Math.clamp(
              MICROS_PER_SHARD * (nodes.getAsInt() - FREE_SHARDS), 0, MOST_FOR_SHARDS_MICROS);
    }
    long least = Math.max(shardMicros, loadMicros);
    double busy = Math.clamp((rate - IDLE_RATE) / (BUSY_RATE - IDLE_RATE), 0, 1);
    return new Rest(nanos(full ? 0 : least + (long) (busy * BUSY_MICROS)), nanos(full ? 0 : least));
  }

  /** Whether entries follow each other closely. */
  boolean busy() {
    return rate >= BUSY_RATE;
  }

  private long nanos(long byDefaultMicros) {
    return 1000 * tuning.getAtLeastByDefault(Tunable.MIN_GROUP_INTERVAL_US, byDefaultMicros);
  }
}
