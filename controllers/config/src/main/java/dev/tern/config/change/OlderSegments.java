package dev.tern.config.change;

import dev.tern.config.numbers.ReleasedAddresses;
import dev.tern.config.numbers.ReleasedAddresses.Release;
import dev.tern.config.numbers.SegmentOwners;
import dev.tern.config.numbers.SegmentUse;
import dev.tern.config.schema.OutsideAddressFields;
import dev.tern.config.state.State;
import dev.tern.config.store.Store;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.FeatureLevel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fills the {@link SegmentOwners} when the level rises to {@link FeatureLevel#STRICT}. */
public final class OlderSegments {
  /** A larger pool is not searched for the addresses that were released, and counts as a match. */
  private static final long MOST_SEARCHED = 1 << 16;

  private OlderSegments() {}

  public static void listPairs(State state) {
    networks(state.store).forEach(network -> listPairs(state, network));
  }

  private static void listPairs(State state, Resource parent) {
    for (Resource child : state.store.referrers(parent)) {
      state.numbers.segments.list(child, true);
      if (child instanceof Network || child instanceof Subnet) {
        listPairs(state, child);
      }
    }
  }

  /**
   * Of what had left a switch, only hashes of addresses were noted. So one that has yet to confirm
   * such a release may serve any segment that is gone by now. And where a port that is gone had its
   * address, its pairs may have been any others.
   */
  public static void holdForLaggards(State state) {
    SegmentOwners owners = state.numbers.segments;
    Int2ObjectMap<List<Release>> byStandIn = new Int2ObjectOpenHashMap<>();
    for (Release each : state.numbers.addresses.releases()) {
      owners.releaseUnknown(each.datapath(), state.position.group());
      if (ReleasedAddresses.isStandIn(each.ip())) {
        byStandIn.computeIfAbsent(each.ip(), _ -> new ArrayList<>()).add(each);
      }
    }
    if (!byStandIn.isEmpty()) {
      networks(state.store).forEach(network -> hold(state, network, byStandIn));
    }
  }

  private static void hold(
      State state, ExternalNetwork network, Int2ObjectMap<List<Release>> byStandIn) {
    long segment = network.segment();
    for (ExternalNetwork.Range range : network.ranges()) {
      if (range.pool().size() > MOST_SEARCHED) {
        byStandIn.values().forEach(all -> all.forEach(it -> hold(state, network, null, it)));
        continue;
      }
      for (int offset = 0; offset < range.pool().size(); offset++) {
        int ip = range.pool().base() + offset;
        for (Release each :
            byStandIn.getOrDefault(
                ReleasedAddresses.standIn(segment, IpAddress.v4(ip)), List.of())) {
          var claim = OutsideAddressFields.ADDRESSES.claim(network.key(), ip);
          hold(state, network, state.store.owner(claim), each);
        }
      }
    }
  }

  /** If its tenant still has the address, the port or the router has only moved. */
  private static void hold(
      State state, ExternalNetwork network, @Nullable Resource owner, Release release) {
    List<SegmentUse> uses = new ArrayList<>();
    if (owner != null && owner.tenant() == release.tenant()) {
      Objects.requireNonNull(OnSegment.of(owner)).values().forEach(value -> uses.add(value.use()));
    } else {
      for (ExternalNetwork.Range range : network.ranges()) {
        Cidr all = range.cidr();
        for (int end : List.of(all.base(), all.base() | ~all.mask())) {
          Cidr half = Cidr.around(end, all.prefix() + 1);
          uses.add(SegmentUse.of(network.segment(), half, release.tenant()));
        }
      }
    }
    uses.forEach(use -> state.numbers.segments.release(use, release.datapath(), release.group()));
  }

  private static List<ExternalNetwork> networks(Store store) {
    return store
        .after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "")
        .map(ExternalNetwork.class::cast)
        .toList();
  }
}
