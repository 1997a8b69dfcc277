package dev.tern.config.change;

import static dev.tern.config.store.RuleEstimate.sharedRules;

import dev.tern.config.command.Cost;
import dev.tern.config.command.FewRules;
import dev.tern.config.store.Draft;
import dev.tern.config.store.RuleEstimate;
import dev.tern.config.store.Store;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The work of installing one change, over all its tenants, in weighted rules. Like {@link
 * RuleEstimate} it is frozen, since stored logs must replay to the same refusals: the sums may
 * change only with a new {@code Command}. That holds for the rules of each switch too, which a
 * {@code Budget} bounds.
 */
final class RewriteEstimate {
  /** A security group's rule travels as a record for each switch. */
  private static final int FILTER_WEIGHT = 5;

  /** Each distinct rule is compiled, and one switch may need them all in a single bundle. */
  private static final int DISTINCT_WEIGHT = 30;

  /**
   * From level 7 on, so many copies of a shared rule count as one. It is encoded once, and each
   * switch is sent the same bytes.
   */
  private static final int COPIES_FOR_ONE = 3;

  /** A cluster with more switches has as many more chassis controllers to share the copies. */
  private static final int USUAL_SWITCHES = 4000;

  /** So many rules of a tenant's ports go by mask, and Open vSwitch is then ten times as quick. */
  private static final int LEAST_MASKED = 2048;

  private static final int MASKED_FOR_ONE = 10;

  private static final int SHORT_LIST = 8;

  /** For so few, each may search its tenant for its switches. */
  private static final int FEW_SPREADS = 3;

  /** About how many rules a port has, and how many of a balancer's are built at each change. */
  private static final int RULES_PER_PORT = 8;

  private static final int RULES_PER_BALANCER = 400;

  /** A tenant's shared rules or a security group's, which lie on the switches of some ports. */
  private static final class Spread {
    final int tenant;

    /** Or {@link RuleEstimate#ANY_GROUP} for the shared rules. */
    final int group;

    /** By switch, the ports that it gains. */
    final SmallMap ports = new SmallMap();

    /** The rules that it gains, and those that it adds or removes. */
    long gained;

    long rewritten;

    /** The part of that which a security group had before and still has. */
    long unchanged;

    Spread(int tenant, int group) {
      this.group = group;
      this.tenant = tenant;
    }

    void count(int rules, int sign, int kept) {
      gained += (long) sign * rules;
      rewritten += rules - kept;
    }

    /** A switch that joins gets all the rules, and one that leaves loses all that there were. */
    long work(long rules, int stayed, int joined, int left, int weight) {
      long had = rules - gained;
      return weight * (stayed * rewritten + joined * rules + left * had)
          + DISTINCT_WEIGHT * distinct(rules, stayed, joined, left);
    }

    long distinct(long rules, int stayed, int joined, int left) {
      return Math.max(
          stayed > 0 ? rewritten : 0, (joined > 0 ? rules : 0) + (left > 0 ? rules - gained : 0));
    }
  }

  private final Store store;
  private final int level;
  private final List<Spread> spreads = new ArrayList<>(2);

  /** Numbers them by tenant and group. */
  private final SmallMap places = new SmallMap();

  /** By the key of each drafted subnet, the network that it was on. */
  private final SmallMap networksBefore = new SmallMap();

  /** By switch, the rules that its own ports and outside addresses add or remove. */
  private final SmallMap local = new SmallMap();

  /** By tenant and group, the switches. Finding them takes time for all of a tenant's groups. */
  private @Nullable Map<Integer, Int2ObjectMap<IntList>> spans;

  /** By switch, the parts of a few rules each, but for those that go wherever a spread lies. */
  private final SmallMap few = new SmallMap();

  /** All such parts together. */
  private long fewInAll;

  private Int2LongMap bySwitch = Int2LongMaps.EMPTY_MAP;
  private long work;

  /** Whether a drafted subnet served metadata or names before. */
  private boolean served;

