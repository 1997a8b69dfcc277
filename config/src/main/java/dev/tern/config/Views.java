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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns saved resources back into the fields that would save them. */
record Views(Resources store) {
  View of(Resource resource, Access access) {
    Fields fields = fields(resource);
    if (resource instanceof Port port
        && port.ifaceId() != null
        && port.binding() != null
        && port.binding().byNumber()
        && access.isOperator()) {
      fields = fields.with(Field.BY_NUMBER, true);
    }
    return new View(store.nameOf(resource), resource.revision(), access.visible(fields));
  }

  Fields fields(Resource resource) {
    return switch (resource) {
      case Switch node ->
          EMPTY
              .with(Field.ADDRESS, node.address())
              .with(Field.DATAPATH_ID, node.datapathId())
              .with(Field.TUNNEL_IP, node.tunnelIp())
              .with(Field.ADOPT_FROM, node.adoptFrom() == 0 ? null : node.adoptFrom())
              .with(Field.OVSDB, node.ovsdb());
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
          new Fields.Builder(4)
              .add(Field.NETWORK, name(Kind.NETWORK, subnet.network()))
              .add(Field.CIDR, subnet.cidr())
              .add(Field.GATEWAY_IP, subnet.gatewayIp())
              .add(Field.ROUTER, name(Kind.ROUTER, subnet.router()))
              .build();
      case SecurityGroup group ->
          EMPTY.with(Field.RULES, group.rules().stream().map(this::rule).toList());
      case Port port -> port(port);
    };
  }

  private Fields port(Port port) {
    Fields.Builder fields =
        new Fields.Builder(9)
            .add(Field.SUBNET, name(Kind.SUBNET, port.subnet()))
            .add(Field.IP, port.ip())
            .add(Field.MAC, port.mac());
    Port.Binding binding = port.binding();
    if (binding != null) {
      fields
          .add(Field.SWITCH, name(Kind.SWITCH, binding.switchKey()))
          .add(Field.OFPORT, binding.ofport());
    }
    String[] groups = new String[port.securityGroups().size()];
    for (int i = 0; i < groups.length; i++) {
      groups[i] = store.get(Kind.SECURITY_GROUP, port.securityGroups().get(i)).name();
    }
    return fields
        .add(Field.SECURITY_GROUPS, List.of(groups))
        .add(Field.FILTERED, port.filtered())
        .add(Field.ENABLED, port.enabled())
        .add(Field.IFACE_ID, port.ifaceId())
        .build();
  }

  private Fields rule(SecurityGroup.Rule rule) {
    Fields.Builder fields =
        new Fields.Builder(6)
            .add(Field.DIRECTION, rule.direction())
            .add(Field.PROTOCOL, rule.protocol() == Protocol.ANY ? null : rule.protocol());
    if (!rule.allPorts()) {
      fields.add(Field.PORT_MIN, rule.portMin()).add(Field.PORT_MAX, rule.portMax());
    }
    return fields
        .add(Field.REMOTE_CIDR, rule.remoteCidr())
        .add(Field.REMOTE_GROUP, name(Kind.SECURITY_GROUP, rule.remoteGroup()))
        .build();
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
