package dev.tern.agent.services;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * All of a guest's HTTP request that is passed on. Other headers could name another instance to the
 * compute service.
 */
record GuestRequest(String method, String target, Map<String, String> headers, byte[] body) {
  private static final int MOST_BYTES = 8192;
  static final List<String> METHODS = List.of("GET", "HEAD", "POST");
  private static final List<String> HEADERS = List.of("Accept", "Content-Type");
  private static final Pattern VALUE = Pattern.compile("[ -~]{1,256}");

  /** A path has no escapes and no {@code ..}, so that it cannot leave the operator's URL. */
  private static final Pattern TARGET =
      Pattern.compile(
          "(?!//|[^?]*\\.\\.)/[\\w/.~:=,@+-]*(\\?(?!.*%(?!\\p{XDigit}{2}))[\\w/.~:=,@+&%-]*)?");

  /** A request that is not passed on. */
  static final class Unfit extends Exception {
    final transient HttpResponseStatus status;

    /** Empty if it is not known. */
    final String method;

    Unfit(String method, HttpResponseStatus status, String why) {
      super(why);
      this.method = method;
      this.status = status;
    }
  }

  /** Reads the first request of a connection. */
  static GuestRequest read(InputStream in, OutputStream out) throws IOException, Unfit {
    var decoder =
        new EmbeddedChannel(new HttpRequestDecoder(), new HttpObjectAggregator(MOST_BYTES));
    decoder.config().setAllocator(new UnpooledByteBufAllocator(false)); // Nothing need be released.
    byte[] bytes = new byte[2048];
    for (int total = 0; total <= 3 * MOST_BYTES && decoder.isOpen(); ) {
      int count = in.read(bytes);
      if (count < 0) {
        throw new EOFException();
      }
      total += count;
      decoder.writeOneInbound(Unpooled.copiedBuffer(bytes, 0, count));
      HttpResponse early = decoder.readOutbound();
      if (early != null && early.status().equals(HttpResponseStatus.CONTINUE)) {
        out.write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      }
      if (decoder.readInbound() instanceof FullHttpRequest request) {
        return of(request);
      }
      if (early != null && early.status().code() >= 400) {
        break;
      }
    }
    throw new Unfit("", HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "the request is too large");
  }

  private static GuestRequest of(FullHttpRequest request) throws Unfit {
    if (request.decoderResult().isFailure() || !TARGET.matcher(request.uri()).matches()) {
      throw new Unfit(
          request.method().name(),
          HttpResponseStatus.BAD_REQUEST,
          "this is not an HTTP request for a plain path");
    }
    if (!METHODS.contains(request.method().name())) {
      throw new Unfit(
          request.method().name(), HttpResponseStatus.METHOD_NOT_ALLOWED, "use GET, HEAD or POST");
    }
    Map<String, String> headers = new HashMap<>();
    for (String name : HEADERS) {
      String value = request.headers().get(name, "");
      if (VALUE.matcher(value).matches()) {
        headers.put(name, value);
      }
    }
    return new GuestRequest(
        request.method().name(), request.uri(), headers, ByteBufUtil.getBytes(request.content()));
  }
}
