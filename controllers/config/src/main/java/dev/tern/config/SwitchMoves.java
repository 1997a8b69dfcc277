package dev.tern.config;

import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The switches whose last write changed their tenants' rules on other switches, until all switches
 * have confirmed it. A repeat of such a write changes nothing, and must wait for the same rules.
 * They bear only on when a change is called installed, from {@link FeatureLevel#MENDED} on.
 */
final class SwitchMoves implements Section {
  private record Move(long group, List<Integer> tenants) {}

  private final Map<Integer, Move> byKey = new TreeMap<>();

  /** Takes a change's drafts of switches, while the store holds the change. */
  void add(List<Draft> drafts, Store store, long group) {
    for (Draft draft : drafts) {
      if (draft.before instanceof Switch old
          && (draft.after == null || isMove(old, (Switch) draft.after))) {
        var tenants = new TreeSet<>(tenantsOf(old.key()));
        byKey.remove(old.key());
        if (draft.after != null) {
          store.referrers(draft.after).forEach(each -> tenants.add(each.tenant()));
          tenants.remove(Resource.SYSTEM_TENANT);
          byKey.put(draft.after.key(), new Move(group, List.copyOf(tenants)));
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
  List<Integer> tenantsOf(int switchKey) {
    Move move = byKey.get(switchKey);
    return move == null ? List.of() : move.tenants;
  }

  /** Every switch has confirmed this group. */
  void settle(long group) {
    byKey.values().removeIf(move -> move.group <= group);
  }

  boolean awaitsSettling() {
    return !byKey.isEmpty();
  }

  @Override
  public int since() {
    return FeatureLevel.MENDED;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    Map<Integer, Move> copy = new TreeMap<>(byKey);
    return copy.isEmpty()
        ? List.of()
        : List.of(
            out ->
                copy.forEach(
                    (key, move) ->
                        Wire.writeList(
                            out.writeInt(key).writeLong(move.group),
                            move.tenants,
                            ByteBuf::writeInt)));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      byKey.put(in.readInt(), new Move(in.readLong(), Wire.readList(in, ByteBuf::readInt)));
    }
  }
}
