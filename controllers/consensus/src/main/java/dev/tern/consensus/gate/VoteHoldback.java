package dev.tern.consensus.gate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds back each vote that a candidate gets until all earlier voters prove to be still running.
 *
 * <p>Among five members, a voter could otherwise lose its disk, be let back in by the old leader's
 * majority, and help it commit, while its vote still waits to complete the candidate's majority.
 * With this rule, a majority is in the new term before any of the voters restarts, and the gate
 * hears of that term. The first vote is never held, so three members pay nothing.
 */
public final class VoteHoldback {
  /** The process that cast a vote. */
  public interface Voter {
    /** Tells, once, whether that same process answers a message sent after this call. */
    void askIfRunning(Consumer<Boolean> running);
  }

  private final List<Voter> voters = new ArrayList<>();
  private long term;

  /** Takes a vote for this member, and tells, once, whether it may be counted. */
  public void granted(long inTerm, Voter voter, Consumer<Boolean> counts) {
    if (inTerm < term) {
      counts.accept(false);
      return;
    }
    if (inTerm > term) {
      term = inTerm;
      voters.clear();
    }
    List<Voter> earlier = List.copyOf(voters);
    voters.add(voter);
    confirm(earlier, counts);
  }

  private static void confirm(List<Voter> voters, Consumer<Boolean> allRunning) {
    if (voters.isEmpty()) {
      allRunning.accept(true);
      return;
    }
    voters
        .getFirst()
        .askIfRunning(
            running -> {
              if (running) {
                confirm(voters.subList(1, voters.size()), allRunning);
              } else {
                allRunning.accept(false);
              }
            });
  }
}
