package dev.tern.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Decodes one connection's requests, and estimates the memory that they take. That is many times
 * their length if they have many small parts.
 */
final class RequestDecoder extends HttpRequestDecoder {
  static final int MOST_HEADERS = 100;

  /** What a header, a parameter, an entry of a list or a chunk takes beside its text. */
  private static final int PART_BYTES = 160;

  /** Makes headers that stop at the limit while they are being read. */
  private static final class FewHeaders implements HttpHeadersFactory {
    /** How many headers the unfinished message has. */
    int unfinished;

    @Override
    public HttpHeaders newHeaders() {
      return new DefaultHttpHeaders() {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
          if (++unfinished > MOST_HEADERS) {
            throw new TooLongHttpHeaderException();
          }
          return super.add(name, value);
        }
      };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
      return newHeaders();
    }
  }

  private final FewHeaders headers;

  /** What has been read of the unfinished head or trailer. */
  private long unfinishedBytes;

  /** Netty keeps a buffer for the longest line until the connection closes. */
  private long longestHead;

  RequestDecoder(int headBytes) {
    this(headBytes, new FewHeaders());
  }

  private RequestDecoder(int headBytes, FewHeaders headers) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(headBytes)
            .setMaxHeaderSize(headBytes)
            .setHeadersFactory(headers)
            .setTrailersFactory(headers)
            .setUseRfc9112TransferEncoding(true)
            .setMaxChunkSize(64 << 10));
    this.headers = headers;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int from = in.readerIndex();
    super.decode(context, in, out);
    long text = (long) in.readerIndex() - from;
    for (Object message : out) {
      if (message instanceof HttpContent piece) {
        text -= piece.content().readableBytes();
      }
    }
    unfinishedBytes += text;
    longestHead = Math.max(longestHead, unfinishedBytes);
    if (!out.isEmpty()) {
      unfinishedBytes = 0;
      headers.unfinished = 0;
    }
  }

  /** The memory of what has not been passed on. */
  long holds() {
    return longestHead
        + unfinishedBytes
        + actualReadableBytes()
        + (long) headers.unfinished * PART_BYTES;
  }

  /** The memory of a message that has been passed on, with what is parsed from it later. */
  static long weigh(HttpObject message) {
    long bytes = PART_BYTES;
    if (message instanceof HttpRequest request) {
      bytes += weigh(request.uri(), '&') + weigh(request.headers());
    }
    if (message instanceof HttpContent piece) {
      bytes += piece.content().readableBytes();
    }
    return message instanceof LastHttpContent last ? bytes + weigh(last.trailingHeaders()) : bytes;
  }

  private static long weigh(HttpHeaders all) {
    long bytes = 0;
    Iterator<Map.Entry<CharSequence, CharSequence>> each = all.iteratorCharSequence();
    while (each.hasNext()) {
      Map.Entry<CharSequence, CharSequence> header = each.next();
      bytes += header.getKey().length() + weigh(header.getValue(), ',');
    }
    return bytes;
  }

  /** The text is kept as it came, and again in its parts. */
  private static long weigh(CharSequence text, char separator) {
    long parts = 1;
    for (int i = 0; i < text.length(); i++) {
      parts += text.charAt(i) == separator ? 1 : 0;
    }
    return 2L * text.length() + parts * PART_BYTES;
  }
}
