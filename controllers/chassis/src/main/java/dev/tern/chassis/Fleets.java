package dev.tern.chassis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.chassis.drive.Assignment;
import dev.tern.chassis.drive.ChassisTimings;
import dev.tern.chassis.drive.Driver;
import dev.tern.chassis.session.Sessions;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleStore;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.report.HistoryStamp;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.confirm.uplink.RolloutOrders;
import dev.tern.node.Digests;
import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.node.Tls;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord.SwitchPut;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The switches of a loaded node: a {@link Fleet} for each of its shards. They share one store and
 * the drivers, so a group is computed once and wakes each driver once.
 */
final class Fleets implements RuleStore.Listener, Driver.Listener {
  /**
   * What the node keeps when it loads again.
   *
   * @param afterNews run after each batch of a driver's news
   */
  record Context(
      Loop loop,
      List<Sessions.Loops> driverLoops,
      ChassisTimings pace,
      InputLinks inputs,
      String name,
      @Nullable Tls keys,
      int rulesVersion,
      Runnable afterNews) {}

  /** A driver with nothing going on wakes this seldom, and more seldom if the node is idle. */
  private static final int TICKS_PER_WAKING = 5;

  private static final int IDLE_TICKS_PER_PING = 10;

  private final Context context;

  private final NodeSpeed nodeSpeed;
  private final CommitPoints commitPoints;
  private final Chains chains = new Chains();
  private final List<Driver> drivers = new ArrayList<>();
  private final List<Fleet> all = new ArrayList<>();

  /** Only the shards that have a running replica have an entry. The store may have more. */
  private final @Nullable Fleet[] byShard;

  private RuleStore store;
  private Position position;

  /** Those of a store that has just come to serve, until it moves on. */
  private @Nullable MissedUpdates missed;

  /**
   * The group to reach before the first write: the leader's commit point after the load. The layers
   * above may be behind, and a table that was put back by hand does not show what its switch has
   * held. Only a leader can tell, so without one edits are reported and not repaired.
   */
  private long floor = Long.MAX_VALUE;

  private boolean writing;

  private int pinger;
  private long idleTicks;
  private boolean queuedWrites;

  Fleets(Context context, int shardCount, RuleStore store, Position loaded) {
    this.context = context;
    this.store = store;
    this.nodeSpeed = new NodeSpeed(context.pace.takeoverTicks());
    this.commitPoints = new CommitPoints(context.loop, context.inputs, loaded.cluster());
    commitPoints.ask(group -> floor = group);
    this.byShard = new Fleet[shardCount];
    this.position = loaded;
    chains.add(loaded.group(), loaded.chain());
    var writer =
        new Driver.Writer(
            loaded.cluster(),
            context.rulesVersion,
            Digests.of(context.name.getBytes(UTF_8)),
            chains);
    for (Sessions.Loops loops : context.driverLoops) {
      drivers.add(new Driver(loops, context.loop, writer, context.keys, context.pace, this));
    }
  }

  /** Starts on a shard's switches, as after a restart. No part may be held. */
  Fleet add(Fleet.Context replica) {
    MissedUpdates earlier =
        missed != null && missed.covers(replica.shard())
            ? missed
            : new MissedUpdates(head(), Shards.NONE);
    var fleet = new Fleet(replica, store, drivers, position, earlier);
    all.add(fleet);
    byShard[replica.shard().index()] = fleet;
    fleet.tick(nodeSpeed, Long.MAX_VALUE, context.loop.nanoTime());
    return fleet;
  }

  void remove(Shard shard) {
    Fleet fleet = Objects.requireNonNull(byShard[shard.index()]);
    byShard[shard.index()] = null;
    all.remove(fleet);
    fleet.close();
  }

  /**
   * Goes on from another store, which has the same tables for these fleets. Neither holds a part.
   */
  void replaceStore(RuleStore next) {
    store = next;
    all.forEach(fleet -> fleet.replaceStore(next));
  }

  /** Fleets that are added before the next group begin with these updates. */
  void inherit(@Nullable MissedUpdates updates) {
    missed = updates;
  }

  /** The group through which no part is held. */
  long whole() {
    return Math.min(head(), store.waiting().firstGroup() - 1);
  }

  private @Nullable Fleet of(int key) {
    return byShard[Shard.of(key, byShard.length)];
  }

