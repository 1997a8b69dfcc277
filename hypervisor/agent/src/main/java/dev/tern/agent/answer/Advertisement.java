package dev.tern.agent.answer;

import dev.tern.openflow.Bits;
import dev.tern.universal.Lease6;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;

/** What the router tells the guest with this MAC. */
record Advertisement(long mac, Lease6 lease, int mtu) {
  /** After this, a guest that has missed a change of its address takes the new one for its own. */
  static final int PREFERRED_SECONDS = 600;

  /** What a guest outlasts of the agent's absence. RFC 4861 allows a router no more. */
  static final int VALID_SECONDS = 9000;

  /** So that known neighbours outlast the agent too. The rules make up for a stale MAC. */
  private static final int REACHABLE_MILLIS = 1_200_000;

  // Interface ids that no host may have (RFC 5453).
  private static final long LOW_RESERVED_ID = 0x0200_5eff_fe00_0000L;
  private static final long HIGH_RESERVED_ID = 0xfdff_ffff_ffff_ff80L;

  private static final int ECHO_REQUEST = 128;
  private static final int USE_DHCP = 0x80;
  private static final int ON_LINK = 0x80;
  private static final int USE_SLAAC = 0x40;

  // Options, with their lengths.
  private static final int PREFIX = 0x03_04;
  private static final int MTU = 0x05_01;

  /** A /64, and whether the guest may make its address from it. */
  record Prefix(long high, boolean slaac) {
    String word() {
      return HexFormat.of().toHexDigits(high) + (slaac ? "+" : "");
    }

    static Optional<Prefix> parse(String word) {
      return Optional.of(word)
          .filter(it -> it.matches("\\p{XDigit}{16}[+]?"))
          .map(it -> new Prefix(HexFormat.fromHexDigitsToLong(it, 0, 16), it.endsWith("+")));
    }
  }

  /** SLAAC is offered only where it gives the port's address. */
  Prefix prefix() {
    return new Prefix(lease.ip().high(), lease.ip().low() == Discovery.interfaceId(mac));
  }

  /**
   * Whether SLAAC may have led the guest to draw this address, as for privacy, which its port may
   * not send from. One that a person chose is short.
   */
  boolean misledTo(Bits ip) {
    return lease.advertised()
        && lease.sole()
        && prefix().equals(new Prefix(ip.high(), true))
        && ip.low() >>> Integer.SIZE != 0
        && !ip.equals(lease.ip());
  }

  /**
   * To answer it, the guest must look for a neighbour that does not exist. That solicitation shows
   * which of its addresses it prefers.
   */
  byte[] pingFromNobody() {
    // A guest would prefer its port's address for having more leading bits in common.
    long id = lease.ip().low() < 0 ? LOW_RESERVED_ID : HIGH_RESERVED_ID;
    var nobody = new Packet6.End(Headers.GATEWAY_MAC, new Bits(lease.ip().high(), id));
    return Discovery.frame(nobody, Discovery.ALL_NODES, Discovery.begin(ECHO_REQUEST).writeInt(0));
  }

  /** It also ends those former prefixes. */
  byte[] frame(Packet6.End to, Collection<Prefix> former) {
    return frame(to, former, true);
  }

  byte[] frame(Packet6.End to, Collection<Prefix> former, boolean preferSlaac) {
    ByteBuf out = Discovery.begin(Discovery.ROUTER_ADVERTISEMENT).writeByte(Headers.TTL);
    out.writeByte(lease.advertised() ? USE_DHCP : 0);
    out.writeShort(lease.advertised() && lease.routed() ? VALID_SECONDS : 0);
    out.writeInt(REACHABLE_MILLIS).writeInt(0).writeShort(MTU).writeShort(0).writeInt(mtu);
    Bits physical = lease.physicalRouter();
    if (physical == null) { // The guest must ask a physical router itself for its MAC.
      Discovery.withMac(out, Discovery.SENDERS_MAC, Discovery.ROUTER.mac());
    }
    former.forEach(prefix -> write(out, prefix, 0, 0));
    if (lease.advertised()) {
      write(out, prefix(), VALID_SECONDS, preferSlaac ? PREFERRED_SECONDS : 0);
    }
    return Discovery.frame(
        physical == null ? Discovery.ROUTER : new Packet6.End(Headers.GATEWAY_MAC, physical),
        to,
        out);
  }

  private static void write(ByteBuf out, Prefix prefix, int valid, int preferred) {
    out.writeShort(PREFIX).writeByte(Long.SIZE).writeByte(ON_LINK | (prefix.slaac ? USE_SLAAC : 0));
    out.writeInt(valid).writeInt(preferred).writeInt(0).writeLong(prefix.high).writeLong(0);
  }
}
