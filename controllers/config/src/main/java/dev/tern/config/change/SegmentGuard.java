package dev.tern.config.change;

import static java.util.Objects.requireNonNull;

import dev.tern.config.change.OutsideAddressAllocator.Skipping;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.numbers.HeldValue;
import dev.tern.config.numbers.SegmentOwners;
import dev.tern.config.numbers.SegmentUse;
import dev.tern.config.schema.OutsideAddressFields;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Unique;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one change from giving a tenant a physical segment, or an address or a MAC on one, that
 * another tenant lists as a pair, or that a switch may still serve for another. It judges the end
 * state, on a copy of the {@link SegmentOwners}.
 */
final class SegmentGuard {
  /** What a draft had before the change, with the datapath of each of its bindings. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Had(Draft draft, OnSegment on, SegmentUse presence, long[] datapaths) {}

  private final State state;
  private final Store store;
  private final Drafts drafts;
  private final AddressGuard addresses;
  private final List<Had> had = new ArrayList<>(0);
  private final Map<Integer, ExternalNetwork> networks = new HashMap<>();

  /** By external network, the tenants that are on its segment before the change. */
  private final Map<Integer, IntSet> residents = new HashMap<>();

  private final Set<SegmentUse> checked = new HashSet<>();
  private final SegmentOwners owners;

  /** Null until an address is allocated. */
  private @Nullable NavigableSet<HeldValue<SegmentUse>> drafted;

  /**
   * Null below its level, and in a cluster with no segment. The store must be as it was before it.
   */
  static @Nullable SegmentGuard ifNeeded(State state, Drafts drafts, AddressGuard addresses) {
    return state.levels.has(Feature.SEGMENT_OWNERS)
            && (state.store.count(Kind.EXTERNAL_NETWORK) > 0
                || !drafts.of(Kind.EXTERNAL_NETWORK).isEmpty())
        ? new SegmentGuard(state, drafts, addresses)
        : null;
  }

  private SegmentGuard(State state, Drafts drafts, AddressGuard addresses) {
    this.state = state;
    this.store = state.store;
    this.drafts = drafts;
    this.addresses = addresses;
    this.owners = state.numbers.segments.copy();
    for (Draft draft : drafts.all()) {
      OnSegment on = OnSegment.of(draft.before);
      if (on != null) {
        long[] datapaths =
            on.resource().bindings().stream()
                .mapToLong(at -> ((Switch) store.get(Kind.SWITCH, at.switchKey())).datapathId())
                .toArray();
        var presence = SegmentUse.presence(on.segment(), keyIfOpen(networkOf(on)), on.tenant());
        had.add(new Had(draft, on, presence, datapaths));
      }
    }
    networks.clear();
  }

  private ExternalNetwork networkOf(OnSegment on) {
    return networks.computeIfAbsent(
        on.network(), key -> (ExternalNetwork) store.get(Kind.EXTERNAL_NETWORK, key));
  }

  private static int keyIfOpen(ExternalNetwork network) {
    return network.tenants() == null ? network.key() : Resource.NO_KEY;
  }

  /**
   * How many addresses from this one on a search passes over. Only its last resort takes one that
   * the tenant itself lists as a pair.
   */
  long restOfSkipped(ExternalNetwork network, int ip, Skipping skipping, int tenant) {
    if (skipping == Skipping.NOTHING) {
      return rest(owners.listed(), network, ip, tenant);
    }
    long held =
        skipping == Skipping.VACATED_AND_HELD
            ? rest(owners.released(), network, ip, Resource.NO_KEY)
            : 0;
    long listed = rest(owners.listed(), network, ip, Resource.NO_KEY);
    return Math.max(Math.max(held, listed), restOfDrafted(network, ip));
  }

