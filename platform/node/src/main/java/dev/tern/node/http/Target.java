package dev.tern.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A request's URL, decoded. It is UTF-8, whether or not the client escaped it. A parameter with no
 * equals sign has no values.
 */
record Target(String path, Map<String, List<String>> query) {
  /**
   * Throws {@link IllegalArgumentException} with a message for the client.
   *
   * @param uri has one character for each byte
   */
  static Target of(String uri) {
    var parts = new QueryStringDecoder(uri, ISO_8859_1, true, Integer.MAX_VALUE, true);
    if (parts.rawPath().contains("%2F") || parts.rawPath().contains("%2f")) {
      // Once decoded, a name with a slash would address another resource.
      throw new IllegalArgumentException("a name in the URL contains a slash");
    }
    String path;
    Map<String, List<String>> given;
    try {
      path = parts.path();
      given = parts.parameters();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("the URL has a bad percent escape", e);
    }
    Map<String, List<String>> query = new LinkedHashMap<>();
    given.forEach(
        (name, values) -> {
          boolean bare =
              values.stream().allMatch(String::isEmpty)
                  && !("&" + parts.rawQuery()).contains("&" + name + "=");
          query.put(text(name), bare ? List.of() : values.stream().map(Target::text).toList());
        });
    return new Target(text(path), query);
  }

  private static String text(String given) {
    byte[] bytes = given.getBytes(ISO_8859_1);
    String text = new String(bytes, UTF_8);
    if (!text.equals(given) && !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      throw new IllegalArgumentException("the URL is not in UTF-8");
    }
    return text;
  }
}
