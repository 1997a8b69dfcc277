package dev.tern.config;

import dev.tern.config.Problem.Code;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Quota;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.SecurityGroup.Rule;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a draft into a resource, resolving its references against the change's end state. Every
 * live draft must have its key, and those of earlier kinds must be in the store.
 */
record Resolver(Store store, Drafts drafts, long group, long nextRevision) {
  Resource resolve(Draft draft) {
    Fields fields = draft.fields();
    String name = draft.name.name();
    Resource continued = draft.continued();
    long revision = draft.revised || continued == null ? nextRevision : continued.revision();
    int tenant = draft.name.kind().inTenant() ? tenantOf(draft) : Resource.SYSTEM_TENANT;
    return switch (draft.name.kind()) {
      case SWITCH ->
          new Switch(
              draft.key,
              name,
              revision,
              fields.require(Field.ADDRESS),
              fields.require(Field.DATAPATH_ID),
              fields.require(Field.TUNNEL_IP),
              continued instanceof Switch old ? old.createdGroup() : group,
              fields.getOr(Field.ADOPT_FROM, 0L),
              false,
              fields.get(Field.OVSDB));
      case TENANT ->
          new Tenant(draft.key, name, revision, quota(fields.getOr(Field.QUOTA, Fields.EMPTY)));
      case NETWORK -> new Network(tenant, draft.key, name, revision);
      case ROUTER ->
          new Router(
              tenant,
              draft.key,
              name,
              revision,
              fields.getOr(Field.ROUTES, List.of()).stream()
                  .map(
                      route ->
                          new Router.Route(
                              route.require(Field.DESTINATION), route.require(Field.NEXTHOP)))
                  .toList());
      case SUBNET -> subnet(draft, tenant, revision);
      case SECURITY_GROUP -> new SecurityGroup(tenant, draft.key, name, revision, rules(draft));
      case PORT ->
          new Port(
              tenant,
              draft.key,
              name,
              revision,
              subnetOf(draft).key(),
              fields.require(Field.IP),
              fields.require(Field.MAC),
              binding(draft),
              groups(draft),
              fields.getOr(Field.FILTERED, true),
              fields.getOr(Field.ENABLED, true),
              null);
    };
  }

  int tenantOf(Draft draft) {
    int key = key(draft, "tenant", Kind.TENANT, draft.name.tenant());
    Resource continued = draft.continued();
    if (continued != null && continued.tenant() != key) {
      throw inUse(drafts.find(ResourceName.ofTenant(draft.name.tenant())), draft.name);
    }
    return key;
  }

  Subnet subnetOf(Draft port) {
    return (Subnet) store.get(Kind.SUBNET, key(port, Field.SUBNET, Kind.SUBNET));
  }

  int switchOf(Draft port) {
    return key(port, Field.SWITCH, Kind.SWITCH);
  }

  /** The refusal of a delete, which names the referrer. */
  static Refusal inUse(@Nullable Draft deleted, ResourceName referrer) {
    Refusal refusal =
        new Refusal(
            Code.IN_USE,
            referrer
                + " still refers to it"
                + (deleted == null || deleted.name.kind().inTenant()
                    ? ""
                    : deleted.name.kind() == Kind.TENANT
                        ? "; \"cascade\": true deletes all that it owns"
                        : "; \"cascade\": true unbinds its ports"));
    return deleted == null ? refusal : deleted.blame(refusal);
  }

  /** The refusal of an address that is not a host of its subnet. */
  static Refusal outside(Draft draft, Field<Integer> field, Cidr cidr) {
    int ip = draft.fields().require(field);
    if (draft.shifted) {
      return new Refusal(
              Code.CONFLICT,
              (field == Field.IP ? draft.name : "the gateway")
                  + " is at offset "
                  + Integer.toUnsignedString(ip - cidr.base())
                  + ", which does not fit in "
                  + cidr)
          .in(Field.CIDR);
    }
    return Refusal.invalid(
            Addresses.ip(ip)
                + (cidr.contains(ip) ? " is the first or last address of " : " is outside ")
                + cidr)
        .in(field);
  }

  private Subnet subnet(Draft draft, int tenant, long revision) {
    Cidr cidr = draft.fields().require(Field.CIDR);
    int gateway = draft.fields().getOr(Field.GATEWAY_IP, cidr.base() + 1);
    if (!cidr.hasHost(gateway)) {
      throw outside(draft, Field.GATEWAY_IP, cidr);
    }
    return new Subnet(
        tenant,
        draft.key,
        draft.name.name(),
        revision,
        key(draft, Field.NETWORK, Kind.NETWORK),
        cidr,
        gateway,
        key(draft, Field.ROUTER, Kind.ROUTER));
  }

  private List<Rule> rules(Draft draft) {
    List<Rule> rules = new ArrayList<>();
    for (Fields rule : draft.fields().getOr(Field.RULES, List.of())) {
      String remote = rule.get(Field.REMOTE_GROUP);
      rules.add(
          new Rule(
              rule.require(Field.DIRECTION),
              rule.getOr(Field.PROTOCOL, Protocol.ANY),
              rule.getOr(Field.PORT_MIN, rule.getOr(Field.PORT_MAX, 0)),
              rule.getOr(Field.PORT_MAX, rule.getOr(Field.PORT_MIN, Rule.LAST_PORT)),
              rule.get(Field.REMOTE_CIDR),
              remote == null
                  ? Resource.NO_KEY
                  : key(
                      draft,
                      "rules[" + rules.size() + "].remote_group",
                      Kind.SECURITY_GROUP,
                      remote)));
    }
    return List.copyOf(rules);
  }

  private List<Integer> groups(Draft port) {
    List<Integer> keys = new ArrayList<>(2);
    for (String name : port.fields().getOr(Field.SECURITY_GROUPS, List.of())) {
      int key = key(port, Field.SECURITY_GROUPS.name(), Kind.SECURITY_GROUP, name);
      if (!keys.contains(key)) {
        keys.add(key);
      }
    }
    return List.copyOf(keys);
  }

  private Port.@Nullable Binding binding(Draft port) {
    int key = switchOf(port);
    return key == Resource.NO_KEY
        ? null
        : new Port.Binding(
            key,
            ((Switch) store.get(Kind.SWITCH, key)).tunnelIp(),
            port.fields().require(Field.OFPORT));
  }

  private static Quota quota(Fields fields) {
    int[] counts =
        Field.QUOTAS.stream().mapToInt(field -> fields.getOr(field, Quota.UNSET)).toArray();
    return new Quota(counts[0], counts[1], counts[2], counts[3], counts[4]);
  }

  private int key(Draft from, Field<String> field, Kind kind) {
    String name = from.fields().get(field);
    return name == null ? Resource.NO_KEY : key(from, field.name(), kind, name);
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
    Resource saved = store.find(name);
    if (saved == null) {
      throw drafts.missing(name).in(field);
    }
    return saved.key();
  }
}
