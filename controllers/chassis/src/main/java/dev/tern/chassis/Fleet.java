package dev.tern.chassis;

import dev.tern.chassis.session.Driver;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleStore;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.Adoption;
import dev.tern.confirm.InputLinks;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.Progress;
import dev.tern.node.Loop;
import dev.tern.node.Replica;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord.SwitchPut;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The switches of a loaded replica, and what their controls share. A cold replica has no fleet, so
 * it cannot write. Events only queue their switches; {@link #decide} acts on them between groups.
 */
final class Fleet {
  /**
   * What outlives a fleet when its replica loads again.
   *
   * @param lagging what reports say, kept up to date by {@link #progress}
   * @param laggingChanged told of each key whose entry there changes
   */
  record Context(
      Loop loop,
      Replica replica,
      int rulesVersion,
      Pace pace,
      List<Driver> drivers,
      Twin twin,
      InputLinks inputs,
      Int2ObjectMap<LaggingSwitch> lagging,
      IntConsumer laggingChanged) {}

  private final Context context;
  private final RuleStore store;
  private final long cluster;
  private final Allowance allowance;
  private final InFlight inFlight = new InFlight();
  private final Int2ObjectMap<SwitchControl> switches = new Int2ObjectLinkedOpenHashMap<>();
  private final List<SwitchControl> toDecide = new ArrayList<>();
  private final List<SwitchControl> toReport = new ArrayList<>();
  private final SwitchesToTick toTick = new SwitchesToTick();

  private int connected;
  private long head;
  private long forgotAt;

  /**
   * As of the last tick, the oldest group that waits for its turn on any switch, or that most
   * switches have yet to write.
   */
  private long oldestUnwritten = Long.MAX_VALUE;

  private long now;
  private int queuedBeforeStep;
  private boolean progressed = true;

  Fleet(Context context, RuleStore store, Allowance allowance, Position loaded) {
    this.context = context;
    this.store = store;
    this.cluster = loaded.cluster();
    this.head = loaded.group();
    this.forgotAt = loaded.group();
    this.allowance = allowance;
    this.now = context.loop.nanoTime();
  }

  /** Ends the loading, once the store has named every switch. */
  void startCold() {
    switches.values().forEach(control -> control.startCold(head));
    context.twin.judge(cluster, head, head, allowance.pulse());
  }

  /** The store is about to take this group, or a slice of the parts that were held. */
  void beginStep(long group) {
    head = group;
    now = context.loop.nanoTime();
    queuedBeforeStep = toDecide.size();
  }

  boolean stepQueuedNothing() {
    return toDecide.size() == queuedBeforeStep;
  }

  void put(SwitchPut record, DesiredTable table) {
    SwitchControl control = switches.get(record.key());
    if (control == null) {
      control = new SwitchControl(this, record, table);
      switches.put(record.key(), control);
      allowance.pulse().add(control);
    }
    control.put(record);
    allowance.auditOrder.add(control);
  }

  void dropped(int switchKey) {
    SwitchControl control = switches.remove(switchKey);
    if (control != null) {
      forgotAt = head;
      control.drop();
      allowance.auditOrder.remove(control);
    }
  }

  void updated(int switchKey, Update update) {
    switches.get(switchKey).add(update);
  }

  /** Lets go of every switch. */
  void close() {
    switches.values().forEach(SwitchControl::drop);
    allowance.pulse().forgetDropped();
    publish();
  }

  /** Acts on all that has happened since the last call. */
  void decide() {
    now = context.loop.nanoTime();
    for (int i = 0; i < toDecide.size(); i++) {
      SwitchControl control = toDecide.get(i);
      control.queuedToDecide = false;
      control.decide();
    }
    toDecide.clear();
  }

  void tick() {
    now = context.loop.nanoTime();
    long whole = Math.min(head, store.waiting().firstGroup() - 1);
    context.twin.judge(cluster, head, whole, allowance.pulse());
    context.twin.takeChanges(switches.keySet(), this::stir);
    long servedThrough = whole;
    long oldest = Long.MAX_VALUE;
    var unwritten = new LongArrayList();
    for (SwitchControl control : toTick.snapshot()) {
      control.tick();
      long group = control.oldestUnwritten();
      unwritten.add(group);
      oldest = group < oldest && control.waitsForItsTurn() ? group : oldest;
      servedThrough = Math.min(servedThrough, control.firstInFlight() - 1);
    }
    oldestUnwritten = Math.min(oldest, median(unwritten));
    if (allowance.mayAudit()
        && !allowance.auditOrder.isEmpty()
        && allowance.auditOrder.getFirst().jobs().offerAudit()) {
      allowance.auditOrder.addLast(allowance.auditOrder.getFirst());
    }
    decide();
    context.twin.report(progress(), servedThrough);
  }

  /** Over all switches, where those that are not listed wait for nothing. */
  private long median(LongArrayList groups) {
    int middle = switches.size() / 2;
    if (groups.size() <= middle) {
      return Long.MAX_VALUE;
    }
    groups.unstableSort(null);
    return groups.getLong(middle);
  }

  private void stir(int switchKey) {
    SwitchControl control = switches.get(switchKey);
    if (control != null) {
      toTick.add(control);
    }
  }

  /** Takes over at once, without waiting for a tick. */
  void twinLost() {
    now = context.loop.nanoTime();
    switches.values().forEach(SwitchControl::review);
  }

  /** Whether there is news for input controllers since the last call. */
  boolean takeProgressed() {
    boolean before = progressed;
    progressed = false;
    return before;
  }

  /** Brings the lagging switches up to date too, so that the two cover every switch. */
  Progress progress() {
    publish();
    Int2LongMap unconfirmed = inFlight.firstGroups();
    store.waiting().addFirstGroups(unconfirmed);
    return new Progress(cluster, head, Math.min(head, oldestUnwritten - 1), unconfirmed, forgotAt);
  }

  private void publish() {
    for (SwitchControl control : toReport) {
      control.queuedToReport = false;
      LaggingSwitch entry = control.diagnosis().report();
      LaggingSwitch old =
          entry == null
              ? context.lagging.remove(control.key)
              : context.lagging.put(control.key, entry);
      if (entry == null ? old != null : !entry.equals(old)) {
        context.laggingChanged.accept(control.key);
      }
    }
    toReport.clear();
  }

  void consider(Adoption question) {
    SwitchControl control = switches.get(question.switchKey());
    if (control != null) {
      control.jobs().consider(question);
    }
  }

  /** The table of a live switch. */
  @Nullable DesiredTable table(int switchKey) {
    SwitchControl control = switches.get(switchKey);
    return control == null || control.deleted() ? null : control.table();
  }

  ChassisController.ShardStatus status() {

    return new ChassisController.ShardStatus(
        context.replica.shard().index(),
        context.replica.first(),
        true,
        head,
        context.twin.fit(),
        switches.size(),
        connected,
        context.twin.ownServed(),
        context.lagging.size());
  }

  // What follows is for the controls.

  void toDecide(SwitchControl control) {
    if (!control.queuedToDecide) {
      control.queuedToDecide = true;
      toDecide.add(control);
    }
  }

  void toReport(SwitchControl control) {
    if (!control.queuedToReport) {
      control.queuedToReport = true;
      toReport.add(control);
    }
  }

  void pinged(int stamp) {
    allowance.pulse().answered(stamp, context.loop.nanoTime());
  }

  void countConnected(int change) {
    connected += change;
  }

  SwitchesToTick toTick() {
    return toTick;
  }

  void progressed() {
    progressed = true;
  }

  Session open(SwitchPut record, Session.Listener listener) {
    // Counting from the shard's index, so that small shards do not all start at the same driver.
    int place = HashCommon.mix(context.replica.shard().index()) >>> 16;
    place += record.key() / context.replica.shard().count();
    return context.drivers.get(place % context.drivers.size()).open(record, listener);
  }

  long cluster() {
    return cluster;
  }

  int rulesVersion() {
    return context.rulesVersion;
  }

  /** The last group taken from the streams. A switch's own frontier may stand before it. */
  long head() {
    return head;
  }

  /** The time when the current batch of work began. */
  long now() {
    return now;
  }

  Pace pace() {
    return context.pace;
  }

  Twin twin() {
    return context.twin;
  }

  InputLinks inputs() {
    return context.inputs;
  }

  Allowance allowance() {
    return allowance;
  }

  InFlight inFlight() {
    return inFlight;
  }
}
