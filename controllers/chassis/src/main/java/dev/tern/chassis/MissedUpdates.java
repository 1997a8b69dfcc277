package dev.tern.chassis;

import dev.tern.chassis.table.RuleStore;
import dev.tern.chassis.table.Update;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a feed does to the switches of shards that nobody drives, from its snapshot until it serves.
 * Their new fleets begin with it, and so need read no table to learn what a switch lacks.
 */
final class MissedUpdates implements RuleStore.Listener {
  /** Of updates and rules. Past that it gives up, and the tables are read. */
  private static final int MOST_KEPT = 1 << 21;

  /** The group of the snapshot. */
  final long since;

  private final Int2ObjectMap<List<Update>> bySwitch = new Int2ObjectOpenHashMap<>();
  private Shards shards;
  private @Nullable Update last;
  private long kept;

  MissedUpdates(long since, Shards shards) {
    this.since = since;
    this.shards = shards;
  }

  @Override
  public void updated(int switchKey, Update update) {
    if (shards.own(switchKey)) {
      bySwitch.computeIfAbsent(switchKey, _ -> new ArrayList<>()).add(update);
      kept += update.equals(last) ? 1 : 1 + update.size(); // Switches in a row share one.
      last = update;
      if (kept > MOST_KEPT) {
        giveUp();
      }
    }
  }

  /** Its key may come back for another switch. */
  @Override
  public void dropped(int switchKey) {
    if (shards.own(switchKey)) {
      giveUp();
    }
  }

  private void giveUp() {
    shards = Shards.NONE;
    bySwitch.clear();
  }

  /** Whether it has every update of the shard's switches. */
  boolean covers(Shard shard) {
    return shards.indexes().get(shard.index());
  }

  /** Oldest first. */
  List<Update> of(int switchKey) {
    return bySwitch.getOrDefault(switchKey, List.of());
  }
}
