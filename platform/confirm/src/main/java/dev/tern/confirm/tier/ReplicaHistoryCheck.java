package dev.tern.confirm.tier;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.report.Progress;

/**
 * Whether one replica follows the history that the log holds. A group's number does not show that:
 * if the log has gone back, the replica has confirmed other groups under the same numbers. So its
 * word counts only once the log has reached the head with which it was first heard, by the same
 * chain. From then on the streams keep it on that history.
 */
final class ReplicaHistoryCheck {
  private Progress claim = Progress.COLD;
  private boolean proved;
  private boolean refuted;

  /** Weighs the replica's latest report, and returns whether its history is the log's. */
  boolean review(Progress latest, AppliedLog log, Chains chains) {
    if (refuted || latest.cluster() != claim.cluster() || latest.head() < claim.head()) {
      claim = latest;
    }
    boolean reached = claim.cluster() == log.cluster() && claim.head() <= log.group();
    refuted = reached && chains.refutes(claim.head(), claim.chain());
    proved = reached && !refuted;
    return proved;
  }

  /** The head that the log must reach. */
  long claimed() {
    return claim.head();
  }

  boolean proved() {
    return proved;
  }

  boolean refuted() {
    return refuted;
  }
}
