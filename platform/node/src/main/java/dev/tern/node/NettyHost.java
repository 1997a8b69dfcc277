package dev.tern.node;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Real threads, the real clock, and TCP through epoll. */
public final class NettyHost implements Host, AutoCloseable {
  /** The TLS settings for each kind of link. */
  record Contexts(
      SslContext listening,
      SslContext toController,
      SslContext toSwitch,
      RevocationWatch revocations) {}

  private final @Nullable Tls tls;
  private final @Nullable Contexts contexts;
  private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();

  public NettyHost(ClusterFile cluster, String name) {
    this(Tls.of(cluster, name));
  }

  public NettyHost(@Nullable Tls tls) {
    this(
        tls,
        tls == null
            ? null
            : new Contexts(
                tls.server(ClientAuth.REQUIRE),
                tls.client(),
                tls.switchClient(),
                new RevocationWatch(tls.authority())));
  }

  private NettyHost(@Nullable Tls tls, @Nullable Contexts contexts) {
    this.tls = tls;
    this.contexts = contexts;
  }

  /** A host with the same certificate, whose loops are closed apart from this one's. */
  public NettyHost another() {
    return new NettyHost(tls, contexts);
  }

  public @Nullable Tls tls() {
    return tls;
  }

  @Override
  public Loop newLoop(String name) {
    var loop = new NettyLoop(name, contexts, InetAddress::getByName);
    loops.add(loop);
    return loop;
  }

  /** The name of a loop that has run no timer for 5 s. Any thread may ask. */
  public Optional<String> stuckLoop() {
    return stuckLoop(System.nanoTime());
  }

  Optional<String> stuckLoop(long nowNanos) {
    return loops.stream().filter(loop -> loop.stuck(nowNanos)).map(loop -> loop.name).findFirst();
  }

  /** Closes every link and listener, and waits for the threads to end. */
  @Override
  public void close() {
    loops.forEach(NettyLoop::stop);
  }
}
