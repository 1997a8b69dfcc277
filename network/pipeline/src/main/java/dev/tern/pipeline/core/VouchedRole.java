package dev.tern.pipeline.core;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;
import dev.tern.universal.Association.Claim;

/**
 * The part in its connection for which the sender's switch has allowed a packet. It lets a switch
 * that has forgotten a connection lean on the other end's. No guest can make a claim.
 */
public enum VouchedRole {
  /** Allowed whoever opened the connection, or the sender's switch says nothing. */
  EITHER(Claim.EITHER),
  /** Allowed if the sender opened the connection. */
  OPENER(Claim.OPENER),
  /** Allowed as a reply: the sender's switch saw the receiver open the connection. */
  REPLY(Claim.REPLY),
  /** Allowed only as a reply, to a connection that the sender's switch does not know. */
  UNPROVEN_REPLY(Claim.UNPROVEN_REPLY);

  /**
   * Tells a gateway that the sender's groups allow a reply or a first fragment in the other part
   * too. It is in the frame, as the tracker gives all fragments the registers of the last. Routing
   * clears it.
   */
  public static final Slice BOTH_PARTS = MatchField.ETH_SRC.slice(Packets.MULTICAST_BIT + 2, 1);

  /** Tells a gateway, in the same way, that a fragment's claim to open its flow is no guess. */
  public static final Slice SURE_OPENER = MatchField.ETH_SRC.slice(Packets.MULTICAST_BIT + 3, 1);

  private final int code;

  VouchedRole(Claim claim) {
    this.code = claim.code();
  }

  /** {@link #EITHER} or {@link #OPENER}. */
  public static Match mayOpen() {
    return Match.ANY.with(Register.CLAIM.bits(1, 1), 0);
  }

  /** {@link #REPLY} or {@link #UNPROVEN_REPLY}. */
  public static Match onlyReplies() {
    return Match.ANY.with(Register.CLAIM.bits(1, 1), 1);
  }

  public Match made() {
    return Register.CLAIM.is(code);
  }

  public Action make() {
    return Register.CLAIM.set(code);
  }
}
