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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The values are {@link #place}s. */
  private UnconfirmedReleases<Long> released = new UnconfirmedReleases<>();

  /** An address, or its stand-in, that this group took from a datapath. */
  public record Release(long datapath, int ip, int tenant, long group) {}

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
   * have the same private ones. From level 10 on, the {@link SegmentOwners} have them instead.
   */
  public static int standIn(long segment, IpAddress ip) {
    long hash = Digests.HASH.hashLongLongLongToLong(segment, ip.high(), ip.low());
    return STAND_INS.base() | ((int) hash & ~STAND_INS.mask());
  }

  public static int standIn(ExternalNetwork network, IpAddress ip) {
    return standIn(network.segment(), ip);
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
      return port.segment() == null || Feature.SEGMENT_OWNERS.at(level)
          ? List.of()
          : guardedOf(port, port.segment());
    }
    Subnet subnet = resource instanceof Subnet it ? it : null;
    Subnet.Outside outside = subnet == null ? null : subnet.outside();
    OutsideAddress own = outside == null ? OutsideAddress.of(resource) : outside.outsideAddress();
    if (own == null
        || own.at() == null
        || (subnet != null && outside == null && Feature.SEGMENT_OWNERS.at(level))) {
      return List.of();
    }
    int ip =
        subnet == null
            ? own.ip()
            : outside == null
                ? standIn(own.segment(), IpAddress.v4(own.ip()))
                : standIn(requireNonNull(subnet.cidr6()), level);
    return List.of(new Guarded(ip, own.at().switchKey()));
  }

  private static List<Guarded> guardedOf(Port port, PhysicalSegment on) {
    return Stream.concat(Stream.of(IpAddress.v4(port.ip())), Stream.ofNullable(port.ip6()))
        .map(ip -> standIn(on.id(), ip))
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
    return has(place(ANY_LOST, network.key()));
  }

  private void release(long datapath, int ip, int tenant, long group) {
    released = released.with(place(ip, tenant), datapath, group);
  }

  /**
   * Whether a gateway has been down since a lower level, at which it may have lost any of the
   * network's free addresses.
   */
  public boolean allUnsettled(ExternalNetwork network) {
    return has(place(ANY_ADDRESS, network.key()));
  }

  private boolean has(long place) {
    HeldValue<Long> next = released.all().ceiling(HeldValue.before(place));
    return next != null && next.value() == place;
  }

  /** Takes out the entries that stand for a whole network, and passes each on with its group. */
  void takeWholeNetworks(Store store, ObjLongConsumer<HeldRanges.Held> action) {
    List<Release> all = releases();
    for (int any : List.of(ANY_ADDRESS, ANY_LOST)) {
      for (Release each : all.stream().filter(it -> it.ip == any).toList()) {
        Cidr range =
            store.find(Kind.EXTERNAL_NETWORK, each.tenant) instanceof ExternalNetwork network
                ? network.cidr()
                : new Cidr(0, 0);
        action.accept(new HeldRanges.Held(each.datapath, range, any == ANY_LOST), each.group);
      }
    }
    released = new UnconfirmedReleases<>();
    all.stream()
        .filter(it -> it.ip != ANY_ADDRESS && it.ip != ANY_LOST)
        .forEach(it -> release(it.datapath, it.ip, it.tenant, it.group));
  }

  /** The lowest datapath that may still hold the address for another tenant, or null. */
  public @Nullable Long holder(int ip, int taker) {
    var all = released.all();
    Long lowest = null;
    for (HeldValue<Long> each = all.ceiling(HeldValue.before(place(ip, 0)));
        each != null && each.value() >> Integer.SIZE == ip;
        each = all.higher(HeldValue.after(each.value()))) {
      if (each.value() != place(ip, taker) && (lowest == null || each.by() < lowest)) {
        lowest = each.by();
      }
    }
    return lowest;
  }

  /** By datapath, and then by address and tenant. */
  public List<Release> releases() {
    return released.groups().entrySet().stream()
        .map(
            each -> {
              long place = each.getKey().value();
              return new Release(
                  each.getKey().by(), (int) (place >> Integer.SIZE), (int) place, each.getValue());
            })
        .sorted(Comparator.comparingLong(Release::datapath))
        .toList();
  }

  public void settle(long group, Map<Long, Long> lagging) {
    released = released.settled(group, lagging);
  }

  /** As for {@link ReleasedOfports#registeredAgain}. */
  public void registeredAgain(long datapath, long group) {
    released = released.regrouped(datapath, _ -> group);
  }

  boolean awaitsSettling() {
    return !released.isEmpty();
  }

  private static long place(int ip, int tenant) {
    return (long) ip << Integer.SIZE | tenant;
  }

  ReleasedAddresses copy() {
    var copy = new ReleasedAddresses();
    copy.released = released;
    return copy;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    ReleasedAddresses frozen = copy();
    return List.of(
        out ->
            frozen
                .releases()
                .forEach(
                    it ->
                        out.writeLong(it.datapath)
                            .writeLong(place(it.ip, it.tenant))
                            .writeLong(it.group)));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      release(in.readLong(), in.readInt(), in.readInt(), in.readLong());
    }
  }
}
