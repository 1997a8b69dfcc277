package dev.tern.config.change;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.schema.ExternalNetworkSchema;
import dev.tern.config.schema.NetworkSchema;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Drafts what a change does not name, but must save again. It goes by the {@link Dependants} that
 * the kinds declare.
 */
final class DependantDrafts {
  private final Drafts drafts;
  private final Store store;
  private final int level;

  DependantDrafts(Drafts drafts, Store store, int level) {
    this.drafts = drafts;
    this.store = store;
    this.level = level;
  }

  /** Call once all operations are in, so that their order does not matter. */
  void extend() {
    if (Feature.ADDRESSES_MOVE_LAST.at(level)) {
      forEach(Dependants.ADDRESSES, DependantDrafts::moveAddresses);
    }
    for (Kind kind = drafts.firstKind(); kind != null; kind = drafts.kindAfter(kind)) {
      List<Draft> ofKind = drafts.of(kind);
      for (int at = 0, count = ofKind.size(); at < count; at++) {
        reachReferrers(ofKind.get(at));
      }
    }
    if (Feature.FOLLOWED_REFERENCES.at(level)) {
      forEach(Dependants.FOLLOWERS, DependantDrafts::reachFollowers);
    }
    for (int i = 0;
        Feature.ZONES_FOLLOW_INSTANCES.at(level) && i < drafts.of(Kind.PORT).size();
        i++) {
      reachIfInstanceLeft(drafts.of(Kind.PORT).get(i));
    }
    for (int i = 0; i < drafts.of(Kind.ROUTER).size(); i++) {
      reachIpv6Subnets(drafts.of(Kind.ROUTER).get(i));
    }
    for (int i = 0; i < drafts.of(Kind.NETWORK).size(); i++) {
      if (differs(drafts.of(Kind.NETWORK).get(i), NetworkSchema.MTU)) {
        reachIpv6Subnets(drafts.of(Kind.NETWORK).get(i));
      }
      reachProviderSubnets(drafts.of(Kind.NETWORK).get(i));
      reachIfBroadcastChanges(drafts.of(Kind.NETWORK).get(i));
    }
    Balancers.reach(drafts, store);
  }

  /** The port's floating IP must forget that instance's connections. */
  private void reachIfInstanceLeft(Draft port) {
    if (port.continued() instanceof Port old
        && old.instance().givesWayTo(port.fields().getOr(PortSchema.INSTANCE_ID, ""))) {
      store.referrers(old).forEach(follower -> drafts.reach(follower, port));
    }
  }

  /**
   * Unlike other subnets, they repeat their router's outside address and depend on their network's
   * MTU.
   */
  private void reachIpv6Subnets(Draft parent) {
    Resource old = parent.continued();
    if (old != null && store.holdings(old.tenant()).estimate().hasIpv6()) {
      drafts.beforeReaching(parent);
      for (Resource referrer : store.referrers(old)) {
        if (referrer instanceof Subnet subnet && subnet.cidr6() != null) {
          var _ = drafts.reach(subnet, parent);
        }
      }
    }
  }

  /**
   * Subnets are judged by the ranges of the external network, with which their network is saved.
   * Ports repeat only its segment, so a failover does not reach them.
   */
  private void reachProviderSubnets(Draft network) {
    if (network.continued() instanceof Network old && old.segment() != null) {
      Draft outside =
          drafts.find(
              store.nameOf(store.get(Kind.EXTERNAL_NETWORK, old.segment().externalNetwork())));
      boolean moved =
          outside != null
              && outside.live
              && ExternalNetworkSchema.OF_THE_SEGMENT.stream()
                  .anyMatch(field -> differs(outside, field));
      drafts.beforeReaching(network);
      for (Resource subnet : store.referrers(old)) {
        var _ = drafts.reach(subnet, network);
        if (moved) {
          store.referrers(subnet).forEach(port -> drafts.reach(port, network));
        }
      }
    }
  }

  /** Its ports repeat that. */
  private void reachIfBroadcastChanges(Draft network) {
    if (network.continued() instanceof Network old
        && network.live
        && old.broadcast() != network.fields().getOr(NetworkSchema.BROADCAST, false)) {
      for (Draft subnet : List.copyOf(drafts.dependants(network))) {
        var _ = drafts.dependants(subnet);
      }
    }
  }

  /** Whether another value in the field would lead to a further resource. */
  static boolean hasFollowers(Field<?> field, Resource resource, Store store) {
    return Schema.of(resource.kind()).fieldsWith(Dependants.FOLLOWERS).contains(field)
        && !store.referrerIds(resource).isEmpty();
  }

  private interface FieldAction {
    void accept(DependantDrafts on, Draft draft, Field<?> field);
  }

  private void forEach(Dependants dependants, FieldAction action) {
    for (Kind kind = drafts.firstKind(); kind != null; kind = drafts.kindAfter(kind)) {
      List<Field<?>> fields = Schema.of(kind).fieldsWith(dependants);
      List<Draft> ofKind = drafts.of(kind);
      for (int i = 0; !fields.isEmpty() && i < ofKind.size(); i++) {
        for (int at = 0; at < fields.size(); at++) {
          action.accept(this, ofKind.get(i), fields.get(at));
        }
      }
    }
  }

