package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range of addresses on a network. It overlaps no other subnet of its network or router.
 *
 * @param gatewayIp inside the range, and never a port's address
 * @param router a router's key, or {@link #NO_KEY}
 * @param dhcp null if it was saved before subnets had that
 * @param cidr6 a /64 that no other subnet of its network or router has, or null
 * @param outside set while that prefix is routed on the external network of its router
 * @param provider set if its network is on a physical segment
 */
public record Subnet(
    int tenant,
    int key,
    String name,
    long revision,
    int network,
    Cidr cidr,
    int gatewayIp,
    int router,
    @Nullable Dhcp dhcp,
    Services services,
    @Nullable Cidr cidr6,
    @Nullable Outside outside,
    @Nullable Provider provider)
    implements Resource {
  private static final int DHCP_TAG = 1;
  private static final int SERVICES_TAG = 2;
  private static final int CIDR6_TAG = 3;
  private static final int OUTSIDE_TAG = 4;
  private static final int PROVIDER_TAG = 5;

  /** The low half of its gateway's IPv6 addresses. */
  public static final long GATEWAY_ID = 1;

  /** The first two addresses. By RFC 4291, the very first stands for any router of the subnet. */
  public static Cidr gatewayOf(Cidr prefix) {
    return new Cidr(prefix.first(), IpAddress.Family.IPV6.bits() - 1);
  }

  /** Repeats its router's outside address, and what that external network has of IPv6. */
  public record Outside(OutsideAddress outsideAddress, ExternalNetwork.Range6 range) {}

  /**
   * Its place on a physical segment.
   *
   * @param router where its router meets the physical machines, if it has one
   */
  public record Provider(@Nullable OutsideAddress router) {}

  /** Whether guests are answered, and what they are told besides their address and gateway. */
  public record Dhcp(boolean on, List<Integer> dnsServers, List<Router.Route> hostRoutes) {
    public static final Dhcp DEFAULT = new Dhcp(true, List.of(), List.of());
  }

  /**
   * What a guest's own hypervisor answers.
   *
   * @param domain in which ports have their names; empty if none are served
   * @param ip where guests ask, outside the subnet's range; 0 for the {@link #USUAL_IP}
   */
  public record Services(boolean metadata, String domain, int ip) {
    public static final Services NONE = new Services(false, "", 0);

    /** The link-local address at which stock images look for metadata. */
    public static final int USUAL_IP = 0xa9fe_a9fe;

    public boolean names() {
      return !domain.isEmpty();
    }

    public boolean any() {
      return metadata || names();
    }

    public int ipOrDefault() {
      return ip == 0 ? USUAL_IP : ip;
    }
  }

  public Subnet(
      int tenant,
      int key,
      String name,
      long revision,
      int network,
      Cidr cidr,
      int gatewayIp,
      int router) {
    this(
        tenant,
        key,
        name,
        revision,
        network,
        cidr,
        gatewayIp,
        router,
        null,
        Services.NONE,
        null,
        null,
        null);
  }

  /** The address that its router has on the physical segment, if it has both. */
  public @Nullable OutsideAddress routerOnSegment() {
    return provider == null ? null : provider.router;
  }

  @Override
  public List<Port.Binding> bindings() {
    OutsideAddress address = routerOnSegment();
    return address == null ? List.of() : address.bindings();
  }

  public Dhcp dhcpOrDefault() {
    return dhcp == null ? Dhcp.DEFAULT : dhcp;
  }

  @Override
  public Kind kind() {
    return Kind.SUBNET;
  }

  /** Whether it has a router, and an IPv6 prefix of the kind that the Internet's clients have. */
  public boolean routesGlobal6() {
    return routed() && cidr6 != null && Cidr.GLOBAL6.contains(cidr6.first());
  }

  public boolean routed() {
    return router != NO_KEY;
  }

  @Override
  public void writeFields(ByteBuf out) {
    cidr.writeTo(out.writeInt(network)).writeInt(gatewayIp).writeInt(router);
    if (dhcp != null) {
      Wire.writeList(
          out.writeByte(DHCP_TAG).writeBoolean(dhcp.on), dhcp.dnsServers, ByteBuf::writeInt);
      Router.Route.writeAll(out, dhcp.hostRoutes);
    }
    if (!services.equals(Services.NONE)) {
      Wire.writeString(
          out.writeByte(SERVICES_TAG).writeBoolean(services.metadata), services.domain);
      out.writeInt(services.ip);
    }
    if (cidr6 != null) {
      cidr6.writeTo(out.writeByte(CIDR6_TAG));
    }
    if (outside != null) {
      outside.outsideAddress.writeTo(out.writeByte(OUTSIDE_TAG));
      outside.range.writeTo(out);
    }
    if (provider != null) {
      out.writeByte(PROVIDER_TAG).writeBoolean(provider.router != null);
      if (provider.router != null) {
        provider.router.writeTo(out);
      }
    }
  }

  static Subnet read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Subnet(
        tenant, key, name, revision, in.readInt(), Cidr.read(in), in.readInt(), in.readInt());
  }

  @Override
  public @Nullable Subnet withAddition(int tag, ByteBuf in) {
    return switch (tag) {
      case DHCP_TAG ->
          with(
              new Dhcp(
                  in.readBoolean(),
                  List.copyOf(Wire.readList(in, ByteBuf::readInt)),
                  Router.Route.readAll(in)),
              services);
      case SERVICES_TAG ->
          with(dhcp, new Services(in.readBoolean(), Wire.readString(in), in.readInt()));
      case CIDR6_TAG -> with(Cidr.read(in), outside, provider);
      case OUTSIDE_TAG ->
          with(
              cidr6,
              new Outside(OutsideAddress.read(in), ExternalNetwork.Range6.read(in)),
              provider);
      case PROVIDER_TAG ->
          with(cidr6, outside, new Provider(in.readBoolean() ? OutsideAddress.read(in) : null));
      default -> null;
    };
  }

  private Subnet with(@Nullable Dhcp leases, Services served) {
    return new Subnet(
        tenant, key, name, revision, network, cidr, gatewayIp, router, leases, served, cidr6,
        outside, provider);
  }

  private Subnet with(@Nullable Cidr prefix, @Nullable Outside way, @Nullable Provider on) {
    return new Subnet(
        tenant, key, name, revision, network, cidr, gatewayIp, router, dhcp, services, prefix, way,
        on);
  }
}
