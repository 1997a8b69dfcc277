package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;

/**
 * JRaft removes a member by two entries. One that alone has the second does not stand, and refuses
 * the shorter logs that still need its vote. So it votes for any log that has the first. That is
 * safe, since every later commit, and that candidate too, needs a majority of those that stay.
 */
public final class LeaversVote {
  private LeaversVote() {}

  /**
   * The request for a vote or pre-vote as this node is to judge it.
   *
   * @param snapshotIndex where the node's snapshot ends
   */
  public static RequestVoteRequest eased(
      NodeImpl node, long snapshotIndex, RequestVoteRequest vote) {
    long second = JRaftInternals.membersIndex(node);
    // Not the committed index: where one member stays, JRaft starts that at the end of the log.
    if (node.getCurrentConf().contains(node.getServerId())
        || second <= Math.max(snapshotIndex, node.getLastAppliedLogIndex())) {
      return vote;
    }
    ConfigurationEntry first = JRaftInternals.log(node).getConfiguration(second - 1);
    boolean hasFirst =
        first.getOldConf().contains(node.getServerId())
            && !first.getConf().contains(node.getServerId())
            && new LogId(vote.getLastLogIndex(), vote.getLastLogTerm()).compareTo(first.getId())
                >= 0;
    return hasFirst ? vote.toBuilder().setLastLogTerm(Long.MAX_VALUE).build() : vote;
  }
}
