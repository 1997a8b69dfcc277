package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the references of drafts against the change's end state. Every live draft must have its
 * key, and those of earlier kinds must be in the store.
 *
 * @param keptSlots the slots of shared addresses that drafted ports have and still need, and the
 *     places of drafted balancers
 */
public record Resolver(
    Store store,
    Drafts drafts,
    long group,
    long nextRevision,
    int level,
    OutsideAddressAllocator outsideAddresses,
    Map<Claim, Draft> keptSlots) {
  Writing resolve(Draft draft) {
    Resource continued = draft.continued();
    long revision = draft.revised || continued == null ? nextRevision : continued.revision();
    int tenant = draft.name.kind().inTenant() ? tenantOf(draft) : Resource.SYSTEM_TENANT;
    return new Writing(this, draft, tenant, revision);
  }

  int tenantOf(Draft draft) {
    int key = draft.resolved.getOrDefault(Field.IDS, Resource.NO_KEY);
    if (key != Resource.NO_KEY) {
      return key;
    }
    key = key(draft, "tenant", Kind.TENANT, draft.name.tenant());
    draft.resolved.put(Field.IDS, key);
    Resource continued = draft.continued();
    if (continued != null && continued.tenant() != key) {
      throw inUse(drafts.find(ResourceName.ofTenant(draft.name.tenant())), draft.name);
    }
    return key;
  }

  Subnet subnetOf(Draft port) {
    return (Subnet) store.get(Kind.SUBNET, key(port, PortSchema.SUBNET));
  }

  int switchOf(Draft port) {
    return key(port, PortSchema.SWITCH);
  }

  /**
   * What a saved resource refers to by key. The change may have taken it out of the store, and is
   * then refused.
   */
  public Resource referent(ResourceName from, Kind kind, int key) {
    if (store.has(kind, key)) {
      return store.get(kind, key);
    }
    Draft deleted =
        drafts.of(kind).stream()
            .filter(draft -> draft.before != null && draft.before.key() == key)
            .findFirst()
            .orElseThrow();
    throw inUse(deleted, from);
  }

  /** The refusal of a delete, which names the referrer. */
  static Refusal inUse(@Nullable Draft deleted, ResourceName referrer) {
    Refusal refusal =
        new Refusal(
            Code.IN_USE,
            referrer
                + " still refers to it"
                + (deleted == null || !deleted.name.kind().cascades()
                    ? ""
                    : deleted.name.kind() == Kind.TENANT
                        ? "; \"cascade\": true deletes all that it owns"
                        : "; \"cascade\": true unbinds its ports"));
    return deleted == null ? refusal : deleted.blame(refusal);
  }

  /** The refusal of an address that is not a host of its subnet. */
  public static Refusal outside(Draft draft, Field<Integer> field, Cidr cidr) {
    int ip = draft.fields().require(field);
    if (draft.shifted) {
      return new Refusal(
              Code.CONFLICT,
              (field == PortSchema.IP ? draft.name : "the gateway")
                  + " is at offset "
                  + Integer.toUnsignedString(ip - cidr.base())
                  + ", which does not fit in "
                  + cidr)
          .in(SubnetSchema.CIDR);
    }
    return Refusal.invalid(
            Addresses.ip(ip)
                + (cidr.contains(ip) ? " is the first or last address of " : " is outside ")
                + cidr)
        .in(field);
  }

  /** The key of what the draft's reference names, or {@link Resource#NO_KEY}. */
  public int key(Draft from, Field<String> reference) {
    String name = from.fields().get(reference);
    int key = from.resolved.getOrDefault(reference.id(), Resource.NO_KEY);
    if (name != null && key == Resource.NO_KEY) {
      key = key(from, reference.name(), reference, name);
      if (reference.target == Kind.EXTERNAL_NETWORK) {
        checkOpen((ExternalNetwork) store.get(Kind.EXTERNAL_NETWORK, key), from, reference);
      }
      from.resolved.put(reference.id(), key);
    }
    return name == null ? Resource.NO_KEY : key;
  }

  /** A tenant does not learn that a network exists which it may not use. */
  private void checkOpen(ExternalNetwork network, Draft from, Field<?> reference) {
    if (!network.isOpenTo(tenantOf(from))) {
      ResourceName name = store.nameOf(network);
      String reason = "%s is not among the tenants of %s".formatted(from.name.tenant(), name);
      if (from.writtenBy < 0) {
        throw new Refusal(Code.IN_USE, reason + ", which " + from.name + " still uses");
      }
      throw (drafts.byOperator() ? new Refusal(Code.CONFLICT, reason) : drafts.missing(name))
          .in(reference);
    }
  }

  /** The key of a name that the draft has at this path. */
  public int key(Draft from, String path, Field<?> reference, String called) {
    return key(from, path, Objects.requireNonNull(reference.target), called);
  }

  private int key(Draft from, String field, Kind kind, String called) {
    ResourceName name = from.name.referent(kind, called);
    Draft draft = drafts.find(name);
    if (draft != null && draft.live) {
      return draft.key;
    }
    if (draft != null) {
      throw inUse(draft, from.name);
    }
    int saved = store.keyOf(name);
    if (saved == Resource.NO_KEY) {
      throw drafts.missing(name).in(field);
    }
    return saved;
  }
}