  /** How many addresses from this one on the change itself gives up, or gives to a pair. */
  private long restOfDrafted(ExternalNetwork network, int ip) {
    if (drafted == null) {
      drafted = new TreeSet<>();
      for (Had old : had) {
        for (int i = 0; old.datapaths.length > 0 && i < old.on.values().size(); i++) {
          drafted.add(new HeldValue<>(old.on.values().get(i).use(), 0));
        }
      }
      for (Draft port : drafts.of(Kind.PORT)) {
        List<Cidr> pairs = port.live ? PortSchema.pairsOf(port.fields()) : List.of();
        int key =
            pairs.isEmpty() ? Resource.NO_KEY : SpokenFor.externalNetworkOf(store, drafts, port);
        if (store.find(Kind.EXTERNAL_NETWORK, key) instanceof ExternalNetwork its) {
          for (Cidr range : pairs) {
            drafted.add(new HeldValue<>(SegmentUse.of(its.segment(), range, Integer.MAX_VALUE), 0));
          }
        }
      }
    }
    return rest(drafted, network, ip, Resource.NO_KEY);
  }

  private static long rest(
      NavigableSet<HeldValue<SegmentUse>> uses, ExternalNetwork network, int ip, int tenant) {
    return SegmentRanges.rest(SegmentRanges.taking(uses, network, ip, tenant), ip);
  }

  /** Call once the store has the change's end state. It throws a {@link Refusal}. */
  void check() {
    had.forEach(this::release);
    had.forEach(old -> owners.list(old.on.resource(), false));
    drafts.of(Kind.PORT).forEach(port -> owners.list(port.after, true));
    for (Draft draft : drafts.all()) {
      OnSegment now = OnSegment.of(draft.after);
      try {
        if (draft.after instanceof ExternalNetwork network) {
          checkDeclared(network, draft.continued());
          checkPools(network, draft.continued());
        } else if (now != null) {
          check(now, OnSegment.of(draft.continued()));
        }
      } catch (Refusal refusal) {
        throw draft.blame(refusal);
      }
    }
  }

  /** Call once the change is in the store for good. */
  void commit() {
    state.numbers.segments.become(owners);
  }

  private void release(Had old) {
    OnSegment now = old.draft.continued() == null ? null : OnSegment.of(old.draft.after);
    List<Port.Binding> bindings = old.on.resource().bindings();
    for (int i = 0; i < bindings.size(); i++) {
      boolean stays = now != null && now.isAt(old.on.segment(), bindings.get(i).switchKey());
      if (!stays) {
        owners.release(old.presence, old.datapaths[i], group());
      }
      for (OnSegment.Value value : old.on.values()) {
        if (!stays || !requireNonNull(now).has(value.use())) {
          owners.release(value.use(), old.datapaths[i], group());
        }
      }
    }
  }

  private long group() {
    return state.position.group() + 1;
  }

  /** Which segments a switch has left was not noted at lower levels. */
  private void checkDeclared(ExternalNetwork network, @Nullable Resource before) {
    HeldValue<SegmentUse> stranger = owners.strangerAnywhere();
    if (stranger != null
        && !(before instanceof ExternalNetwork old
            && old.segment() == network.segment()
            && (old.tenants() == null
                || (network.tenants() != null
                    && Set.copyOf(old.tenants()).containsAll(network.tenants()))))) {
      throw addresses.unsettled(
          "a switch that was down at the upgrade may still serve this segment for another tenant; retry once it is back, or is deleted and forgotten",
          stranger.by());
    }
  }

  /** Its ports are not saved again with it. One that was outside the pools already may stay. */
  private void checkPools(ExternalNetwork network, @Nullable Resource before) {
    if (before instanceof ExternalNetwork old && !old.ranges().equals(network.ranges())) {
      Unique unique = OutsideAddressFields.ADDRESSES;
      for (long ip : store.claimed(unique, network.key()).sorted().toArray()) {
        if (network.rangeOf((int) ip).isEmpty()
            && old.rangeOf((int) ip).isPresent()
            && store.owner(unique.claim(network.key(), ip)) instanceof Port port) {
          throw new Refusal(
              Code.IN_USE,
              "the pool would lose %s, which %s still uses"
                  .formatted(Addresses.ip(port.ip()), store.nameOf(port)));
        }
      }
    }
  }

