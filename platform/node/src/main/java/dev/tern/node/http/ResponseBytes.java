package dev.tern.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** Writes an answer as one buffer, which leaves with one system call. */
final class ResponseBytes {
  private static final int NOT_MODIFIED = 304;

  private ResponseBytes() {}

  static ByteBuf proceed() {
    return Unpooled.copiedBuffer("HTTP/1.1 100 Continue\r\n\r\n", ISO_8859_1);
  }

  /** A long body is not copied. */
  static ByteBuf of(ByteBufAllocator buffers, Response response, boolean withBody, boolean last) {
    boolean bodiless = response.status() == NOT_MODIFIED;
    byte[] head =
        head(
            response,
            bodiless || response.source() != null
                ? null
                : "content-length: " + response.body().length,
            last);
    int length = withBody && !bodiless ? response.body().length : 0;
    return length > RequestMemory.FREE_BYTES
        ? Unpooled.wrappedBuffer(head, response.body())
        : buffers
            .directBuffer(head.length + length)
            .writeBytes(head)
            .writeBytes(response.body(), 0, length);
  }

  /**
   * The status line and the headers.
   *
   * @param framing the header that tells where the body ends, if any
   */
  static byte[] head(Response response, @Nullable String framing, boolean last) {
    int status = response.status();
    var text = new StringBuilder(128).append("HTTP/1.1 ").append(status).append(' ');
    text.append(HttpResponseStatus.valueOf(status).reasonPhrase());
    if (status != NOT_MODIFIED) {
      text.append("\r\ncontent-type: ").append(response.contentType());
    }
    if (framing != null) {
      text.append("\r\n").append(framing);
    }
    response
        .headers()
        .forEach(
            (name, value) -> text.append("\r\n").append(name).append(": ").append(oneLine(value)));
    return text.append(last ? "\r\nconnection: close\r\n\r\n" : "\r\n\r\n")
        .toString()
        .getBytes(ISO_8859_1);
  }

  private static String oneLine(String value) {
    return value.replace('\r', ' ').replace('\n', ' ');
  }
}
