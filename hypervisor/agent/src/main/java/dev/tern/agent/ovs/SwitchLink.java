package dev.tern.agent.ovs;

import dev.tern.openflow.Messages;
import dev.tern.openflow.OpenFlowException;
import dev.tern.openflow.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An OpenFlow connection to the local bridge, for one thread. It answers probes by itself. */
public final class SwitchLink implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchLink.class);

  private static final int MOST_UNSENT = 16 << 20;

  private final SocketChannel channel;
  private final Selector selector;
  private final SelectionKey key;
  private final ByteBuffer in = ByteBuffer.allocate(Reply.MOST_BYTES).flip();
  private final ByteBuf unsent = Unpooled.buffer();

  SwitchLink(Path socket) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
    selector = Selector.open();
    key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    Messages.hello(unsent);
  }

  /** Takes the messages to send. They go out with the next {@link #flush} or {@link #receive}. */
  public ByteBuf out() {
    return unsent;
  }

  /** Sends as much as the switch takes just now. It fails if that has long taken nothing. */
  public void flush() throws IOException {
    if (unsent.readableBytes() > MOST_UNSENT) {
      throw new IOException("it does not read what it is sent");
    }
    if (unsent.isReadable()) {
      unsent.skipBytes(channel.write(unsent.nioBuffer())).discardReadBytes();
      key.interestOps(SelectionKey.OP_READ | (unsent.isReadable() ? SelectionKey.OP_WRITE : 0));
    }
  }

  /** The next message, or null if none has come in so long, or by a {@link #wake}. */
  public @Nullable Reply receive(long millis) throws IOException {
    flush();
    try {
      return next(millis);
    } catch (OpenFlowException e) {
      LOG.warn("the switch cannot be understood, so it is dialled again: {}", e.getMessage());
      throw new IOException(e.getMessage(), e);
    }
  }

  private @Nullable Reply next(long millis) throws IOException {
    if (wholeFrame() == 0) {
      if (millis > 0) {
        selector.select(_ -> {}, millis);
      }
      try {
        if (channel.read(in.compact()) < 0) {
          throw new EOFException("it hung up");
        }
      } finally {
        in.flip();
      }
    }
    int length = wholeFrame();
    if (length == 0) {
      return null;
    }
    Reply reply = Reply.read(Unpooled.wrappedBuffer(in.array(), in.position(), length));
    in.position(in.position() + length);
    if (reply instanceof Reply.EchoRequest probe) {
      Messages.echoReply(unsent, probe);
    }
    return reply;
  }

  private int wholeFrame() {
    return !in.hasRemaining() ? 0 : Reply.length(Unpooled.wrappedBuffer(in));
  }

  /** Ends the present wait, or else the next. Any thread may call this. */
  public void wake() {
    selector.wakeup();
  }

  @Override
  public void close() throws IOException {
    try (selector) {
      channel.close();
    }
  }
}
