package dev.tern.node;

import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Real threads, the real clock, and TCP through epoll. */
public final class NettyHost implements Host, AutoCloseable {
  private final @Nullable TlsWatch tls;
  private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();

  public NettyHost(ClusterFile cluster, String name) {
    this(Tls.of(cluster, name));
  }

  public NettyHost(@Nullable Tls files) {
    tls = files == null ? null : new TlsWatch(files);
  }

  private NettyHost(Optional<TlsWatch> shared) {
    tls = shared.orElse(null);
  }

  /** A host with the same certificate, whose loops are closed apart from this one's. */
  public NettyHost another() {
    return new NettyHost(Optional.ofNullable(tls));
  }

  public @Nullable Tls tls() {
    return tls == null ? null : tls.files;
  }

  /** Gives the settings for each new HTTP connection; or is null without TLS. */
  public @Nullable Supplier<SslContext> httpTls() {
    TlsWatch watch = tls;
    return watch == null ? null : () -> watch.contexts().http();
  }

  @Override
  public Loop newLoop(String name) {
    var loop = new NettyLoop(name, tls, InetAddress::getByName);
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
