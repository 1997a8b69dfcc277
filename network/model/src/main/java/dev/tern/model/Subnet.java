package dev.tern.model;

import io.netty.buffer.ByteBuf;

/**
 * A range of addresses on a network. It overlaps no other subnet of its network or router.
 *
 * @param gatewayIp inside the range, and never a port's address
 * @param router a router's key, or {@link #NO_KEY}
 */
public record Subnet(
    int tenant,
    int key,
    String name,
    long revision,
    int network,
    Cidr cidr,
    int gatewayIp,
    int router)
    implements Resource {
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
  }

  static Subnet read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Subnet(
        tenant, key, name, revision, in.readInt(), Cidr.read(in), in.readInt(), in.readInt());
  }
}
