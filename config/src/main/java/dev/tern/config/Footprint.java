package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.RuleCounts;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/** Where one tenant's rules lie, as far as the price of a change depends on it. Immutable. */
final class Footprint {
  final int resources;
  private final RuleCounts counts;
  private final Int2IntMap portsOnSwitch = new Int2IntOpenHashMap(4);
  private final Int2IntMap portsInSubnet = new Int2IntOpenHashMap(2);
  private final Int2IntMap hostsOfGroup = new Int2IntOpenHashMap(2);
  private int boundPorts;
  private long entries;
  private long shared;
  private long filters;
  private long placedFilters;

  Footprint(RuleCounts counts, List<Resource> owned) {
    this.counts = counts;
    resources = owned.size();
    var hosts = new LongOpenHashSet();
    for (Resource resource : owned) {
      if (resource instanceof Port port) {
        portsInSubnet.mergeInt(port.subnet(), 1, Integer::sum);
        if (port.binding() != null) {
          boundPorts++;
          portsOnSwitch.mergeInt(port.binding().switchKey(), 1, Integer::sum);
          for (int group : port.securityGroups()) {
            if (hosts.add((long) group << Integer.SIZE | port.binding().switchKey())) {
              hostsOfGroup.mergeInt(group, 1, Integer::sum);
            }
          }
        }
      }
    }
    shared = (long) boundPorts * counts.portShared();
    owned.forEach(this::countRules);
  }

  private void countRules(Resource resource) {
    switch (resource) {
      case Subnet _ -> shared += counts.subnet();
      case Router router -> {
        entries += router.routes().size();
        shared += (long) router.routes().size() * counts.route();
      }
      case SecurityGroup group -> {
        long rules = counts.allow(group);
        entries += group.rules().size();
        filters += rules;
        placedFilters += rules * hostsOf(group.key());
      }
      default -> {}
    }
  }

  int switches() {
    return portsOnSwitch.size();
  }

  int portsOn(int switchKey) {
    return portsOnSwitch.get(switchKey);
  }

  int portsIn(int subnet) {
    return portsInSubnet.get(subnet);
  }

  int boundPorts() {
    return boundPorts;
  }

  /** How many switches have a member of the group. */
  int hostsOf(int group) {
    return hostsOfGroup.get(group);
  }

  /** The rules that are on every switch of the tenant. */
  long shared() {
    return shared;
  }

  /** The work of taking each resource out of the store, or of putting it in. */
  long toStore() {
    return resources * Work.RESOURCE + entries * Work.ENTRY;
  }

  /** The work of compiling every rule. */
  long toCompile() {
    return (shared + (long) boundPorts * counts.portLocal() + filters) * Work.COMPILED
        + placedFilters;
  }

  /** The work of writing every rule to its switches. */
  long toWrite() {
    return shared * switches() + (long) boundPorts * counts.portLocal() + placedFilters;
  }
}
