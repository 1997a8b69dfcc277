package dev.tern.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a {@link Response.Source} with one chunk in memory at a time, and then closes the
 * connection. If the source fails, the last chunk is missing, which tells the client.
 */
final class Download extends OutputStream {
  private static final Logger LOG = LoggerFactory.getLogger(Download.class);
  private static final int CHUNK_BYTES = 256 << 10;

  private final Channel channel;
  private final boolean chunked;
  private final Duration patience;

  /**
   * @param chunked false for a client of HTTP/1.0, which knows no chunks
   * @param patience how long the client may take to read one
   */
  Download(Channel channel, boolean chunked, Duration patience) {
    this.channel = channel;
    this.chunked = chunked;
    this.patience = patience;
  }

  /** {@code ended} runs once the source has, before the client can know. */
  void start(Response response, Response.Source source, Runnable ended) {
    Thread.ofPlatform().name("http-download").daemon().start(() -> run(response, source, ended));
  }

  private void run(Response response, Response.Source source, Runnable ended) {
    try {
      try {
        String framing = chunked ? "transfer-encoding: chunked" : null;
        send(Unpooled.wrappedBuffer(ResponseBytes.head(response, framing, true)));
        var out = new BufferedOutputStream(this, CHUNK_BYTES);
        source.writeTo(out);
        out.flush();
      } finally {
        ended.run();
      }
      send(framing("0\r\n\r\n"));
    } catch (IOException | RuntimeException e) {
      LOG.warn("a download ended early: {}", e.toString());
    } finally {
      channel.close();
    }
  }

  @Override
  public void write(int octet) throws IOException {
    write(new byte[] {(byte) octet}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int sent = 0; sent < length; sent += CHUNK_BYTES) {
      int size = Math.min(CHUNK_BYTES, length - sent);
      send(
          Unpooled.wrappedBuffer(
              framing(Integer.toHexString(size) + "\r\n"),
              Unpooled.wrappedBuffer(bytes, offset + sent, size),
              framing("\r\n")));
    }
  }

  private ByteBuf framing(String text) {
    return chunked ? Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1)) : Unpooled.EMPTY_BUFFER;
  }

  private void send(ByteBuf bytes) throws IOException {
    ChannelFuture written = channel.writeAndFlush(bytes);
    if (!written.awaitUninterruptibly(patience.toMillis()) || !written.isSuccess()) {
      throw new IOException("the client left, or stopped reading", written.cause());
    }
  }
}
