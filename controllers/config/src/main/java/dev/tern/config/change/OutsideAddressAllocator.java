package dev.tern.config.change;

import static java.util.stream.Collectors.joining;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Field;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.numbers.ReleasedAddresses;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.OutsideAddressFields;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.schema.Written;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.FillingRing;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.ExternalNetwork.Range;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port.Binding;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Settles the outside addresses of one change's resources, and their gateways.
 *
 * <p>A tenant has one gateway for each external network: the working switch that scores highest for
 * it. So a router and its floating IPs agree without knowing of each other, tenants spread over the
 * switches, and a switch that fails moves only its own. They go to another zone if they can, since
 * the rest of its zone may be failing too.
 */
final class OutsideAddressAllocator {
  /** In place of a tenant: external networks may overlap. */
  private static final int SEVERAL = -1;

  private final State state;
  private final Store store;
  private final ReleasedAddresses released;
  private final AddressGuard guard;
  private final int level;
  private final Drafts drafts;
  private final @Nullable SeatAllocator seatAllocator;

  /** Null until an address is allocated. */
  private @Nullable SpokenFor spokenFor;

  /** The offsets in the pools. Null until an address is allocated. */
  private @Nullable Map<Search, FillingRing> rings;

  /** By key, the datapaths of the gateways that the drafts had. */
  private Int2LongMap datapaths = Int2LongMaps.EMPTY_MAP;

  /** The addresses that the drafts had on a gateway, with their tenants. */
  private final SmallMap vacated = new SmallMap();

  private @Nullable Prefixes prefixes;
  private @Nullable SegmentGuard segments;

  OutsideAddressAllocator(State state, Drafts drafts, @Nullable SeatAllocator seatAllocator) {
    this.state = state;
    this.store = state.store;
    this.released = state.numbers.addresses;
    this.guard = new AddressGuard(state, drafts.byOperator());
    this.level = state.levels.current();
    this.drafts = drafts;
    this.seatAllocator = seatAllocator;
  }

  /** Notes the drafts' addresses, while the store is still as it was before the change. */
  void vacate() {
    segments = SegmentGuard.ifNeeded(state, drafts, guard);
    for (int i = 0; Feature.HELD_OUTSIDE_ADDRESSES.at(level) && i < drafts.all().size(); i++) {
      Resource old = drafts.all().get(i).before;
      List<ReleasedAddresses.Guarded> guarded = ReleasedAddresses.guardedOf(old, level);
      for (int k = 0; old != null && k < guarded.size(); k++) {
        int key = guarded.get(k).switchKey();
        int ip = guarded.get(k).ip();
        datapaths = datapaths.isEmpty() ? new Int2LongOpenHashMap() : datapaths;
        datapaths.put(key, ((Switch) store.get(Kind.SWITCH, key)).datapathId());
        int other = vacated.getOrDefault(ip, old.tenant());
        vacated.put(ip, other == old.tenant() ? other : SEVERAL);
      }
    }
  }

  /** Call once the store has the change's end state. */
  void checkSegments() {
    if (segments != null) {
      segments.check();
    }
  }

  /** Releases the addresses that have left their gateways. */
  void commit(long group) {
    guard.commit(drafts, group);
    if (segments != null) {
      segments.commit();
    }
    if (vacated.size() > 0) {
      released.release(drafts.all(), datapaths, group, level);
    }
  }

  /** The fields in which the kind has an outside address. */
  private static List<Schema.Allocated> addressesOf(Kind kind) {
    return Schema.of(kind).allocatedFrom(Allocation.Pool.OUTSIDE_ADDRESSES);
  }

  static boolean namesAddress(Operation op) {
    for (Schema.Allocated address : addressesOf(op.target().kind())) {
      if (op.fields().get(address.field()) != null) {
        return true;
      }
    }
    return false;
  }

  /** Notes whether the operation gives the draft's address, or keeps it. */
  static void write(Draft draft, Operation op) {
    for (Schema.Allocated address : addressesOf(op.target().kind())) {
      if (op.verb() == Operation.Verb.PUT
          || op.fields().mentions(address.field())
          || op.fields().mentions(address.scope())) {
        draft.namesOutside = op.fields().get(address.field()) != null;
      }
    }
  }

