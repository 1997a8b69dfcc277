package dev.tern.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.client.ApiAccess;
import dev.tern.load.Exchange.Attempt;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One lane's keep-alive connections to one input controller, each with one request at a time. */
final class NodeConnections {
  private static final int MAX_ANSWER_BYTES = 64 << 20;

  /** Longer than the API may take to give up on a change or a wait. */
  private static final long ANSWER_TIMEOUT_US = 15_000_000;

  private static final long STALE_US = 1_000_000;

  private final int node;
  private final URI address;
  private final String authorization;
  private final @Nullable SslContext tls;
  private final int limit;
  private final Bootstrap bootstrap;
  private final BiConsumer<PendingRequest, Attempt> onAnswer;
  private final Set<Connection> all = new HashSet<>();
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();

  NodeConnections(
      int node,
      ApiAccess target,
      EventLoop loop,
      int limit,
      BiConsumer<PendingRequest, Attempt> onAnswer) {
    this.node = node;
    this.limit = limit;
    this.onAnswer = onAnswer;
    address = target.api().get(node);
    authorization = "Bearer " + target.token();
    tls = address.getScheme().equals("https") ? trusting(target.ca()) : null;
    bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .remoteAddress(address.getHost(), port());
  }

  /** One thread stands for thousands of clients. The JDK's handshakes would hold it for seconds. */
  private static SslContext trusting(@Nullable String authority) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(authority == null ? null : new File(authority))
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot trust " + authority, e);
    }
  }

  private int port() {
    return address.getPort() != -1 ? address.getPort() : tls != null ? 443 : 80;
  }

  boolean hasRoom() {
    return !idle.isEmpty() || all.size() < limit;
  }

  /** Needs {@link #hasRoom}. Exactly one answer follows, and never before this returns. */
  void send(PendingRequest request, long nowUs) {
    Connection connection = idle.pollLast();
    if (connection == null) {
      connection = new Connection();
      all.add(connection);
    }
    connection.send(request, nowUs);
  }

  void closeOverdue(long nowUs) {
    closeSentBefore(nowUs - ANSWER_TIMEOUT_US);
  }

  void closeSentBefore(long timeUs) {
    List.copyOf(all).stream()
        .filter(connection -> connection.request != null && connection.sentUs < timeUs)
        .forEach(connection -> connection.fail("no answer in time"));
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Channel channel;
    private @Nullable PendingRequest request;
    private long sentUs;

    void send(PendingRequest next, long nowUs) {
      request = next;
      sentUs = nowUs;
      if (channel != null) {
        write(channel, next);
        return;
      }
      var connecting = bootstrap.clone().handler(new Pipeline(this)).connect();
      Channel opened = connecting.channel();
      channel = opened;
      connecting.addListener(
          done -> {
            if (done.isSuccess()) {
              write(opened, next);
            } else {
              bootstrap.config().group().execute(() -> fail(done.cause().toString()));
            }
          });
    }

    private void write(Channel to, PendingRequest next) {
      ByteBuf body = ByteBufUtil.writeUtf8(to.alloc(), next.body == null ? "" : next.body);
      var method = next.body == null ? HttpMethod.GET : HttpMethod.POST;
      var message =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1, method, address.getRawPath() + next.path, body);
      message
          .headers()
          .add(HttpHeaderNames.HOST, address.getAuthority())
          .add(HttpHeaderNames.AUTHORIZATION, authorization);
      if (next.key != null) {
        message
            .headers()
            .add("idempotency-key", next.key)
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
            .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
      }
      to.writeAndFlush(message, to.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      long nowUs = WallClock.micros();
      PendingRequest answered = request;
      if (answered == null || response.decoderResult().isFailure()) {
        fail("an answer that is not valid HTTP, or was not asked for");
        return;
      }
      request = null;
      if (HttpUtil.isKeepAlive(response)) {
        idle.add(this);
      } else {
        context.close();
      }
      String text = response.content().toString(UTF_8);
      onAnswer.accept(answered, new Attempt(node, sentUs, nowUs, response.status().code(), text));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.executor().execute(() -> fail(cause.toString()));
    }

    void fail(String reason) {
      PendingRequest unanswered = request;
      request = null;
      all.remove(this);
      idle.remove(this);
      // With no file descriptor left, there is no socket, and the channel is never registered.
      if (channel != null && channel.isRegistered()) {
        channel.close();
      }
      if (unanswered != null) {
        // Its machine may be another by now, and each of these would fail one more request.
        List.copyOf(idle).stream()
            .filter(other -> WallClock.micros() - other.sentUs > STALE_US)
            .forEach(other -> other.fail(reason));
        onAnswer.accept(
            unanswered, new Attempt(node, sentUs, WallClock.micros(), Attempt.NO_ANSWER, reason));
      }
    }
  }

  private final class Pipeline extends ChannelInitializer<Channel> {
    private final Connection connection;

    Pipeline(Connection connection) {
      this.connection = connection;
    }

    @Override
    protected void initChannel(Channel channel) {
      if (tls != null) {
        channel.pipeline().addLast(tls.newHandler(channel.alloc(), address.getHost(), port()));
      }
      channel
          .pipeline()
          .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_ANSWER_BYTES), connection);
    }
  }
}
