package dev.tern.chassis;

import dev.tern.chassis.session.Driver;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleStore;
import dev.tern.chassis.table.Update;
import dev.tern.node.Shard;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.ArrayList;
import java.util.List;

/**
 * The switches of a loaded node: a {@link Fleet} for each of its shards. They share one store, one
 * allowance and the drivers, so a group is computed once and wakes each driver once.
 */
final class Fleets implements RuleStore.Listener {
  private final RuleStore store;
  private final List<Driver> drivers;
  private final Allowance allowance;
  private final List<Fleet> all = new ArrayList<>();

  /** Only this node's shards have an entry. */
  private final Fleet[] byShard;

  private long head;

  Fleets(List<Fleet.Context> contexts, RuleStore store, Position loaded) {
    Fleet.Context any = contexts.getFirst();
    this.store = store;
    this.drivers = any.drivers();
    this.allowance = new Allowance(any.pace());
    this.byShard = new Fleet[any.replica().shard().count()];
    this.head = loaded.group();
    for (Fleet.Context context : contexts) {
      all.add(new Fleet(context, store, allowance, loaded));
      byShard[context.replica().shard().index()] = all.getLast();
    }
    store.announce(this);
    all.forEach(Fleet::startCold);
  }

  /** The fleet of a shard's index, or of a switch's key. */
  Fleet of(int key) {
    return byShard[Shard.of(key, byShard.length)];
  }

  void apply(Position position, List<byte[]> records) {
    head = position.group();
    compute(() -> store.apply(position, records, this));
  }

  /** Applies a slice of the parts that were held. */
  void work(int records) {
    compute(() -> store.work(records, this));
  }

  private void compute(Runnable step) {
    all.forEach(fleet -> fleet.beginStep(head));
    step.run();
    // A group that no driven switch must confirm is done, and waits may hang on just that news.
    if (all.stream().allMatch(Fleet::stepQueuedNothing)) {
      all.forEach(Fleet::progressed);
    }
  }

  @Override
  public void put(SwitchPut record, DesiredTable table) {
    of(record.key()).put(record, table);
  }

  @Override
  public void dropped(int switchKey) {
    of(switchKey).dropped(switchKey);
  }

  @Override
  public void updated(int switchKey, Update update) {
    of(switchKey).updated(switchKey, update);
  }

  /** Acts on all that has happened since the last call. */
  void decide() {
    all.forEach(Fleet::decide);
    for (SwitchControl next; (next = allowance.nextInLine()) != null; ) {
      next.decide();
    }
    drivers.forEach(Driver::flush);
  }

  void tick(long now) {
    allowance.tick(now);
    all.forEach(Fleet::tick);
    decide();
  }

  /** Lets go of every switch. */
  void close() {
    all.forEach(Fleet::close);
    drivers.forEach(Driver::flush);
  }
}