  /** See {@link Written#outsideAddress}. */
  OutsideAddress of(
      Writing it, Field<String> reference, Field<Integer> address, boolean used, boolean sameUse) {
    var network = (ExternalNetwork) store.get(Kind.EXTERNAL_NETWORK, it.keyOf(reference));
    OutsideAddress old = OutsideAddress.of(it.draft().continued());
    Integer ip = it.fields().get(address);
    boolean had = old != null && ip != null && old.ip() == ip;
    boolean moved = old != null && old.network() != network.key();
    boolean vouched =
        vouches(it.namesOutside() || (old != null && had && old.segment() == network.segment()));
    if (ip == null || (had && moved && !serves(network, ip) && !it.draft().namesOutside)) {
      vouched = false;
      ip = allocate(it, network, network.ranges(), reference);
      ip = avoidHeld(it, network, network.ranges(), address, ip);
    } else if (!serves(network, ip)) {
      String pools =
          network.ranges().stream()
              .map(range -> range.pool().toString())
              .collect(joining(" or ", "", ", "));
      String pool =
          !Feature.POOLS_HIDDEN_FROM_TENANTS.at(level) || drafts.byOperator() ? pools : "";
      throw Refusal.invalid(
              Addresses.ip(ip) + " is not a host in " + pool + "the pool of " + network.name())
          .in(address);
    }
    if (old == null || old.ip() != ip || moved) {
      checkReleased(network, ip, it.tenant(), address, vouched);
    }
    return outsideAddress(
        network,
        network.rangeOf(ip).orElseThrow(),
        ip,
        used ? place(it, network, sameUse && had && !moved ? old : null) : null);
  }

  /** See {@link Written#routerOnSegment}. */
  OutsideAddress ofRouter(Writing it, ExternalNetwork network, Range range, int ip) {
    OutsideAddress old = OutsideAddress.of(it.continued());
    boolean kept = old != null && old.ip() == ip && old.network() == network.key();
    boolean had = old != null && kept && old.segment() == network.segment();
    if (!had) {
      checkPassing(
          network,
          ip,
          Addresses.ip(ip),
          it.tenant(),
          SubnetSchema.GATEWAY_IP,
          vouches(kept || it.gives(SubnetSchema.GATEWAY_IP)));
      checkGuests(network, IpAddress.v4(ip), it.tenant(), SubnetSchema.GATEWAY_IP);
    }
    return outsideAddress(network, range, ip, place(it, network, had ? old : null));
  }

  /** Whether the address has an operator's word. One that the change allocates has not. */
  boolean vouches(boolean named) {
    return drafts.byOperator() && (named || !Feature.SEGMENT_OWNERS.at(level));
  }

  /** A free address for a port on the network, in the range of its subnet. */
  int forPort(Writing it, ExternalNetwork network, Subnet subnet) {
    List<Range> ranges = network.rangeWith(subnet.cidr()).stream().toList();
    int ip = allocate(it, network, ranges, PortSchema.IP);
    ip = avoidHeld(it, network, ranges, PortSchema.IP, ip);
    spokenFor().add(network.key(), ip);
    return ip;
  }

  /** One that is taken is left for the save, which names its holder. */
  void checkReleased(ExternalNetwork network, int ip, int tenant, Field<?> field, boolean vouched) {
    if (!store.isTaken(OutsideAddressFields.ADDRESSES.claim(network.key(), ip))) {
      checkPassing(network, ip, Addresses.ip(ip), tenant, field, vouched);
      checkGuests(network, IpAddress.v4(ip), tenant, field);
    }
  }

