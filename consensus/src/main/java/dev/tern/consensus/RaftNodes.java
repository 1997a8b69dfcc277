package dev.tern.consensus;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.option.RaftOptions;
import dev.tern.consensus.net.LinkRpcFactory;
import dev.tern.consensus.net.PeerNames;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;

/** How JRaft is set up. */
final class RaftNodes {
  private static final int SNAPSHOT_PIECE_BYTES = 128 << 10;

  /** JRaft reads these once, so call this before anything uses it, the data folder included. */
  static void setProperties() {
    // JRaft sizes its pools for hundreds of groups on the whole machine; Tern has one.
    System.setProperty("jraft.available_processors", "2");
    // It reads a piece of a snapshot into a buffer that grows by this much, copying it each time.
    System.setProperty("jraft.byte_buf.size", Integer.toString(SNAPSHOT_PIECE_BYTES));
  }

  private RaftNodes() {}

  /**
   * Loading JRaft's node takes over SIGUSR2, with no way to opt out. The JVM samples threads with
   * that signal, so a flight recording would miss samples, and JRaft would write files instead. By
   * reflection, because naming {@code sun.misc} is a warning that cannot be suppressed.
   */
  private static void loadKeepingSignal() {
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      Method handle = signal.getMethod("handle", signal, handler);
      Object usr2 = signal.getConstructor(String.class).newInstance("USR2");
      Object original = handle.invoke(null, usr2, handler.getField("SIG_IGN").get(null));
      Class.forName(NodeImpl.class.getName());
      handle.invoke(null, usr2, original);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load JRaft", e);
    }
  }

  /**
   * Heartbeats keep their pace. A candidate's time for collecting votes can only be stretched
   * through its random part.
   */
  static void setTimeouts(NodeImpl node, Settings settings, int millis, boolean congested) {
    ((LinkRpcFactory.Options) node.getOptions()).setCongested(congested);
    int configured = settings.electionTimeoutMillis();
    node.getOptions().setElectionTimeoutMs(millis);
    node.getRaftOptions().setMaxElectionDelayMs(configured / 2 + 3 * (millis - configured));
  }

  /**
   * Makes a follower act as if its leader had been silent for a whole timeout. It then asks for
   * pre-votes, and grants them, so a leader that a majority still hears keeps its post. JRaft has
   * no call for this, and a shorter timeout would also cut its votes short.
   */
  static void forgetLeaderWasHeard(NodeImpl node) {
    try {
      Field heardAtMillis = NodeImpl.class.getDeclaredField("lastLeaderTimestamp");
      heardAtMillis.setAccessible(true);
      heardAtMillis.setLong(node, Long.MIN_VALUE / 2);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft keeps its leader's lease elsewhere", e);
    }
  }

  static synchronized NodeImpl create(String name) {
    loadKeepingSignal();
    return new NodeImpl("tern", PeerNames.id(name));
  }

  /**
   * Starts the node's threads.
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
    raft.setMaxByteCountPerRpc(SNAPSHOT_PIECE_BYTES);

    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    boolean started = node.init(options);
    // Only JRaft's own server looks nodes up, and the entry would bar a namesake in this process.
    NodeManager.getInstance().remove(node);
    return started;
  }
}
