package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's address on an {@link ExternalNetwork}. That network's fields are repeated here, so
 * that a tenant compiles from its own resources alone.
 *
 * @param at the gateway switch, and a zone there that serves only this use of the address. Null if
 *     the address leads nowhere, or the network has no switch
 * @param firstRange the network's own, if {@code cidr} is one of its further ranges
 * @param vlan 0 if its frames have no tag
 */
public record OutsideAddress(
    int network,
    String label,
    Cidr cidr,
    int gatewayIp,
    int mtu,
    int ip,
    Port.@Nullable Binding at,
    @Nullable Cidr firstRange,
    int vlan) {
  private static final int PLACED = 1;
  private static final int FURTHER = 2;
  private static final int TAGGED = 4;

  public List<Port.Binding> bindings() {
    return at == null ? List.of() : List.of(at);
  }

  /** Its {@link PhysicalSegment#id}. */
  public long segment() {
    return PhysicalSegment.id(label, vlan);
  }

  public OutsideAddress withIp(int other) {
    return new OutsideAddress(network, label, cidr, gatewayIp, mtu, other, at, firstRange, vlan);
  }

  void writeTo(ByteBuf out) {
    Wire.writeString(out.writeInt(network), label);
    cidr.writeTo(out).writeInt(gatewayIp).writeShort(mtu).writeInt(ip);
    out.writeByte(
        (at == null ? 0 : PLACED) | (firstRange == null ? 0 : FURTHER) | (vlan == 0 ? 0 : TAGGED));
    if (at != null) {
      at.writeTo(out);
    }
    if (firstRange != null) {
      firstRange.writeTo(out);
    }
    if (vlan != 0) {
      out.writeShort(vlan);
    }
  }

  static OutsideAddress read(ByteBuf in) {
    int network = in.readInt();
    String label = Wire.readString(in);
    Cidr cidr = Cidr.read(in);
    int gatewayIp = in.readInt();
    int mtu = in.readUnsignedShort();
    int ip = in.readInt();
    int flags = in.readByte();
    return new OutsideAddress(
        network,
        label,
        cidr,
        gatewayIp,
        mtu,
        ip,
        (flags & PLACED) == 0 ? null : Port.Binding.read(in),
        (flags & FURTHER) == 0 ? null : Cidr.read(in),
        (flags & TAGGED) == 0 ? 0 : in.readUnsignedShort());
  }

  /** The outside address of a router, a floating IP, or a subnet's router on a physical segment. */
  public static @Nullable OutsideAddress of(@Nullable Resource resource) {
    return switch (resource) {
      case FloatingIp floating -> floating.outsideAddress();
      case Router router -> router.outsideAddress();
      case Subnet subnet -> subnet.routerOnSegment();
      case null, default -> null;
    };
  }
}
