package dev.tern.config.change;

import static dev.tern.config.field.Ipv6Literals.SUBNET_PREFIX;
import static dev.tern.config.schema.SubnetSchema.CIDR6;

import dev.tern.config.change.OutsideAddressAllocator.Skipping;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.numbers.ReleasedAddresses;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.schema.Written;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.FillingRing;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.ExternalNetwork.Range6;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.Digests;
import dev.tern.node.Feature;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Settles which of a change's IPv6 prefixes are routed outside. Such a one goes wherever its
 * router's address does, and passes to another tenant under the same guard.
 */
final class Prefixes {
  /** Only so many of a pool's prefixes, its first, are given to {@code auto}. */
  private static final long MOST_SEARCHED = 1L << Integer.SIZE;

  /**
   * @param link null below level 8, where networks with one pool shared a search
   */
  private record Search(Cidr pool, @Nullable Cidr link, Skipping skipping) {}

  private final Store store;
  private final Drafts drafts;
  private final OutsideAddressAllocator outsideAddresses;
  private final int level;
  private final Map<Search, FillingRing> rings = new HashMap<>();

  /** What the drafts have or ask for, since some of them are not yet in the store. */
  private final Set<@Nullable Cidr> spokenFor = new HashSet<>();

  Prefixes(Store store, Drafts drafts, OutsideAddressAllocator outsideAddresses, int level) {
    this.store = store;
    this.level = level;
    this.drafts = drafts;
    this.outsideAddresses = outsideAddresses;
    for (Draft draft : drafts.of(Kind.SUBNET)) {
      if (draft.live) {
        spokenFor.add(draft.fields().get(CIDR6));
        spokenFor.add(draft.continued() instanceof Subnet old ? old.cidr6() : null);
      }
    }
  }

  /** See {@link Written#outsideOf}. */
  Subnet.@Nullable Outside route(Writing it, Cidr prefix, int router) {
    OutsideAddress outsideAddress = outsideAddressOf(router);
    if (outsideAddress == null) {
      return null;
    }
    ExternalNetwork network = networkOf(it, router, outsideAddress);
    Range6 range = network.range6();
    boolean had =
        it.continued() instanceof Subnet old
            && prefix.equals(old.cidr6())
            && old.outside() != null
            && old.outside().outsideAddress().network() == network.key();
    if (range == null || !range.serves(prefix)) {
      if (had) {
        throw new Refusal(
            Problem.Code.IN_USE,
            "the pool6 of "
                + network.name()
                + " would lose "
                + prefix
                + ", which "
                + it.id()
                + " still uses");
      }
      return null;
    }
    // One that is taken is left for the save, which names its holder.
    if (!had && !store.isTaken(SubnetSchema.publicClaim(prefix))) {
      boolean vouched =
          drafts.byOperator() && it.isNamed() && prefix.equals(it.fields().get(CIDR6));
      ReleasedAddresses.standIns(prefix, level)
          .forEach(
              ip ->
                  outsideAddresses.checkPassing(
                      network, ip, prefix.toString(), it.tenant(), CIDR6, vouched));
    }
    return new Subnet.Outside(outsideAddress, range);
  }

  /**
   * See {@link Written#freePrefix}. A replay of the accepted changes does not know what gateways
   * still held, so the choice is written into the operation.
   */
  Cidr allocate(Writing it, int router) {
    OutsideAddress outsideAddress = outsideAddressOf(router);
    Range6 range = outsideAddress == null ? null : networkOf(it, router, outsideAddress).range6();
    if (range == null) {
      throw Refusal.invalid("auto needs a router whose external network has a pool6").in(CIDR6);
    }
    Cidr had = it.continued() instanceof Subnet old ? keepable(old) : null;
    Cidr prefix = had != null && range.serves(had) ? had : search(it, range);
    drafts.spellOut(it.draft(), CIDR6, prefix);
    return prefix;
  }

  /** A prefix that was not routed outside may be another subnet's there. */
  private @Nullable Cidr keepable(Subnet old) {
    Cidr had = old.cidr6();
    return had != null && old.outside() == null && store.isTaken(SubnetSchema.publicClaim(had))
        ? null
        : had;
  }

  /** One that was just released comes last, and {@link #route} then says who must wait for it. */
  private Cidr search(Writing it, Range6 range) {
    for (Skipping skipping :
        !Feature.WHOLE_PREFIX_SEARCH.at(level)
            ? List.of(Skipping.VACATED_AND_HELD)
            : List.of(Skipping.VACATED_AND_HELD, Skipping.VACATED, Skipping.NOTHING)) {
      Cidr found = search(it, range, skipping);
      if (found != null) {
        return found;
      }
    }
    throw new Refusal(Problem.Code.EXHAUSTED, "the external network has no free IPv6 prefix")
        .in(CIDR6);
  }

  /**
   * It starts at a place that the change decides, so that a released prefix seldom returns soon.
   */
  private @Nullable Cidr search(Writing it, Range6 range, Skipping skipping) {
    var search =
        new Search(
            range.pool(), Feature.WHOLE_PREFIX_SEARCH.at(level) ? range.cidr() : null, skipping);
    long size = 1L << Math.min(Integer.SIZE, SUBNET_PREFIX - range.pool().prefix());
    long start = Digests.HASH.hashLongLongToLong(it.revision(), it.key()) & (size - 1);
    LongFunction<Cidr> at =
        offset -> new Cidr(IpAddress.v6(range.pool().first().high() | offset, 0), SUBNET_PREFIX);
    long offset =
        rings
            .computeIfAbsent(search, _ -> new FillingRing(size))
            .firstFree(start, each -> each + unusableFrom(range, at.apply(each), skipping));
    return offset == FillingRing.FULL ? null : at.apply(offset);
  }

  /** How many prefixes in a row are known not to be free. The link's own may be billions. */
  private long unusableFrom(Range6 range, Cidr prefix, Skipping skipping) {
    Cidr link = range.cidr();
    if (link.overlaps(prefix)) {
      long inLink = 1L << Math.max(0, SUBNET_PREFIX - link.prefix());
      long left = link.first().high() + inLink - prefix.first().high();
      return Long.compareUnsigned(left, MOST_SEARCHED) < 0 ? left : MOST_SEARCHED;
    }
    return isFree(prefix, skipping) ? 0 : 1;
  }

  private boolean isFree(Cidr prefix, Skipping skipping) {
    return !spokenFor.contains(prefix)
        && !store.isTaken(SubnetSchema.publicClaim(prefix))
        && ReleasedAddresses.standIns(prefix, level)
            .noneMatch(ip -> outsideAddresses.isSkipped(ip, skipping));
  }

  private @Nullable OutsideAddress outsideAddressOf(int router) {
    return router == Resource.NO_KEY ? null : OutsideAddress.of(store.get(Kind.ROUTER, router));
  }

  private ExternalNetwork networkOf(Written it, int router, OutsideAddress outsideAddress) {
    return (ExternalNetwork)
        it.referent(
            store.get(Kind.ROUTER, router), Kind.EXTERNAL_NETWORK, outsideAddress.network());
  }
}
