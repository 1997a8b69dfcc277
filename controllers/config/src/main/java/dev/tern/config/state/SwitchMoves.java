package dev.tern.config.state;

import dev.tern.config.schema.SwitchSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.Section;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The switches whose last write changed their tenants' rules on other switches, until all switches
 * have confirmed it. A repeat of such a write changes nothing, and must wait for the same rules.
 * They bear only on when a change is called installed, from {@link FeatureLevel#MENDED} on.
 */
public final class SwitchMoves implements Section {
  /**
   * @param left the datapaths that the switch had before
   */
  private record Move(long group, List<Integer> tenants, List<Long> left) {}

  private static final Move NONE = new Move(0, List.of(), List.of());

  private final Map<Integer, Move> byKey = new TreeMap<>();

  /** Takes a change's drafts of switches, while the store holds the change. */
  public void add(List<Draft> drafts, Store store, long group) {
    for (Draft draft : drafts) {
      if (draft.before instanceof Switch old
          && (draft.after == null || isMove(old, (Switch) draft.after))) {
        var tenants = new TreeSet<>(tenantsOf(old.key()));
        var left = new TreeSet<>(byKey.getOrDefault(old.key(), NONE).left);
        byKey.remove(old.key());
        if (draft.after instanceof Switch now) {
          left.add(old.datapathId());
          left.remove(now.datapathId());
          store.referrers(draft.after).forEach(each -> tenants.add(each.tenant()));
          tenants.remove(Resource.SYSTEM_TENANT);
          byKey.put(draft.after.key(), new Move(group, List.copyOf(tenants), List.copyOf(left)));
        }
      }
    }
  }

  private static boolean isMove(Switch old, Switch now) {
    return old.key() != now.key()
        || old.tunnelIp() != now.tunnelIp()
        || (old.ovsdb() == null && now.ovsdb() != null);
  }

  /** Those that were on the switch when it moved. */
  public List<Integer> tenantsOf(int switchKey) {
    return byKey.getOrDefault(switchKey, NONE).tenants;
  }

  /** The keys that the datapaths which the switch has left have now, as deleted or new switches. */
  public List<Integer> formerDatapathsOf(int switchKey, Store store, Tombstones tombstones) {
    return byKey.getOrDefault(switchKey, NONE).left.stream()
        .flatMap(
            id ->
                Stream.concat(
                    Stream.ofNullable(store.owner(SwitchSchema.claimOf(id))),
                    tombstones.unsettled().filter(node -> node.datapathId() == id)))
        .map(Resource::key)
        .toList();
  }

  /** Every switch has confirmed this group. */
  void settle(long group) {
    byKey.values().removeIf(move -> move.group <= group);
  }

  public boolean awaitsSettling() {
    return !byKey.isEmpty();
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    return captureEach(
        _ -> true,
        (out, move) -> Wire.writeList(out.writeLong(move.group), move.tenants, ByteBuf::writeInt));
  }

  /** One block with the key and a part of each such move, or none if there is no such move. */
  private List<Consumer<ByteBuf>> captureEach(
      Predicate<Move> which, BiConsumer<ByteBuf, Move> part) {
    Map<Integer, Move> copy = new TreeMap<>(byKey);
    copy.values().removeIf(which.negate());
    return copy.isEmpty()
        ? List.of()
        : List.of(out -> copy.forEach((key, move) -> part.accept(out.writeInt(key), move)));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      byKey.put(
          in.readInt(), new Move(in.readLong(), Wire.readList(in, ByteBuf::readInt), List.of()));
    }
  }

  /** The rest of each move, to be read after this section. */
  Section datapaths() {
    return new Section() {
      @Override
      public List<Consumer<ByteBuf>> capture() {
        return captureEach(
            move -> !move.left.isEmpty(),
            (out, move) -> Wire.writeList(out, move.left, ByteBuf::writeLong));
      }

      @Override
      public void read(ByteBuf in) {
        while (in.isReadable()) {
          int key = in.readInt();
          List<Long> left = Wire.readList(in, ByteBuf::readLong);
          byKey.computeIfPresent(key, (_, move) -> new Move(move.group, move.tenants, left));
        }
      }
    };
  }
}
