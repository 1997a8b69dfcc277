package dev.tern.consensus.jraft;

import java.util.function.BooleanSupplier;

/**
 * Keeps two members from standing for the same term, which would cost a second election timeout. A
 * member that has granted a pre-vote holds its own back for a moment, once in each term. When two
 * pre-votes cross, the member with the lower name goes ahead.
 *
 * <p>It also lets the others go first while this member is still catching up: its log may be whole,
 * but as leader it would save nothing until it had applied all of it. Safety depends on neither.
 */
public final class PreVoteOrder {
  private static final int TICKS_FOR_OTHERS = 6 * RaftNodes.TICKS_PER_ELECTION_TIMEOUT;

  private final String self;
  private final long momentNanos;
  private final long othersFirstNanos;
  private final BooleanSupplier caughtUp;
  private boolean heardLeader;
  private long heardLeaderAtNanos;
  private long askedInTerm;
  private long askedAtNanos;
  private long yieldedInTerm;
  private long yieldedAtNanos;
  private boolean yieldedToLower;
  private String votedFor = "";
  private long votedAtNanos;

  public PreVoteOrder(String self, long tickNanos, BooleanSupplier caughtUp) {
    this.self = self;
    this.momentNanos = 2 * tickNanos;
    this.othersFirstNanos = TICKS_FOR_OTHERS * tickNanos;
    this.caughtUp = caughtUp;
  }

  public void heardLeader(long nowNanos) {
    heardLeader = true;
    votedFor = "";
    heardLeaderAtNanos = nowNanos;
  }

  /** Whether a member that has caught up may be about to stand. */
  public boolean othersFirst(long nowNanos) {
    return !caughtUp.getAsBoolean()
        && heardLeader
        && nowNanos - heardLeaderAtNanos < othersFirstNanos;
  }

  /** This member has asked for pre-votes. */
  public void asked(long term, long nowNanos) {
    askedInTerm = term;
    askedAtNanos = nowNanos;
  }

  /** This member has granted one. */
  public void granted(String peer, long term, long nowNanos) {
    boolean crossed = askedInTerm == term && nowNanos - askedAtNanos < momentNanos / 4;
    if (term > yieldedInTerm && !(crossed && self.compareTo(peer) < 0)) {
      yieldedInTerm = term;
      yieldedAtNanos = nowNanos;
      yieldedToLower = peer.compareTo(self) < 0;
    }
  }

  /** This member has saved its vote. */
  public void voted(String candidate, long nowNanos) {
    votedFor = candidate;
    votedAtNanos = nowNanos;
  }

  /**
   * Whether to refuse a peer its pre-vote, since another may just have won. JRaft times the silence
   * from before the vote was saved, so on slow disks the voters would depose each winner at once.
   */
  public boolean awaitsWinner(String peer, long timeoutNanos, long nowNanos) {
    return !votedFor.isEmpty() && !votedFor.equals(peer) && nowNanos - votedAtNanos < timeoutNanos;
  }

  /** Whether to ask for no pre-votes just now. */
  public boolean yielding(long term, long nowNanos) {
    return othersFirst(nowNanos)
        || (term == yieldedInTerm && nowNanos - yieldedAtNanos < momentNanos);
  }

  /** Whether to ignore a pre-vote. On a busy machine, one that crossed comes after the moment. */
  public boolean ignores(long term, long askedNanos, long nowNanos) {
    return yielding(term, nowNanos)
        || (term == yieldedInTerm && yieldedToLower && askedNanos - yieldedAtNanos < 0);
  }
}
