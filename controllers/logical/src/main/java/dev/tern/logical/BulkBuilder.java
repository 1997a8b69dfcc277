package dev.tern.logical;

import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.stream.GroupOutput;
import java.util.List;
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
  private final Recent<Output, ShardedOutput> built;

  /**
   * Makes a builder for a sender on the first loop.
   *
   * @param afterBuild run on that loop when more records are ready
   */
  BulkBuilder(Loop loop, List<Loop> builders, long keptBytes, Runnable afterBuild) {
    this.loop = loop;
    this.builders = builders;
    this.afterBuild = afterBuild;
    this.built = new Recent<>(keptBytes, ShardedOutput::bytes);
    loop.execute(() -> loop.every(IDLE_NANOS, built::clearIfIdle));
  }

  GroupOutput outputOf(HeldParts parts) {
    return new Output(parts);
  }

  private final class Output implements GroupOutput {
    private final HeldParts parts;
    private boolean building;

    Output(HeldParts parts) {
      this.parts = parts;
    }

    @Override
    public boolean prepare(Shard destination) {
      if (!parts.reaches(destination) || built.get(this) != null) {
        return true;
      }
      if (!building) {
        building = true;
        LogicalMetrics.BULK_BUILDS.inc();
        parts.build(builders, records -> loop.execute(() -> built(records)));
      }
      return false;
    }

    private void built(ShardedOutput records) {
      building = false;
      built.put(this, records);
      afterBuild.run();
    }

    @Override
    public List<byte[]> recordsFor(Shard destination) {
      return parts.reaches(destination)
          ? Objects.requireNonNull(built.get(this)).recordsFor(destination)
          : List.of();
    }

    @Override
    public long bytes() {
      return parts.bytes();
    }
  }
}
