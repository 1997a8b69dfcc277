package dev.tern.config;

import dev.tern.model.Extent;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * A running count of where one tenant's rules lie, as far as the price of a change depends on it.
 * Thread-safe.
 */
final class Footprint {
  private final Long2IntOpenHashMap portsOnSwitch = new Long2IntOpenHashMap(4);
  private final Long2IntOpenHashMap portsInSubnet = new Long2IntOpenHashMap(2);

  /** By group and switch. */
  private final Long2IntOpenHashMap members = new Long2IntOpenHashMap(2);

  private final Long2IntOpenHashMap hostsOfGroup = new Long2IntOpenHashMap(2);
  private final Long2IntOpenHashMap rulesOfGroup = new Long2IntOpenHashMap(2);
  private int resources;
  private int boundPorts;
  private long entries;
  private long shared;
  private long local;
  private long filters;
  private long placedFilters;

  /** Adds a resource if {@code sign} is 1, and takes it away if it is -1. */
  synchronized void count(Resource resource, Extent extent, int sign) {
    resources += sign;
    if (resource instanceof Port port) {
      add(portsInSubnet, port.subnet(), sign);
    }
    for (Extent.Site site : extent.sites()) {
      boundPorts += sign;
      local += (long) sign * extent.mostLocal();
      add(portsOnSwitch, site.switchKey(), sign);
      // Also where a group is not enforced: it may be by now.
      for (int group : site.groups()) {
        if (add(members, (long) group << Integer.SIZE | site.switchKey(), sign)) {
          add(hostsOfGroup, group, sign);
          placedFilters += (long) sign * rulesOfGroup.get(group);
        }
      }
    }
    entries += (long) sign * extent.entries();
    shared += (long) sign * extent.mostShared();
    int enforced = sign * extent.mostEnforced();
    if (enforced != 0) {
      add(rulesOfGroup, resource.key(), enforced);
      filters += enforced;
      placedFilters += (long) enforced * hostsOf(resource.key());
    }
  }

  /** Returns whether the count was 0 before, or is now. */
  private static boolean add(Long2IntOpenHashMap counts, long key, int amount) {
    int before = counts.addTo(key, amount);
    if (before + amount == 0) {
      counts.remove(key);
    }
    return before == 0 || before + amount == 0;
  }

  synchronized int resources() {
    return resources;
  }

  synchronized int switches() {
    return portsOnSwitch.size();
  }

  synchronized int portsOn(int switchKey) {
    return portsOnSwitch.get(switchKey);
  }

  synchronized int portsIn(int subnet) {
    return portsInSubnet.get(subnet);
  }

  synchronized int boundPorts() {
    return boundPorts;
  }

  /** How many switches have a member of the group. */
  synchronized int hostsOf(int group) {
    return hostsOfGroup.get(group);
  }

  /** The rules that are on every switch of the tenant. */
  synchronized long shared() {
    return shared;
  }

  /** The work of taking each resource out of the store, or of putting it in. */
  synchronized long toStore() {
    return resources * Work.RESOURCE + entries * Work.ENTRY;
  }

  /** The work of compiling every rule. */
  synchronized long toCompile() {
    return (shared + local + filters) * Work.COMPILED + placedFilters;
  }

  /** The work of writing every rule to its switches. */
  synchronized long toWrite() {
    return shared * switches() + local + placedFilters;
  }
}