  /** Refuses an address that a switch may still serve for another tenant's provider network. */
  void checkGuests(ExternalNetwork network, IpAddress ip, int tenant, Field<?> field) {
    if (Feature.PROVIDER_NETWORKS.at(level)) {
      int standIn = ReleasedAddresses.standIn(network, ip);
      checkVacated(standIn, ip.toString(), tenant, field);
      try {
        guard.checkHolder(standIn, ip.toString(), tenant, "switch");
      } catch (Refusal refusal) {
        throw refusal.in(field);
      }
    }
  }

  Prefixes prefixes() {
    prefixes = prefixes == null ? new Prefixes(store, drafts, this, level) : prefixes;
    return prefixes;
  }

  /** Whether a search passes over the address, since somebody has just given it up. */
  boolean isSkipped(int ip, Skipping skipping) {
    return (skipping != Skipping.NOTHING && vacated.containsKey(ip))
        || (skipping == Skipping.VACATED_AND_HELD && released.holder(ip, Resource.NO_KEY) != null);
  }

  /** Refuses a free address that a gateway may still serve for another tenant. */
  void checkPassing(
      ExternalNetwork network,
      int ip,
      String spelled,
      int tenant,
      Field<?> field,
      boolean vouched) {
    checkVacated(ip, spelled, tenant, field);
    try {
      guard.check(network, ip, spelled, tenant, vouched);
    } catch (Refusal refusal) {
      throw refusal.in(field);
    }
  }

  private void checkVacated(int ip, String spelled, int tenant, Field<?> field) {
    if (vacated.getOrDefault(ip, tenant) != tenant) {
      throw AddressGuard.passesInOneChange(spelled).in(field);
    }
  }

  private static OutsideAddress outsideAddress(
      ExternalNetwork network, Range range, int ip, @Nullable Binding at) {
    Cidr first = range.cidr().equals(network.cidr()) ? null : network.cidr();
    return new OutsideAddress(
        network.key(),
        network.label(),
        range.cidr(),
        range.gatewayIp(),
        network.mtu(),
        ip,
        at,
        first,
        network.vlan());
  }

  private static boolean serves(ExternalNetwork network, int ip) {
    return network.rangeOf(ip).isPresent();
  }

  private @Nullable Binding place(
      Written it, ExternalNetwork network, @Nullable OutsideAddress old) {
    return gateway(it.tenant(), network)
        .map(key -> it.referent(network, Kind.SWITCH, key))
        .map(gateway -> seat(gateway.key(), it.tenant(), network, old == null ? null : old.at()))
        .orElse(null);
  }

  private Optional<Integer> gateway(int tenant, ExternalNetwork network) {
    Comparator<Integer> byScore =
        Comparator.comparingLong(key -> Digests.HASH.hashLongLongToLong(tenant, key));
    Optional<Integer> home = network.switches().stream().max(byScore);
    if (home.isEmpty() || !network.downSwitches().contains(home.get())) {
      return home;
    }
    return network.switches().stream()
        .max(
            Comparator.comparing((Integer key) -> !network.downSwitches().contains(key))
                .thenComparing(key -> key.equals(home.get()) || !shareZone(key, home.get()))
                .thenComparing(byScore));
  }

  /** The change may have taken either out of the store, and is then refused. */
  private boolean shareZone(int one, int other) {
    return store.has(Kind.SWITCH, one)
        && store.has(Kind.SWITCH, other)
        && ((Switch) store.get(Kind.SWITCH, one))
            .sharesZoneWith((Switch) store.get(Kind.SWITCH, other));
  }

  /**
   * What finds no seat stays on its gateway if that is down, so that it keeps no other from
   * leaving.
   */
  private Binding seat(int gateway, int tenant, ExternalNetwork network, @Nullable Binding had) {
    SeatAllocator seats = Objects.requireNonNull(seatAllocator);
    try {
      return seats.besides(gateway, tenant, had);
    } catch (Refusal refusal) {
      if (!Feature.DOWN_GATEWAY_KEPT_IF_FULL.at(level)
          || (!Feature.DOWN_GATEWAY_KEPT_ON_ANY_REFUSAL.at(level)
              && refusal.problem().code() != Problem.Code.EXHAUSTED)
          || had == null
          || !network.downSwitches().contains(had.switchKey())
          || !store.has(Kind.SWITCH, had.switchKey())) {
        throw refusal;
      }
      return seats.besides(had.switchKey(), tenant, had);
    }
  }

