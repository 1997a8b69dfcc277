package dev.tern.config.change;

import static java.lang.Integer.toUnsignedLong;

import dev.tern.config.field.ResourceName;
import dev.tern.config.numbers.HeldRanges.Held;
import dev.tern.config.numbers.ReleasedAddresses;
import dev.tern.config.schema.Access;
import dev.tern.config.state.State;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Store;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.ExternalNetwork.Range;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive addresses of an external network's pools that have one status and holder.
 *
 * @param first as an unsigned number
 * @param holder of one that is used. A physical router's is the network itself
 */
public record AddressUse(long first, long count, Status status, @Nullable ResourceName holder) {
  /** What a change that asks for the address meets. */
  public enum Status {
    USED,
    /** Nothing has it, but a gateway may still serve it: see {@link AddressGuard}. */
    HELD,
    FREE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** All of a network's, in rising order. It takes no longer for a large pool than for a small. */
  public static List<AddressUse> of(State state, Access access, ResourceName name) {
    var network = (ExternalNetwork) new Catalog(state.position, state.store).resource(access, name);
    Map<Integer, ResourceName> holders = new HashMap<>();
    network.ranges().forEach(range -> holders.put(range.gatewayIp(), name));
    addHolders(state.store, network, holders);
    ReleasedAddresses released = state.numbers.addresses;
    boolean allHeld =
        released.allUnsettled(network)
            || released.anyLost(network)
            || !state.numbers.unknown.awaited().isEmpty();
    var guard = new AddressGuard(state, true);
    NavigableSet<Long> edges = edges(state, network);
    holders.keySet().forEach(ip -> cutAround(single(ip), edges));
    List<AddressUse> runs = new ArrayList<>();
    for (long first : edges.headSet(edges.last())) {
      int ip = (int) first;
      ResourceName holder = holders.containsKey(ip) ? holders.get(ip) : lister(state, network, ip);
      if (network.rangeOf(ip).isPresent()) {
        boolean held = allHeld || guard.holds(network, ip, Resource.NO_KEY);
        Status status = holder != null ? Status.USED : held ? Status.HELD : Status.FREE;
        append(
            runs,
            new AddressUse(
                first, Objects.requireNonNull(edges.higher(first)) - first, status, holder));
      }
    }
    return runs;
  }

  /** A port that has the address as a pair. */
  private static @Nullable ResourceName lister(State state, ExternalNetwork network, int ip) {
    var pair = SegmentRanges.taking(state.numbers.segments.listed(), network, ip, Resource.NO_KEY);
    return pair == null ? null : state.store.nameOf(state.store.get(Kind.PORT, (int) pair.by()));
  }

  /** A provider network leads to its subnets, and those to their ports. */
  private static void addHolders(Store store, Resource parent, Map<Integer, ResourceName> holders) {
    for (Resource owner : store.referrers(parent)) {
      OutsideAddress address = OutsideAddress.of(owner);
      if (owner instanceof Port port) {
        holders.put(port.ip(), store.nameOf(port));
      } else if (address != null) {
        holders.put(address.ip(), store.nameOf(owner));
      }
      if (owner instanceof Network || owner instanceof Subnet) {
        addHolders(store, owner, holders);
      }
    }
  }

  /** Where an unused address may differ from the one before it. */
  private static NavigableSet<Long> edges(State state, ExternalNetwork network) {
    var edges = new TreeSet<Long>();
    for (Range range : network.ranges()) {
      cutAround(range.pool(), edges);
      cutAround(single(range.cidr().base()), edges);
      cutAround(single(range.cidr().base() | ~range.cidr().mask()), edges);
    }
    state.numbers.addresses.releases().forEach(each -> cutAround(single(each.ip()), edges));
    state.numbers.segments.rangesOn(network.segment()).forEach(range -> cutAround(range, edges));
    for (Held held : state.numbers.ranges.in(network, state.store, _ -> false)) {
      cutAround(held.range(), edges);
    }
    return edges;
  }

  private static Cidr single(int ip) {
    return new Cidr(ip, Integer.SIZE);
  }

  private static void cutAround(Cidr range, NavigableSet<Long> edges) {
    edges.add(toUnsignedLong(range.base()));
    edges.add(toUnsignedLong(range.base()) + range.size());
  }

  private static void append(List<AddressUse> runs, AddressUse next) {
    AddressUse last = runs.isEmpty() ? null : runs.getLast();
    if (last != null
        && next.holder == null
        && last.status == next.status
        && last.end() == next.first) {
      runs.set(
          runs.size() - 1, new AddressUse(last.first, last.count + next.count, last.status, null));
    } else {
      runs.add(next);
    }
  }

  /** The address after its last. */
  public long end() {
    return first + count;
  }
}