  private void check(OnSegment now, @Nullable OnSegment old) {
    boolean stays = old != null && old.segment() == now.segment();
    if (!stays && now.isEntrance()) {
      checkArrival(now);
    }
    for (OnSegment.Value value : now.values()) {
      if (!(stays && requireNonNull(old).has(value.use())) && checked.add(value.use())) {
        checkValue(networkOf(now), value);
      }
    }
  }

  /**
   * Tenants may share a segment. So one that has left is no stranger if the external network still
   * names it, or has it elsewhere, or was and is open to all. And a tenant that is there already
   * has shared the segment with it.
   */
  private void checkArrival(OnSegment now) {
    if (!checked.add(SegmentUse.presence(now.segment(), 0, now.tenant()))) {
      return;
    }
    ExternalNetwork network = networkOf(now);
    Set<Integer> named = Set.copyOf(Objects.requireNonNullElse(network.tenants(), List.of()));
    HeldValue<SegmentUse> stranger =
        owners.stranger(
            now.segment(),
            keyIfOpen(network),
            other ->
                other == now.tenant()
                    || named.contains(other)
                    || residentsOf(network).contains(other));
    if (stranger != null && !residentsOf(network).contains(now.tenant())) {
      throw mustWait(stranger, "the segment of " + network.name(), "retry once it has")
          .in("external_network");
    }
  }

  /** The tenants that have something on its segment, both before the change and after it. */
  private IntSet residentsOf(ExternalNetwork network) {
    return residents.computeIfAbsent(
        network.key(),
        _ -> {
          IntSet before = new IntOpenHashSet();
          had.stream()
              .filter(old -> old.on.segment() == network.segment())
              .forEach(old -> before.add(old.on.tenant()));
          var saved = new LongOpenHashSet();
          drafts.all().stream()
              .filter(draft -> draft.after != null)
              .forEach(draft -> saved.add(Store.id(requireNonNull(draft.after))));
          IntSet found = new IntOpenHashSet();
          for (long id : store.referrerIds(network)) {
            int tenant = store.tenantOf(id);
            if (!saved.contains(id) || before.contains(tenant)) {
              found.add(tenant);
            }
          }
          return found;
        });
  }

  private void checkValue(ExternalNetwork network, OnSegment.Value value) {
    SegmentUse use = value.use();
    Cidr range = use.range();
    int widest = range == null ? 0 : SegmentRanges.widest(network, range);
    if (widest == SegmentRanges.TAKES_NONE) {
      return;
    }
    HeldValue<SegmentUse> pair = use.rivalAmong(owners.listed(), widest);
    Resource owner =
        pair != null
            ? store.get(Kind.PORT, (int) pair.by())
            : value.isPair() ? SegmentRanges.otherOwnerIn(store, network, use) : null;
    if (owner != null) {
      String holder =
          drafts.byOperator()
              ? (pair == null ? "" : "an address pair of ") + store.nameOf(owner)
              : "another tenant";
      String what = requireNonNull(range).single() ? "" : "a part of ";
      throw new Refusal(Code.CONFLICT, what + use.spelled() + " is taken by " + holder)
          .in(value.field());
    }
    HeldValue<SegmentUse> release = use.rivalAmong(owners.released(), widest);
    if (release != null) {
      throw mustWait(release, use.spelled(), "retry, or choose another address").in(value.field());
    }
  }

  private Refusal mustWait(HeldValue<SegmentUse> release, String what, String advice) {
    return !state.numbers.segments.released().contains(release)
        ? AddressGuard.passesInOneChange(what)
        : addresses.unsettled(
            "another tenant had %s, and a switch has not confirmed its release yet; %s"
                .formatted(what, advice),
            release.by());
  }
}
