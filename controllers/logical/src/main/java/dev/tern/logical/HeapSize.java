package dev.tern.logical;

import dev.tern.model.ExternalNetwork;
import dev.tern.model.FloatingIp;
import dev.tern.model.Instance;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import org.jspecify.annotations.Nullable;

/**
 * About how much memory a tenant's resource takes, once it is decoded. The histories are bounded by
 * these figures, so they may be too high, but never much too low.
 */
final class HeapSize {
  /** The record itself, as large as a port is. */
  private static final int RESOURCE = 112;

  private static final int KEY = 24;
  private static final int BINDING = 32;
  private static final int RULE_ROUTE_OR_PAIR = 128;
  private static final int MEMBER = 216;

  private HeapSize() {}

  static int of(Resource resource) {
    return RESOURCE
        + of(resource.name())
        + switch (resource) {
          case Port port -> ofFields(port);
          case Subnet subnet -> ofFields(subnet);
          case LoadBalancer balancer -> ofFields(balancer);
          case SecurityGroup group -> RULE_ROUTE_OR_PAIR * group.rules().size();
          case Router router ->
              RULE_ROUTE_OR_PAIR * router.routes().size() + of(router.outsideAddress());
          case FloatingIp floating -> of(floating.outsideAddress());
          case Tenant _ -> 2 * RESOURCE;
          case Network _ -> 0;
          case Switch _ -> 3 * RESOURCE;
          case ExternalNetwork _ -> throw new IllegalArgumentException("in no tenant");
        };
  }

  private static int ofFields(Port port) {
    Instance guest = port.instance();
    return of(port.ifaceId())
        + BINDING * port.bindings().size()
        + KEY * port.securityGroups().size()
        + RULE_ROUTE_OR_PAIR * port.pairs().size()
        + (port.options().equals(Port.Options.NONE) ? 0 : RESOURCE)
        + of(guest.hostname())
        + of(guest.id())
        + of(guest.project());
  }

  private static int ofFields(Subnet subnet) {
    return 2 * RESOURCE
        + KEY * subnet.dhcpOrDefault().dnsServers().size()
        + RULE_ROUTE_OR_PAIR * subnet.dhcpOrDefault().hostRoutes().size()
        + of(subnet.services().domain())
        + (subnet.outside() == null ? 0 : 2 * of(subnet.outside().outsideAddress()));
  }

  private static int ofFields(LoadBalancer balancer) {
    return MEMBER * (1 + balancer.members().size())
        + 2 * KEY * balancer.listeners().size()
        + KEY * balancer.securityGroups().size()
        + (balancer.check() == null ? 0 : of(balancer.check().path()));
  }

  private static int of(@Nullable OutsideAddress outsideAddress) {
    return outsideAddress == null ? 0 : 200 + of(outsideAddress.label());
  }

  private static int of(@Nullable String text) {
    return text == null || text.isEmpty() ? 0 : 40 + text.length();
  }
}
