package dev.tern.config.change;

import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.Written;
import dev.tern.config.store.Draft;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A draft as its schema sees it. */
record Writing(Resolver resolver, Draft draft, int tenant, long revision) implements Written {

  @Override
  public ResourceName id() {
    return draft.name;
  }

  @Override
  public int key() {
    return draft.key;
  }

  @Override
  public Fields fields() {
    return draft.fields();
  }

  @Override
  public int level() {
    return resolver.level();
  }

  @Override
  public long group() {
    return resolver.group();
  }

  @Override
  public @Nullable Resource before() {
    return draft.before;
  }

  @Override
  public @Nullable Resource continued() {
    return draft.continued();
  }

  @Override
  public boolean isNamed() {
    return draft.writtenBy >= 0;
  }

  @Override
  public boolean isPutBack() {
    return draft.putBack;
  }

  @Override
  public boolean namesOutside() {
    return draft.namesOutside;
  }

  @Override
  public int keyOf(Field<String> reference) {
    return resolver.key(draft, reference);
  }

  @Override
  public int keyOf(String path, Field<?> field, String name) {
    return resolver.key(draft, path, field, name);
  }

  @Override
  public Resource saved(Kind kind, int key) {
    return resolver.store().get(kind, key);
  }

  @Override
  public Resource referent(Resource from, Kind kind, int key) {
    return resolver.referent(draft.name.referent(from.kind(), from.name()), kind, key);
  }

  @Override
  public @Nullable Resource formerly(Field<String> reference) {
    Draft named = draftOf(reference);
    return named == null ? null : named.before;
  }

  private @Nullable Draft draftOf(Field<String> reference) {
    String name = fields().get(reference);
    Kind kind = Objects.requireNonNull(reference.target);
    return name == null ? null : resolver.drafts().find(draft.name.referent(kind, name));
  }

  @Override
  public boolean follows(Field<String> reference) {
    Kind kind = Objects.requireNonNull(reference.target);
    Draft led = Feature.FOLLOWED_REFERENCES.at(level()) ? draftOf(reference) : null;
    Resource old = led == null ? null : led.before;
    Resource now = led == null ? null : led.after;
    if (old instanceof Port was
        && now instanceof Port port
        && was.instance().forerunners() != port.instance().forerunners()) {
      return true;
    }
    Schema<?> schema = Schema.of(kind);
    return old != null
        && now != null
        && schema.fieldsWith(Dependants.FOLLOWERS).stream()
            .anyMatch(
                field ->
                    !Objects.equals(
                        schema.valueOf(field, old, resolver.store()),
                        schema.valueOf(field, now, resolver.store())));
  }

  @Override
  public boolean mayTake(Claim claim) {
    return !resolver.store().isTaken(claim)
        && resolver.keptSlots().getOrDefault(claim, draft).equals(draft);
  }

  @Override
  public @Nullable Subnet overlapping(int parent, Cidr range) {
    return resolver.store().overlapping(tenant, parent, range);
  }

  @Override
  public Refusal outside(Field<Integer> address, Cidr range) {
    return Resolver.outside(draft, address, range);
  }

  @Override
  public @Nullable ExternalNetwork segmentUnder(int network) {
    return resolver.store().segmentUnder(network);
  }

  @Override
  public boolean broadcasts(int network) {
    return resolver.store().broadcasts(network);
  }

  @Override
  public OutsideAddress routerOnSegment(
      ExternalNetwork segment, ExternalNetwork.Range range, int ip) {
    return resolver.outsideAddresses().ofRouter(this, segment, range, ip);
  }

  @Override
  public void checkReleased(ExternalNetwork segment, IpAddress ip, Field<?> field) {
    OutsideAddressAllocator addresses = resolver.outsideAddresses();
    if (ip.isV6()) {
      addresses.checkGuests(segment, ip, tenant, field);
    } else {
      // An operator who gives the network another VLAN speaks for the addresses that go along.
      boolean kept =
          continued() instanceof Port old
              && old.ip() == ip.toInt()
              && old.segment() != null
              && old.segment().externalNetwork() == segment.key();
      addresses.checkReleased(
          segment, ip.toInt(), tenant, field, addresses.vouches(kept || gives(field)));
    }
  }

  /** Whether an operation gave this address. */
  boolean gives(Field<?> address) {
    return (draft.pinned & address.bit()) != 0;
  }

  @Override
  public boolean isAllocated(long mac) {
    if (!PortAllocator.looksAllocated(mac)) {
      return false;
    }
    return !Feature.SEGMENT_OWNERS.at(level())
        || draft.macAllocated
        || mac == PortAllocator.mac(draft.key)
        || (resolver.drafts().planned && isNamed())
        || (continued() instanceof Port old && old.segment() != null && old.mac() == mac);
  }

  @Override
  public boolean byOperator() {
    return resolver.drafts().byOperator();
  }

  @Override
  public Cidr freePrefix(int router) {
    return resolver.outsideAddresses().prefixes().allocate(this, router);
  }

  @Override
  public Subnet.@Nullable Outside outsideOf(Cidr prefix, int router) {
    return resolver.outsideAddresses().prefixes().route(this, prefix, router);
  }

  @Override
  public OutsideAddress outsideAddress(
      Field<String> network, Field<Integer> address, boolean used, boolean sameUse) {
    return resolver.outsideAddresses().of(this, network, address, used, sameUse);
  }
}
