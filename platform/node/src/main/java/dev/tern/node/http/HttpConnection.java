package dev.tern.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, owned by its channel's thread. Requests are handled one at a time: while
 * one awaits its answer, or the client does not read its answers, the rest of the last read is held
 * and reading stops.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Gauge OPEN =
      Gauge.builder().name("tern_http_connections").help("Open HTTP connections.").register();
  private static final Counter RESPONSES =
      Counter.builder()
          .name("tern_http_responses_total")
          .help("HTTP responses, by status code.")
          .labelNames("code")
          .withoutExemplars()
          .register();
  private static final Map<Integer, CounterDataPoint> BY_STATUS = new ConcurrentHashMap<>();
  private static final byte[] EMPTY = {};

  /** More pipelined requests close their connection. One read could otherwise hold thousands. */
  private static final int MOST_PIPELINED = 128;

  /**
   * Nothing tells how old the bytes are that came while reading was stopped. Once its stops add up
   * to this, the connection ends with the requests that it holds.
   */
  private static final long LONGEST_STOP_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long SHORTEST_STOP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A body up to this size is not screened. */
  private static final int SHORT_BODY_BYTES = RequestMemory.FREE_BYTES;

  private static final Response ENCODED =
      Response.problem(415, "Content-Encoding is not supported; send the body as it is")
          .withHeader("Accept-Encoding", "identity");

  private final EpollSocketChannel channel;
  private final RequestDecoder decoder;
  private final HttpLimits limits;
  private final ConnectionSlots connections;
  private final RequestMemory room;
  private final RequestHandler handler;
  private final ArrayDeque<HttpObject> held = new ArrayDeque<>(2);

  /** Counts all but bodies and answers: heads, and whatever is held or half decoded. */
  private final RequestMemory.Lease heads;

  /** The memory of the current request's head. */
  private long headBytes;

  /** Who made the last request. */
  private int lastCaller = RequestMemory.UNKNOWN;

  /** Null if the server has no room for it. It then gets one answer. */
  private ConnectionSlots.@Nullable Slot slot;

  private @Nullable Future<?> idleTimer;
  private long activeNanos = System.nanoTime();

  /** How long requests have been served with another always waiting behind. */
  private long servingNanos;

  /** When the oldest request of the last read reached this machine. */
  private long reachedNanos;

  private long stoppedNanos;

  /** The request that has no answer yet. While null, what is left of a refused body is dropped. */
  private @Nullable Request current;

  private byte[] body = EMPTY;
  private int bodyLength;
  private boolean keepAlive;
  private boolean knowsChunks;
  private boolean answered;

  /** How many requests begin among the held messages. */
  private int pipelined;

  private boolean screened;

  /** The handler has the current request, to screen it or to answer it. */
  private boolean paused;

  /** The handler owes the current request an answer, and holds its memory until then. */
  private boolean dispatched;

  /** The lease of a long answer that has not left yet. */
  private RequestMemory.@Nullable Lease sending;

  /** The client is sending a body, and may not read until it has sent all of it. */
  private boolean midBody;

  /** The write of the answer after which the connection closes. */
  private @Nullable ChannelFuture lastAnswer;

  private boolean closing;
  private boolean draining;

  HttpConnection(
      EpollSocketChannel channel,
      RequestDecoder decoder,
      HttpLimits limits,
      ConnectionSlots connections,
      RequestMemory room,
      RequestHandler handler) {
    this.channel = channel;
    this.limits = limits;
    this.connections = connections;
    this.room = room;
    this.handler = handler;
    this.decoder = decoder;
    heads = room.lease(_ -> onOwnThread(channel::close));
    heads.idle(true);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    OPEN.inc();
    slot = connections.take(channel::close);
    long idleNanos = slot != null ? limits.idle().toNanos() : TimeUnit.SECONDS.toNanos(1);
    idleTimer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> closeIfIdle(idleNanos), idleNanos, idleNanos / 4, TimeUnit.NANOSECONDS);
  }

  private void closeIfIdle(long idleNanos) {
    if (!paused && System.nanoTime() - activeNanos >= idleNanos) {
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    OPEN.dec();
    closing = true;
    if (slot != null) {
      slot.release();
    }
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
    dropHeld();
    heads.end();
    if (current != null && !dispatched) {
      current.lease().end();
    }
    forgetRequest(false);
  }

  private void dropHeld() {
    held.forEach(ReferenceCountUtil::release);
    held.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closing) {
      ReferenceCountUtil.release(message);
    } else if (message instanceof HttpRequest && ++pipelined >= MOST_PIPELINED) {
      ReferenceCountUtil.release(message);
      closing = true;
      channel.close();
    } else {
      if (message instanceof HttpRequest && pipelined == 1) {
        reachedNanos = System.nanoTime();
      }
      held.add((HttpObject) message);
      drain();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    countHeads();
  }

  /** Ends the connection if its caller has no room for them, with an answer if it can take one. */
  private void countHeads() {
    if (closing || headsFit()) {
      return;
    }
    if (!dispatched && sending == null && lastAnswer == null) {
      refuseAndClose(RequestMemory.FULL);
      drain();
    }
    if (!headsFit()) {
      closing = true;
      dropHeld();
      channel.close();
    }
  }

  private boolean headsFit() {
    long bytes = headBytes + decoder.holds();
    for (HttpObject message : held) {
      bytes += RequestDecoder.weigh(message);
    }
    return heads.tryHoldFor(current == null ? lastCaller : current.lease().caller(), bytes);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    drain();
  }

  private void resume() {
    drain();
    if (held.isEmpty()) {
      countHeads();
    }
  }

  private void drain() {
    if (draining) {
      return;
    }
    draining = true;
    try {
      while (!held.isEmpty() && !paused && !closing && channel.isWritable()) {
        HttpObject next = held.remove();
        pipelined -= next instanceof HttpRequest ? 1 : 0;
        try {
          take(next);
        } finally {
          ReferenceCountUtil.release(next);
        }
      }
    } finally {
      draining = false;
    }
    channel.config().setAutoRead(held.isEmpty());
  }

  private void take(HttpObject message) {
    midBody = message.decoderResult().isSuccess() && !(message instanceof LastHttpContent);
    if (lastAnswer != null) {
      if (!midBody) {
        // More requests may lie unread behind the body. The stream must end before their reset.
        lastAnswer.addListener(_ -> channel.shutdownOutput());
      }
      closeAfterBody(lastAnswer);
      return;
    }
    if (message.decoderResult().isFailure()) {
      refuseAndClose(
          switch (message.decoderResult().cause()) {
            case TooLongHttpLineException _ -> tooLong(414, "request line", limits.headBytes());
            case TooLongHttpHeaderException _ ->
                Response.problem(
                    431,
                    "the header block is over the limit of %d bytes or %d headers"
                        .formatted(limits.headBytes(), RequestDecoder.MOST_HEADERS));
            default -> Response.problem(400, "this is not a well-formed HTTP request");
          });
      return;
    }
    if (message instanceof HttpRequest request) {
      begin(request);
    }
    if (message instanceof HttpContent piece && current != null) {
      append(current, piece);
    }
  }

  private void begin(HttpRequest request) {
    long restedNanos = System.nanoTime() - activeNanos;
    activeNanos += restedNanos;
    knowsChunks = request.protocolVersion().isKeepAliveDefault();
    keepAlive = knowsChunks && HttpUtil.isKeepAlive(request);
    long sinceArrival = UnreadTime.nanos(channel, !answered, restedNanos, activeNanos);
    long heldNanos = activeNanos - reachedNanos;
    reachedNanos = activeNanos - Math.max(sinceArrival, heldNanos);
    stoppedNanos += pipelined == 0 && heldNanos > SHORTEST_STOP_NANOS ? heldNanos : 0;
    keepAlive &= slot != null;
    keepAlive &= stoppedNanos < Math.min(LONGEST_STOP_NANOS, limits.idle().toNanos());
    if (slot == null && !AdminRoutes.PATHS.contains(request.uri())) {
      refuseAndClose(
          Response.problem(503, "this node has its limit of " + limits.connections() + " clients"));
      return;
    }
    Request parsed;
    try {
      parsed = parse(request, unreadNanos(sinceArrival, restedNanos));
    } catch (IllegalArgumentException e) {
      refuseAndClose(Response.problem(400, String.valueOf(e.getMessage())));
      return;
    }
    long length = HttpUtil.getContentLength(request, 0L);
    boolean awaitsContinue = HttpUtil.is100ContinueExpected(request);
    current = parsed;
    headBytes = RequestDecoder.weigh(request);
    screened = false;
    if (isEncoded(request)) {
      admit(ENCODED, length, awaitsContinue);
    } else if (length <= SHORT_BODY_BYTES) {
      admit(null, length, awaitsContinue);
    } else {
      screen(parsed, length, awaitsContinue);
    }
  }

  /** Time behind the client's own earlier requests does not count: the server was not late. */
  private long unreadNanos(long sinceArrival, long restedNanos) {
    if (sinceArrival <= restedNanos) {
      servingNanos = 0;
    }
    return Math.max(Math.min(sinceArrival, restedNanos), sinceArrival - servingNanos);
  }

  /** Throws {@link IllegalArgumentException} with a message for the client. */
  private Request parse(HttpRequest request, long unreadNanos) {
    Target target = Target.of(request.uri());
    return new Request(
        request.method().name(),
        target.path(),
        target.query(),
        request.headers(),
        Conditions.of(request.headers()),
        new AtomicReference<>(EMPTY),
        room.lease(lease -> onOwnThread(() -> evict(lease))),
        activeNanos,
        unreadNanos,
        reachedNanos,
        channel.eventLoop(),
        new CompletableFuture<>());
  }

  private static boolean isEncoded(HttpRequest request) {
    return request.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
        && request.headers().getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
            .anyMatch(coding -> !coding.isBlank() && !coding.equalsIgnoreCase("identity"));
  }

  private void screen(Request request, long length, boolean awaitsContinue) {
    screened = true;
    paused = true;
    handler
        .screen(request)
        .exceptionally(failure -> Optional.of(failed(failure)))
        .thenAcceptAsync(
            refusal -> {
              if (!closing && isCurrent(request.lease())) {
                paused = false;
                admit(refusal.orElse(null), length, awaitsContinue);
                resume();
              }
            },
            channel.eventLoop());
  }

  /** Makes room for a body of this length, unless it is refused. Returns whether it did. */
  private boolean admit(@Nullable Response screening, long length, boolean awaitsContinue) {
    Response refusal = screening != null ? screening : makeRoom(length);
    if (refusal != null) {
      keepAlive &= !awaitsContinue;
      midBody &= !awaitsContinue;
      finish(refusal);
    } else if (awaitsContinue) {
      channel.writeAndFlush(ResponseBytes.proceed());
    }
    return refusal == null;
  }

  private void append(Request request, HttpContent piece) {
    int length = piece.content().readableBytes();
    if (!screened && bodyLength + length > SHORT_BODY_BYTES) {
      // Only the screening tells whose room a chunked body takes.
      held.addFirst(piece.retain());
      screen(request, bodyLength, false);
      return;
    }
    if (!admit(null, (long) bodyLength + length, false)) {
      return;
    }
    piece.content().readBytes(body, bodyLength, length);
    bodyLength += length;
    if (piece instanceof LastHttpContent) {
      dispatch(request);
    }
  }

  /** Grows the body to hold this many bytes, or says why not. */
  private @Nullable Response makeRoom(long bytes) {
    if (bytes <= body.length) {
      return null;
    }
    if (bytes > limits.bodyBytes()) {
      return tooLong(413, "body", limits.bodyBytes());
    }
    int capacity =
        Math.clamp(2L * body.length, (int) bytes, screened ? limits.bodyBytes() : SHORT_BODY_BYTES);
    if (capacity > SHORT_BODY_BYTES && current != null) {
      if (!current.lease().tryHold(capacity)) {
        return RequestMemory.FULL;
      }
      current.lease().idle(true);
    }
    body = Arrays.copyOf(body, capacity);
    return null;
  }

  private void forgetRequest(boolean withAnswer) {
    if (current != null) {
      lastCaller = current.lease().caller();
      current.over().complete(withAnswer);
    }
    headBytes = 0;
    dispatched = false;
    bodyLength = 0;
    body = EMPTY;
    current = null;
    paused = false;
  }

  private void dispatch(Request request) {
    paused = true;
    dispatched = true;
    request.lease().idle(false);
    request.content().set(body.length == bodyLength ? body : Arrays.copyOf(body, bodyLength));
    body = EMPTY;
    try {
      handler.handle(request, response -> answer(request, response));
    } catch (RuntimeException e) {
      answer(request, failed(e));
    }
    if (slot != null && isCurrent(request.lease())) {
      slot.serves(request.lease().caller(), false);
    }
  }

  private static Response failed(Throwable cause) {
    LOG.error("a request failed", cause);
    return Response.problem(500, "an internal error; see this controller's log");
  }

  /** The answer is counted on the thread that made it, before that can make another. */
  private void answer(Request request, Response given) {
    Response response = request.reads() ? request.conditions().applyTo(given) : given;
    request.lease().idle(false);
    request.lease().hold(response.body().length);
    if (channel.eventLoop().inEventLoop()) {
      deliver(request, response);
    } else {
      onOwnThread(() -> deliver(request, response));
    }
  }

  private void deliver(Request request, Response response) {
    Response.Source source = response.source();
    if (isCurrent(request.lease()) && source != null && !request.method().equals("HEAD")) {
      count(response);
      closing = true;
      request.lease().end();
      new Download(channel, knowsChunks, limits.idle())
          .start(response, source, () -> request.over().complete(true));
    } else if (isCurrent(request.lease())) {
      finish(response);
      resume();
    } else if (!isSending(request.lease())) {
      request.lease().end();
    }
  }

  /** The room has been given to another caller. */
  private void evict(RequestMemory.Lease lease) {
    if (isCurrent(lease) && !dispatched) {
      finish(RequestMemory.FULL);
      drain();
    } else if (isCurrent(lease) || isSending(lease)) {
      channel.close();
    }
  }

  private boolean isCurrent(RequestMemory.Lease lease) {
    return current != null && current.lease().equals(lease);
  }

  private boolean isSending(RequestMemory.Lease lease) {
    return lease.equals(sending);
  }

  private void onOwnThread(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("a request ended after the server had closed");
    }
  }

  private void refuseAndClose(Response refusal) {
    keepAlive = false;
    finish(refusal);
  }

  private void finish(Response response) {
    Request request = current;
    boolean head = request != null && request.method().equals("HEAD");
    forgetRequest(true);
    answered = true;
    ByteBuf message = ResponseBytes.of(channel.alloc(), response, !head, !keepAlive);
    count(response);
    long nowNanos = System.nanoTime();
    servingNanos += nowNanos - activeNanos;
    activeNanos = nowNanos;
    // Writing may make the channel writable again, which must not begin the next request yet.
    paused = true;
    ChannelFuture written = channel.writeAndFlush(message);
    paused = false;
    if (request != null) {
      holdUntil(written, request.lease());
      if (slot != null) {
        slot.serves(request.lease().caller(), true);
      }
    }
    if (!keepAlive) {
      lastAnswer = written;
      closeAfterBody(written);
    }
  }

  private static void count(Response response) {
    BY_STATUS
        .computeIfAbsent(response.status(), code -> RESPONSES.labelValues(code.toString()))
        .inc();
  }

  private void holdUntil(ChannelFuture written, RequestMemory.Lease lease) {
    if (written.isDone()) {
      lease.end();
      return;
    }
    sending = lease;
    lease.idle(true);
    written.addListener(
        _ -> {
          sending = isSending(lease) ? null : sending;
          lease.end();
        });
  }

  /** Closing on unread bytes would reset the connection, and the client would miss the answer. */
  private void closeAfterBody(ChannelFuture answer) {
    if (!midBody) {
      closing = true;
      answer.addListener(ChannelFutureListener.CLOSE);
    }
  }

  private static Response tooLong(int status, String what, int limit) {
    return Response.problem(status, "the " + what + " is over the limit of " + limit + " bytes");
  }
}
