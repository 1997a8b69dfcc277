package dev.tern.agent.map;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The user-space datapath goes on listening to a device that is gone, and never hears its namesake.
 * This has the switch open the new device, at the same number.
 */
final class Reopener {
  private static final Logger LOG = LoggerFactory.getLogger(Reopener.class);

  private final LocalSwitch ovs;

  /** The index of the device that the switch has opened, by its port's number. */
  private final Map<Integer, Integer> opened = new HashMap<>();

  Reopener(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  void look(Bridge bridge, Map<Integer, SwitchPort> ports) {
    if (!bridge.datapathType().equals("netdev")) {
      return;
    }
    opened.keySet().retainAll(ports.keySet());
    for (Interface row : bridge.interfaces()) {
      SwitchPort port = ports.get(row.ofport());
      if (row.isDevice() && row.ifindex() > 0 && port != null && port.isNamed(row.name())) {
        int index = opened.computeIfAbsent(port.number(), _ -> row.ifindex());
        if (index != row.ifindex() && !port.down() && row.mark() != Seat.UNMARKED) {
          opened.put(port.number(), row.ifindex());
          Thread.ofPlatform().start(() -> reopen(bridge, row));
        }
      }
    }
  }

  private void reopen(Bridge bridge, Interface row) {
    try {
      ovs.control("dpctl/del-if", List.of(bridge.datapath(), row.name()));
      // Any new setting makes the switch add the interfaces that its datapath lacks.
      String setting = "other_config:tern-reopened=" + row.ifindex();
      ovs.vsctl(List.of("set", "bridge", ovs.bridge(), setting));
    } catch (IOException e) {
      LOG.warn("cannot open {} again: {}", row.name(), e.getMessage());
    }
  }
}
