package dev.tern.stream;

import dev.tern.node.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The last group with records for each shard of the layer below, in each way that receivers divide
 * the keys. Where it is not known, a later group stands in, which is always safe.
 */
final class ActiveShards {
  private final List<long[]> divisions = new ArrayList<>(2);

  /** A group with no records counts for the first shard, so that somebody passes it on at once. */
  void add(long group, int[] keys) {
    for (long[] last : divisions) {
      if (keys.length == 0) {
        last[0] = group;
      }
      for (int key : keys) {
        last[Shard.of(key, last.length)] = group;
      }
    }
  }

  /** The live array, by shard. {@code head} is the newest group so far. */
  long[] lastGroups(int shards, long head) {
    for (long[] last : divisions) {
      if (last.length == shards) {
        return last;
      }
    }
    var last = new long[shards];
    Arrays.fill(last, head);
    divisions.add(last);
    return last;
  }
}
