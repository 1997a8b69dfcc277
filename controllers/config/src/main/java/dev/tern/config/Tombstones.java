package dev.tern.config;

import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deleted switches that chassis controllers must still hear of. One goes once it has been settled,
 * with the next group, or when its datapath is registered again.
 */
final class Tombstones {
  private record Tombstone(Switch node, long group, boolean settled) {}

  private final Map<Long, Tombstone> byDatapath = new LinkedHashMap<>();
  private boolean anySettled;

  void add(Switch tombstone, long group) {
    byDatapath.put(tombstone.datapathId(), new Tombstone(tombstone, group, false));
  }

  @Nullable Switch remove(long datapathId) {
    Tombstone removed = byDatapath.remove(datapathId);
    return removed == null ? null : removed.node;
  }

  void settle(long group, IntSet lagging) {
    byDatapath.replaceAll(
        (_, old) ->
            old.group <= group && !lagging.contains(old.node.key())
                ? new Tombstone(old.node, old.group, true)
                : old);
    anySettled = byDatapath.values().stream().anyMatch(Tombstone::settled);
  }

  /** Settles those of that name that were made by the group. Returns whether there were any. */
  boolean forget(String name, long group) {
    Predicate<Tombstone> meant = each -> each.node.name().equals(name) && each.group <= group;
    byDatapath.replaceAll(
        (_, old) -> meant.test(old) ? new Tombstone(old.node, old.group, true) : old);
    boolean any = byDatapath.values().stream().anyMatch(meant);
    anySettled |= any;
    return any;
  }

  List<Switch> removeSettled() {
    if (!anySettled) {
      return List.of();
    }
    anySettled = false;
    List<Switch> settled =
        byDatapath.values().stream().filter(Tombstone::settled).map(Tombstone::node).toList();
    byDatapath.values().removeIf(Tombstone::settled);
    return settled;
  }

  boolean awaitsSettling() {
    return byDatapath.values().stream().anyMatch(tombstone -> !tombstone.settled);
  }

  List<Switch> switches() {
    return byDatapath.values().stream().map(Tombstone::node).toList();
  }

  void write(ByteBuf out, BiConsumer<ByteBuf, Resource> resource) {
    Wire.writeList(
        out,
        byDatapath.values(),
        (to, tombstone) -> {
          resource.accept(to, tombstone.node);
          to.writeLong(tombstone.group).writeBoolean(tombstone.settled);
        });
  }

  void read(ByteBuf in, Function<ByteBuf, Resource> resource) {
    for (Tombstone tombstone :
        Wire.readList(
            in,
            from ->
                new Tombstone(
                    (Switch) resource.apply(from), from.readLong(), from.readBoolean()))) {
      byDatapath.put(tombstone.node.datapathId(), tombstone);
      anySettled |= tombstone.settled;
    }
  }
}
