package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * Addresses that a port may use besides its own.
 *
 * @param mac the MAC that goes with them, or 0 for the port's own
 * @param slot tells apart the ports of a subnet that share one address. It is {@link #NO_SLOT} for
 *     a range, and for an address that the port has listed before
 */
public record AddressPair(Cidr range, long mac, int slot) {
  public static final int SLOTS = 16;
  public static final int NO_SLOT = -1;

  public boolean single() {
    return range.single();
  }

  /** Whether it allows all that the other does. A single address also draws its traffic. */
  public boolean covers(AddressPair other) {
    return mac == other.mac && single() == other.single() && range.covers(other.range);
  }

  static void write(ByteBuf out, AddressPair pair) {
    Wire.writeVarLong(pair.range.writeTo(out).writeByte(pair.slot), pair.mac);
  }

  static AddressPair read(ByteBuf in) {
    Cidr range = Cidr.read(in);
    int slot = in.readByte();
    return new AddressPair(range, Wire.readVarLong(in), slot);
  }
}