  /** The part of the work that the switches turn out to be spared. */
  private long spared;

  /** The part of the work that is shared rules: on switches that stay or join, and that leave. */
  private long copies;

  private long dropped;

  private boolean renames;
  private long rebuilt;

  private RewriteEstimate(Store store, int level) {
    this.level = level;
    this.store = store;
  }

  /** The store must hold the change's end state. */
  static RewriteEstimate of(Store store, Drafts drafts, int level) {
    var estimate = new RewriteEstimate(store, level);
    for (Draft draft : drafts.of(Kind.SUBNET)) {
      if (draft.before instanceof Subnet subnet) {
        estimate.networksBefore.put(subnet.key(), subnet.network());
        if (draft.after instanceof Subnet now && changesOnlyLeases(subnet, now)) {
          estimate.addOneForEachPort(now);
        }
        if (draft.after instanceof Subnet now && !store.sameFields(subnet, now)) {
          estimate.rebuilt +=
              2L * RULES_PER_PORT * store.countReferrers(now)
                  + 2L * RULES_PER_BALANCER * store.count(now.tenant(), Kind.LOAD_BALANCER);
        }
        estimate.served |= subnet.services().any();
        if (draft.after instanceof Subnet now && !subnet.services().equals(now.services())) {
          estimate.addServices(subnet, now);
        }
      }
    }
    for (Draft draft : drafts.all()) {
      estimate.count(draft.before, draft.after, draft.continued());
    }
    SubnetMove move = drafts.subnetMove();
    if (move != null) {
      move.forEach((before, after) -> estimate.count(before, after, before));
    }
    for (Spread spread : estimate.spreads) {
      if (spread.group == RuleEstimate.ANY_GROUP) {
        estimate.addTenant(spread);
      } else {
        estimate.addGroup(spread.group, spread);
      }
    }
    for (int i = 0; Feature.WORK_BY_SWITCH.at(level) && i < estimate.local.size(); i++) {
      estimate.load((int) estimate.local.key(i), estimate.local.value(i));
    }
    return estimate;
  }

  /** From level 7 on, a switch that a tenant leaves loses all its rules by a few deletions. */
  long work() {
    long shared = copies * USUAL_SWITCHES / Math.max(USUAL_SWITCHES, store.count(Kind.SWITCH));
    return Feature.MASKED_DELETIONS.at(level)
        ? work - dropped - copies + shared / COPIES_FOR_ONE
        : work;
  }

  /** Whether a subnet gets another domain, which rewrites a shared rule of each of its ports. */
  boolean renames() {
    return renames;
  }

  /** See {@link Cost#rebuilt}. Only admission uses it, so it is not frozen. */
  long rebuilt() {
    return rebuilt;
  }

  long copies() {
    return copies;
  }

  long cost() {
    return work - spared;
  }

  /** The rules for each switch that gets more than a few. */
  Int2LongMap bySwitch() {
    return bySwitch;
  }

  /** Adds the parts of {@link FewRules a few rules} to that. */
  void countFew(long revision, IntSet watched) {
    Int2LongMap counted = FewRules.count(revision, fewInAll, watched, this::fewBySwitch);
    if (bySwitch.isEmpty()) {
      bySwitch = counted;
    } else {
      counted.forEach(this::enter);
    }
  }

