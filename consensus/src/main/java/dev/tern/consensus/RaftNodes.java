package dev.tern.consensus;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.option.RaftOptions;
import dev.tern.consensus.net.LinkRpcFactory;
import dev.tern.consensus.net.PeerNames;
import java.util.List;

/** How JRaft is set up. */
final class RaftNodes {
  static {
    // JRaft sizes its pools for hundreds of groups on the whole machine; Tern has one.
    System.setProperty("jraft.available_processors", "2");
  }

  private RaftNodes() {}

  /**
   * Heartbeats keep their pace. A candidate's time for collecting votes can only be stretched
   * through its random part.
   */
  static void setElectionTimeout(NodeImpl node, Settings settings, int millis) {
    int configured = settings.electionTimeoutMillis();
    node.getOptions().setElectionTimeoutMs(millis);
    node.getRaftOptions().setMaxElectionDelayMs(configured / 2 + 3 * (millis - configured));
  }

  static NodeImpl create(String name) {
    return new NodeImpl("tern", PeerNames.id(name));
  }

  /**
   * Loads the snapshot and starts the node's threads.
   *
   * @param founders the voters for as long as the log is empty
   */
  static synchronized boolean start(
      NodeImpl node,
      Settings settings,
      List<String> founders,
      JRaftServiceFactory storage,
      StateMachineAdapter applier,
      LinkRpcFactory.Outbox outbox) {
    var options = new LinkRpcFactory.Options(outbox);
    options.setInitialConf(PeerNames.configuration(founders));
    options.setServiceFactory(storage);
    options.setSnapshotUri("given by the storage");
    options.setSnapshotIntervalSecs(0);
    options.setFsm(applier);
    options.setElectionTimeoutMs(settings.electionTimeoutMillis());

    options.setCatchupMargin(50);
    options.setTimerPoolSize(1);
    options.setRpcProcessorThreadPoolSize(3);

    RaftOptions raft = options.getRaftOptions();
    raft.setSyncMeta(true);
    raft.setMaxElectionDelayMs(settings.electionTimeoutMillis() / 2);
    raft.setElectionHeartbeatFactor(RaftMember.TICKS_PER_ELECTION_TIMEOUT);
    raft.setMaxLogsInMemoryBytes(256L << 20);
    // A follower that catches up is fed from the loop, so keep each burst short.
    raft.setMaxEntriesSize(128);
    raft.setMaxReplicatorInflightMsgs(8);

    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    boolean started = node.init(options);
    // Only JRaft's own server looks nodes up, and the entry would bar a namesake in this process.
    NodeManager.getInstance().remove(node);
    return started;
  }
}
