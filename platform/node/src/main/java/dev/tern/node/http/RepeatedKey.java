package dev.tern.node.http;

import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An idempotency key as a command prints it, for the next command or for a header. A cluster
 * forgets keys, so whoever gets this one must know how old it is.
 *
 * @param key what the cluster keeps
 * @param since when a try that may have been applied was first sent, if that is known
 */
public record RepeatedKey(String key, @Nullable Instant since) {
  public static final String HEADER = "Idempotency-Key";

  /**
   * For how long a change may be sent. A cluster remembers its key for a minute more, half of which
   * is for the way to the log, and half for a client's clock that is ahead.
   */
  public static final Duration LIFE = Duration.ofMinutes(9);

  private static final String MARK = "/in-doubt-since-";
  private static final Pattern DATED = Pattern.compile("(.+)" + MARK + "(\\d{1,12})");

  public static RepeatedKey parse(String text) {
    Matcher dated = DATED.matcher(text);
    return dated.matches()
        ? new RepeatedKey(dated.group(1), Instant.ofEpochSecond(Long.parseLong(dated.group(2))))
        : new RepeatedKey(text, null);
  }

  @Override
  public String toString() {
    return since == null ? key : key + MARK + since.getEpochSecond();
  }
}
