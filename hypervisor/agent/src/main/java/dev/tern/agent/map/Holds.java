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
  private static final String HEARD = ", which was heard";

  /**
   * The device that one labelling of a row is meant for.
   *
   * @param heard whether a frame has come from it since it last got its link
   */
  private record Device(int ifindex, boolean heard) {
    static Device parse(String text) {
      return new Device(Integer.parseInt(text.replace(HEARD, "")), text.endsWith(HEARD));
    }

    String text() {
      return ifindex + (heard ? HEARD : "");
    }
  }

  private final Bequest bequest;
  private final Map<String, Device> devices = new HashMap<>();

  Holds(Bequest bequest) {
    this.bequest = bequest;
    bequest.lines().stream()
        .map(line -> line.split(SEPARATOR, -1))
        .filter(parts -> parts.length == 2 && parts[1].matches("\\d{1,9}(" + HEARD + ")?"))
        .forEach(parts -> devices.put(parts[0], Device.parse(parts[1])));
  }

  /** A label is meant for the device that its row has when it is first seen. */
  void read(List<Interface> rows) {
    Map<String, Device> before = Map.copyOf(devices);
    devices.clear();
    for (Interface row : rows) {
      if (row.mark() != Seat.UNMARKED && row.ofport() != 0) {
        var first = new Device(row.ifindex(), false);
        devices.put(labelling(row), before.getOrDefault(labelling(row), first));
      }
    }
  }

  /**
   * The hold for a row that has been {@link #read}.
   *
   * @param before the one that the switch has for the device. With no entry, it counts as silent
   * @param ended the one that a frame from the device has just ended
   */
  Hold of(Interface row, SwitchPort port, Hold before, Hold ended) {
    if (!row.isDevice() || !row.uplink().isEmpty()) {
      return Hold.NONE;
    }
    Device meant = devices.get(labelling(row));
    boolean same = meant != null && meant.ifindex == row.ifindex();
    if (!same && ended != Hold.STRANGE && !Mapper.madeByLibvirtFor(row, port)) {
      return Hold.STRANGE;
    }
    boolean heard =
        port.linked()
            && (before == Hold.NONE
                || ended != Hold.NONE
                || new Device(row.ifindex(), true).equals(meant));
    devices.put(labelling(row), new Device(row.ifindex(), heard));
    return row.tap() && !heard ? Hold.SILENT : Hold.NONE;
  }

  /** Leaves what it knows for the next agent. */
  void keep() {
    bequest.keep(
        devices.entrySet().stream()
            .map(each -> each.getKey() + SEPARATOR + each.getValue().text())
            .collect(Collectors.toSet()));
  }

  private static String labelling(Interface row) {
    return row.uuid() + " " + row.mark() + " " + row.attachedMac().hashCode();
  }
}
