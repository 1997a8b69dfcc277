package dev.tern.logical;

import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.universal.ChassisRecord;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A whole tenant, for the feeds that its span has just reached. */
final class WholeTenant implements TenantPart {
  private final TenantImage image;
  private final long cost;
  private final Shards before;
  private final Shards gained;
  private final int[] pioneers;

  /**
   * @param before the chassis shards that the span reached before
   * @param pioneers its switches in any other
   */
  WholeTenant(TenantImage image, long cost, Shards before, int[] pioneers) {
    this.image = image;
    this.cost = cost;
    this.before = before;
    this.pioneers = pioneers;
    var indexes = new BitSet();
    for (int switchKey : pioneers) {
      indexes.set(Shard.of(switchKey, before.count()));
    }
    gained = new Shards(before.count(), indexes);
  }

  @Override
  public int tenant() {
    return image.tenant;
  }

  @Override
  public Predicate<Shards> audience() {
    return audience(gained, before);
  }

  private static Predicate<Shards> audience(Shards gained, Shards before) {
    return feed -> gained.meet(feed) && !before.meet(feed);
  }

  @Override
  public long cost() {
    return cost;
  }

  @Override
  public long bytes() {
    return image.bytes();
  }

  @Override
  public RoutedRecords holds() {
    var holds = new RoutedRecords();
    for (int switchKey : pioneers) {
      holds.add(new ChassisRecord.Hold(image.tenant, switchKey));
    }
    return holds;
  }

  @Override
  public Supplier<RoutedRecords> divide(CompiledGroups groups, Consumer<Runnable> tasks) {
    var records = new RoutedRecords();
    tasks.accept(() -> image.write(gained, groups, records));
    LogicalMetrics.CATCH_UPS.inc();
    return () -> records;
  }
}
