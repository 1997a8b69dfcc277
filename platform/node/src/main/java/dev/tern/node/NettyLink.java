package dev.tern.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Link} on a Netty channel. With TLS it opens only after the handshake. */
final class NettyLink extends ByteToMessageDecoder implements Link {
  static final String TLS_FAILED = "TLS failed: ";

  private static final Logger LOG = LoggerFactory.getLogger(NettyLink.class);

  /** The least time after which the kernel gives up delaying an acknowledgement. */
  private static final long DELAYED_ACK_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

  private final Loop loop;
  private final @Nullable TlsWatch files;
  private final Framing framing;
  private final LinkHandler handler;

  /** Set while the link is open. */
  private @Nullable ChannelHandlerContext open;

  private @Nullable RevokedSubjects passed;
  private boolean ended;
  private long sentAt;

  NettyLink(Loop loop, @Nullable TlsWatch files, Framing framing, LinkHandler handler) {
    this.loop = loop;
    this.files = files;
    this.framing = framing;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      begin(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        begin(context);
      } else {
        Throwable cause = handshake.cause();
        ended(TLS_FAILED + Tls.outOfDate(cause).orElseGet(() -> describe(cause)));
      }
    }
  }

  private void begin(ChannelHandlerContext context) {
    if (!ended && open == null) {
      open = context;
      Fatal.guard(() -> handler.opened(this));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    try {
      int length;
      while (open != null && (length = framing.wholeFrame(in)) > 0) {
        handler.frame(in.readSlice(length));
      }
      if (open != null && in.isReadable()) {
        handler.receiving();
      }
    } catch (RuntimeException e) {
      LOG.warn("closing the link with {}: {}", context.channel().remoteAddress(), e.toString());
      LOG.debug("the frame failed here", e);
      close("bad frame: " + describe(e));
    } catch (Error e) {
      Fatal.stop(e);
    }
    if (ended) {
      in.skipBytes(in.readableBytes());
    }
  }

  /** Netty's own version asks for another read whenever nothing was passed down the pipeline. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // As a task, because Netty also raises this from inside a send.
    loop.execute(
        () -> {
          if (writable()) {
            handler.writable();
          }
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      Fatal.stop(cause);
    }
    ended(describe(cause));
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    ended("closed by the other end");
  }

  @Override
  public @Nullable Identity peer() {
    SslHandler tls = encryption();
    return tls == null ? null : Identity.of(tls.engine().getSession());
  }

  @Override
  public boolean peerRevoked() {
    SslHandler tls = encryption();
    RevokedSubjects revoked = files == null ? null : files.revoked();
    if (tls == null || revoked == null || revoked.equals(passed)) {
      return false;
    }
    try {
      passed = revoked.include(tls.engine().getSession().getPeerCertificates()[0]) ? null : revoked;
    } catch (SSLPeerUnverifiedException _) {
      passed = null;
    }
    return passed == null;
  }

  private @Nullable SslHandler encryption() {
    return open == null ? null : open.pipeline().get(SslHandler.class);
  }

  @Override
  public ByteBuf buffer(int expectedBytes) {
    return ByteBufAllocator.DEFAULT.directBuffer(expectedBytes);
  }

  @Override
  public void send(ByteBuf frames) {
    if (open == null) {
      frames.release();
    } else {
      if (framing == Framing.OPENFLOW) {
        keepAcksDelayed(open.channel());
      }
      open.writeAndFlush(frames, open.voidPromise());
    }
  }

  /**
   * After a pause, Linux acknowledges the next reply in a packet of its own, though the request
   * that follows could carry that. Links between controllers are left alone: their senders do not
   * wait for an answer, and would stall on a full congestion window.
   */
  private void keepAcksDelayed(Channel channel) {
    long now = loop.nanoTime();
    // A socket closes before the link is told, and then takes no option.
    if (now - sentAt > DELAYED_ACK_NANOS && channel.isOpen()) {
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
    }
    sentAt = now;
  }

  @Override
  public boolean writable() {
    return open != null && open.channel().isWritable();
  }

  @Override
  public void close(String reason) {
    ChannelHandlerContext context = open;
    ended(reason);
    if (context != null) {
      context.close();
    }
  }

  void ended(String reason) {
    open = null;
    if (!ended) {
      ended = true;
      loop.execute(() -> handler.closed(reason));
    }
  }

  static String describe(Throwable cause) {
    Throwable inner = cause.getCause();
    // With BoringSSL, a refused certificate comes wrapped in "General OpenSslEngine problem".
    boolean wrapped = cause instanceof DecoderException || inner instanceof CertificateException;
    Throwable shown = wrapped && inner != null ? inner : cause;
    String message = shown.getMessage();
    return message == null
        ? shown.getClass().getSimpleName()
        : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }
}
