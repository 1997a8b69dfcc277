package dev.tern.agent.answer;

import dev.tern.universal.Association.Claim;
import org.jspecify.annotations.Nullable;

/**
 * What one end knows of its part in an association. It gives and takes the claims that the rules do
 * for other flows, so the other end may be either kind.
 */
enum KnownPart {
  UNKNOWN,
  /** It has only sent, and may have forgotten the other end's first packet. */
  SENT,
  /** The same, and its rules allowed both parts then. */
  SENT_TWO_WAY,
  /** Both ends have sent before they heard, so it needs the rules for both parts. */
  CONTESTED,
  OPENER,
  SERVER;

  /** The parts that today's rules allow this end. */
  record Rights(boolean open, boolean serve) {
    boolean both() {
      return open && serve;
    }
  }

  /**
   * That a packet passes.
   *
   * @param known what the end knows afterwards
   * @param serving whether it passes because the other end is the opener
   */
  record Pass(KnownPart known, boolean serving, Claim claim) {}

  boolean hasHeard() {
    return this == OPENER || this == SERVER || this == CONTESTED;
  }

  /** Null if the packet is refused. */
  @Nullable Pass send(Rights may) {
    return switch (this) {
      case SERVER -> may.serve ? new Pass(this, true, Claim.REPLY) : null;
      case OPENER -> may.open ? new Pass(this, false, Claim.OPENER) : null;
      case CONTESTED -> may.both() ? new Pass(this, false, Claim.EITHER) : null;
      case UNKNOWN, SENT, SENT_TWO_WAY -> {
        if (!may.open) {
          yield may.serve ? new Pass(this, true, Claim.UNPROVEN_REPLY) : null;
        }
        KnownPart guess = this != UNKNOWN ? this : may.serve ? SENT_TWO_WAY : SENT;
        yield new Pass(guess, false, may.serve ? Claim.EITHER : Claim.OPENER);
      }
    };
  }

  /**
   * Null if the packet is refused.
   *
   * @param whole false for fragments, which may be of two datagrams, and so vouch for no reply
   */
  @Nullable Pass receive(Claim claim, Rights may, boolean whole) {
    if (this == UNKNOWN && claim == Claim.REPLY && !whole) {
      return may.both() ? new Pass(this, false, claim) : null;
    }
    KnownPart known = after(claim);
    boolean allowed =
        switch (known) {
          case UNKNOWN -> false;
          case SERVER -> may.serve && claim != Claim.UNPROVEN_REPLY;
          case CONTESTED -> may.both() && (claim == Claim.EITHER || claim == Claim.REPLY);
          case OPENER, SENT, SENT_TWO_WAY -> may.open && claim != Claim.OPENER;
        };
    Claim proven = claim == Claim.UNPROVEN_REPLY ? Claim.REPLY : claim;
    return allowed ? new Pass(known, known == SERVER, proven) : null;
  }

  private KnownPart after(Claim claim) {
    // The other end of a contest did not know, so whatever it claims later it has from this end.
    if (hasHeard()) {
      return this;
    }
    return switch (claim) {
      case REPLY -> OPENER;
      case OPENER -> SERVER;
      case EITHER -> this == UNKNOWN ? SERVER : this == SENT_TWO_WAY ? CONTESTED : this;
      case UNPROVEN_REPLY -> this;
    };
  }
}
