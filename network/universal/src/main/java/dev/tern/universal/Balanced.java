package dev.tern.universal;

import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;

/**
 * What the rules and the agent agree on for a load balancer's fragments and ICMP errors, whose
 * ports no rule can reach. Such a packet visits the agent twice: to have its flow read, and to be
 * rewritten as the rules have then decided. A port has the flow of an error read too, for its
 * client's address.
 */
public final class Balanced {
  /** It goes from a member to a client. */
  public static final Slice ANSWER = MatchField.REG4.slice(27, 1);

  /** The member is its own client, for whom the balancer's address stands. */
  public static final Slice HAIRPIN = MatchField.REG4.slice(29, 1);

  public static final Slice BY_AGENT = MatchField.REG4.slice(30, 1);

  /** Set for the second visit. */
  public static final Slice DECIDED = MatchField.REG4.slice(31, 1);

  public static final Slice PROTOCOL = MatchField.REG7.slice(16, 8);

  /** The server's port: the one that was read, and then the one to write. */
  public static final Slice SERVICE = MatchField.REG7.slice(0, 16);

  /** The server's address to write. One of IPv4 is in the low half. */
  public static final Slice SERVER_HIGH = MatchField.XREG5.all();

  public static final Slice SERVER_LOW = MatchField.METADATA.all();

  /** What a member is drawn by: the end of the client's address, and some bits of its port. */
  public static final Slice CLIENT_ADDRESS = MatchField.XREG7.slice(0, 32);

  /** Each value costs a switch a cached flow. */
  public static final Slice CLIENT_PORT = MatchField.XREG7.slice(32, 8);

  /** The client's port and the server's, as they were read. */
  public static final Slice PORTS = MatchField.REG8.all();

  /** Linux connects from even ports. */
  public static final int FIRST_PORT_BIT = 1;

  private Balanced() {}
}
