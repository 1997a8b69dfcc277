package dev.tern.node;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Loop} on one Netty epoll thread. */
final class NettyLoop implements Loop {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** Of 64 KB at most. Netty's 16 would let one dump or large part hold its loop for 10 ms. */
  private static final int READS_PER_TURN = 2;

  private static final WriteBufferWaterMark QUEUE = new WriteBufferWaterMark(256 << 10, 1 << 20);

  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Finds a host's address, and may block. */
  interface Names {
    InetAddress find(String host) throws UnknownHostException;
  }

  final String name;
  private final EventLoop thread;
  private final Names names;

  /** Netty would look names up on the loop. Each name gets a thread, so none waits for another. */
  private final Executor lookups;

  /** The look-ups under way, which all dials of a name share. */
  private final Map<String, CompletableFuture<InetAddress>> sought = new ConcurrentHashMap<>();

  private final @Nullable TlsWatch tls;
  private volatile long pulseNanos = System.nanoTime();

  NettyLoop(String name, @Nullable TlsWatch tls, Names names) {
    this.name = name;
    this.tls = tls;
    this.names = names;
    this.lookups = Executors.newCachedThreadPool(new DefaultThreadFactory(name + "-names", true));
    this.thread =
        new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory(name), EpollIoHandler.newFactory())
            .next();
    thread.scheduleWithFixedDelay(() -> pulseNanos = System.nanoTime(), 1, 1, TimeUnit.SECONDS);
  }

  boolean stuck(long nowNanos) {
    return nowNanos - pulseNanos > STUCK_NANOS;
  }

  @Override
  public void execute(Runnable task) {
    try {
      thread.execute(() -> Fatal.guard(task));
    } catch (RejectedExecutionException e) {
      if (!thread.isShuttingDown()) {
        throw e;
      }
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public Handle schedule(long delayNanos, Runnable task) {
    if (thread.isShuttingDown()) {
      return () -> {};
    }
    var timer = thread.schedule(() -> Fatal.guard(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void connect(Endpoint remote, Framing framing, LinkHandler handler) {
    var link = new NettyLink(this, tls, framing, handler);
    if (remote.tls() && tls == null) {
      link.ended("it needs TLS, and the cluster file names no certificates");
      return;
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(remote.host());
    if (literal != null) {
      dial(remote, literal, framing, link);
    } else {
      var _ =
          lookUp(remote.host())
              .whenComplete(
                  (address, failure) ->
                      execute(
                          failure == null
                              ? () -> dial(remote, address, framing, link)
                              : () -> link.ended(NettyLink.describe(failure))));
    }
  }

  private CompletableFuture<InetAddress> lookUp(String host) {
    var found = new CompletableFuture<InetAddress>();
    CompletableFuture<InetAddress> underWay = sought.putIfAbsent(host, found);
    if (underWay != null) {
      return underWay;
    }
    lookups.execute(
        () -> {
          try {
            found.complete(names.find(host));
          } catch (UnknownHostException e) {
            found.completeExceptionally(e);
          } finally {
            sought.remove(host);
          }
        });
    return found;
  }

  private void dial(Endpoint remote, InetAddress address, Framing framing, NettyLink link) {
    ChannelFuture dial =
        new Bootstrap()
            .group(thread)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_PER_TURN))
            // A local port left in TIME_WAIT must not keep a restarted node from listening on it.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(pipeline(() -> dialingTls(remote, framing), () -> link))
            .connect(address, remote.port());
    dial.addListener(
        done -> {
          if (!done.isSuccess()) {
            link.ended(NettyLink.describe(done.cause()));
          }
        });
  }

  /**
   * A switch is dialed without its address, under which a session would be kept and offered again.
   * Open vSwitch hands out session tickets, and fails every handshake that brings one back.
   */
  private @Nullable SslHandler dialingTls(Endpoint remote, Framing framing) {
    if (!remote.tls() || tls == null) {
      return null;
    }
    return framing == Framing.TERN
        ? tls.contexts()
            .toController()
            .newHandler(ByteBufAllocator.DEFAULT, remote.host(), remote.port())
        : tls.contexts().toSwitch().newHandler(ByteBufAllocator.DEFAULT);
  }

  private @Nullable SslHandler listeningTls(Endpoint local) {
    return local.tls() && tls != null
        ? tls.contexts().listening().newHandler(ByteBufAllocator.DEFAULT)
        : null;
  }

  @Override
  public Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> handlers) {
    if (local.tls() && tls == null) {
      throw new IllegalStateException("no certificate to listen with on " + local);
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(thread)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new DescriptorShare(DescriptorShare.FOR_LINKS))
            .childHandler(
                pipeline(
                    () -> listeningTls(local),
                    () -> new NettyLink(this, tls, framing, handlers.get())))
            .bind(local.host(), local.port());
    bound.addListener(
        done -> {
          if (!done.isSuccess() && !done.isCancelled() && !thread.isShuttingDown()) {
            Fatal.stop(
                new IllegalStateException(
                    "cannot listen on " + local + ": " + done.cause().getMessage(), done.cause()));
          }
        });
    return () -> {
      bound.cancel(false);
      bound.channel().close();
    };
  }

  private static ChannelInitializer<Channel> pipeline(
      Supplier<@Nullable SslHandler> encryption, Supplier<NettyLink> links) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(QUEUE);
        SslHandler encrypting = encryption.get();
        if (encrypting != null) {
          channel.pipeline().addLast(encrypting);
        }
        channel.pipeline().addLast(links.get());
      }
    };
  }

  void stop() {
    thread.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
