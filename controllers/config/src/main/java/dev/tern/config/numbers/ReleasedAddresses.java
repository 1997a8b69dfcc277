package dev.tern.config.numbers;

import static java.util.Objects.requireNonNull;

import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.Section;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Keeps an outside address from passing to another tenant while a gateway may still hold the old
 * tenant's rules for it. A gateway that is cut off goes on answering for its addresses, long after
 * they have moved to another.
 *
 * <p>It goes by the address alone, since one physical network can be declared again under any name.
 * It is kept from {@link FeatureLevel#MENDED} on.
 */
public final class ReleasedAddresses implements Section {
  /**
   * No host has it. Its entries have an external network in place of a tenant. Only level 6 has
   * them: see {@link HeldRanges}.
   */
  private static final int ANY_ADDRESS = 0;

  /** The same for those that a lost history gave out. */
  private static final int ANY_LOST = -1;

  private static final Cidr STAND_INS = new Cidr(0xe000_0000, 4);

  /** By datapath, and then by {@link #place}, the group that took the address from it. */
  private TreePMap<Long, TreePMap<Long, Long>> byDatapath = TreePMap.empty();

  /**
   * An IPv6 prefix is guarded as this multicast address, which no host has. Two prefixes of one /36
   * never share it. From level 9 each /36 is shifted by its own hash, so two others do so by a
   * chance of 1 in 2^28, and then wait for each other.
   */
  private static int standIn(Cidr prefix, int level) {
    long high = prefix.first().high();
    long shift =
        Feature.SPREAD_PREFIX_STAND_INS.at(level) ? Digests.HASH.hashLongToLong(high >>> 28) : 0;
    return STAND_INS.base() | ((int) (high + shift) & ~STAND_INS.mask());
  }

  /**
   * A provider network's addresses stand for themselves only on their segment, since many VLANs
   * have the same private ones.
   */
  private static int standIn(String label, int vlan, IpAddress ip) {
    long segment = Digests.HASH.hashCharsToLong(vlan + label);
    long hash = Digests.HASH.hashLongLongLongToLong(segment, ip.high(), ip.low());
    return STAND_INS.base() | ((int) hash & ~STAND_INS.mask());
  }

  public static int standIn(ExternalNetwork network, IpAddress ip) {
    return standIn(network.label(), network.vlan(), ip);
  }

  /** Those under which the prefix may have been released, at this level or an earlier one. */
  public static IntStream standIns(Cidr prefix, int level) {
    return IntStream.of(standIn(prefix, level), standIn(prefix, FeatureLevel.SOUND));
  }

  public static boolean isStandIn(int ip) {
    return STAND_INS.contains(ip);
  }

  /** An address for which a switch answers on a physical network, or its stand-in. */
  public record Guarded(int ip, int switchKey) {}

  public static List<Guarded> guardedOf(@Nullable Resource resource, int level) {
    if (resource instanceof Port port) {
      return port.segment() == null ? List.of() : guardedOf(port, port.segment());
    }
    Subnet subnet = resource instanceof Subnet it ? it : null;
    Subnet.Outside outside = subnet == null ? null : subnet.outside();
    OutsideAddress own = outside == null ? OutsideAddress.of(resource) : outside.outsideAddress();
    if (own == null || own.at() == null) {
      return List.of();
    }
    int ip =
        subnet == null
            ? own.ip()
            : outside == null
                ? standIn(own.label(), own.vlan(), IpAddress.v4(own.ip()))
                : standIn(requireNonNull(subnet.cidr6()), level);
    return List.of(new Guarded(ip, own.at().switchKey()));
  }

  private static List<Guarded> guardedOf(Port port, PhysicalSegment on) {
    return Stream.concat(Stream.of(IpAddress.v4(port.ip())), Stream.ofNullable(port.ip6()))
        .map(ip -> standIn(on.label(), on.vlan(), ip))
        .flatMap(ip -> port.bindings().stream().map(at -> new Guarded(ip, at.switchKey())))
        .toList();
  }

  private static boolean changesPrefix(Draft draft) {
    return draft.before instanceof Subnet old
        && draft.after instanceof Subnet now
        && old.provider() == null
        && !Objects.equals(old.cidr6(), now.cidr6());
  }

  /**
   * Notes each address that the change has taken from its gateway, whose datapath is given by key.
   */
  public void release(List<Draft> drafts, Int2LongMap datapaths, long group, int level) {
    for (Draft draft : drafts) {
      List<Guarded> kept =
          draft.continued() == null || changesPrefix(draft)
              ? List.of()
              : guardedOf(draft.after, level);
      for (Guarded old : guardedOf(draft.before, level)) {
        if (!kept.contains(old)) {
          release(
              datapaths.get(old.switchKey), old.ip, requireNonNull(draft.before).tenant(), group);
        }
      }
    }
  }

  /**
   * Nothing was noted at lower levels, so a gateway that is down may hold any of its network's
   * addresses.
   */
  public void releaseFromDownGateways(Store store, long group) {
    for (Resource network :
        store.after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "").toList()) {
      for (int key : ((ExternalNetwork) network).downSwitches()) {
        long datapath = ((Switch) store.get(Kind.SWITCH, key)).datapathId();
        release(datapath, ANY_ADDRESS, network.key(), group);
        for (Resource owner : store.referrers(network)) {
          if (!owner.bindings().isEmpty()) {
            release(datapath, requireNonNull(OutsideAddress.of(owner)).ip(), owner.tenant(), group);
          }
        }
      }
    }
  }

  /**
   * The same for a gateway that is no longer listed, or was not yet marked as down. All that is
   * known of it is that it has not confirmed the release of a seat, which may as well have been a
   * port's.
   */
  public void releaseFromUnconfirmed(Store store, long datapath, long group) {
    store
        .after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "")
        .forEach(network -> release(datapath, ANY_ADDRESS, network.key(), group));
  }

  /** Until it has confirmed a new history, a gateway may hold any address that is free in that. */
  public void releaseFromLostHistory(Store store, long firstGroup) {
    for (Resource network :
        store.after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "").toList()) {
      for (int key : ((ExternalNetwork) network).switches()) {
        long datapath = ((Switch) store.get(Kind.SWITCH, key)).datapathId();
        release(datapath, ANY_LOST, network.key(), firstGroup);
      }
    }
  }

  /** Whether one of the network's gateways has yet to confirm a new history. */
  public boolean anyLost(ExternalNetwork network) {
    return byDatapath.values().stream()
        .anyMatch(held -> held.containsKey(place(ANY_LOST, network.key())));
  }

  private void release(long datapath, int ip, int tenant, long group) {
    byDatapath =
        byDatapath.plus(
            datapath,
            byDatapath.getOrDefault(datapath, TreePMap.empty()).plus(place(ip, tenant), group));
  }

  /**
   * Whether a gateway has been down since a lower level, at which it may have lost any of the
   * network's free addresses.
   */
  public boolean allUnsettled(ExternalNetwork network) {
    return byDatapath.values().stream()
        .anyMatch(held -> held.containsKey(place(ANY_ADDRESS, network.key())));
  }

  /** Takes out the entries that stand for a whole network, and passes each on with its group. */
  void takeWholeNetworks(Store store, ObjLongConsumer<HeldRanges.Held> action) {
    byDatapath.forEach(
        (datapath, held) -> {
          var left = new TreeMap<>(held);
          for (int any : List.of(ANY_ADDRESS, ANY_LOST)) {
            var whole = left.subMap(place(any, 0), true, place(any, Integer.MAX_VALUE), true);
            whole.forEach(
                (place, group) -> {
                  Cidr range =
                      store.find(Kind.EXTERNAL_NETWORK, place.intValue())
                              instanceof ExternalNetwork network
                          ? network.cidr()
                          : new Cidr(0, 0);
                  action.accept(new HeldRanges.Held(datapath, range, any == ANY_LOST), group);
                });
            whole.clear();
          }
          replace(datapath, left);
        });
  }

  /** A datapath that may still hold the address for another tenant, or null. */
  public @Nullable Long holder(int ip, int taker) {
    for (var each : byDatapath.entrySet()) {
      TreePMap<Long, Long> held = each.getValue();
      Long first = held.ceilingKey(place(ip, 0));
      Long other = first != null && first == place(ip, taker) ? held.higherKey(first) : first;
      if (other != null && other >> Integer.SIZE == ip) {
        return each.getKey();
      }
    }
    return null;
  }

  /** Each address that some datapath may still hold, perhaps more than once. */
  public IntStream all() {
    return byDatapath.values().stream()
        .flatMap(held -> held.keySet().stream())
        .mapToInt(place -> (int) (place >> Integer.SIZE));
  }

  public void settle(long group, Map<Long, Long> lagging) {
    byDatapath.forEach(
        (datapath, held) -> {
          long through = lagging.getOrDefault(datapath, group);
          if (held.values().stream().anyMatch(at -> at <= through)) {
            rewrite(datapath, at -> at <= through ? 0 : at);
          }
        });
  }

  /** As for {@link ReleasedOfports#registeredAgain}. */
  public void registeredAgain(long datapath, long group) {
    rewrite(datapath, _ -> group);
  }

  /** Gives each of the datapath's releases another group, or drops it for 0. */
  private void rewrite(long datapath, LongUnaryOperator groups) {
    var left = new TreeMap<Long, Long>();
    byDatapath
        .getOrDefault(datapath, TreePMap.empty())
        .forEach((place, group) -> left.put(place, groups.applyAsLong(group)));
    left.values().removeIf(group -> group == 0);
    replace(datapath, left);
  }

  private void replace(long datapath, SortedMap<Long, Long> left) {
    byDatapath =
        left.isEmpty()
            ? byDatapath.minus(datapath)
            : byDatapath.plus(datapath, TreePMap.fromSortedMap(left));
  }

  boolean awaitsSettling() {
    return !byDatapath.isEmpty();
  }

  private static long place(int ip, int tenant) {
    return (long) ip << Integer.SIZE | tenant;
  }

  ReleasedAddresses copy() {
    var copy = new ReleasedAddresses();
    copy.byDatapath = byDatapath;
    return copy;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    var frozen = byDatapath;
    return List.of(
        out ->
            frozen.forEach(
                (datapath, held) ->
                    held.forEach(
                        (place, group) ->
                            out.writeLong(datapath).writeLong(place).writeLong(group))));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      release(in.readLong(), in.readInt(), in.readInt(), in.readLong());
    }
  }
}
