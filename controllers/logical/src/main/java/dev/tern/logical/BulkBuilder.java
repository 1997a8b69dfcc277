package dev.tern.logical;

import dev.tern.node.Loop;
import dev.tern.stream.Feed;
import dev.tern.stream.GroupOutput;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Builds a replica's held parts on other loops, when a receiver is ready for them. The stream's
 * history keeps only the parts, so it reaches back as far as the input layer's does. The records of
 * the last few are kept here, and a receiver that is further behind has its own built again.
 */
final class BulkBuilder {
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Loop loop;
  private final List<Loop> builders;
  private final Runnable afterBuild;
  private final RecentValues<Long, Map<Integer, RoutedRecords>> built;
  private long outputs;

  /**
   * Makes a builder for a sender on the first loop.
   *
   * @param afterBuild run on that loop when more records are ready
   */
  BulkBuilder(Loop loop, List<Loop> builders, long keptBytes, Runnable afterBuild) {
    this.loop = loop;
    this.builders = builders;
    this.afterBuild = afterBuild;
    this.built =
        new RecentValues<>(
            keptBytes, (_, some) -> some.values().stream().mapToLong(RoutedRecords::bytes).sum());
    loop.execute(() -> loop.every(IDLE_NANOS, built::clearIfIdle));
  }

  GroupOutput outputOf(HeldParts parts) {
    return new Output(parts);
  }

  private final class Output implements GroupOutput {
    private final long number = outputs++;
    private final HeldParts parts;
    private boolean building;

    Output(HeldParts parts) {
      this.parts = parts;
    }

    @Override
    public boolean prepare(Feed feed) {
      Map<Integer, RoutedRecords> known = known();
      List<Integer> missing =
          parts.reaching(feed.switches()).stream()
              .filter(part -> !known.containsKey(part))
              .toList();
      if (!missing.isEmpty() && !building) {
        building = true;
        LogicalMetrics.BULK_BUILDS.inc();
        parts.build(missing, builders, more -> loop.execute(() -> built(known, more)));
      }
      return missing.isEmpty();
    }

    private Map<Integer, RoutedRecords> known() {
      return Objects.requireNonNullElse(built.get(number), Map.of());
    }

    private void built(Map<Integer, RoutedRecords> known, Map<Integer, RoutedRecords> more) {
      building = false;
      more.putAll(known);
      built.put(number, more);
      afterBuild.run();
    }

    @Override
    public List<byte[]> recordsFor(Feed feed) {
      return parts.recordsFor(feed, known());
    }

    @Override
    public long bytes() {
      return parts.bytes();
    }
  }
}
