package dev.tern.agent.map;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.Interface;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.Seat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Decides on each mapped device's {@link Hold}. */
final class Holds {
  private static final String SEPARATOR = " is for ";

  private final Bequest bequest;

  /** For each labelling of a row, the index of the device that it is meant for. */
  private final Map<String, String> devices = new HashMap<>();

  Holds(Bequest bequest) {
    this.bequest = bequest;
    bequest.lines().stream()
        .map(line -> line.split(SEPARATOR, -1))
        .filter(parts -> parts.length == 2)
        .forEach(parts -> devices.put(parts[0], parts[1]));
  }

  /** A label is meant for the device that its row has when it is first seen. */
  void read(List<Interface> rows) {
    Map<String, String> before = Map.copyOf(devices);
    devices.clear();
    for (Interface row : rows) {
      if (row.mark() != Seat.UNMARKED && row.ofport() != 0) {
        devices.put(labelling(row), before.getOrDefault(labelling(row), device(row)));
      }
    }
  }

  /**
   * The hold for a row that has been {@link #read}.
   *
   * @param before the one that the device has had so far. A new one counts as silent
   * @param ended the one that a frame from the device has just ended
   */
  Hold of(Interface row, SwitchPort port, Hold before, Hold ended) {
    if (!row.isDevice() || !row.uplink().isEmpty()) {
      return Hold.NONE;
    }
    if (ended == Hold.STRANGE || Mapper.madeByLibvirtFor(row, port)) {
      devices.put(labelling(row), device(row));
    }
    if (!device(row).equals(devices.get(labelling(row)))) {
      return Hold.STRANGE;
    }
    boolean silent = !port.linked() || (before != Hold.NONE && ended == Hold.NONE);
    return row.tap() && silent ? Hold.SILENT : Hold.NONE;
  }

  /** Leaves what it knows for the next agent. */
  void keep() {
    bequest.keep(
        devices.entrySet().stream()
            .map(each -> each.getKey() + SEPARATOR + each.getValue())
            .collect(Collectors.toSet()));
  }

  private static String labelling(Interface row) {
    return row.uuid() + " " + row.mark() + " " + row.attachedMac().hashCode();
  }

  private static String device(Interface row) {
    return Integer.toString(row.ifindex());
  }
}
