package dev.tern.agent.map;

import dev.tern.agent.ovs.Interface;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Seat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Decides which interface has which label.
 *
 * <p>A row outlives its device, and the next guest's device may get its name. libvirt makes a tap,
 * labels it, and only then sets it up. So a device counts only once it is up, and only by a label
 * that was read after that.
 */
final class Mapper {
  /** The rows whose device has been seen to be the tap that libvirt made for their guest. */
  private Set<Guest> ownTaps = Set.of();

  private record Guest(String row, long mark, String mac) {}

  /**
   * Works out the whole map.
   *
   * @param readSince whether the rows were read after the port with this number last changed
   * @param held the entries that the switch has, and that still fit their ports
   */
  Set<Entry> entries(
      List<Interface> rows,
      Map<Integer, SwitchPort> ports,
      IntPredicate readSince,
      Set<Entry> held) {
    Map<Long, Entry> byMark = new HashMap<>();
    Set<Guest> stillOwn = new HashSet<>();
    for (Interface row : rows) {
      var guest = new Guest(row.uuid(), row.mark(), row.attachedMac());
      if (ownTaps.contains(guest)) {
        stillOwn.add(guest);
      }
      SwitchPort port = ports.get(row.ofport());
      if (row.mark() == Seat.UNMARKED
          || row.ofport() <= 0
          || row.ofport() >= Seat.TUNNEL
          || port == null
          || !port.isNamed(row.name())) {
        continue;
      }
      if (madeByLibvirt(port) && madeFor(port, guest)) {
        stillOwn.add(guest);
      } else if (madeByLibvirt(port) && ownTaps.contains(guest)) {
        continue; // Another guest's, set up before it is labelled.
      }
      Entry entry =
          row.isDevice() ? Entry.ofDevice(port, row.mark()) : Entry.madeBySwitch(port, row.mark());
      boolean mapped = isAmong(held, entry);
      if (entry.fits(port) && mapped) {
        byMark.put(entry.mark(), entry);
      } else if (entry.fits(port) && readSince.test(entry.number())) {
        byMark.putIfAbsent(entry.mark(), entry);
      }
    }
    ownTaps = stillOwn;
    return Set.copyOf(byMark.values());
  }

  /** A takeover cannot tell what kind an interface is, so its entries may differ in that. */
  private static boolean isAmong(Set<Entry> held, Entry entry) {
    return held.contains(entry)
        || held.stream()
            .anyMatch(each -> each.number() == entry.number() && each.mark() == entry.mark());
  }

  /**
   * libvirt gives a tap its guest's MAC, with one of these for the first byte. A random MAC can
   * start so too, which is why a row is held to this only after it has had such a tap.
   */
  private static boolean madeByLibvirt(SwitchPort port) {
    return port.mac() >>> 40 == 0xfe || port.mac() >>> 40 == 0xfa;
  }

  private static boolean madeFor(SwitchPort tap, Guest guest) {
    String end = HexFormat.of().toHexDigits(tap.mac(), 10);
    return guest.mac().replace(":", "").toLowerCase(Locale.ROOT).endsWith(end);
  }
}
