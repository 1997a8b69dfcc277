package dev.tern.config.store;

import dev.tern.config.table.SharedTable;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.FloatingIp;
import dev.tern.model.IpAddress;
import dev.tern.model.LinkLayer;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A running count of one tenant's rules, which {@code Limits} bound. It is frozen: stored logs must
 * replay to the same refusals, so it must not follow the pipeline. It leaves out one rule that a
 * group with ingress UDP ports has. The rules that came {@link #later} count from level 9 on.
 */
public final class RuleEstimate {
  private static final int SHARED_PER_PORT = 2;
  private static final int LOCAL_PER_PORT = 4;
  private static final int SHARED_PER_SUBNET = 5;
  private static final int SHARED_PER_OUTLET = 2;
  private static final int LOCAL_PER_OUTLET = 8;
  private static final int SHARED_PER_MTU = 2;
  private static final int SHARED_PER_SERVICES = 4;
  private static final int SHARED_PER_BALANCER = 4;
  private static final int SHARED_PER_LISTENER = 2;
  private static final int SHARED_PER_MEMBER = 2;
  private static final int LOCAL_PER_MEMBER = 1;
  private static final int LOCAL_PER_TARGET = 4;
  private static final int LOCAL_PER_CHECK = 4;
  private static final int PER_GROUP6 = 5;
  private static final int LOCAL_PER_IP6 = 2;
  private static final int SHARED_PER_CIDR6 = 4;
  private static final int LOCAL_PER_PUBLIC6 = 4;
  private static final int LOCAL_PER_SEGMENT = 19;
  private static final int LOCAL_PER_SEGMENT6 = 14;
  private static final int LOCAL_PER_SEGMENT_PAIR = 5;
  private static final int LOCAL_PER_SEGMENT_ROUTER = 20;
  private static final int SHARED_PER_SEGMENT = 7;
  private static final int SHARED_PER_OPEN_PORT = 10;
  private static final int SHARED_PER_BROADCAST = 2;
  private static final int SHARED_PER_ANNOUNCER = 4;
  private static final int LOCAL_PER_OPEN_PORT = 13;
  private static final int LOCAL_PER_LISTENER = 4;
  private static final int LOCAL_PER_LISTENER6 = 2;

  /** These stand in for a group or a switch in {@link #counts}; no key is below 1. */
  public static final int ANY_GROUP = 0;

  private static final int LISTENING = -1;
  private static final int SWITCHES = -1;
  private static final int RULES = -2;
  private static final int LATER = -3;

  /**
   * By group and switch, the ports; and by group, its switches and its rules. One table takes fewer
   * cache misses than four. Under {@link #ANY_GROUP}, a switch's upper half has its {@link
   * #ownRules}.
   */
  private SharedTable<Void> counts = SharedTable.ofNumbers();

  private final long edition;
  private int switches;

  /** On every switch of the tenant. */
  private long shared;

  /** On a port's own switch, summed over the ports. */
  private long local;

  /** The part of {@link #local}, and of {@link #seats}, that goes when the migrations end. */
  private long localOfMigrations;

  private long seatsOfMigrations;

  /** No switch has ever had more {@link #ownRules}. It only spares a search. */
  private long peakOnASwitch;

  /** Of security groups: counted once, and counted once for each switch with a member. */
  private long filters;

  private long placedFilters;

  /** The {@link #later} rules: of subnets, of groups, and of groups on each of their switches. */
  private long laterShared;

  private long laterFilters;
  private long laterPlaced;

  /** Those of balancers, beside their members: on every seat, and on one seat of each. */
  private long laterLocal;

  private long laterLocalAtRest;

  /**
   * The subnets that serve metadata or names. While there is one, each seat may have a rule more.
   */
  private int servingSubnets;

  private long seats;
  private int ipv6Subnets;

  /** The bound ports that get floods. */
  private int listeners;

  RuleEstimate() {
    edition = SharedTable.newEdition();
  }

  /** Goes on from another, which must count no more. */
  RuleEstimate(RuleEstimate other, long edition) {
    this.edition = edition;
    counts = other.counts;
    switches = other.switches;
    shared = other.shared;
    local = other.local;
    servingSubnets = other.servingSubnets;
    seats = other.seats;
    localOfMigrations = other.localOfMigrations;
    seatsOfMigrations = other.seatsOfMigrations;
    peakOnASwitch = other.peakOnASwitch;
    ipv6Subnets = other.ipv6Subnets;
    listeners = other.listeners;
    filters = other.filters;
    placedFilters = other.placedFilters;
    laterShared = other.laterShared;
    laterFilters = other.laterFilters;
    laterPlaced = other.laterPlaced;
    laterLocal = other.laterLocal;
    laterLocalAtRest = other.laterLocalAtRest;
  }

  /** The estimate for one tenant's resources. */
  public static RuleEstimate of(Collection<Resource> resources) {
    RuleEstimate estimate = new RuleEstimate();
    resources.forEach(resource -> estimate.count(resource, 1));
    return estimate;
  }

  /** What the tenant could need on any one switch. */
  public long perSwitch() {
    return shared + local() + filters;
  }

  /** The same once its migrations have ended. */
  public long perSwitchAtRest() {
    return perSwitch() - localOfMigrations - (serves() ? seatsOfMigrations : 0);
  }

  /**
   * The switches that could need more than so many of its rules, once its migrations have ended.
   */
  public IntList switchesAbove(long rules) {
    IntList found = new IntArrayList(0);
    if (toJoin() + peakOnASwitch > rules) {
      forEachSwitch(
          ANY_GROUP,
          key -> {
            long own = counts.number(place(ANY_GROUP, key)) >> Integer.SIZE;
            if (toJoin() + own > rules) {
              found.add(key);
            }
          });
    }
    return found;
  }

  /** What a switch could need for its first port of the tenant, besides that port's own. */
  public long toJoin() {
    return shared + filters;
  }

  /** What it could need on all its switches together. */
  public long inAll() {
    return shared * switches + local() + placedFilters;
  }

  /** What comes on top of {@link #toJoin}. */
  public long laterToJoin() {
    return laterShared + laterFilters;
  }

  /** On top of {@link #perSwitch}. */
  public long laterPerSwitch() {
    return laterToJoin() + laterLocal;
  }

  /** On top of {@link #perSwitchAtRest}. */
  public long laterPerSwitchAtRest() {
    return laterToJoin() + laterLocalAtRest;
  }

  /** On top of {@link #inAll}. */
  public long laterInAll() {
    return laterShared * switches + laterPlaced + laterLocal;
  }

  /** On top of {@link #placedFilters}. */
  public long laterPlacedFilters() {
    return laterPlaced;
  }

  /** The rules that a resource has gained since the other counts were frozen. */
  public static int later(Resource resource) {
    return switch (resource) {
      case Subnet subnet -> (subnet.routed() ? 1 : 0) + (subnet.routesGlobal6() ? 1 : 0);
      case SecurityGroup group -> namesAnIpv4Prefix(group) ? 1 : 0;
      default -> 0;
    };
  }

  /** On top of {@link #perSeat}, which leaves out the rules that no listener brings. */
  public static int laterPerSeat(LoadBalancer balancer) {
    return balancer.address().ip6() != null ? 4 : balancer.listeners().isEmpty() ? 2 : 0;
  }

  /** On top of {@link #localRules}. */
  public static int laterLocal(Resource resource) {
    return resource instanceof LoadBalancer balancer ? laterPerSeat(balancer) * seats(balancer) : 0;
  }

  /** On top of {@link #localRulesAtRest}. */
  public static int laterLocalAtRest(Resource resource) {
    return resource instanceof LoadBalancer balancer
        ? laterPerSeat(balancer) * balancer.members().size()
        : 0;
  }

  private static boolean namesAnIpv4Prefix(SecurityGroup group) {
    for (int i = 0; i < group.rules().size(); i++) {
      Cidr remote = group.rules().get(i).remoteCidr();
      if (remote != null && remote.prefix() > 0 && !remote.first().isV6()) {
        return true;
      }
    }
    return false;
  }

  private long local() {
    return local + (serves() ? seats : 0);
  }

  /** Whether any of its subnets serves metadata or names. */
  public boolean serves() {
    return servingSubnets > 0;
  }

  public boolean floods() {
    return listeners > 0;
  }

  public boolean hasIpv6() {
    return ipv6Subnets > 0;
  }

  /** The part of {@link #inAll} that is security groups' rules. Each is a record of its own. */
  public long placedFilters() {
    return placedFilters;
  }

  /** The rules that are on every switch of the tenant. */
  public long shared() {
    return shared;
  }

  /** Security groups' rules, each counted once. */
  long filters() {
    return filters;
  }

  /** About how many of the {@link #shared} rules are ports', with so many seats fewer. */
  public long sharedOfPorts(long fewerSeats) {
    return SHARED_PER_PORT * (seats - fewerSeats);
  }

  public int switches() {
    return switches;
  }

  /** For a {@code LookAhead}. */
  long touch(boolean content) {
    return content ? counts.touch() : counts.size();
  }

  public int portsOn(int switchKey) {
    return (int) counts.number(place(ANY_GROUP, switchKey));
  }

  /** Those of them that get floods. */
  public int listenersOn(int switchKey) {
    return (int) counts.number(place(LISTENING, switchKey));
  }

  public int switchesOf(int group) {
    return (int) counts.number(place(group, SWITCHES));
  }

  /** Names each switch with a member of the group, or with any port for {@link #ANY_GROUP}. */
  public void forEachSwitch(int group, IntConsumer action) {
    counts.forEachNumber(
        (place, number) -> {
          if (place >> Integer.SIZE == group && (int) place > 0 && (int) number != 0) {
            action.accept((int) place);
          }
        });
  }

  /** The same for every group, in one pass. */
  public Int2ObjectMap<IntList> switchesByGroup() {
    Int2ObjectMap<IntList> all = new Int2ObjectOpenHashMap<>();
    all.defaultReturnValue(IntList.of());
    counts.forEachNumber(
        (place, number) -> {
          if ((int) place > 0 && (int) number != 0) {
            all.computeIfAbsent((int) (place >> Integer.SIZE), (int _) -> new IntArrayList())
                .add((int) place);
          }
        });
    return all;
  }

  public int filtersOf(int group) {
    return (int) counts.number(place(group, RULES));
  }

  /** What a security group puts on each switch with a member. */
  public static int filters(SecurityGroup group) {
    int forIpv6 = 0;
    int rules = 0;
    for (int i = 0; i < group.rules().size(); i++) {
      SecurityGroup.Rule rule = group.rules().get(i);
      rules += masks(rule);
      forIpv6 += rule.family() == IpAddress.Family.IPV6 ? 2 : 0;
    }
    return rules + Math.min(forIpv6, PER_GROUP6);
  }

  /** What a resource puts on every switch of its tenant. */
  public static int sharedRules(Resource resource) {
    return switch (resource) {
      case Port port ->
          port.binding() == null
              ? 0
              : SHARED_PER_PORT * (1 + port.pairs().size())
                  + (port.ip6() == null ? 0 : 1)
                  + sharedForFloods(port);
      case Subnet subnet ->
          SHARED_PER_SUBNET
              + (subnet.services().any() ? SHARED_PER_SERVICES : 0)
              + (subnet.cidr6() == null ? 0 : SHARED_PER_CIDR6)
              + (subnet.provider() == null ? 0 : SHARED_PER_SEGMENT);
      case Router router ->
          router.routes().size() + (router.outsideAddress() == null ? 0 : SHARED_PER_OUTLET);
      case Network network ->
          (network.mtuOrDefault() == Network.DEFAULT_MTU ? 0 : SHARED_PER_MTU)
              + (network.broadcast() ? SHARED_PER_BROADCAST : 0);
      case LoadBalancer balancer ->
          SHARED_PER_BALANCER
              + SHARED_PER_LISTENER * balancer.listeners().size()
              + SHARED_PER_MEMBER * balancer.members().size();
      case Switch _, Tenant _, ExternalNetwork _, SecurityGroup _, FloatingIp _ -> 0;
    };
  }

  /** Each port counts as if it were the first to need its network's rules. */
  private static int sharedForFloods(Port port) {
    LinkLayer link = port.link();
    return (link.broadcast() && port.ip6() != null ? 1 : 0)
        + (link.open()
            ? SHARED_PER_OPEN_PORT
            : link.broadcast() && !port.pairs().isEmpty() ? SHARED_PER_ANNOUNCER : 0);
  }

  private static int localForFloods(Port port) {
    return !port.link().listens()
        ? 0
        : LOCAL_PER_LISTENER * (1 + port.pairs().size())
            + (port.ip6() == null ? 0 : LOCAL_PER_LISTENER6)
            + (port.link().open() ? LOCAL_PER_OPEN_PORT : 0);
  }

  /** What a resource puts on its own switches alone, in all. */
  public static int localRules(Resource resource) {
    if (resource instanceof Port port) {
      return port.seats() * localRules(port);
    }
    if (resource instanceof Subnet subnet) {
      return subnet.outside() == null
          ? LOCAL_PER_SEGMENT_ROUTER * subnet.bindings().size()
          : LOCAL_PER_PUBLIC6;
    }
    if (resource instanceof LoadBalancer balancer) {
      return perSeat(balancer) * seats(balancer);
    }
    return resource.bindings().size() * localRules(OutsideAddress.of(resource));
  }

  /** An unbound member counts too, so that its binding adds nothing. */
  private static int seats(LoadBalancer balancer) {
    return balancer.members().stream().mapToInt(each -> Math.max(1, each.seats().size())).sum();
  }

  /**
   * Gives each switch and what the resource puts on it alone, as if no port were migrating. No
   * level below 9 reads this, so it has the later rules too.
   */
  public static void ownRules(Resource resource, IntIntBiConsumer action) {
    if (resource instanceof LoadBalancer balancer) {
      for (LoadBalancer.Member member : balancer.members()) {
        if (!member.seats().isEmpty()) {
          action.accept(
              member.seats().getFirst().switchKey(), perSeat(balancer) + laterPerSeat(balancer));
        }
      }
    } else if (resource instanceof Port port) {
      if (port.binding() != null) {
        action.accept(port.binding().switchKey(), localRulesAtRest(port) + 1); // It may be served.
      }
    } else {
      resource.bindings().forEach(at -> action.accept(at.switchKey(), localRules(resource)));
    }
  }

  /** As {@link #localRules}, if no port were migrating. */
  public static int localRulesAtRest(Resource resource) {
    return switch (resource) {
      case Port port -> port.binding() == null ? 0 : localRules(port, false);
      case LoadBalancer balancer -> perSeat(balancer) * balancer.members().size();
      default -> localRules(resource);
    };
  }

  /** What a balancer puts on a switch for each member there. */
  public static int perSeat(LoadBalancer balancer) {
    return LOCAL_PER_MEMBER
        + LOCAL_PER_TARGET * balancer.listeners().size()
        + (balancer.check() == null ? 0 : LOCAL_PER_CHECK);
  }

  private static int localRules(@Nullable OutsideAddress outsideAddress) {
    return LOCAL_PER_OUTLET
        + (outsideAddress == null || outsideAddress.firstRange() == null ? 0 : 1);
  }

  private static int localRules(Port port) {
    return localRules(port, port.migratingTo() != null || port.migratedFrom() != null);
  }

  private static int localRules(Port port, boolean moving) {
    return LOCAL_PER_PORT * (1 + port.pairs().size() + (moving ? 1 : 0))
        + (port.ip6() == null ? 0 : LOCAL_PER_IP6)
        + localForFloods(port)
        + (port.segment() == null
            ? 0
            : LOCAL_PER_SEGMENT
                + LOCAL_PER_SEGMENT_PAIR * port.pairs().size()
                + (port.ip6() == null ? 0 : LOCAL_PER_SEGMENT6));
  }

  /** The security groups whose rules a resource may bring to each of its switches. */
  static List<Integer> groups(Resource resource) {
    return resource instanceof Port port ? port.securityGroups() : List.of();
  }

  /** Adds a resource if {@code sign} is 1, and takes it away if it is -1. */
  void count(Resource resource, int sign) {
    shared += (long) sign * sharedRules(resource);
    int locals = localRules(resource);
    local += (long) sign * locals;
    localOfMigrations += (long) sign * (locals - localRulesAtRest(resource));
    if (resource instanceof SecurityGroup group) {
      int rules = sign * filters(group);
      add(group.key(), RULES, rules);
      filters += rules;
      placedFilters += (long) rules * switchesOf(group.key());
      if (later(group) > 0) {
        add(group.key(), LATER, sign);
        laterFilters += sign;
        laterPlaced += (long) sign * switchesOf(group.key());
      }
    } else if (resource instanceof Subnet subnet) {
      laterShared += (long) sign * later(subnet);
      servingSubnets += subnet.services().any() ? sign : 0;
      ipv6Subnets += subnet.cidr6() == null ? 0 : sign;
    } else if (resource instanceof LoadBalancer) {
      laterLocal += (long) sign * laterLocal(resource);
      laterLocalAtRest += (long) sign * laterLocalAtRest(resource);
    } else if (resource instanceof Port port && port.link().listens() && port.binding() != null) {
      listeners += sign;
      port.bindings().forEach(at -> add(LISTENING, at.switchKey(), sign));
    }
    List<Port.Binding> bindings = resource.bindings();
    seats += (long) sign * bindings.size();
    for (int i = 0; i < bindings.size(); i++) {
      Port.Binding binding = bindings.get(i);
      count(binding, groups(resource), sign);
    }
    if (resource instanceof Port && bindings.size() > 1) {
      seatsOfMigrations += sign * (bindings.size() - 1L);
    }
    ownRules(resource, (switchKey, rules) -> addOwn(switchKey, (long) sign * rules));
  }

  private void addOwn(int switchKey, long rules) {
    long before = addTo(place(ANY_GROUP, switchKey), rules << Integer.SIZE);
    peakOnASwitch = Math.max(peakOnASwitch, (before >> Integer.SIZE) + rules);
  }

  private void count(Port.Binding binding, List<Integer> groups, int sign) {
    if (add(ANY_GROUP, binding.switchKey(), sign)) {
      switches += sign;
    }
    for (int k = 0; k < groups.size(); k++) {
      int group = groups.get(k);
      if (add(group, binding.switchKey(), sign)) {
        add(group, SWITCHES, sign);
        placedFilters += (long) sign * filtersOf(group);
        laterPlaced += laterFilters == 0 ? 0 : sign * counts.number(place(group, LATER));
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

  /** Returns whether the count was 0 before, or is now. */
  private boolean add(int group, int switchKey, int amount) {
    long before = addTo(place(group, switchKey), amount);
    return (int) before == 0 || (int) before + amount == 0;
  }

  private long addTo(long place, long amount) {
    counts = counts.toWrite(edition);
    return counts.add(place, amount);
  }

  private static long place(int group, int switchKey) {
    return (long) group << Integer.SIZE | Integer.toUnsignedLong(switchKey);
  }
}
