package dev.tern.universal;

import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Slice;

/**
 * What rules and agent agree on for {@link Question#ASSOCIATION}. An association is a flow of a
 * protocol whose ports the switch's tracker may not read. The question concerns one end of it: a
 * port, or at a gateway the outside.
 */
public final class Association {
  public static final int DCCP = 33;
  public static final int SCTP = 132;
  public static final int UDP_LITE = 136;

  /** The number of ICMPv6, which no tracker takes in IPv4. Only addresses tell its flows apart. */
  public static final int PORTLESS = 58;

  /** The tracker may not have read the packet's ports. {@link Question#FLAGS} can clear it. */
  public static final Slice UNREAD = MatchField.REG4.slice(23, 1);

  /** The packet goes to this end, not from it. */
  public static final Slice INBOUND = MatchField.REG4.slice(1, 1);

  /** This end's rules allow it to be the opener. */
  public static final Slice MAY_OPEN = MatchField.REG4.slice(4, 1);

  /** They allow the other end to be. */
  public static final Slice MAY_SERVE = MatchField.REG4.slice(8, 1);

  /** Who has the other end's address, with its MAC in the low bits, or 0. */
  public static final Slice PEER = MatchField.METADATA.all();

  /** If nobody has that address: who came to it last, of those that have it in a pair, or 0. */
  public static final Slice HOLDER = MatchField.REG5.slice(0, 16);

  /** The tracker has read this packet's ports after all. */
  public static final Slice PORTS_SEEN = MatchField.REG4.slice(24, 1);

  /**
   * It comes for a guest from an address that has had no answer, and nothing shows yet that the
   * guest will take it.
   */
  public static final Slice STRANGER = MatchField.REG4.slice(25, 1);

  /** The sender's {@link Claim}. The agent sets it for what this end sends. */
  public static final Slice CLAIM = MatchField.REG9.slice(0, 2);

  /** Set by the agent, if the packet passes because the other end is the opener. */
  public static final Slice SERVING = MatchField.REG7.slice(24, 1);

  /** The part for which the sender's end has allowed a packet. */
  public enum Claim {
    EITHER(0),
    OPENER(1),
    REPLY(2),
    UNPROVEN_REPLY(3);

    private final int code;

    Claim(int code) {
      this.code = code;
    }

    public int code() {
      return code;
    }

    public static Claim in(PacketIn packet) {
      return values()[(int) packet.get(CLAIM)];
    }
  }

  private Association() {}
}
