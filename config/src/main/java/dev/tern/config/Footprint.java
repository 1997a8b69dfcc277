package dev.tern.config;

import dev.tern.model.Extent;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Function;

/** Where one tenant's rules lie, as far as the price of a change depends on it. Immutable. */
final class Footprint {
  final int resources;
  private final Int2IntMap portsOnSwitch = new Int2IntOpenHashMap(4);
  private final Int2IntMap portsInSubnet = new Int2IntOpenHashMap(2);
  private final Int2IntMap hostsOfGroup = new Int2IntOpenHashMap(2);
  private int boundPorts;
  private long entries;
  private long shared;
  private long local;
  private long filters;
  private long placedFilters;

  Footprint(Function<Resource, ? extends Extent> extents, List<Resource> owned) {
    resources = owned.size();
    var hosts = new LongOpenHashSet();
    for (Resource resource : owned) {
      if (resource instanceof Port port) {
        portsInSubnet.mergeInt(port.subnet(), 1, Integer::sum);
      }
      for (Extent.Site site : extents.apply(resource).sites()) {
        boundPorts++;
        portsOnSwitch.mergeInt(site.switchKey(), 1, Integer::sum);
        // Also where a group is not enforced: it may be by now.
        for (int group : site.groups()) {
          if (hosts.add((long) group << Integer.SIZE | site.switchKey())) {
            hostsOfGroup.mergeInt(group, 1, Integer::sum);
          }
        }
      }
    }
    owned.forEach(resource -> countRules(resource.key(), extents.apply(resource)));
  }

  private void countRules(int key, Extent extent) {
    long enforced = extent.mostEnforced();
    entries += extent.entries();
    shared += extent.mostShared();
    local += (long) extent.mostLocal() * extent.sites().size();
    filters += enforced;
    placedFilters += enforced * hostsOf(key);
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
    return (shared + local + filters) * Work.COMPILED + placedFilters;
  }

  /** The work of writing every rule to its switches. */
  long toWrite() {
    return shared * switches() + local + placedFilters;
  }
}
