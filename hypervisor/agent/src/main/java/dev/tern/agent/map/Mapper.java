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
import java.util.stream.Collectors;

/**
 * Decides which interface has which label.
 *
 * <p>A row outlives its device, and the next guest's device may get its name. libvirt makes a tap,
 * labels it, and only then sets it up. So a device counts only once it is up, and only by a label
 * that was read after that.
 */
final class Mapper {
  /**
   * What neither the switch nor its database says. A line names a row whose device has been seen to
   * be the tap that libvirt made for its guest, or one that was the last to hold its label.
   */
  private Set<String> memory;

  /** Starts with an earlier one's {@link #memory}. */
  Mapper(Set<String> memory) {
    this.memory = memory;
  }

  Set<String> memory() {
    return memory;
  }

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
    Map<Long, Map.Entry<Interface, Entry>> byMark = new HashMap<>();
    Set<String> kept = new HashSet<>();
    for (Interface row : rows) {
      SwitchPort port = ports.get(row.ofport());
      boolean hadOwnTap = row.isDevice() && memory.contains(tapNote(row));
      if (hadOwnTap) {
        kept.add(tapNote(row));
      }
      if (row.mark() == Seat.UNMARKED
          || row.ofport() <= 0
          || row.ofport() >= Seat.TUNNEL
          || port == null
          || !port.isNamed(row.name())) {
        continue;
      }
      if (!row.deadUplink().isEmpty()) {
        continue; // It gives way to any spare, and no announcement is spent on it.
      }
      if (madeByLibvirtFor(row, port)) {
        kept.add(tapNote(row));
      } else if (hadOwnTap) {
        continue; // Another guest's, set up before it is labelled.
      }
      Entry entry =
          row.inSight() ? Entry.ofDevice(port, row.mark()) : Entry.madeBySwitch(port, row.mark());
      boolean mapped = isAmong(held, entry);
      if (!entry.fits(port)) {
        continue;
      }
      Map.Entry<Interface, Entry> rival = byMark.get(entry.mark());
      boolean first = memory.contains(holderNote(row));
      if (mapped
          || (rival == null
              ? first || readSince.test(entry.number())
              : first && !isAmong(held, rival.getValue()))) {
        byMark.put(entry.mark(), Map.entry(row, entry));
      }
    }
    for (Interface row : rows) {
      Map.Entry<Interface, Entry> holder = byMark.get(row.mark());
      if (holder == null ? memory.contains(holderNote(row)) : holder.getKey().equals(row)) {
        kept.add(holderNote(row));
      }
    }
    memory = kept;
    return byMark.values().stream()
        .map(Map.Entry::getValue)
        .filter(entry -> isAmong(held, entry) || readSince.test(entry.number()))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static String tapNote(Interface row) {
    return "tap " + row.uuid() + " " + row.mark() + " " + row.attachedMac().hashCode();
  }

  private static String holderNote(Interface row) {
    return "holder " + row.uuid() + " " + row.mark();
  }

  /** A takeover cannot tell what kind an interface is, so its entries may differ in that. */
  private static boolean isAmong(Set<Entry> held, Entry entry) {
    return held.contains(entry)
        || held.stream()
            .anyMatch(each -> each.number() == entry.number() && each.mark() == entry.mark());
  }

  /**
   * libvirt gives a tap its guest's MAC, but for the first byte. Others name a guest's MAC too,
   * which is why a row is held to this only after it has had such a tap.
   */
  static boolean madeByLibvirtFor(Interface row, SwitchPort tap) {
    String guest = row.attachedMac().replace(":", "").toLowerCase(Locale.ROOT);
    String first = guest.startsWith("fe") ? "fa" : "fe";
    return row.isDevice()
        && guest.length() == 12
        && HexFormat.of().toHexDigits(tap.mac(), 12).equals(first + guest.substring(2));
  }
}
