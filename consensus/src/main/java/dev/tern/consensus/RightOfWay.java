package dev.tern.consensus;

/**
 * Keeps two members from standing for the same term, which would cost a second election timeout. A
 * member that has granted a pre-vote holds its own back for a moment, once in each term. When two
 * pre-votes cross, the member with the lower name goes ahead. Safety does not depend on this.
 */
final class RightOfWay {
  private final String self;
  private final long momentNanos;
  private long askedInTerm;
  private long askedAtNanos;
  private long yieldedInTerm;
  private long yieldedAtNanos;

  RightOfWay(String self, long momentNanos) {
    this.self = self;
    this.momentNanos = momentNanos;
  }

  /** This member has asked for pre-votes. */
  void asked(long term, long nowNanos) {
    askedInTerm = term;
    askedAtNanos = nowNanos;
  }

  /** This member has granted one. */
  void granted(String peer, long term, long nowNanos) {
    boolean crossed = askedInTerm == term && nowNanos - askedAtNanos < momentNanos / 4;
    if (term > yieldedInTerm && !(crossed && self.compareTo(peer) < 0)) {
      yieldedInTerm = term;
      yieldedAtNanos = nowNanos;
    }
  }

  /** Whether to ask for no pre-votes just now, and to ignore those that arrive. */
  boolean yielding(long term, long nowNanos) {
    return term == yieldedInTerm && nowNanos - yieldedAtNanos < momentNanos;
  }
}
