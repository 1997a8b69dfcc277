package dev.tern.load;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A generated change's idempotency key. It carries the kind, so that a checker that has only the
 * committed order can still count by kind.
 *
 * @param source unique to one lane of one generator in one run
 */
public record ChangeId(String source, long sequence, ChangeKind kind, boolean measured) {
  private static final Pattern KEY =
      Pattern.compile("load\\.([\\w-]+)\\.(\\d{1,18})\\.([a-z-]+)\\.([mu])");

  public String key() {
    return "load." + source + "." + sequence + "." + kind.label() + (measured ? ".m" : ".u");
  }

  /** Empty for the keys of other clients. */
  public static Optional<ChangeId> parse(String key) {
    var parts = KEY.matcher(key);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String label = parts.group(3);
    return Arrays.stream(ChangeKind.values())
        .filter(kind -> kind.label().equals(label))
        .findFirst()
        .map(
            kind ->
                new ChangeId(
                    parts.group(1),
                    Long.parseLong(parts.group(2)),
                    kind,
                    parts.group(4).equals("m")));
  }
}
