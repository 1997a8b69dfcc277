package dev.tern.agent.map;

import static java.util.stream.Collectors.toSet;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The user-space datapath goes on listening to a device that is gone, and never hears its namesake,
 * or the same device if that returns from another namespace. This has the switch open it again, at
 * the same number.
 */
final class Reopener {
  private static final Logger LOG = LoggerFactory.getLogger(Reopener.class);

  /**
   * The switch hears a device through one of these. The fifth column is the device's index, and the
   * ninth the socket's inode.
   */
  private static final Path PACKET_SOCKETS = Path.of("/proc/net/packet");

  private final LocalSwitch ovs;

  /** The index that a port's device had when it was last up, by the port's number. */
  private final Map<Integer, Integer> opened = new HashMap<>();

  /** The ports whose device has been up ever since it was looked at. */
  private final Set<Integer> steady = new HashSet<>();

  /** The rows that were opened again since their device was last down. Once must do. */
  private final Set<String> reopened = new HashSet<>();

  Reopener(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  void look(Bridge bridge, Map<Integer, SwitchPort> ports, IntPredicate readSince) {
    if (!bridge.datapathType().equals("netdev")) {
      return;
    }
    opened.keySet().retainAll(ports.keySet());
    steady.retainAll(ports.keySet());
    reopened.retainAll(bridge.interfaces().stream().map(Interface::uuid).collect(toSet()));
    for (Interface row : bridge.interfaces()) {
      SwitchPort port = ports.get(row.ofport());
      if (!row.isDevice() || port == null || !port.isNamed(row.name())) {
        continue;
      }
      if (port.down()) {
        steady.remove(port.number());
        reopened.remove(row.uuid());
      } else if (row.ifindex() > 0 && row.mark() != Seat.UNMARKED && readSince.test(row.ofport())) {
        Integer before = opened.put(port.number(), row.ifindex());
        boolean replaced = before != null && before != row.ifindex();
        boolean deaf = steady.add(port.number()) && !heard(row.ifindex());
        if (replaced || (deaf && !reopened.contains(row.uuid()))) {
          reopened.add(row.uuid());
          Thread.ofPlatform().start(() -> reopen(bridge, row));
        }
      }
    }
  }

  /** The kernel unbinds a device's sockets when it leaves, so this needs no memory of the past. */
  private boolean heard(int ifindex) {
    try (Stream<String> sockets = Files.lines(PACKET_SOCKETS)) {
      // Others may listen too, such as tcpdump. They count only if the switch cannot be seen.
      var own = ovs.openFiles().stream().map(LocalSwitch.OpenFile::name).toList();
      return sockets
          .map(line -> line.split(" +", -1))
          .filter(socket -> socket[4].equals(Integer.toString(ifindex)))
          .anyMatch(socket -> own.isEmpty() || own.contains("socket:[" + socket[8] + "]"));
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot tell which devices the switch hears: {}", e.toString());
      return true;
    }
  }

  private void reopen(Bridge bridge, Interface row) {
    try {
      ovs.control("dpctl/del-if", List.of(bridge.datapath(), row.name()));
      // Any new setting makes the switch add the interfaces that its datapath lacks.
      String setting = "other_config:tern-reopened=" + System.nanoTime();
      ovs.vsctl(List.of("set", "bridge", ovs.bridge(), setting));
    } catch (IOException e) {
      LOG.warn("cannot open {} again: {}", row.name(), e.getMessage());
    }
  }
}
