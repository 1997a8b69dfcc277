package dev.tern.input.http;

import dev.tern.config.command.Caller;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.node.Durations;
import dev.tern.node.http.RepeatedKey;
import dev.tern.node.http.Request;
import dev.tern.node.http.Response;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated request that matched a route. A parameter that cannot be read ends the call with
 * a 400 that names it.
 *
 * @param variables the path's values for the route's {@code {placeholders}}
 * @param barrier the read barrier that checking its token takes, if any
 * @param queuedNanos how long its jobs have waited for {@link Workers}, all together
 */
public record Call(
    Request request,
    Caller caller,
    Access access,
    Map<String, String> variables,
    @Nullable CompletableFuture<Void> barrier,
    AtomicLong queuedNanos) {
  static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private static final int LONGEST_KEY = 255;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  public Call(
      Request request,
      Caller caller,
      Access access,
      Map<String, String> variables,
      @Nullable CompletableFuture<Void> barrier) {
    this(request, caller, access, variables, barrier, new AtomicLong());
  }

  /** A placeholder's value, or the empty string if the route has no such placeholder. */
  public String variable(String name) {
    return variables.getOrDefault(name, "");
  }

  public long number(String name, long byDefault, long min, long max) {
    String text = request.parameter(name);
    return text == null ? byDefault : parseNumber(name, text, min, max);
  }

  public static long parseNumber(String name, String text, long min, long max) {
    String digits = text.strip();
    if (digits.matches("[0-9]{1,18}")) {
      long value = Long.parseLong(digits);
      if (value >= min && value <= max) {
        return value;
      }
    }
    String range = max == Long.MAX_VALUE ? min + " up" : min + " to " + max;
    throw invalid(name, "a whole number from " + range, text);
  }

  /** A parameter, read by something that may throw a {@link Refusal}. */
  public <T> T parameter(String name, Function<String, T> parse, T byDefault) {
    String text = request.parameter(name);
    try {
      return text == null ? byDefault : parse.apply(text.strip());
    } catch (Refusal refusal) {
      String cause = refusal.problem().reason();
      throw new ApiException(
          Response.problem(400, name + ": " + cause, Map.of("field", name, "cause", cause)));
    }
  }

  public @Nullable String idempotencyKey() {
    String given = request.header(RepeatedKey.HEADER);
    String key = given == null ? null : RepeatedKey.parse(given).key();
    if (key != null && (key.isEmpty() || key.length() > LONGEST_KEY)) {
      throw invalid(RepeatedKey.HEADER, "1 to " + LONGEST_KEY + " characters", key);
    }
    return key;
  }

  /** Absent is false, and the name alone is true. */
  public boolean flag(String name) {
    String text = request.parameter(name);
    return text != null
        && switch (text.strip().toLowerCase(Locale.ROOT)) {
          case "", "true", "1" -> true;
          case "false", "0" -> false;
          default -> throw invalid(name, "true or false", text);
        };
  }

  /** A time such as {@code 250ms}, {@code 1.5s} or {@code 2m}. A bare number is in seconds. */
  public Duration duration(String name, Duration byDefault) {
    String text = request.parameter(name);
    if (text == null) {
      return byDefault;
    }
    return Durations.parse(text)
        .filter(time -> time.compareTo(LONGEST_WAIT) <= 0)
        .orElseThrow(
            () ->
                invalid(
                    name,
                    "a time such as 250ms or 10s, up to " + LONGEST_WAIT.toMinutes() + "m",
                    text));
  }

  /** When a wait for the install runs out, on {@link System#nanoTime}. */
  public long installDeadline() {
    return request.arrivedNanos() + duration("timeout", DEFAULT_TIMEOUT).toNanos();
  }

  public static ApiException invalid(String name, String expected, String given) {
    String cause = "expected " + expected + ", but got \"" + given + "\"";
    return new ApiException(
        Response.problem(400, name + ": " + cause, Map.of("field", name, "cause", cause)));
  }
}