  private Int2LongMap fewBySwitch() {
    var sums = new Int2LongOpenHashMap();
    for (int i = 0; i < few.size(); i++) {
      sums.put((int) few.key(i), few.value(i));
    }
    for (Spread spread : spreads) {
      long rules = spread.rewritten - spread.unchanged;
      if (rules > 0 && rules <= FewRules.MOST) {
        IntList switches = switchesOf(spread.tenant, spread.group);
        sums.ensureCapacity(switches.size());
        switches.forEach(at -> sums.addTo(at, rules));
      }
    }
    return sums;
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
        spread(now.tenant(), now.key()).unchanged = 2L * RuleEstimate.filters(shared(old, now));
      } else if (continued instanceof LoadBalancer old
          && after instanceof LoadBalancer now
          && store.sameFields(old.with(List.of()), now.with(List.of()))) {
        rebuilt += 2L * RULES_PER_BALANCER;
        count(withOtherMembers(old, now), withOtherMembers(now, old), null);
        return;
      }
    }
    // A port that keeps its seats keeps most of its own rules.
    if (!(continued instanceof Port
        && after != null
        && continued.bindings().equals(after.bindings()))) {
      countLocal(before);
      countLocal(after);
    }
    count(before, -1, kept);
    count(after, 1, kept);
  }

  /** The balancer with only those members whose rules the other lacks. */
  private static LoadBalancer withOtherMembers(LoadBalancer one, LoadBalancer other) {
    if (allDown(one) != allDown(other)) {
      return one;
    }
    var bySlot = new LoadBalancer.Member[LoadBalancer.SLOTS];
    other.members().forEach(member -> bySlot[member.slot()] = member);
    return one.with(one.members().stream().filter(it -> !it.equals(bySlot[it.slot()])).toList());
  }

  private static boolean allDown(LoadBalancer balancer) {
    return balancer.members().stream().allMatch(LoadBalancer.Member::down);
  }

  private void countLocal(@Nullable Resource resource) {
    if (resource instanceof LoadBalancer balancer) {
      int later = Feature.LATER_RULES_COUNTED.at(level) ? RuleEstimate.laterPerSeat(balancer) : 0;
      int perSeat = RuleEstimate.perSeat(balancer) + later;
      for (LoadBalancer.Member member : balancer.members()) {
        member.seats().forEach(at -> local.addTo(at.switchKey(), perSeat));
      }
    }
    List<Port.Binding> bindings = resource == null ? List.of() : resource.bindings();
    for (int i = 0; resource != null && i < bindings.size(); i++) {
      local.addTo(bindings.get(i).switchKey(), localRules(resource) / bindings.size());
    }
  }

  /** A group of the rules that both have, each once. Hashing pays only for long lists. */
  private static SecurityGroup shared(SecurityGroup old, SecurityGroup now) {
    Collection<SecurityGroup.Rule> had =
        old.rules().size() > SHORT_LIST ? new HashSet<>(old.rules()) : old.rules();
    Collection<SecurityGroup.Rule> both =
        had.size() > SHORT_LIST ? new HashSet<>() : new ArrayList<>();
    for (SecurityGroup.Rule rule : now.rules()) {
      if (had.contains(rule) && !both.contains(rule)) {
        both.add(rule);
      }
    }
    return new SecurityGroup(0, 0, "", 0, List.copyOf(both));
  }

  private void count(@Nullable Resource resource, int sign, int kept) {
    if (resource instanceof SecurityGroup group) {
      spread(group.tenant(), group.key()).count(RuleEstimate.filters(group), sign, 0);
    } else if (resource != null) {
      int shared = sharedRules(resource);
      int local = localRules(resource);
      if (shared + local == 0) {
        return;
      }
      Spread tenant = spread(resource.tenant(), RuleEstimate.ANY_GROUP);
      tenant.count(shared, sign, kept);
      work += (1L + DISTINCT_WEIGHT) * local;
      List<Port.Binding> bindings = resource.bindings();
      for (int i = 0; i < bindings.size(); i++) {
        Port.Binding binding = bindings.get(i);
        int at = binding.switchKey();
        tenant.ports.addTo(at, sign);

        if (resource instanceof Port port && port.enabled() && port.filtered()) {
          for (int k = 0; k < port.securityGroups().size(); k++) {
            int group = port.securityGroups().get(k);
            spread(port.tenant(), group).ports.addTo(at, sign);
          }
        }
      }
    }
  }

  private Spread spread(int tenant, int group) {
    int place = places.enter((long) tenant << Integer.SIZE | group);
    if (place == spreads.size()) {
      spreads.add(new Spread(tenant, group));
    }
    return spreads.get(place);
  }

  /** Whether its ports' DHCP rules change, while their other rules may well stay. */
  private static boolean changesOnlyLeases(Subnet old, Subnet now) {
    return now.dhcp() != null
        && old.network() == now.network()
        && old.cidr().overlaps(now.cidr())
        && !(old.cidr().equals(now.cidr())
            && old.gatewayIp() == now.gatewayIp()
            && old.routed() == now.routed()
            && old.dhcpOrDefault().equals(now.dhcp()));
  }

  /**
   * Each port loses a rule and gains one, for each family. Any of the tenant's ports on a switch
   * may be one of them.
   */
  private void addOneForEachPort(Subnet subnet) {
    int ports = store.referrerIds(subnet).size();
    long each = 2L * families(subnet);
    work += each * (1 + DISTINCT_WEIGHT) * ports;
    if (ports > 0) {
      RuleEstimate tenant = store.holdings(subnet.tenant()).estimate();
      switchesOf(subnet.tenant(), RuleEstimate.ANY_GROUP)
          .forEach(at -> load(at, each * Math.min(ports, tenant.portsOn(at))));
    }
  }

  private static int families(Subnet subnet) {
    return subnet.cidr6() == null ? 1 : 2;
  }

  /**
   * Each port has them in its lease and in the rule for their answers, and the domain in its name.
   */
  private void addServices(Subnet old, Subnet now) {
    addOneForEachPort(now);
    addOneForEachPort(now);
    if (!old.services().domain().equals(now.services().domain())) {
      renames = true;
      spread(now.tenant(), RuleEstimate.ANY_GROUP).rewritten +=
          2L * families(now) * store.referrerIds(now).size();
    }
  }

  private int localRules(Resource resource) {
    boolean serves =
        resource instanceof Port
            && (served || store.holdings(resource.tenant()).estimate().serves());
    int later = Feature.LATER_RULES_COUNTED.at(level) ? RuleEstimate.laterLocal(resource) : 0;
    return RuleEstimate.localRules(resource) + later + (serves ? resource.bindings().size() : 0);
  }

  /** What a switch that the tenant leaves need not delete one by one. */
  private long sparedByMask(Spread tenant, RuleEstimate after) {
    long gained = 0;
    for (int i = 0; i < tenant.ports.size(); i++) {
      gained += tenant.ports.value(i);
    }
    long rules = Math.min(after.sharedOfPorts(gained), after.shared() - tenant.gained);
    return !Feature.MASKED_DELETIONS.at(level) || rules < LEAST_MASKED
        ? 0
        : rules - rules / MASKED_FOR_ONE;
  }

  private void addTenant(Spread tenant) {
    RuleEstimate after = store.holdings(tenant.tenant).estimate();
    long masked = sparedByMask(tenant, after);
    int joined = 0;
    int left = 0;
    for (int i = 0; i < tenant.ports.size(); i++) {
      int at = (int) tenant.ports.key(i);
      int gain = tenant.ports.value(i);
      if (gain != 0) {
        int ports = after.portsOn(at);
        joined += ports == gain ? 1 : 0;
        left += ports == 0 ? 1 : 0;
        if (ports == 0 || ports == gain) {
          load(at, after.shared() - (ports == 0 ? tenant.gained + masked : tenant.rewritten));
        }
      }
    }
    work += tenant.work(after.shared(), after.switches() - joined, joined, left, 1);
    copies += (after.switches() - joined) * tenant.rewritten + joined * after.shared();
    dropped += left * (after.shared() - tenant.gained);
    // The chassis controllers have a wide tenant, so a switch that joins it compiles nothing.
    long distinct = tenant.distinct(after.shared(), after.switches() - joined, joined, left);
    if (after.switches() - joined >= Cost.WIDE) {
      spared += DISTINCT_WEIGHT * (distinct - tenant.rewritten);
    } else if (joined > 0) {
      rebuilt += store.count(tenant.tenant, Kind.PORT);
    }
    loadAll(tenant);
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
    for (int i = 0; i < group.ports.size(); i++) {
      int gain = group.ports.value(i);
      joined += gain > 0 ? 1 : 0;
      left += gain < 0 ? 1 : 0;
      load((int) group.ports.key(i), gain == 0 ? 0 : rules - (gain < 0 ? group.gained : 0));
    }
    // New rules count on every switch with a member, so those that join are among them.
    int others = group.rewritten > 0 ? 0 : joined;
    work += group.work(rules, switches, others, left, FILTER_WEIGHT);
    spared += FILTER_WEIGHT * group.unchanged * switches;
    loadAll(group);
  }

  private IntList switchesOf(int tenant, int group) {
    if (spreads.size() <= FEW_SPREADS) {
      IntList found = new IntArrayList();
      store.holdings(tenant).estimate().forEachSwitch(group, found::add);
      return found;
    }
    spans = spans == null ? new HashMap<>() : spans;
    return spans
        .computeIfAbsent(tenant, _ -> store.holdings(tenant).estimate().switchesByGroup())
        .get(group);
  }

  private void loadAll(Spread spread) {
    long rules = spread.rewritten - spread.unchanged;
    if (rules > FewRules.MOST) {
      switchesOf(spread.tenant, spread.group).forEach(switchKey -> load(switchKey, rules));
    } else if (rules > 0) {
      fewInAll += rules;
    }
  }

  private void load(int switchKey, long rules) {
    if (rules > FewRules.MOST) {
      enter(switchKey, rules);
    } else if (rules > 0) {
      few.addTo(switchKey, (int) rules);
      fewInAll += rules;
    }
  }

  private void enter(int account, long rules) {
    bySwitch = bySwitch.isEmpty() ? new Int2LongOpenHashMap() : bySwitch;
    bySwitch.mergeLong(account, rules, Long::sum);
  }

  /**
   * Any stored field of any kind counts, so a new one cannot escape. Ports are judged more closely,
   * and the pattern stops compiling when they get a field that must be judged too.
   */
  private boolean sameRules(Resource before, Resource after) {
    return before
            instanceof
            Port(_, _, _, _, _, _, _, _, _, _, _, _, _, _, _, Port.Options(_, _, _, _, _, _, _))
        ? sameAddress((Port) before, (Port) after) && sameLocation((Port) before, (Port) after)
        : store.sameFields(before, after);
  }

  /** Of a port's two shared rules, one gives its address and the other its location. */
  private boolean sameAddress(Port old, Port now) {
    return old.ip() == now.ip()
        && old.securityGroups().equals(now.securityGroups())
        && old.instance().equals(now.instance())
        && old.tenure() == now.tenure()
        && (old.subnet() == now.subnet() || !now.instance().named())
        && sameInterface(old, now);
  }

  private boolean sameLocation(Port old, Port now) {
    return old.bindings().equals(now.bindings())
        && old.filtered() == now.filtered()
        && old.limits().equals(now.limits())
        && sameInterface(old, now);
  }

  /** What both rules depend on. */
  private boolean sameInterface(Port old, Port now) {
    int networkBefore = networksBefore.getOrDefault(old.subnet(), Resource.NO_KEY);
    return (old.binding() == null) == (now.binding() == null)
        && Objects.equals(old.segment(), now.segment())
        && old.link().equals(now.link())
        && old.enabled() == now.enabled()
        && old.mac() == now.mac()
        && Objects.equals(old.ip6(), now.ip6())
        && old.pairs().equals(now.pairs())
        && (networkBefore == Resource.NO_KEY ? network(old) : networkBefore) == network(now);
  }

  private int network(Port port) {
    return ((Subnet) store.get(Kind.SUBNET, port.subnet())).network();
  }
}