  /** What a search passes over, besides what is in use. */
  enum Skipping {
    NOTHING,
    VACATED,
    VACATED_AND_HELD
  }

  /**
   * @param tenant whose search it is, if that makes a difference
   */
  private record Search(int network, Cidr pool, Skipping skipping, int tenant) {}

  /** What the change itself gives up comes last, since only its own tenant may take that. */
  private int allocate(Written it, ExternalNetwork network, List<Range> ranges, Field<?> field) {
    Integer ip = search(it, network, ranges, Skipping.VACATED);
    ip = ip != null ? ip : search(it, network, ranges, Skipping.NOTHING);
    if (ip == null) {
      throw new Refusal(
              Problem.Code.EXHAUSTED, "external network " + network.name() + " has no free address")
          .in(field);
    }
    return ip;
  }

  /**
   * Takes another address in place of one that a gateway may still hold. A replay of the accepted
   * changes does not know which those are, so the choice is written into the operation.
   */
  private int avoidHeld(
      Writing it, ExternalNetwork network, List<Range> ranges, Field<Integer> address, int ip) {
    Integer other =
        it.draft().writtenBy >= 0 && guard.holds(network, ip, it.tenant())
            ? search(it, network, ranges, Skipping.VACATED_AND_HELD)
            : null;
    if (other == null) {
      return ip;
    }
    drafts.spellOut(it.draft(), address, other);
    return other;
  }

  private @Nullable Integer search(
      Written it, ExternalNetwork network, List<Range> ranges, Skipping skipping) {
    for (Range range : ranges) {
      Integer ip =
          skipping == Skipping.VACATED_AND_HELD && guard.holdsAll(network, range.pool())
              ? null
              : search(it, network, range, skipping);
      if (ip != null) {
        return ip;
      }
    }
    return null;
  }

  /**
   * It starts at a place that the change decides, so that a released address seldom returns soon.
   */
  private @Nullable Integer search(
      Written it, ExternalNetwork network, Range range, Skipping skipping) {
    Cidr pool = range.pool();
    long start = Digests.HASH.hashLongLongToLong(it.revision(), it.key()) & (pool.size() - 1);
    rings = rings == null ? new HashMap<>() : rings;
    int tenant = segments != null && skipping == Skipping.NOTHING ? it.tenant() : Resource.NO_KEY;
    var search = new Search(network.key(), pool, skipping, tenant);
    long offset =
        rings
            .computeIfAbsent(search, _ -> new FillingRing(pool.size()))
            .firstFree(
                start, at -> at + unusableFrom(network, range, pool.base() | (int) at, search));
    return offset == FillingRing.FULL ? null : pool.base() | (int) offset;
  }

  /** How many addresses in a row are known not to be free. */
  private long unusableFrom(ExternalNetwork network, Range range, int ip, Search search) {
    Skipping skipping = search.skipping;
    long held = skipping == Skipping.VACATED_AND_HELD ? guard.restOfHeldRange(network, ip) : 0;
    if (held > 0 || !isFree(network, range, ip, skipping)) {
      return Math.max(held, 1);
    }
    return segments == null ? 0 : segments.restOfSkipped(network, ip, skipping, search.tenant);
  }

  private boolean isFree(ExternalNetwork network, Range range, int ip, Skipping skipping) {
    return range.serves(ip)
        && !store.isTaken(OutsideAddressFields.ADDRESSES.claim(network.key(), ip))
        && !spokenFor().has(network, ip)
        && !isSkipped(ip, skipping)
        && !(Feature.PROVIDER_NETWORKS.at(level)
            && isSkipped(ReleasedAddresses.standIn(network, IpAddress.v4(ip)), skipping));
  }

  private SpokenFor spokenFor() {
    spokenFor = spokenFor == null ? new SpokenFor(store, drafts, level) : spokenFor;
    return spokenFor;
  }
}
