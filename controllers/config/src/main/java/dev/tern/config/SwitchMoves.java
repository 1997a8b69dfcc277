package dev.tern.config;

import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The switches whose last write changed their tenants' rules on other switches, until all switches
 * have confirmed it. A repeat of such a write changes nothing, and must wait for the same rules.
 * They bear only on when a change is called installed, from {@link FeatureLevel#MENDED} on.
 */
final class SwitchMoves implements Section {
  private final Map<Integer, Long> groupByKey = new TreeMap<>();

  /** Takes a change's drafts of switches. */
  void add(List<Draft> drafts, long group) {
    for (Draft draft : drafts) {
      if (draft.before instanceof Switch old && draft.replaced) {
        groupByKey.remove(old.key());
      }
      if (draft.before instanceof Switch old
          && draft.after instanceof Switch now
          && (draft.replaced
              || old.tunnelIp() != now.tunnelIp()
              || (old.ovsdb() == null && now.ovsdb() != null))) {
        groupByKey.put(now.key(), group);
      }
    }
  }

  boolean has(int switchKey) {
    return groupByKey.containsKey(switchKey);
  }

  /** Every switch has confirmed this group. */
  void settle(long group) {
    groupByKey.values().removeIf(moved -> moved <= group);
  }

  boolean awaitsSettling() {
    return !groupByKey.isEmpty();
  }

  @Override
  public int since() {
    return FeatureLevel.MENDED;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    Map<Integer, Long> copy = new TreeMap<>(groupByKey);
    return copy.isEmpty()
        ? List.of()
        : List.of(out -> copy.forEach((key, group) -> out.writeInt(key).writeLong(group)));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      groupByKey.put(in.readInt(), in.readLong());
    }
  }
}
