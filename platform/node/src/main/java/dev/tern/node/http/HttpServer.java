package dev.tern.node.http;

import dev.tern.node.DescriptorShare;
import dev.tern.node.Endpoint;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP/1.1 server with keep-alive, on threads of its own and within {@link HttpLimits}.
 *
 * <p>One thread only accepts. A loop takes 16 connections a turn, and under a flood a serving
 * loop's turn is so long that new clients would wait for seconds in the kernel, unseen.
 */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

  private final List<EventLoopGroup> threads;
  private final int port;

  private HttpServer(List<EventLoopGroup> threads, int port) {
    this.threads = threads;
    this.port = port;
  }

  /**
   * Listens until closed.
   *
   * @param tls gives each connection's TLS context; or null for plain HTTP
   * @throws IllegalStateException if the address cannot be bound
   */
  public static HttpServer start(
      Endpoint local,
      @Nullable Supplier<SslContext> tls,
      HttpLimits limits,
      RequestHandler handler) {
    EventLoopGroup accepting = loops("http-accept", 1);
    EventLoopGroup serving = loops("http", limits.threads());
    var threads = List.of(accepting, serving);
    var connections = new ConnectionSlots(slots(local, limits.connections()));
    var room = new RequestMemory(limits.roomBytes());
    var bound =
        new ServerBootstrap()
            .group(accepting, serving)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new DescriptorShare(DescriptorShare.FOR_HTTP))
            // What a client has not read stays here, where it is counted, and not in the kernel.
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 64L << 10)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(RequestMemory.FREE_BYTES, RequestMemory.FREE_BYTES))
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2 << 10, 2 * RequestMemory.FREE_BYTES))
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.get().newHandler(channel.alloc()));
                    }
                    var decoder = new RequestDecoder(limits.headBytes());
                    channel
                        .pipeline()
                        .addLast(
                            decoder,
                            new HttpConnection(
                                channel, decoder, limits, connections, room, handler));
                  }
                })
            .bind(local.host(), local.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      threads.forEach(group -> group.shutdownGracefully(0, 0, TimeUnit.SECONDS));
      throw new IllegalStateException(
          "cannot listen on " + local + ": " + bound.cause().getMessage(), bound.cause());
    }
    return new HttpServer(threads, ((InetSocketAddress) bound.channel().localAddress()).getPort());
  }

  /** A connection that is being refused or displaced needs a descriptor too. */
  private static int slots(Endpoint local, int wanted) {
    int most = DescriptorShare.FOR_HTTP - Math.min(DescriptorShare.FOR_HTTP / 8, 1024);
    if (most < wanted) {
      LOG.warn(
          "{} takes {} connections, not {}, since this process is limited to {} open files",
          local,
          most,
          wanted,
          DescriptorShare.LIMIT);
    }
    return Math.min(most, wanted);
  }

  private static EventLoopGroup loops(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name), EpollIoHandler.newFactory());
  }

  public int port() {
    return port;
  }

  @Override
  public void close() {
    threads.forEach(
        group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly());
  }
}
