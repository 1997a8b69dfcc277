package dev.tern.config.state;

import dev.tern.confirm.log.Succession;
import dev.tern.model.Switch;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The datapaths that were registered again, until the new key has confirmed that. They bear only on
 * when a change is called installed: no record, number or refusal depends on them.
 */
public final class Successions {
  private List<Succession> open = List.of();

  /**
   * The heir may be the tombstone's bridge, which may be behind on these tenants' rules. Unless it
   * has taken the datapath too, what waits for the tombstone goes on waiting.
   */
  public void add(Switch tombstone, Switch heir, IntStream tenants) {
    var formerKeys = new TreeSet<>(List.of(tombstone.key()));
    var allTenants = new TreeSet<>(tenants.boxed().toList());
    var next = new ArrayList<Succession>();
    for (Succession earlier : open) {
      if (earlier.heir() == tombstone.key()) {
        formerKeys.addAll(earlier.formerKeys());
        allTenants.addAll(earlier.tenants());
      }
      if (earlier.heir() != tombstone.key() || heir.datapathId() != tombstone.datapathId()) {
        next.add(earlier);
      }
    }
    next.add(
        new Succession(
            heir.key(), heir.createdGroup(), List.copyOf(formerKeys), List.copyOf(allTenants)));
    open = List.copyOf(next);
  }

  void settle(IntToLongFunction confirmedThrough) {
    open =
        open.stream()
            .filter(each -> each.group() > confirmedThrough.applyAsLong(each.heir()))
            .toList();
  }

  /** The list is immutable. */
  public List<Succession> open() {
    return open;
  }

  void write(ByteBuf out) {
    Wire.writeList(
        out,
        open,
        (to, each) -> {
          to.writeInt(each.heir()).writeLong(each.group());
          Wire.writeList(to, each.formerKeys(), ByteBuf::writeInt);
          Wire.writeList(to, each.tenants(), ByteBuf::writeInt);
        });
  }

  void read(ByteBuf in) {
    open =
        List.copyOf(
            Wire.readList(
                in,
                from ->
                    new Succession(
                        from.readInt(),
                        from.readLong(),
                        Wire.readList(from, ByteBuf::readInt),
                        Wire.readList(from, ByteBuf::readInt))));
  }
}