  private void reachReferrers(Draft draft) {
    Schema<?> schema = Schema.of(draft.name.kind());
    if (!draft.live || draft.before == null || schema.referrers == Schema.Referrers.ARE_OWNED) {
      return;
    }
    if (!draft.replaced && anyDiffers(draft, Dependants.IDENTITY)) {
      if (Feature.STALE_READS_REFUSED.at(level) && draft.staleRead != 0) {
        throw draft.blame(Revisions.stale(draft.staleRead));
      }
      draft.replaced = true;
    }
    if ((draft.replaced
            || schema.referrers == Schema.Referrers.FOLLOW_EVERY_WRITE
            || anyDiffers(draft, Dependants.REFERRERS)
            || anyDiffers(draft, Dependants.REFERRERS_WHEN_SET))
        && !drafts.carriesItsPorts(draft)) {
      drafts.dependants(draft);
    } else if (anyDiffers(draft, Dependants.FAILOVERS)) {
      reachFailedOver(draft, draft.before.key());
    }
  }

  private void reachFailedOver(Draft parent, int gateway) {
    for (Resource resource :
        store.after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "").toList()) {
      if (resource instanceof ExternalNetwork network
          && !network.downSwitches().isEmpty()
          && network.switches().contains(gateway)) {
        var _ = drafts.reach(network, parent);
      }
    }
  }

  private void reachFollowers(Draft draft, Field<?> field) {
    Resource old = draft.continued();
    if (old != null
        && (draft.isLoose(field)
            || !Objects.equals(draft.fields().get(field), saved(draft, field)))) {
      store.referrers(old).forEach(follower -> drafts.reach(follower, draft));
    }
  }

  private boolean anyDiffers(Draft draft, Dependants dependants) {
    for (Field<?> field : Schema.of(draft.name.kind()).fieldsWith(dependants)) {
      if (differs(draft, field)
          && (dependants != Dependants.REFERRERS_WHEN_SET || saved(draft, field) == null)) {
        return true;
      }
    }
    return false;
  }

  /** A reference also differs if its name now stands for another resource. */
  private boolean differs(Draft draft, Field<?> field) {
    Object now = field.required ? draft.fields().require(field) : draft.fields().get(field);
    Draft referent =
        field.target != null && now instanceof String name
            ? drafts.find(draft.name.referent(field.target, name))
            : null;
    return (referent != null && referent.replaced) || !Objects.equals(now, saved(draft, field));
  }

  private @Nullable Object saved(Draft draft, Field<?> field) {
    return draft.before == null
        ? null
        : Schema.of(draft.name.kind()).valueOf(field, draft.before, store);
  }

  /**
   * Takes the addresses in a range along to the new one. An address that was given, or that still
   * fits, stays. Any other keeps its offset.
   */
  private void moveAddresses(Draft parent, Field<?> range) {
    if (!(parent.live
        && saved(parent, range) instanceof Cidr from
        && differs(parent, range)
        && parent.fields().get(range) instanceof Cidr to)) {
      return;
    }
    follow(parent, parent, range, from, to);
    for (Draft draft :
        drafts.carriesItsPorts(parent) ? Set.<Draft>of() : drafts.dependants(parent)) {
      if (draft.live && draft.continued() != null) {
        follow(draft, parent, range, from, to);
      }
    }
  }

  @SuppressWarnings("unchecked") // What is within a range is an address.
  private void follow(Draft draft, Draft parent, Field<?> range, Cidr from, Cidr to) {
    for (Schema.Allocated address :
        Schema.of(draft.name.kind()).allocatedFrom(Allocation.Pool.RANGE)) {
      if (range.equals(address.from().range())
          && staysIn(draft, address.from().scope(), parent)
          && draft.fields().get(address.field()) instanceof Integer ip
          && (draft.pinned & address.field().bit()) == 0
          && !to.hasHost(ip)) {
        shift(draft, (Field<Integer>) address.field(), from, to.base() - from.base(), parent);
      }
    }
  }

  private boolean staysIn(Draft draft, @Nullable Field<String> scope, Draft parent) {
    String name = parent.name.name();
    return scope == null
        ? draft.equals(parent)
        : name.equals(saved(draft, scope)) && name.equals(draft.fields().get(scope));
  }

  /** Notes the addresses that an operation gives, which a range then leaves where they are. */
  static void pin(Draft draft, Fields given) {
    for (Schema.Allocated address :
        Schema.of(draft.name.kind()).allocatedFrom(Allocation.Pool.RANGE)) {
      draft.pinned |= given.get(address.field()) == null ? 0 : address.field().bit();
    }
  }

  /**
   * Below {@link FeatureLevel#GUESTS}, every address kept its offset, in the order of operations.
   * Call it after each one.
   */
  void moveAtOnce(Draft subnet, Fields last, Fields given) {
    Cidr from = last.get(SubnetSchema.CIDR);
    if (from == null || last.sameIn(subnet.fields(), SubnetSchema.CIDR)) {
      return;
    }
    int distance = subnet.fields().require(SubnetSchema.CIDR).base() - from.base();
    if (!given.mentions(SubnetSchema.GATEWAY_IP)) {
      shift(subnet, SubnetSchema.GATEWAY_IP, from, distance, subnet);
    }
    for (Draft port :
        drafts.carriesItsPorts(subnet) ? Set.<Draft>of() : drafts.dependants(subnet)) {
      if (port.live && subnet.name.name().equals(port.fields().get(PortSchema.SUBNET))) {
        shift(port, PortSchema.IP, from, distance, subnet);
      }
    }
  }

  private static void shift(
      Draft draft, Field<Integer> field, Cidr from, int distance, Draft parent) {
    Integer ip = draft.fields().get(field);
    if (ip != null && from.contains(ip)) {
      draft.set(draft.fields().with(field, ip + distance));
      draft.shifted = true;
      draft.revised = true;
      draft.blame = parent.blame;
    }
  }
}
