package dev.tern.chassis;

import dev.tern.node.Loop;
import dev.tern.node.Replica;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.stream.Feed;
import dev.tern.stream.GroupOutput;
import dev.tern.stream.Position;
import dev.tern.stream.SnapshotSource;
import dev.tern.stream.StreamSender;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for one logical replica, with a real sender. */
final class Upstream implements SnapshotSource {
  private final Loop loop;
  private final Shard shard;
  private final long cluster;
  private final int rules;
  private final StreamSender sender;
  private Plan plan;
  private long group;
  private @Nullable Past pinned;

  private record Past(Position position, Plan plan) {}

  Upstream(Loop loop, Replica replica, long cluster, int rules, Plan plan, long group) {
    this.loop = loop;
    this.shard = replica.shard();
    this.cluster = cluster;
    this.rules = rules;
    this.plan = plan.under(rules);
    this.group = group;
    this.sender = new StreamSender(loop, replica.endpoint(), this, Tuning.DEFAULTS);
    loop.execute(() -> sender.start(position()));
  }

  private Position position() {
    return new Position(cluster, group, group * 31);
  }

  void skipTo(Plan next) {
    loop.execute(() -> plan = next.under(rules));
  }

  /** Later snapshots are of this group, as if the switches were known to stand there. */
  void pinSnapshots() {
    loop.execute(() -> pinned = new Past(position(), plan));
  }

  void publish(Plan committed) {
    Plan next = committed.under(rules);
    loop.execute(
        () -> {
          Plan before = plan;
          plan = next;
          group++;
          sender.publish(
              position(),
              new GroupOutput() {
                @Override
                public List<byte[]> recordsFor(Feed feed) {
                  return next.recordsSince(before, shard, feed.switches()::own);
                }

                @Override
                public long bytes() {
                  return 100;
                }
              });
          sender.flush();
        });
  }

  @Override
  public int producedVersion() {
    return rules;
  }

  @Override
  public void capture(Feed feed, Consumer<Snapshot> done) {
    Past past = pinned == null ? new Past(position(), plan) : pinned;
    done.accept(
        new Snapshot(
            past.position,
            past.plan.recordsSince(Plan.EMPTY, shard, feed.switches()::own).iterator()));
  }
}
