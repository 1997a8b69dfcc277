package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes JRaft send its requests to the {@link Outbox} in its node's options. JRaft finds this class
 * as a service, and prefers it to its own transport by the priority.
 */
@SPI(priority = 1)
public final class LinkRpcFactory implements RaftRpcFactory {
  /** Where one node's requests go. Called from any thread, often with JRaft's locks held. */
  public interface Outbox {

    void send(String peer, Message request, long timeoutMillis, InvokeCallback callback);
  }

  /** A node's options, with its outbox. */
  public static final class Options extends NodeOptions {
    private final Outbox outbox;
    private volatile boolean congested;
    private volatile long nextTickNanos = Long.MAX_VALUE;
    private volatile int lateMillis;

    public Options(Outbox outbox) {
      this.outbox = outbox;
    }

    /** The loop has ticked, and should again in this time. */
    void ticked(long tickNanos) {
      lateMillis = overdueMillis();
      nextTickNanos = System.nanoTime() + tickNanos;
    }

    private int overdueMillis() {
      long due = nextTickNanos;
      return due == Long.MAX_VALUE
          ? 0
          : Math.clamp((System.nanoTime() - due) / 1_000_000, 0, 60_000);
    }

    /**
     * JRaft's timer has a thread of its own. The time for which the loop has not listened is no
     * silence of the leader's, and still counts in the tick after, while the loop reads what came.
     */
    @Override
    public int getElectionTimeoutMs() {
      return super.getElectionTimeoutMs() + overdueMillis() + lateMillis;
    }

    /** See {@link Peers#congested}. */
    public void setCongested(boolean congested) {
      this.congested = congested;
    }

    /**
     * How long a leader goes on without a majority's answers. Failover does not wait for this, and
     * no read relies on it, while a short lease deposes leaders on a busy machine.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
      return 15 * getElectionTimeoutMs() + (congested ? PeerLink.CONGESTED_EXTRA_MILLIS : 0);
    }
  }

  @Override
  public void registerProtobufSerializer(String className, Object... args) {}

  @Override
  public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("requests arrive through Peers");
  }

  private static final class Client implements RpcClient {
    /** A late answer is still worth having, and a dead peer's link closes by itself. */
    private static final long LEAST_TIMEOUT_MILLIS = 5000;

    private volatile @Nullable Outbox outbox;

    @Override
    public boolean init(RpcOptions options) {
      outbox = ((Options) options).outbox;
      return true;
    }

    /** Links are kept up regardless, and a request without one fails at once. */
    @Override
    public boolean checkConnection(Endpoint peer) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
      return true;
    }

    /** JRaft would call this only to ping a peer that it takes to be unconnected. */
    @Override
    public Object invokeSync(Endpoint peer, Object request, InvokeContext context, long millis) {
      throw new UnsupportedOperationException("no call may block");
    }

    @Override
    public void invokeAsync(
        Endpoint peer, Object request, InvokeContext context, InvokeCallback done, long millis) {
      Objects.requireNonNull(outbox)
          .send(
              PeerNames.name(peer),
              (Message) request,
              Math.max(millis, LEAST_TIMEOUT_MILLIS),
              done);
    }

    @Override
    public void closeConnection(Endpoint peer) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
  }
}
