package dev.tern.config;

import static dev.tern.config.Fields.EMPTY;

import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Quota;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import org.jspecify.annotations.Nullable;

/** Turns saved resources back into the fields that would save them. */
record Views(Store store) {
  View of(Resource resource, Access access) {
    return new View(store.nameOf(resource), resource.revision(), access.visible(fields(resource)));
  }

  Fields fields(Resource resource) {
    return switch (resource) {
      case Switch node ->
          EMPTY
              .with(Field.ADDRESS, node.address())
              .with(Field.DATAPATH_ID, node.datapathId())
              .with(Field.TUNNEL_IP, node.tunnelIp())
              .with(Field.ADOPT_FROM, node.adoptFrom() == 0 ? null : node.adoptFrom());
      case Tenant tenant -> EMPTY.with(Field.QUOTA, quota(tenant.quota()));
      case Network _ -> EMPTY;
      case Router router ->
          EMPTY.with(
              Field.ROUTES,
              router.routes().stream()
                  .map(
                      route ->
                          EMPTY
                              .with(Field.DESTINATION, route.destination())
                              .with(Field.NEXTHOP, route.nexthop()))
                  .toList());
      case Subnet subnet ->
          EMPTY
              .with(Field.NETWORK, name(Kind.NETWORK, subnet.network()))
              .with(Field.CIDR, subnet.cidr())
              .with(Field.GATEWAY_IP, subnet.gatewayIp())
              .with(Field.ROUTER, name(Kind.ROUTER, subnet.router()));
      case SecurityGroup group ->
          EMPTY.with(Field.RULES, group.rules().stream().map(this::rule).toList());
      case Port port -> port(port);
    };
  }

  private Fields port(Port port) {
    Fields fields =
        EMPTY
            .with(Field.SUBNET, name(Kind.SUBNET, port.subnet()))
            .with(Field.IP, port.ip())
            .with(Field.MAC, port.mac());
    Port.Binding binding = port.binding();
    if (binding != null) {
      fields =
          fields
              .with(Field.SWITCH, name(Kind.SWITCH, binding.switchKey()))
              .with(Field.OFPORT, binding.ofport());
    }
    return fields
        .with(
            Field.SECURITY_GROUPS,
            port.securityGroups().stream()
                .map(key -> store.get(Kind.SECURITY_GROUP, key).name())
                .toList())
        .with(Field.FILTERED, port.filtered())
        .with(Field.ENABLED, port.enabled());
  }

  private Fields rule(SecurityGroup.Rule rule) {
    Fields fields =
        EMPTY
            .with(Field.DIRECTION, rule.direction())
            .with(Field.PROTOCOL, rule.protocol() == Protocol.ANY ? null : rule.protocol());
    if (!rule.allPorts()) {
      fields = fields.with(Field.PORT_MIN, rule.portMin()).with(Field.PORT_MAX, rule.portMax());
    }
    return fields
        .with(Field.REMOTE_CIDR, rule.remoteCidr())
        .with(Field.REMOTE_GROUP, name(Kind.SECURITY_GROUP, rule.remoteGroup()));
  }

  private static @Nullable Fields quota(Quota quota) {
    int[] counts = {
      quota.networks(), quota.routers(), quota.subnets(), quota.securityGroups(), quota.ports()
    };
    Fields fields = EMPTY;
    for (int i = 0; i < counts.length; i++) {
      fields = fields.with(Field.QUOTAS.get(i), counts[i] == Quota.UNSET ? null : counts[i]);
    }
    return fields.equals(EMPTY) ? null : fields;
  }

  private @Nullable String name(Kind kind, int key) {
    return key == Resource.NO_KEY ? null : store.get(kind, key).name();
  }
}
