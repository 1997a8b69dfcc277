package dev.tern.consensus.gate;

/**
 * What a member's peers may rely on it to remember.
 *
 * @param cluster the cluster's id, or 0 until this member has learned it
 * @param vote whom it voted for in this term; empty for no one
 */
public record Promises(long cluster, long term, String vote, LogEnd log) {
  public static final Promises NONE = new Promises(0, 0, "", LogEnd.EMPTY);

  /** Whether a disk that holds these keeps all of the earlier ones. */
  public boolean keep(Promises earlier) {
    boolean sameCluster = earlier.cluster == 0 || cluster == earlier.cluster;
    boolean sameVote = earlier.vote.isEmpty() || vote.equals(earlier.vote);
    return sameCluster
        && (term > earlier.term || (term == earlier.term && sameVote))
        && log.reaches(earlier.log);
  }
}
