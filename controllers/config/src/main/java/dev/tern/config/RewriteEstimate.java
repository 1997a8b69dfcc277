package dev.tern.config;

import static dev.tern.config.RuleEstimate.localRules;
import static dev.tern.config.RuleEstimate.sharedRules;

import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.node.Wire;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The work of installing one change, over all its tenants, in weighted rules. Like {@link
 * RuleEstimate} it is frozen, since stored logs must replay to the same refusals: the sums may
 * change only with a new {@link Command}. That holds for the rules of each switch too, which a
 * {@link Budget} bounds.
 */
final class RewriteEstimate {
  /** A security group's rule travels as a record for each switch. */
  private static final int FILTER_WEIGHT = 5;

  /** Each distinct rule is compiled, and one switch may need them all in a single bundle. */
  private static final int DISTINCT_WEIGHT = 30;

  /** Up to this many rules for one switch are not worth keeping track of. */
  private static final int FEW = 100;

  /** A tenant's shared rules or a security group's, which lie on the switches of some ports. */
  private static final class Spread {
    final int tenant;

    /** By switch, the ports that it gains. */
    final Int2IntMap ports = new Int2IntOpenHashMap(2);

    /** The rules that it gains, and those that it adds or removes. */
    long gained;

    long rewritten;

    /** The part of that which a security group had before and still has. */
    long unchanged;

    Spread(int tenant) {
      this.tenant = tenant;
    }

    void count(int rules, int sign, int kept) {
      gained += (long) sign * rules;
      rewritten += rules - kept;
    }

    /** A switch that joins gets all the rules, and one that leaves loses all that there were. */
    long work(long rules, int stayed, int joined, int left, int weight) {
      long had = rules - gained;
      long distinct =
          Math.max(stayed > 0 ? rewritten : 0, (joined > 0 ? rules : 0) + (left > 0 ? had : 0));
      return weight * (stayed * rewritten + joined * rules + left * had)
          + DISTINCT_WEIGHT * distinct;
    }
  }

  private final Store store;
  private final Map<Integer, Spread> tenants = new HashMap<>(2);
  private final Map<Integer, Spread> groups = new HashMap<>(2);

  /** By the key of each drafted subnet, the network that it was on. */
  private final Map<Integer, Integer> networksBefore = new HashMap<>(2);

  private Int2LongMap bySwitch = Int2LongMaps.EMPTY_MAP;
  private long work;

  /** The part of the work that the switches turn out to be spared. */
  private long spared;

  private RewriteEstimate(Store store) {
    this.store = store;
  }

  /** The store must hold the change's end state. */
  static RewriteEstimate of(Store store, Drafts drafts) {
    var estimate = new RewriteEstimate(store);
    for (Draft draft : drafts.of(Kind.SUBNET)) {
      if (draft.before instanceof Subnet subnet) {
        estimate.networksBefore.put(subnet.key(), subnet.network());
      }
    }
    for (Draft draft : drafts.all()) {
      estimate.count(draft.before, draft.after, draft.continued());
    }
    SubnetMove move = drafts.subnetMove();
    if (move != null) {
      move.forEach((before, after) -> estimate.count(before, after, before));
    }
    estimate.tenants.values().forEach(estimate::addTenant);
    estimate.groups.forEach(estimate::addGroup);
    return estimate;
  }

  long work() {
    return work;
  }

  long cost() {
    return work - spared;
  }

  /** The rules for each switch that gets more than a few. */
  Int2LongMap bySwitch() {
    return bySwitch;
  }

  private void count(
      @Nullable Resource before, @Nullable Resource after, @Nullable Resource continued) {
    int kept = 0;
    if (continued != null && after != null) {
      if (sameRules(continued, after)) {
        return;
      }
      if (continued instanceof Port old && after instanceof Port now) {
        kept = sameAddress(old, now) || sameLocation(old, now) ? 1 : 0;
      } else if (continued instanceof SecurityGroup old && after instanceof SecurityGroup now) {
        var had = Set.copyOf(old.rules());
        var both = now.rules().stream().distinct().filter(had::contains).toList();
        spread(groups, now.key(), now).unchanged =
            2L * RuleEstimate.filters(new SecurityGroup(0, 0, "", 0, both));
      }
    }
    count(before, -1, kept);
    count(after, 1, kept);
  }

