package dev.tern.chassis;

import dev.tern.chassis.drive.ChassisTimings;
import dev.tern.chassis.session.Stage;
import dev.tern.chassis.table.RuleStore;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Shards;
import dev.tern.node.Tuning;
import dev.tern.node.map.MapPost;
import dev.tern.stream.BulkConsumer;
import dev.tern.stream.Message;
import dev.tern.stream.Position;
import dev.tern.stream.StreamReceiver;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One feed, and the store that it fills. A snapshot is stored on the background loop, so that a
 * second feed holds up no change of the first. The rest runs on the compute loop.
 */
final class FeedIntake implements BulkConsumer {
  /** Whoever decides which feed serves. */
  interface Owner {
    /** Whether the feed may take another group with records. */
    boolean admits(FeedIntake intake);

    /** The shards whose switches have no driver until a feed has loaded. */
    Shards unattended();

    /** The switch will need a driver as soon as the feed has loaded. */
    void expect(SwitchPut record);

    /** See {@link MapPost#switchesAt}. */
    long switchesAt();

    /** It has loaded, started over or moved on, and stands between two groups. */
    void paused(FeedIntake intake);
  }

  /** The records of held parts that are applied between two looks at the sockets. */
  private static final int SLICE_RECORDS = 500;

  /** A slice that has waited no longer than this has the loop nearly to itself. */
  private static final long IDLE_NANOS = 1_000_000;

  /** For how long a feed that serves no switch may take groups, if the loop has little else. */
  private static final long TURN_NANOS = 300_000;

  final Shards shards;
  final StreamReceiver receiver;

  /** By logical shard. Any thread may read it. */
  volatile List<List<Endpoint>> senders;

  private final Loop loop;
  private final Loop background;
  private final Owner owner;
  private final int rulesVersion;
  private RuleStore store;
  private @Nullable Position position;

  /** Until then the store belongs to the background loop. */
  private boolean loaded;

  private @Nullable Fleets fleets;
  private MissedUpdates missed = new MissedUpdates(0, Shards.NONE);
  private boolean startedOver;
  private boolean sliceQueued;
  private long sliceQueuedAt;
  private long turnNanosLeft = TURN_NANOS;

  FeedIntake(
      Loop loop,
      Loop background,
      Shards shards,
      List<List<Endpoint>> senders,
      Tuning tuning,
      int rulesVersion,
      Owner owner) {
    this.rulesVersion = rulesVersion;
    this.loop = loop;
    this.background = background;
    this.shards = shards;
    this.senders = senders;
    this.owner = owner;
    store = new RuleStore(shards::own);
    receiver = new StreamReceiver(loop, shards, senders, this, tuning);
    receiver.start();
  }

  /** It keeps the senders that it has, if these divide the tenants in another way. */
  void sendersAre(List<List<Endpoint>> next) {
    if (next.size() == senders.size()) {
      senders = next;
      receiver.sendersAre(next);
    }
  }

  void stop() {
    receiver.stop();
    forget();
  }

  boolean loaded() {
    return loaded;
  }

  /** Only once it is loaded. */
  RuleStore store() {
    return store;
  }

  /** Only once it is loaded. */
  Position position() {
    return Objects.requireNonNull(position);
  }

  /** Whether every table stands at the {@link #position}. */
  boolean whole() {
    return loaded && store.waiting().firstGroup() == Long.MAX_VALUE;
  }

  /** From now on they hear what each group does. */
  void serve(Fleets listener) {
    fleets = listener;
    listener.inherit(missed);
    missed = new MissedUpdates(0, Shards.NONE);
  }

  @Override
  public int consumedVersion() {
    return rulesVersion;
  }

  @Override
  public boolean urgent() {
    return !owner.unattended().isEmpty();
  }

