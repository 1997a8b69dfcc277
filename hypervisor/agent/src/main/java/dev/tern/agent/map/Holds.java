package dev.tern.agent.map;

import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.SwitchPort;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which device each label was written for, and decides on that one's {@link Hold}. A later
 * device of its name may be the next guest's, which can send whatever the former did.
 */
final class Holds {
  private static final String SEPARATOR = " is for ";
  private static final String HEARD = ", which was heard";

  /** In place of an index, for a label that was seen to come before any device. */
  private static final int AWAITED = -1;

  /** Nova's names are three letters, and this much of the label. */
  private static final int LABEL_IN_NAME = 11;

  private static final Logger LOG = LoggerFactory.getLogger(Holds.class);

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

  private final RestartNotes restartNotes;
  private final String boot;
  private final Map<String, Device> devices = new HashMap<>();

  /** The index that each labelled row's device had at the last reading, or 0. */
  private final Map<String, Integer> present = new HashMap<>();

  private final ToIntFunction<String> indexes;
  private Set<String> refused = Set.of();

  /** Whether a label that has no note is known to be new. One from before a boot is not. */
  private boolean watched;

  /** {@code indexes} asks the kernel, since a row can still show its former device's index. */
  Holds(RestartNotes restartNotes, ToIntFunction<String> indexes, String boot) {
    this.boot = boot;
    this.restartNotes = restartNotes;
    this.indexes = indexes;
    this.watched = !restartNotes.lines().isEmpty();
    restartNotes.lines().stream()
        .map(line -> line.split(SEPARATOR, -1))
        .filter(parts -> parts.length == 2 && parts[1].matches("-?\\d{1,9}(" + HEARD + ")?"))
        .forEach(parts -> devices.put(parts[0], Device.parse(parts[1])));
  }

  /**
   * A label is for the device that has its row's name when it is first seen, or else the next. One
   * that was seen before the machine booted is for none.
   */
  void read(List<Interface> rows) {
    Map<String, Device> before = Map.copyOf(devices);
    devices.clear();
    present.clear();
    for (Interface row : rows) {
      if (row.isGuestsDevice()) {
        String labelling = row.labelling();
        int index = indexes.applyAsInt(row.name());
        Device meant = before.get(labelling);
        if (!watched && !row.seenInBoot().isEmpty() && !row.seenInBoot().equals(boot)) {
          meant = new Device(0, false);
        } else if (meant == null || meant.ifindex == AWAITED) {
          meant = new Device(index == 0 && watched ? AWAITED : index, false);
        }
        devices.put(labelling, meant);
        present.put(labelling, index);
      }
    }
    watched = true;
    keep();
  }

  /** The ports, but for those whose devices came after the labels that were last read. */
  Map<Integer, SwitchPort> withoutNamesakes(List<Interface> rows, Map<Integer, SwitchPort> ports) {
    Map<Integer, SwitchPort> left = new HashMap<>(ports);
    Set<String> names = new HashSet<>();
    for (Interface row : rows) {
      SwitchPort port = ports.get(row.ofport());
      if (port != null && port.isNamed(row.name()) && isNamesake(row, port)) {
        left.remove(row.ofport());
        if (!port.down() && present.getOrDefault(row.labelling(), 0) != 0) {
          names.add(row.name());
        }
      }
    }
    names.stream()
        .filter(name -> !refused.contains(name))
        .forEach(
            name -> LOG.warn("{} came after its label; remove its port and add it again", name));
    refused = names;
    return left;
  }

  private boolean isNamesake(Interface row, SwitchPort port) {
    Device meant = devices.get(row.labelling());
    return meant != null
        && meant.ifindex != AWAITED
        && meant.ifindex != present.getOrDefault(row.labelling(), 0)
        && !Mapper.madeByLibvirtFor(row, port)
        && !namedAfterItsLabel(row);
  }

  private static boolean namedAfterItsLabel(Interface row) {
    return row.label().length() >= LABEL_IN_NAME
        && row.name().contains(row.label().substring(0, LABEL_IN_NAME));
  }

  /**
   * The hold for a row that has been {@link #read}, and whose device is no namesake.
   *
   * @param before the one that the switch has for the device. With no entry, it counts as silent
   * @param spoke whether a frame has just come from the device
   */
  Hold of(Interface row, SwitchPort port, Hold before, boolean spoke) {
    int index = present.getOrDefault(row.labelling(), 0);
    if (index == 0) {
      return Hold.NONE;
    }
    Device meant = devices.get(row.labelling());
    boolean heard =
        port.linked() && (before == Hold.NONE || spoke || new Device(index, true).equals(meant));
    devices.put(row.labelling(), new Device(index, heard));
    return row.tap() && !heard ? Hold.SILENT : Hold.NONE;
  }

  /** Leaves what it knows for the next agent. */
  void keep() {
    restartNotes.keep(
        devices.entrySet().stream()
            .map(each -> each.getKey() + SEPARATOR + each.getValue().text())
            .collect(Collectors.toSet()));
  }
}
