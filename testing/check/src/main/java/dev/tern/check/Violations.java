package dev.tern.check;

import java.util.List;
import java.util.stream.Stream;

/** How often one promise was broken, with the first few cases found. */
public record Violations(long count, List<String> examples) {
  private static final int MAX_EXAMPLES = 5;

  Violations plus(Violations other) {
    return new Violations(
        count + other.count,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList());
  }
}
