package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a network that is on a physical segment, its subnets and its ports must keep to. */
final class ProviderNetworks {
  private ProviderNetworks() {}

  static @Nullable ExternalNetwork segmentOfNetwork(Written it) {
    Field<String> field = NetworkSchema.EXTERNAL_NETWORK;
    int key = it.keyOf(field);
    var outside =
        key == Resource.NO_KEY ? null : (ExternalNetwork) it.saved(Kind.EXTERNAL_NETWORK, key);
    if (it.continued() instanceof Network old
        && key != (old.segment() == null ? Resource.NO_KEY : old.segment().externalNetwork())) {
      throw conflict(
          "the external network of network " + it.name() + " cannot change; make the network anew",
          field);
    }
    // No router between could report a packet as too large. It follows when the segment's changes.
    Integer mtu = it.fields().get(NetworkSchema.MTU);
    if (outside != null
        && mtu != null
        && mtu != outside.mtu()
        && !(it.continued() instanceof Network old && old.mtu() == mtu)) {
      throw conflict(
          "network %s needs the mtu of its physical segment, %d, and the underlay must carry 50 bytes more"
              .formatted(it.name(), outside.mtu()),
          NetworkSchema.MTU);
    }
    return outside;
  }

  /** Checks a subnet's ranges against those of its physical segment. */
  static ExternalNetwork.Range rangeOf(Written it, ExternalNetwork outside) {
    Cidr cidr = it.get(SubnetSchema.CIDR);
    ExternalNetwork.Range range =
        outside
            .rangeWith(cidr)
            .orElseThrow(
                () ->
                    conflict(
                        cidr + " of subnet " + it.name() + " is no range of its physical segment",
                        SubnetSchema.CIDR));
    Cidr cidr6 = it.fields().get(SubnetSchema.CIDR6);
    ExternalNetwork.Range6 six = outside.range6();
    if (cidr6 != null && (six == null || !six.cidr().equals(cidr6))) {
      throw conflict(
          "the cidr6 of subnet " + it.name() + " must be that of its physical segment",
          SubnetSchema.CIDR6);
    }
    return range;
  }

  /** A router takes the subnet's gateway address on the segment. */
  static Subnet.Provider ofSubnet(
      Written it,
      ExternalNetwork outside,
      ExternalNetwork.Range range,
      int gateway,
      Subnet.@Nullable Outside routed6) {
    if (it.fields().get(SubnetSchema.ROUTER) == null) {
      if (gateway != range.gatewayIp()) {
        throw conflict(
            "with no router, the gateway of subnet %s must be its physical router, %s"
                .formatted(it.name(), Addresses.ip(range.gatewayIp())),
            SubnetSchema.GATEWAY_IP);
      }
      return new Subnet.Provider(null);
    }
    if (routed6 != null) {
      throw notYet("a prefix from the pool6 of its router's way out", SubnetSchema.CIDR6);
    }
    OutsideAddress old = OutsideAddress.of(it.continued());
    boolean had = old != null && old.ip() == gateway && old.network() == outside.key();
    if (!had) {
      // It forwards from the tenant's other subnets, whose addresses may be anybody's.
      needOperator(it, "a router and its address", SubnetSchema.ROUTER);
    }
    return new Subnet.Provider(it.routerOnSegment(outside, range, gateway));
  }

  static @Nullable PhysicalSegment segmentOfPort(Written it) {
    var subnet = (Subnet) it.saved(Kind.SUBNET, it.keyOf(PortSchema.SUBNET));
    ExternalNetwork outside = subnet.provider() == null ? null : it.segmentUnder(subnet.network());
    if (outside == null) {
      return null;
    }
    Port old =
        it.continued() instanceof Port was
                && was.segment() != null
                && was.segment().externalNetwork() == outside.key()
                && was.segment().label().equals(outside.label())
                && was.segment().vlan() == outside.vlan()
            ? was
            : null;
    checkAddresses(it, outside, old);
    checkPairs(it, old);
    return PhysicalSegment.of(outside);
  }

  /** No port may take what a physical machine could have. It keeps what it has there already. */
  private static void checkAddresses(Written it, ExternalNetwork outside, @Nullable Port old) {
    int ip = it.get(PortSchema.IP);
    if (old == null || old.ip() != ip) {
      if (outside.rangeOf(ip).isEmpty()) {
        throw Refusal.invalid(Addresses.ip(ip) + " is not in the pool of the physical segment")
            .in(PortSchema.IP);
      }
      it.checkReleased(outside, IpAddress.v4(ip), PortSchema.IP);
    }
    long mac = it.get(PortSchema.MAC);
    if ((old == null || old.mac() != mac) && !it.isAllocated(mac)) {
      needOperator(it, "a MAC", PortSchema.MAC);
    }
    IpAddress ip6 = it.fields().get(PortSchema.IP6);
    if (ip6 != null && (old == null || !ip6.equals(old.ip6()))) {
      if (ip6.low() != IpAddress.ofMac(Cidr.LINK_LOCAL, mac).low()) {
        needOperator(it, "an IPv6 address", PortSchema.IP6);
      }
      if (ip6.equals(PhysicalSegment.of(outside).router6())) {
        throw conflict(ip6 + " is the physical router's", PortSchema.IP6);
      }
      it.checkReleased(outside, ip6, PortSchema.IP6);
    }
  }

  /** A pair may be anybody's address, also the physical router's. */
  private static void checkPairs(Written it, @Nullable Port old) {
    for (Fields pair : it.fields().getOr(PortSchema.PAIRS, List.of())) {
      Cidr range = pair.require(AddressPairs.IP);
      long mac = pair.getOr(AddressPairs.MAC, 0L);
      if (mac != 0 && mac != it.get(PortSchema.MAC)) {
        throw notYet("an address pair with a MAC of its own", PortSchema.PAIRS);
      }
      if (old == null || old.pairs().stream().noneMatch(had -> had.range().equals(range))) {
        needOperator(it, "an address pair", PortSchema.PAIRS);
      }
    }
  }

  private static void needOperator(Written it, String what, Field<?> field) {
    if (!it.byOperator()) {
      throw Refusal.invalid("only an operator may choose " + what + " on a physical segment")
          .in(field);
    }
  }

  static Refusal notYet(String what, Field<?> field) {
    return Refusal.invalid("a provider network cannot have " + what + " yet").in(field);
  }

  private static Refusal conflict(String reason, Field<?> field) {
    return new Refusal(Problem.Code.CONFLICT, reason).in(field);
  }
}
