package dev.tern.logical;

import dev.tern.node.Shard;
import dev.tern.node.Shards;

/** The switches that need something, counted by their reasons, and their chassis shards. */
final class SwitchTally {
  private final PortCounts bySwitch = new PortCounts();
  private final PortCounts byShard = new PortCounts();
  private Shards shards;

  SwitchTally(Shards nowhere) {
    shards = nowhere;
  }

  /** Adds 1 or -1, and returns whether that took the switch in or out. */
  boolean add(int switchKey, int step) {
    if (!bySwitch.add(switchKey, step)) {
      return false;
    }
    int shard = Shard.of(switchKey, shards.count());
    if (byShard.add(shard, step)) {
      shards = shards.flip(shard);
    }
    return true;
  }

  boolean has(int switchKey) {
    return bySwitch.has(switchKey);
  }

  /** In rising order. */
  int[] switches() {
    return bySwitch.keys();
  }

  Shards shards() {
    return shards;
  }
}
