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
    @Nullable Dhcp dhcp)
    implements Resource {
  private static final int DHCP_TAG = 1;

  /** Whether guests are answered, and what they are told besides their address and gateway. */
  public record Dhcp(boolean on, List<Integer> dnsServers, List<Router.Route> hostRoutes) {
    public static final Dhcp DEFAULT = new Dhcp(true, List.of(), List.of());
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
    this(tenant, key, name, revision, network, cidr, gatewayIp, router, null);
  }

  public Dhcp dhcpOrDefault() {
    return dhcp == null ? Dhcp.DEFAULT : dhcp;
  }

  @Override
  public Kind kind() {
    return Kind.SUBNET;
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
  }

  static Subnet read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Subnet(
        tenant, key, name, revision, in.readInt(), Cidr.read(in), in.readInt(), in.readInt());
  }

  @Override
  public @Nullable Subnet withAddition(int tag, ByteBuf in) {
    if (tag != DHCP_TAG) {
      return null;
    }
    var read =
        new Dhcp(
            in.readBoolean(),
            List.copyOf(Wire.readList(in, ByteBuf::readInt)),
            Router.Route.readAll(in));
    return new Subnet(tenant, key, name, revision, network, cidr, gatewayIp, router, read);
  }
}
