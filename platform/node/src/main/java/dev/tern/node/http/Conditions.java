package dev.tern.node.http;

import dev.tern.node.Json;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A request's {@code If-Match} and {@code If-None-Match}, as in RFC 9110, section 13. Each is null
 * if the header is absent. The server applies them to the answer to a read. A handler that writes
 * must apply them itself, or refuse the request.
 */
public record Conditions(@Nullable Tags ifMatch, @Nullable Tags ifNoneMatch) {
  public static final String ETAG = "ETag";

  private static final String WEAK =
      "a weak ETag never matches; a proxy that compresses adds the W/, so send the tag without it";
  private static final Conditions NONE = new Conditions(null, null);
  private static final Pattern NEXT_TAG =
      Pattern.compile("\\G[\\s,]*+(W/)?\"([^\\x00-\\x20\"\\x7f]*+)\"\\s*+(?:,[\\s,]*+|$)");

  /**
   * One header's value.
   *
   * @param any it is {@code *}
   * @param values the tags that can match, without their quotes
   */
  public record Tags(boolean any, List<String> values) {
    private boolean match(@Nullable String etag) {
      return any || (etag != null && values.contains(etag.substring(1, etag.length() - 1)));
    }
  }

  /** Throws {@link IllegalArgumentException} with a message for the client. */
  static Conditions of(HttpHeaders headers) {
    Tags ifMatch = parse(headers, "If-Match", false);
    Tags ifNoneMatch = parse(headers, "If-None-Match", true);
    return ifMatch == null && ifNoneMatch == null ? NONE : new Conditions(ifMatch, ifNoneMatch);
  }

  private static @Nullable Tags parse(HttpHeaders headers, String name, boolean weakToo) {
    if (!headers.contains(name)) {
      return null;
    }
    String text = String.join(",", headers.getAll(name)).strip();
    if (text.equals("*")) {
      return new Tags(true, List.of());
    }
    List<String> values = new ArrayList<>();
    int end = 0;
    for (Matcher tag = NEXT_TAG.matcher(text); tag.find(); end = tag.end()) {
      if (weakToo || tag.group(1) == null) {
        values.add(tag.group(2));
      }
    }
    if (end == 0 || end < text.length()) {
      throw new IllegalArgumentException(
          name + ": expected * or a list of ETags, each in double quotes as it was received");
    }
    return new Tags(false, List.copyOf(values));
  }

  public boolean any() {
    return ifMatch != null || ifNoneMatch != null;
  }

  private boolean onlyWeak() {
    return ifMatch != null && !ifMatch.any && ifMatch.values.isEmpty();
  }

  /** Gives a write's 412 its true cause, if that is a weak tag. Its handler saw no such tag. */
  public Response explain(Response answer) {
    if (answer.status() != 412 || !onlyWeak()) {
      return answer;
    }
    var problem = (ObjectNode) Json.MAPPER.readTree(answer.body());
    if (problem.path("field").asString("").equals("If-Match")) {
      String detail =
          problem.path("detail").asString().replace(problem.path("cause").asString(), WEAK);
      problem.put("detail", detail).put("cause", WEAK);
    }
    return new Response(
        412, answer.contentType(), answer.headers(), Json.MAPPER.writeValueAsBytes(problem));
  }

  /** The answer to a read, or the 412 or 304 that takes its place. */
  Response applyTo(Response read) {
    if (!any() || read.status() != 200) {
      return read;
    }
    String etag = read.headers().get(ETAG);
    if (ifMatch != null && !ifMatch.match(etag)) {
      String cause =
          etag == null ? "this answer has no ETag" : onlyWeak() ? WEAK : "the ETag is now " + etag;
      return Response.problem(
          412, "If-Match: " + cause, Map.of("field", "If-Match", "cause", cause));
    }
    return ifNoneMatch != null && ifNoneMatch.match(etag)
        ? new Response(304, read.contentType(), read.headers(), new byte[0])
        : read;
  }
}
