package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.option.RaftOptions;
import dev.tern.consensus.net.PeerNames;
import java.util.List;

/** How JRaft is set up. */
public final class RaftNodes {
  /** A tick is the period of heartbeats, and of every check for lateness. */
  public static final int TICKS_PER_ELECTION_TIMEOUT = 4;

  static final String GROUP = "tern";

  private static final int SNAPSHOT_PIECE_BYTES = 128 << 10;

  /** JRaft reads these once, so call this before anything uses it, the data folder included. */
  public static void setProperties() {
    // JRaft sizes its pools for hundreds of groups on the whole machine; Tern has one.
    System.setProperty("jraft.available_processors", "2");
    // It reads a piece of a snapshot into a buffer that grows by this much, copying it each time.
    System.setProperty("jraft.byte_buf.size", Integer.toString(SNAPSHOT_PIECE_BYTES));
  }

  private RaftNodes() {}

  /**
   * Call at each tick. Heartbeats keep their pace. A candidate's time for collecting votes can only
   * be stretched through its random part.
   */
  public static void setTimeouts(NodeImpl node, int configured, int millis, boolean congested) {
    var options = (LinkRpcFactory.Options) node.getOptions();
    options.ticked(configured * 1_000_000L / TICKS_PER_ELECTION_TIMEOUT);
    options.setCongested(congested);
    options.setElectionTimeoutMs(millis);
    node.getRaftOptions().setMaxElectionDelayMs(configured / 2 + 3 * (millis - configured));
  }

  public static synchronized NodeImpl create(String name) {
    JRaftInternals.loadKeepingSignal();
    return new NodeImpl(GROUP, PeerNames.id(name));
  }

  /**
   * Starts the node's threads.
   *
   * @param founders the voters for as long as the log is empty
   */
  public static synchronized boolean start(
      NodeImpl node,
      int electionTimeoutMillis,
      List<String> founders,
      JRaftServiceFactory storage,
      StateMachineAdapter applier,
      LinkRpcFactory.Outbox outbox,
      ElectionTimer electionTimer,
      VoteTimer voteTimer) {
    var options = new LinkRpcFactory.Options(outbox);
    options.setInitialConf(PeerNames.configuration(founders));
    options.setServiceFactory(storage);
    options.setSnapshotUri("given by the storage");
    options.setSnapshotIntervalSecs(0);
    options.setFsm(applier);
    options.setElectionTimeoutMs(electionTimeoutMillis);

    options.setCatchupMargin(50);
    options.setTimerPoolSize(1);
    options.setRpcProcessorThreadPoolSize(3);

    RaftOptions raft = options.getRaftOptions();
    raft.setSyncMeta(true);
    raft.setMaxElectionDelayMs(electionTimeoutMillis / 2);
    raft.setElectionHeartbeatFactor(TICKS_PER_ELECTION_TIMEOUT);
    raft.setMaxLogsInMemoryBytes(256L << 20);
    // A follower that catches up is fed from the loop, so keep each burst short.
    raft.setMaxEntriesSize(128);
    raft.setMaxReplicatorInflightMsgs(8);
    raft.setMaxByteCountPerRpc(SNAPSHOT_PIECE_BYTES);

    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    boolean started =
        ScopedValue.where(RaftTimers.FOR_ELECTIONS, electionTimer)
            .where(RaftTimers.FOR_VOTES, voteTimer)
            .call(() -> node.init(options));
    // Only JRaft's own server looks nodes up, and the entry would bar a namesake in this process.
    NodeManager.getInstance().remove(node);
    return started;
  }
}
