package dev.tern.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.node.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * One whole HTTP response.
 *
 * @param source if there is one, it writes the body, as fast as the client reads
 */
public record Response(
    int status,
    String contentType,
    Map<String, String> headers,
    byte[] body,
    @Nullable Source source) {
  public static final String JSON = "application/json";

  /** A body that is too long to keep in memory. It is written on a thread of its own. */
  public interface Source {
    void writeTo(OutputStream out) throws IOException;
  }

  public Response(int status, String contentType, Map<String, String> headers, byte[] body) {
    this(status, contentType, headers, body, null);
  }

  /** The request is {@link Request#over} only once the source has ended. */
  public static Response download(Source source) {
    return new Response(200, "application/octet-stream", Map.of(), new byte[0], source);
  }

  public static Response of(String contentType, byte[] body) {
    return new Response(200, contentType, Map.of(), body);
  }

  public static Response json(Object value) {
    return of(JSON, Json.MAPPER.writeValueAsBytes(value));
  }

  public static Response text(int status, String line) {
    return new Response(
        status, "text/plain; charset=utf-8", Map.of(), (line + "\n").getBytes(UTF_8));
  }

  /** An RFC 9457 problem document. */
  public static Response problem(int status, String detail) {
    return problem(status, detail, Map.of());
  }

  /** An RFC 9457 problem document with further members. A 429 or 503 says when to retry. */
  public static Response problem(int status, String detail, Map<String, ?> members) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    document.put("type", "about:blank");
    document.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    document.put("status", status).put("detail", detail);
    members.forEach(document::putPOJO);
    return new Response(
        status,
        "application/problem+json",
        status == 429 || status == 503 ? Map.of("Retry-After", "1") : Map.of(),
        Json.MAPPER.writeValueAsBytes(document));
  }

  public static Response notAllowed(String path, String methods) {
    return problem(405, path + " takes only " + methods).withHeader("Allow", methods);
  }

  /** Says when the wait ends, in whole seconds and at least one. */
  public Response retryAfter(long nanos) {
    return withHeader("Retry-After", "" + Math.max(1, Math.ceilDiv(nanos, 1_000_000_000)));
  }

  public Response withHeader(String name, String value) {
    var all = new LinkedHashMap<>(headers);
    all.put(name, value);
    return new Response(status, contentType, all, body, source);
  }
}
