package dev.tern.input.api;

import dev.tern.node.http.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fixed files that hold no data, and so need no token: the status page and the API's schema. */
final class Assets {
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
  private static final String SCRIPT = "text/javascript; charset=utf-8";

  private final Map<String, Response> byPath =
      Map.of(
          "/", load("status.html", "text/html; charset=utf-8"),
          "/status.css", load("status.css", "text/css; charset=utf-8"),
          "/status.js", load("status.js", SCRIPT),
          "/charts.js", load("charts.js", SCRIPT),
          "/v1/openapi.json", serve(ApiDocument.served(read("openapi.json")), Response.JSON));

  @Nullable Response find(String path) {
    return byPath.get(path);
  }

  private static Response load(String name, String contentType) {
    return serve(read(name), contentType);
  }

  private static Response serve(byte[] body, String contentType) {
    return Response.of(contentType, body)
        .withHeader("Content-Security-Policy", POLICY)
        .withHeader("X-Content-Type-Options", "nosniff")
        .withHeader("Cache-Control", "no-cache");
  }

  static byte[] read(String name) {
    try (InputStream in =
        Objects.requireNonNull(Assets.class.getResourceAsStream("/dev/tern/input/" + name), name)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
