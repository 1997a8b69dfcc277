package dev.tern.config.state;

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deleted switches that chassis controllers must still hear of. One goes once it has been settled,
 * with the next group, or when its datapath is registered again.
 */
public final class Tombstones {
  private record Tombstone(Switch node, long group, boolean settled) {}

  private final Map<Long, Tombstone> byDatapath = new LinkedHashMap<>();
  private boolean anySettled;

  /** Whether this machine replays another's groups. */
  public boolean replayed;

  public void add(Switch tombstone, long group) {
    byDatapath.put(tombstone.datapathId(), new Tombstone(tombstone, group, false));
  }

  public @Nullable Switch remove(long datapathId) {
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
  public boolean forget(String name, long group) {
    Predicate<Tombstone> meant = each -> each.node.name().equals(name) && each.group <= group;
    byDatapath.replaceAll(
        (_, old) -> meant.test(old) ? new Tombstone(old.node, old.group, true) : old);
    boolean any = byDatapath.values().stream().anyMatch(meant);
    anySettled |= any;
    return any;
  }

  /**
   * Whether a deleted switch has the name. A replay may have dropped one sooner than the log did.
   */
  public boolean mayHave(String name) {
    return replayed || named(name).findAny().isPresent();
  }

  /** Lets those of that name be emptied of another cluster's rules, and gives them. */
  public List<Switch> adopt(String name, long cluster, long revision, long group) {
    List<Switch> adopted = named(name).map(node -> node.tombstone(revision, cluster)).toList();
    adopted.forEach(node -> add(node, group));
    return adopted;
  }

  Stream<Switch> named(String name) {
    return unsettled().filter(node -> node.name().equals(name));
  }

  public Stream<Switch> unsettled() {
    return byDatapath.values().stream().filter(each -> !each.settled).map(Tombstone::node);
  }

  public boolean anySettled() {
    return anySettled;
  }

  Tombstones copy() {
    var copy = new Tombstones();
    copy.byDatapath.putAll(byDatapath);
    copy.anySettled = anySettled;
    return copy;
  }

  public List<Switch> removeSettled() {
    if (!anySettled) {
      return List.of();
    }
    anySettled = false;
    List<Switch> settled =
        byDatapath.values().stream().filter(Tombstone::settled).map(Tombstone::node).toList();
    byDatapath.values().removeIf(Tombstone::settled);
    return settled;
  }

  public boolean awaitsSettling() {
    return byDatapath.values().stream().anyMatch(tombstone -> !tombstone.settled);
  }

  public List<Switch> switches() {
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
