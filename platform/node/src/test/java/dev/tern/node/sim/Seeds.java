package dev.tern.node.sim;

import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The seeds of a random test. {@code -Dtern.seeds=N} runs N of them, and {@code -Dtern.seed=S}
 * replays one, or with both is the first.
 */
public final class Seeds {
  private static final int MOST_LISTED = 20;

  private Seeds() {}

  public static LongStream of(long byDefault) {
    Long first = Long.getLong("tern.seed");
    long count = Long.getLong("tern.seeds", first == null ? byDefault : 1);
    return first == null ? LongStream.range(0, count) : LongStream.range(first, first + count);
  }

  /** Plays a story for every seed, on all cores, and then fails with those to replay. */
  public static void play(long byDefault, LongConsumer story) {
    List<AssertionError> failures =
        of(byDefault)
            .parallel()
            .mapToObj(seed -> failure(seed, story))
            .flatMap(Optional::stream)
            .toList();
    if (!failures.isEmpty()) {
      var message =
          new StringBuilder(failures.size() + " of " + of(byDefault).count() + " seeds failed");
      failures.stream()
          .limit(MOST_LISTED)
          .forEach(failure -> message.append('\n').append(failure.getMessage()));
      throw new AssertionError(message.toString(), failures.getFirst().getCause());
    }
  }

  private static Optional<AssertionError> failure(long seed, LongConsumer story) {
    try {
      story.accept(seed);
      return Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      String brief = e.toString().replaceAll("\\s+", " ");
      return Optional.of(new AssertionError("-Dtern.seed=%d: %.160s".formatted(seed, brief), e));
    }
  }
}
