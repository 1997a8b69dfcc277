package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A physical network that all tenants share.
 *
 * @param gatewayIp the physical router that leads further
 * @param pool the part of the range that tenants get their addresses from
 * @param switches the keys of those with an uplink to it
 * @param downSwitches those of them that were last recorded as unreachable
 */
public record ExternalNetwork(
    int key,
    String name,
    long revision,
    Cidr cidr,
    int gatewayIp,
    Cidr pool,
    int mtu,
    List<Integer> switches,
    List<Integer> downSwitches)
    implements Resource {
  public static final int DEFAULT_MTU = 1500;

  @Override
  public Kind kind() {
    return Kind.EXTERNAL_NETWORK;
  }

  @Override
  public int tenant() {
    return SYSTEM_TENANT;
  }

  /** The {@code iface-id} of its uplinks. No port's id has a slash. */
  public String label() {
    return "uplink/" + name;
  }

  @Override
  public void writeFields(ByteBuf out) {
    pool.writeTo(cidr.writeTo(out).writeInt(gatewayIp)).writeShort(mtu);
    Wire.writeList(out, switches, ByteBuf::writeInt);
    Wire.writeList(out, downSwitches, ByteBuf::writeInt);
  }

  static ExternalNetwork read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new ExternalNetwork(
        key,
        name,
        revision,
        Cidr.read(in),
        in.readInt(),
        Cidr.read(in),
        in.readUnsignedShort(),
        List.copyOf(Wire.readList(in, ByteBuf::readInt)),
        List.copyOf(Wire.readList(in, ByteBuf::readInt)));
  }
}