  /**
   * From where the switches stand, or as near to it as the senders reach. That group may leave
   * their history during the load, so a second try is from the present.
   */
  @Override
  public long oldestAwaited(long from) {
    long group = owner.switchesAt();
    return urgent() && group != 0 && !startedOver ? Math.max(group, from) : Message.ANY_GROUP;
  }

  @Override
  public void reset() {
    startedOver = true;
    forget();
    owner.paused(this);
  }

  private void forget() {
    loaded = false;
    fleets = null;
    store = new RuleStore(shards::own);
  }

  @Override
  public void glimpse(List<byte[]> records) {
    Shards unattended = owner.unattended();
    for (byte[] record : records) {
      if (ChassisRecord.putsSwitch(record)
          && ChassisRecord.decode(record) instanceof SwitchPut put
          && unattended.own(put.key())) {
        owner.expect(put);
      }
    }
  }

  @Override
  public void load(List<byte[]> records) {
    RuleStore filling = store;
    background.execute(() -> filling.load(records));
  }

  @Override
  public void loaded(Position at) {
    position = at;
    missed = new MissedUpdates(at.group(), owner.unattended());
    RuleStore filling = store;
    // The comparison before a swap runs too seldom to be compiled, and holds up every switch.
    background.execute(() -> filling.differenceFrom(filling));
    background.execute(() -> loop.execute(() -> filled(filling)));
  }

  private void filled(RuleStore filled) {
    if (filled.equals(store)) {
      loaded = true;
      receiver.queueDrain();
      owner.paused(this);
    }
  }

  @Override
  public void group(Position at, List<byte[]> records) {
    position = at;
    long began = loop.nanoTime();
    if (fleets != null) {
      fleets.apply(at, records);
      if (!records.isEmpty()) {
        Stage.COMPUTE.observe(loop.nanoTime() - began);
      }
    } else if (!records.isEmpty()) {
      store.apply(at, records, missed);
      turnNanosLeft -= loop.nanoTime() - began;
      if (turnNanosLeft <= 0) {
        awaitNextTurn(loop.nanoTime());
      }
    }
  }

  /**
   * The groups that came while it loaded would hold up the feed that serves. A turn lasts as long
   * as the wait for it, so that it catches up on a busy loop too.
   */
  private void awaitNextTurn(long since) {
    loop.schedule(
        1,
        () -> {
          turnNanosLeft = Math.max(loop.nanoTime() - since, TURN_NANOS);
          receiver.queueDrain();
        });
  }

  @Override
  public boolean bulk(Position at, List<byte[]> records) {
    queueSlice();
    return store.deliver(at, records);
  }

  @Override
  public boolean takesBulk() {
    return loaded && store.waiting().takesBulk();
  }

  @Override
  public boolean takesGroups() {
    return loaded
        && (fleets != null || turnNanosLeft > 0)
        && store.waiting().takesGroups()
        && owner.admits(this);
  }

  /** As a timer, since the loop would run a plain task before it looked at its sockets again. */
  private void queueSlice() {
    if (!sliceQueued) {
      sliceQueued = true;
      sliceQueuedAt = loop.nanoTime();
      loop.schedule(1, this::slice);
    }
  }

  /**
   * It goes on for as long as it has waited, so held parts get half of a busy loop. Their tenants'
   * later parts queue behind them, and would otherwise come faster than they go.
   */
  private void slice() {
    sliceQueued = false;
    if (loaded) {
      long began = loop.nanoTime();
      long nanos = Math.min(began - sliceQueuedAt, ChassisTimings.TICK_NANOS);
      do {
        if (fleets != null) {
          fleets.work(SLICE_RECORDS);
        } else {
          store.work(SLICE_RECORDS, missed);
        }
      } while (store.waiting().hasWork() && nanos > IDLE_NANOS && loop.nanoTime() - began < nanos);
      idle();
      receiver.queueDrain();
      if (store.waiting().hasWork()) {
        queueSlice();
      }
    }
  }

  @Override
  public void idle() {
    owner.paused(this);
  }
}