  private void count(@Nullable Resource resource, int sign, int kept) {
    if (resource instanceof SecurityGroup group) {
      spread(groups, group.key(), group).count(RuleEstimate.filters(group), sign, 0);
    } else if (resource != null && sharedRules(resource) + localRules(resource) > 0) {
      Spread tenant = spread(tenants, resource.tenant(), resource);
      tenant.count(sharedRules(resource), sign, kept);
      work += (1L + DISTINCT_WEIGHT) * localRules(resource);
      for (Port.Binding binding : resource.bindings()) {
        int at = binding.switchKey();
        tenant.ports.mergeInt(at, sign, Integer::sum);
        if (resource instanceof Port port && port.enabled() && port.filtered()) {
          for (int group : port.securityGroups()) {
            spread(groups, group, port).ports.mergeInt(at, sign, Integer::sum);
          }
        }
      }
    }
  }

  private static Spread spread(Map<Integer, Spread> all, int key, Resource owned) {
    return all.computeIfAbsent(key, _ -> new Spread(owned.tenant()));
  }

  private void addTenant(Spread tenant) {
    RuleEstimate after = store.holdings(tenant.tenant).estimate();
    int joined = 0;
    int left = 0;
    for (Int2IntMap.Entry gain : tenant.ports.int2IntEntrySet()) {
      if (gain.getIntValue() != 0) {
        int ports = after.portsOn(gain.getIntKey());
        joined += ports == gain.getIntValue() ? 1 : 0;
        left += ports == 0 ? 1 : 0;
        if (ports == 0 || ports == gain.getIntValue()) {
          load(gain.getIntKey(), after.shared() - (ports == 0 ? tenant.gained : tenant.rewritten));
        }
      }
    }
    work += tenant.work(after.shared(), after.switches() - joined, joined, left, 1);
    loadAll(tenant, after, RuleEstimate.ANY_GROUP);
  }

  /**
   * The store also counts members for which a group is not enforced. So any that comes may be its
   * switch's first, and any that goes its last.
   */
  private void addGroup(int key, Spread group) {
    RuleEstimate after = store.holdings(group.tenant).estimate();
    long rules = after.filtersOf(key);
    int switches = after.switchesOf(key);
    int joined = 0;
    int left = 0;
    for (Int2IntMap.Entry entry : group.ports.int2IntEntrySet()) {
      int gain = entry.getIntValue();
      joined += gain > 0 ? 1 : 0;
      left += gain < 0 ? 1 : 0;
      load(entry.getIntKey(), gain == 0 ? 0 : rules - (gain < 0 ? group.gained : 0));
    }
    // New rules count on every switch with a member, so those that join are among them.
    int others = group.rewritten > 0 ? 0 : joined;
    work += group.work(rules, switches, others, left, FILTER_WEIGHT);
    spared += FILTER_WEIGHT * group.unchanged * switches;
    loadAll(group, after, key);
  }

  private void loadAll(Spread spread, RuleEstimate after, int group) {
    long rules = spread.rewritten - spread.unchanged;
    if (rules > FEW) {
      after.forEachSwitch(group, switchKey -> load(switchKey, rules));
    }
  }

  private void load(int switchKey, long rules) {
    if (rules > FEW) {
      bySwitch = bySwitch.isEmpty() ? new Int2LongOpenHashMap() : bySwitch;
      bySwitch.mergeLong(switchKey, rules, Long::sum);
    }
  }

  /**
   * Any stored field of any kind counts, so a new one cannot escape. Ports are judged more closely,
   * and the pattern stops compiling when they get a field that must be judged too.
   */
  private boolean sameRules(Resource before, Resource after) {
    return before instanceof Port(_, _, _, _, _, _, _, _, _, _, _, _, _, _, _)
        ? sameAddress((Port) before, (Port) after) && sameLocation((Port) before, (Port) after)
        : Arrays.equals(Wire.toBytes(before::writeFields), Wire.toBytes(after::writeFields));
  }

  /** Of a port's two shared rules, one gives its address and the other its location. */
  private boolean sameAddress(Port old, Port now) {
    return old.ip() == now.ip()
        && old.securityGroups().equals(now.securityGroups())
        && sameInterface(old, now);
  }

  private boolean sameLocation(Port old, Port now) {
    return old.bindings().equals(now.bindings())
        && old.filtered() == now.filtered()
        && sameInterface(old, now);
  }

  /** What both rules depend on. */
  private boolean sameInterface(Port old, Port now) {
    Integer networkBefore = networksBefore.get(old.subnet());
    return (old.binding() == null) == (now.binding() == null)
        && old.enabled() == now.enabled()
        && old.mac() == now.mac()
        && old.pairs().equals(now.pairs())
        && (networkBefore == null ? network(old) : networkBefore) == network(now);
  }

  private int network(Port port) {
    return ((Subnet) store.get(Kind.SUBNET, port.subnet())).network();
  }
}
