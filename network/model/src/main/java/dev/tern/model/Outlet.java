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
 */
public record Outlet(
    int network,
    String label,
    Cidr cidr,
    int gatewayIp,
    int mtu,
    int ip,
    Port.@Nullable Binding at) {
  public List<Port.Binding> bindings() {
    return at == null ? List.of() : List.of(at);
  }

  void writeTo(ByteBuf out) {
    Wire.writeString(out.writeInt(network), label);
    cidr.writeTo(out).writeInt(gatewayIp).writeShort(mtu).writeInt(ip).writeBoolean(at != null);
    if (at != null) {
      at.writeTo(out);
    }
  }

  static Outlet read(ByteBuf in) {
    return new Outlet(
        in.readInt(),
        Wire.readString(in),
        Cidr.read(in),
        in.readInt(),
        in.readUnsignedShort(),
        in.readInt(),
        in.readBoolean() ? Port.Binding.read(in) : null);
  }

  /** The outlet of a router or a floating IP. */
  public static @Nullable Outlet of(@Nullable Resource resource) {
    return resource instanceof FloatingIp floating
        ? floating.outlet()
        : resource instanceof Router router ? router.outlet() : null;
  }
}
