package dev.tern.input.http;

import dev.tern.config.command.Result;
import dev.tern.config.field.JsonWritable;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.consensus.RejectedException;
import dev.tern.node.Json;
import dev.tern.node.http.Response;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/** Turns values and failures into responses. */
public final class Responses {
  private static final Logger LOG = LoggerFactory.getLogger(Responses.class);

  /** A short request can touch resources that take a gigabyte to print. */
  public static final int LONGEST_ANSWER = 64 << 20;

  private Responses() {}

  /** A 200 with one JSON object, whose members the argument writes. */
  public static Response object(Consumer<JsonGenerator> members) {
    var bytes = new ByteArrayBuilder(512);
    try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
      members.accept(json.writeStartObject());
      json.writeEndObject();
    }
    return Response.of(Response.JSON, bytes.toByteArray());
  }

  /** How many bytes an {@link #object} has so far. */
  public static int printed(JsonGenerator json) {
    return ((ByteArrayBuilder) json.streamWriteOutputTarget()).size()
        + json.streamWriteOutputBuffered();
  }

  /** One object with the members of two, of which neither is empty, and the second's headers. */
  public static Response merge(Response first, Response second) {
    int length = first.body().length;
    byte[] both = Arrays.copyOf(first.body(), length + second.body().length - 1);
    both[length - 1] = ',';
    System.arraycopy(second.body(), 1, both, length, second.body().length - 1);
    return new Response(200, Response.JSON, second.headers(), both);
  }

  public static void writeList(
      JsonGenerator json, String name, List<? extends JsonWritable> items) {
    json.writeArrayPropertyStart(name);
    items.forEach(item -> item.writeTo(json));
    json.writeEndArray();
  }

  /** Writes an item of an {@link #object}, and says whether that is still short enough to send. */
  public static boolean writeWithinLimit(JsonGenerator json, JsonWritable item) {
    item.writeTo(json);
    return printed(json) <= LONGEST_ANSWER;
  }

  public static Response failure(Throwable cause) {
    Response response =
        switch (cause) {
          case CompletionException wrapper when wrapper.getCause() != null ->
              failure(wrapper.getCause());
          case ApiException refused -> refused.response();
          case Refusal refused -> problem(refused.problem());
          case RejectedException refused ->
              Response.problem(
                  switch (refused.refusal().kind()) {
                    case OVERLOADED -> 429;
                    case UNAVAILABLE -> 503;
                    case INVALID -> 400;
                  },
                  refused.refusal().reason());
          case RejectedExecutionException _ ->
              Response.problem(504, "this input controller is stopping; retry at another");
          default -> {
            LOG.error("a call failed", cause);
            yield Response.problem(500, "an internal error; see this controller's log");
          }
        };
    return response.status() == 401 ? response.withHeader("WWW-Authenticate", "Bearer") : response;
  }

  /** Returns the result of a command, or throws if the state machine refused it. */
  public static Result unlessRefused(Result result) {
    if (result instanceof Result.Refused(Problem problem)) {
      throw new ApiException(problem(problem));
    }
    return result;
  }

  public static Response problem(Problem problem) {
    return new Response(
        problem.status(),
        "application/problem+json",
        problem.temporary() ? Map.of("Retry-After", "1") : Map.of(),
        Json.MAPPER.writeValueAsBytes(problem.toJson()));
  }
}
