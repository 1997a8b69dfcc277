package dev.tern.config;

import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collection;

/** A running upper bound on the rules that one tenant compiles to. */
public final class RuleEstimate {
  private static final int SHARED_PER_PORT = 2;
  private static final int LOCAL_PER_PORT = 4;
  private static final int SHARED_PER_SUBNET = 5;

  private final Int2IntOpenHashMap portsBySwitch = new Int2IntOpenHashMap(0);
  private final Long2IntOpenHashMap membersByGroupAndSwitch = new Long2IntOpenHashMap(0);
  private final Int2IntOpenHashMap switchesByGroup = new Int2IntOpenHashMap(0);
  private final Int2IntOpenHashMap rulesByGroup = new Int2IntOpenHashMap(0);

  /** On every switch of the tenant. */
  private long shared;

  /** On a port's own switch, summed over the ports. */
  private long local;

  /** Of security groups: counted once, and counted once for each switch with a member. */
  private long filters;

  private long placedFilters;

  RuleEstimate() {}

  /** The estimate for one tenant's resources. */
  public static RuleEstimate of(Collection<Resource> resources) {
    RuleEstimate estimate = new RuleEstimate();
    resources.forEach(resource -> estimate.count(resource, 1));
    return estimate;
  }

  /** What the tenant could need on any one switch. */
  public long perSwitch() {
    return shared + local + filters;
  }

  /** What it could need on all its switches together. */
  public long inAll() {
    return shared * portsBySwitch.size() + local + placedFilters;
  }

  /** The part of {@link #inAll} that is security groups' rules. Each is a record of its own. */
  long placedFilters() {
    return placedFilters;
  }

  /** Adds a resource if {@code sign} is 1, and takes it away if it is -1. */
  void count(Resource resource, int sign) {
    switch (resource) {
      case Port port -> count(port, sign);
      case Subnet _ -> shared += (long) sign * SHARED_PER_SUBNET;
      case Router router -> shared += (long) sign * router.routes().size();
      case SecurityGroup group -> {
        int rules = sign * group.rules().stream().mapToInt(RuleEstimate::masks).sum();
        add(rulesByGroup, group.key(), rules);
        filters += rules;
        placedFilters += (long) rules * switchesByGroup.get(group.key());
      }
      case Switch _, Tenant _, Network _ -> {}
    }
  }

  private void count(Port port, int sign) {
    Port.Binding binding = port.binding();
    if (binding == null) {
      return;
    }
    shared += (long) sign * SHARED_PER_PORT;
    local += (long) sign * LOCAL_PER_PORT;
    add(portsBySwitch, binding.switchKey(), sign);
    for (int group : port.securityGroups()) {
      long place = (long) group << Integer.SIZE | binding.switchKey();
      int before = membersByGroupAndSwitch.addTo(place, sign);
      if (before + sign == 0) {
        membersByGroupAndSwitch.remove(place);
      }
      if (before == 0 || before + sign == 0) {
        add(switchesByGroup, group, sign);
        placedFilters += (long) sign * rulesByGroup.get(group);
      }
    }
  }

  /**
   * A range of ports is matched in aligned blocks, which grow from its start and shrink to its end.
   */
  private static int masks(SecurityGroup.Rule rule) {
    int size = rule.portMax() - rule.portMin() + 1;
    return rule.allPorts()
        ? 1
        : Math.min(size, 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(size)));
  }

  private static void add(Int2IntOpenHashMap counts, int key, int amount) {
    if (counts.addTo(key, amount) + amount == 0) {
      counts.remove(key);
    }
  }
}
