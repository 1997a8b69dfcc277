package dev.tern.pipeline;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.universal.Association.Claim;

/**
 * The part in its connection for which the sender's switch has allowed a packet. It lets a switch
 * that has forgotten a connection lean on the other end's. No guest can make a claim.
 */
enum VouchedRole {
  /** Allowed whoever opened the connection, or the sender's switch says nothing. */
  EITHER(Claim.EITHER),
  /** Allowed if the sender opened the connection. */
  OPENER(Claim.OPENER),
  /** Allowed as a reply: the sender's switch saw the receiver open the connection. */
  REPLY(Claim.REPLY),
  /** Allowed only as a reply, to a connection that the sender's switch does not know. */
  UNPROVEN_REPLY(Claim.UNPROVEN_REPLY);

  private final int code;

  VouchedRole(Claim claim) {
    this.code = claim.code();
  }

  /** {@link #EITHER} or {@link #OPENER}. */
  static Match mayOpen() {
    return Match.ANY.with(Register.CLAIM.bits(1, 1), 0);
  }

  /** {@link #REPLY} or {@link #UNPROVEN_REPLY}. */
  static Match onlyReplies() {
    return Match.ANY.with(Register.CLAIM.bits(1, 1), 1);
  }

  Match made() {
    return Register.CLAIM.is(code);
  }

  Action make() {
    return Register.CLAIM.set(code);
  }
}
