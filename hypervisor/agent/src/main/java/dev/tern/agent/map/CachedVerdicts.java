package dev.tern.agent.map;

import dev.tern.agent.ovs.Program;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.InterfaceMap.Entry;
import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While the switch restarts, the kernel goes on forwarding by the verdicts that it has cached. They
 * name places in the datapath, and the next device takes the place of one that has vanished. So if
 * a guest leaves meanwhile, the cache is emptied, and the others wait for the switch.
 */
final class CachedVerdicts {
  private static final Logger LOG = LoggerFactory.getLogger(CachedVerdicts.class);
  private static final String DEVICES = "/sys/class/net/";
  private static final String DATAPATH = "ovs-system";

  /** The MACs of the mapped devices that are in the kernel's datapath, by name. */
  private final Map<String, Long> devices = new HashMap<>();

  private boolean away;

  void mapped(Set<Entry> entries, Map<Integer, SwitchPort> ports) {
    Map<String, Long> before = Map.copyOf(devices);
    devices.clear();
    for (Entry entry : entries) {
      SwitchPort port = ports.get(entry.number());
      if (port != null
          && entry.device() == port.mac()
          && (before.containsKey(port.shortName()) || inDatapath(port.shortName()))) {
        devices.put(port.shortName(), port.mac());
      }
    }
  }

  private static boolean inDatapath(String device) {
    return new File(DEVICES + device + "/upper_" + DATAPATH).exists();
  }

  /** A device that has vanished, and its namesake, belong to no datapath. */
  void whileSwitchIsAway() {
    away = true;
    emptyUnless(devices.keySet().stream().allMatch(CachedVerdicts::inDatapath));
  }

  /** A namesake may have come so late that the new switch has added it already. */
  void switchHas(Map<Integer, SwitchPort> ports) {
    if (away) {
      away = false;
      Map<String, Long> now = new HashMap<>();
      ports.values().forEach(port -> now.put(port.shortName(), port.mac()));
      emptyUnless(now.entrySet().containsAll(devices.entrySet()));
    }
  }

  private void emptyUnless(boolean allStayed) {
    if (allStayed) {
      return;
    }
    devices.clear();
    try {
      Program.run(List.of("ovs-dpctl", "del-flows", "system@" + DATAPATH));
      LOG.info("a guest left while the switch was away, so the kernel's cache was emptied");
    } catch (IOException e) {
      LOG.warn("cannot empty the kernel's cache: {}", e.getMessage());
    }
  }
}
