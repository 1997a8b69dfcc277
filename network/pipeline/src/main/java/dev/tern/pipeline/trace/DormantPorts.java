package dev.tern.pipeline.trace;

import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.openflow.MatchField;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The ports whose rules a trace has not needed so far. Each rule of a port with no address pairs
 * and no migration matches one of the port's addresses, or a seat that only such a rule leads to.
 * So they can wait until the port sends, or one of its addresses is in a packet's headers or
 * registers.
 */
final class DormantPorts {
  private static final long MAC_BITS = (1L << 48) - 1;
  private static final List<MatchField> FIELDS = List.of(MatchField.values());

  private final List<Port> ports = new ArrayList<>();

  /** Of IPv6 addresses, the low halves. */
  private final LongSet addresses = new LongOpenHashSet();

  /** Returns false, and leaves it out, if the port's rules cannot wait. */
  boolean add(Port port) {
    if (!port.pairs().isEmpty() || port.link().open() || port.bindings().size() > 1) {
      return false;
    }
    addresses.add(Integer.toUnsignedLong(port.ip()));
    addresses.add(port.mac());
    addresses.add(linkLocal(port));
    if (port.ip6() != null) {
      addresses.add(port.ip6().low());
    }
    return ports.add(port);
  }

  /** Takes out the port at a seat. */
  List<Port> takeAt(int switchKey, int seat) {
    return take(
        port ->
            port.bindings().stream()
                .anyMatch(at -> at.switchKey() == switchKey && at.seat() == seat));
  }

  /** Takes out those whose rules the packet may meet. */
  List<Port> takeFor(Packet packet) {
    LongSet met = new LongOpenHashSet(0);
    for (MatchField field : FIELDS) {
      long value = packet.get(field);
      for (long address : new long[] {value, value & MAC_BITS, value & 0xffff_ffffL}) {
        if (addresses.remove(address)) {
          met.add(address);
        }
      }
    }
    return met.isEmpty()
        ? List.of()
        : take(
            port ->
                met.contains(Integer.toUnsignedLong(port.ip()))
                    || met.contains(port.mac())
                    || met.contains(linkLocal(port))
                    || (port.ip6() != null && met.contains(port.ip6().low())));
  }

  private static long linkLocal(Port port) {
    return port.link().broadcast()
        ? IpAddress.ofMac(Cidr.LINK_LOCAL, port.mac()).low()
        : port.mac();
  }

  private List<Port> take(Predicate<Port> wanted) {
    List<Port> taken = new ArrayList<>();
    ports.removeIf(port -> wanted.test(port) && taken.add(port));
    return taken;
  }
}
