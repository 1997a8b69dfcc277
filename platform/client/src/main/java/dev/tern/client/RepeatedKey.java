package dev.tern.client;

import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An idempotency key as one command hands it to the next. A cluster forgets keys, so the next must
 * know how old this one is.
 *
 * @param key what the cluster gets
 * @param since when a try that may have been applied was first sent, if that is known
 */
public record RepeatedKey(String key, @Nullable Instant since) {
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
