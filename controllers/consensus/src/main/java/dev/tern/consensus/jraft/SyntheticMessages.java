package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.net.PeerNames;

/** Raft messages that Tern makes up, where JRaft has no call. See {@code JRaftQuirksTest}. */
public final class SyntheticMessages {
  private SyntheticMessages() {}

  /** Enters the term with no vote left in it: the member asks itself for its vote. */
  public static void spendVote(NodeImpl node, long term) {
    String self = node.getServerId().toString();
    node.handleRequestVoteRequest(
        RequestVoteRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self)
            .setPeerId(self)
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(Long.MAX_VALUE)
            .setLastLogIndex(Long.MAX_VALUE)
            .build());
  }

  /**
   * A heartbeat that the leader has not sent yet, or that is queued behind a long entry. JRaft
   * checks, as for any, that the log has the committed entry.
   */
  public static AppendEntriesRequest heartbeat(
      NodeImpl node, String leader, long term, LogEnd committed) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(PeerNames.id(leader).toString())
        .setPeerId(node.getServerId().toString())
        .setTerm(term)
        .setPrevLogTerm(committed.term())
        .setPrevLogIndex(committed.index())
        .setCommittedIndex(committed.index())
        .build();
  }

  public static void deliver(NodeImpl node, AppendEntriesRequest heartbeat) {
    node.handleAppendEntriesRequest(heartbeat, CorrectedReplies.closure(_ -> {}));
  }

  /**
   * JRaft's own transfer announces the same term's leadership a second time if it fails, and a term
   * must have one sequencer.
   */
  public static TimeoutNowRequest callToStand(NodeImpl node, String peer, long term) {
    return TimeoutNowRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(node.getServerId().toString())
        .setPeerId(PeerNames.id(peer).toString())
        .setTerm(term)
        .build();
  }
}
