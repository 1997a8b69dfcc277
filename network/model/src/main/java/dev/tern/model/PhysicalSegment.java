package dev.tern.model;

import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * What a provider network and its ports repeat of their {@link ExternalNetwork}, so that a tenant
 * compiles from its own resources alone.
 *
 * @param label that of the uplinks
 * @param vlan 0 if its frames have no tag
 * @param router6 the physical router, or null if the link has no IPv6
 */
public record PhysicalSegment(
    int externalNetwork, String label, int vlan, @Nullable IpAddress router6) {
  public static PhysicalSegment of(ExternalNetwork network) {
    ExternalNetwork.Range6 six = network.range6();
    return new PhysicalSegment(
        network.key(), network.label(), network.vlan(), six == null ? null : six.gatewayIp());
  }

  /** A hash that stands for the physical network and the VLAN. It is stored. */
  public static long id(String label, int vlan) {
    return Digests.HASH.hashCharsToLong(vlan + label);
  }

  public long id() {
    return id(label, vlan);
  }

  /** Guests know their IPv6 router by a link-local address, which Tern makes up if need be. */
  public @Nullable IpAddress linkLocalRouter() {
    return router6 == null || Cidr.LINK_LOCAL.contains(router6)
        ? router6
        : Cidr.LINK_LOCAL.host(router6.low());
  }

  void writeTo(ByteBuf out) {
    Wire.writeString(out.writeInt(externalNetwork), label);
    out.writeShort(vlan).writeBoolean(router6 != null);
    if (router6 != null) {
      router6.writeTo(out);
    }
  }

  static PhysicalSegment read(ByteBuf in) {
    return new PhysicalSegment(
        in.readInt(),
        Wire.readString(in),
        in.readUnsignedShort(),
        in.readBoolean() ? IpAddress.read(IpAddress.Family.IPV6, in) : null);
  }
}