  void apply(Position position, List<byte[]> records) {
    this.position = position;
    nodeSpeed.tookGroup();
    chains.add(position.group(), position.chain());
    all.forEach(fleet -> fleet.beginGroup(position));
    compute(() -> store.apply(position, records, this));
  }

  /** Applies a slice of the parts that were held. */
  void work(int records) {
    compute(() -> store.work(records, this));
  }

  private void compute(Runnable step) {
    queuedWrites = false;
    missed = null;
    step.run();
    // A group that no driven switch must confirm is done, and waits may hang on just that news.
    if (!queuedWrites) {
      all.forEach(Fleet::progressed);
    }
  }

  @Override
  public void put(SwitchPut record, DesiredTable table) {
    Fleet fleet = of(record.key());
    if (fleet != null) {
      fleet.put(record, table);
    }
  }

  @Override
  public void dropped(int switchKey) {
    Fleet fleet = of(switchKey);
    if (fleet != null) {
      fleet.dropped(switchKey);
    }
  }

  @Override
  public void updated(int switchKey, Update update) {
    Fleet fleet = of(switchKey);
    queuedWrites |= fleet != null && fleet.updated(switchKey, update);
  }

  @Override
  public void frontier(int switchKey, long group) {
    Fleet fleet = of(switchKey);
    if (fleet != null) {
      fleet.frontier(switchKey, group);
    }
  }

  /** Hands the drivers what they are waiting for. Call it only between groups. */
  void flush() {
    commitPoints.poll();
    if (!writing && whole() >= floor) {
      writing = true;
      drivers.forEach(Driver::beginWriting);
    }
    drivers.forEach(Driver::flush);
  }

  /** Returns whether nothing has been going on since the last. */
  boolean tick() {
    nodeSpeed.tick(context.loop.nanoTime());
    long mostLack = mostLack();
    all.forEach(fleet -> fleet.tick(nodeSpeed, mostLack, context.loop.nanoTime()));
    long whole = whole();
    boolean pings = !nodeSpeed.idle() || ++idleTicks % IDLE_TICKS_PER_PING == 0;
    int mostRest = (nodeSpeed.idle() ? IDLE_TICKS_PER_PING : TICKS_PER_WAKING) - 1;
    pinger = pings ? (pinger + 1) % drivers.size() : pinger;
    boolean quiet = whole == head();
    RolloutOrders orders = context.inputs.rollouts;
    var assignment = new Assignment(context.rulesVersion, orders.newest(), orders.valid());
    for (int i = 0; i < drivers.size(); i++) {
      Driver driver = drivers.get(i);
      quiet &= driver.quiet(whole);
      if (!driver.tick(
          new Driver.Tick(
              whole,
              nodeSpeed.pathNanos(),
              commitPoints.overdue(),
              pings && i == pinger,
              assignment),
          mostRest)) {
        all.forEach(Fleet::excuseSurvey);
      }
    }
    flush();
    return quiet;
  }

  /**
   * The median over all the node's switches, since a shard may have just one. A single switch says
   * nothing of the load, however few there are.
   */
  private long mostLack() {
    var groups = new LongArrayList();
    int switches = 0;
    for (Fleet fleet : all) {
      switches += fleet.addUnwritten(groups);
    }
    int middle = Math.max(1, switches / 2);
    if (groups.size() <= middle) {
      return Long.MAX_VALUE;
    }
    groups.unstableSort(null);
    return groups.getLong(middle);
  }

  /** Whether another node has computed a group that this one has yet to get. */
  boolean anyTwinAhead() {
    return all.stream().anyMatch(Fleet::twinAhead);
  }

  /** Lets go of every switch. */
  void close() {
    all.forEach(Fleet::close);
    drivers.forEach(Driver::flush);
    context.inputs.forgetStamps();
  }

  @Override
  public long head() {
    return position.group();
  }

  @Override
  public void askCommitPoint(LongConsumer answer) {
    commitPoints.ask(answer);
  }

  @Override
  public void askToClear(HistoryStamp stamp, Runnable then) {
    context.inputs.askToClear(stamp, then);
  }

  @Override
  public void pinged() {
    nodeSpeed.pinged();
  }

  @Override
  public void pingAnswered(long tookNanos) {
    nodeSpeed.answered(tookNanos);
  }

  @Override
  public void ticked(long usualNanos) {
    nodeSpeed.driverTakes(usualNanos);
  }

  @Override
  public void afterNews() {
    context.afterNews.run();
  }
}
