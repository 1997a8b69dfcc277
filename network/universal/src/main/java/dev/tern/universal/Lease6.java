package dev.tern.universal;

import dev.tern.node.Wire;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What router advertisements and DHCPv6 tell one guest. Its port's rule carries it to the agent.
 *
 * @param ip the port's address. Its high half is the subnet's prefix
 * @param advertised whether the guest is told at all. Its neighbours are found in any case
 * @param routed whether the gateway leads anywhere
 * @param sole whether the port may send from no other address
 * @param physicalRouter its link-local address, if the guest is on a physical segment
 */
public record Lease6(
    Bits ip, boolean advertised, boolean routed, boolean sole, @Nullable Bits physicalRouter) {
  /**
   * Has that rule. It matches the port's MAC, and its mark or number, and loads its {@link
   * Question#NETWORK}.
   */
  public static final int TABLE = 80;

  private static final int BYTES = 19;

  public Lease6(Bits ip, boolean advertised, boolean routed, boolean sole) {
    this(ip, advertised, routed, sole, null);
  }

  /** The one that a rule hands over, if any. */
  public static Optional<Lease6> in(Rule rule) {
    for (Action action : rule.actions()) {
      if (action instanceof Action.Controller(_, String note) && note.length() >= 2 * BYTES) {
        return Optional.of(decode(HexFormat.of().parseHex(note)));
      }
    }
    return Optional.empty();
  }

  public byte[] encode() {
    return Wire.toBytes(
        out -> {
          out.writeLong(ip.high())
              .writeLong(ip.low())
              .writeBoolean(advertised)
              .writeBoolean(routed)
              .writeBoolean(sole);
          if (physicalRouter != null) {
            out.writeLong(physicalRouter.high()).writeLong(physicalRouter.low());
          }
        });
  }

  public static Lease6 decode(byte[] note) {
    ByteBuf in = Unpooled.wrappedBuffer(note);
    return new Lease6(
        new Bits(in.readLong(), in.readLong()),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        in.isReadable(2 * Long.BYTES) ? new Bits(in.readLong(), in.readLong()) : null);
  }
}
