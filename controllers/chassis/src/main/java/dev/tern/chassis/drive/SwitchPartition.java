package dev.tern.chassis.drive;

import dev.tern.chassis.session.Stage;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.NamedTunnels;
import dev.tern.confirm.report.SeatReport;
import dev.tern.universal.ChassisRecord.SwitchPut;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Those switches of one replica that are on one {@link Driver}. The public methods are for the
 * compute loop, and take effect in order, once the partition is {@linkplain #hurry hurried}. The
 * rest runs on the driver.
 */
public final class SwitchPartition {
  /** Hears from a partition, on the compute loop. */
  public interface Listener {
    /** Comes before the end of any delivery that the entry stands in for. Null if all is well. */
    void lagging(int switchKey, @Nullable LaggingSwitch entry);

    /** Some deliveries have been finished, and have left {@link InFlight}. */
    void progressed();

    /** A switch holds this group, which is beyond the partition's head. */
    void foundAhead(long group);

    void surveyed(PartitionProgress survey);

    void seats(int switchKey, @Nullable SeatReport report);

    void answer(Adoption question, Adoption.Effect effect);

    void tell(NamedTunnels named);

    /** The table, unless the switch has been dropped. */
    @Nullable DesiredTable table(int switchKey);
  }

  final Driver driver;
  private final InFlight inFlight;
  private final Listener listener;

  private final Outlet outlet;

  /** The last group of which it has been given the prompt updates. */
  long head;

  TwinWord twin = TwinWord.NONE;

  /** The last that the twin has reported, also if it is gone. */
  long twinsHead;

  int connected;
  private final Int2ObjectMap<SwitchControl> switches = new Int2ObjectOpenHashMap<>();
  private final List<SwitchControl> toTick = new ArrayList<>();
  private final List<SwitchControl> toReport = new ArrayList<>();
  private List<InFlight.Step> finished = new ArrayList<>();
  private Int2ObjectMap<TwinSwitchState> covers = new Int2ObjectOpenHashMap<>();

  /** The compute loop's end, apart from the fields that the driver writes. */
  private static final class Outlet {
    List<Runnable> tasks = new ArrayList<>();
    boolean urgent;

    /** The delivery that further switches may join, until anything else is posted. */
    @Nullable Delivery open;

    void post(Runnable task) {
      open = null;
      tasks.add(task);
    }
  }

  SwitchPartition(Driver driver, InFlight inFlight, Listener listener) {
    this.inFlight = inFlight;
    this.driver = driver;
    this.listener = listener;
    this.outlet = new Outlet();
  }

  /** The switch is new, or has a new record. */
  public void put(SwitchPut record, DesiredTable table, long group) {
    put(record, new SwitchTable(table, List.of()), group);
  }

  private void put(SwitchPut record, SwitchTable start, long group) {
    outlet.post(
        () -> {
          SwitchControl control = switches.get(record.key());
          if (control == null) {
            control = new SwitchControl(this, record, start);
            switches.put(record.key(), control);
            driver.rounds.add(control);
          }
          control.put(record, group);
        });
  }

  /**
   * The switch may lack anything through the group.
   *
   * @param since every later update that its table has had
   */
  public void startCold(SwitchPut record, DesiredTable table, long group, List<Update> since) {
    put(record, new SwitchTable(table, since), group);
    outlet.post(() -> control(record.key()).startCold(group));
    since.forEach(update -> update(record.key(), update));
  }

  public void drop(int switchKey) {
    outlet.post(() -> remove(switches.remove(switchKey)));
  }

  private void remove(SwitchControl control) {
    driver.rounds.remove(control);
    control.drop();
  }

  public void update(int switchKey, Update update) {
    Delivery delivery = outlet.open;
    if (delivery == null || !delivery.update.equals(update)) {
      delivery = new Delivery(this, update, inFlight.begin(update.tenant(), update.group()));
      outlet.post(delivery);
      outlet.open = delivery;
    }
    delivery.addSwitch(switchKey);
  }

  /** Has the driver's next flush take this partition's tasks. A standby's can wait for a tick. */
  public void hurry() {
    outlet.urgent = true;
  }

  /** The tasks up to the group as one, if they are to go now. */
  @Nullable Runnable takeBatch(long group) {
    if (!outlet.urgent) {
      return null;
    }
    List<Runnable> batch = outlet.tasks;
    outlet.tasks = new ArrayList<>();
    outlet.open = null;
    outlet.urgent = false;
    return () -> {
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).run();
      }
      head = group;
    };
  }

  public void frontier(int switchKey, long group) {
    outlet.post(() -> control(switchKey).frontier(group));
  }

  public void twinSays(TwinWord word) {
    outlet.post(
        () -> {
          if (!word.sameLeadAs(twin)) {
            switches.values().forEach(SwitchControl::stir);
          }
          twin = word;
          twinsHead = word.head() == 0 ? twinsHead : word.head();
        });
  }

  public void twinSays(int switchKey, TwinSwitchState cover, @Nullable LaggingSwitch entry) {
    outlet.post(() -> control(switchKey).twinSays(cover, entry));
  }

  public void consider(Adoption question) {
    outlet.post(() -> control(question.switchKey()).jobs.consider(question));
  }

  /** It depends on no group, and so passes the tasks that wait. It answers on the compute loop. */
  public void lookAgain(int switchKey, Runnable answer) {
    Runnable tell =
        () -> {
          driver.ask(answer);
          driver.settleSoon();
        };
    driver.loop.execute(
        () -> {
          SwitchControl control = switches.get(switchKey);
          if (control == null) {
            tell.run();
          } else {
            control.seats.lookAgain(tell);
          }
        });
  }

  SwitchControl control(int switchKey) {
    return switches.get(switchKey);
  }

  /** Hangs up on every switch, and leaves the driver. Call it only between groups. */
  public void close() {
    outlet.post(() -> switches.values().forEach(this::remove));
    hurry();
    driver.remove(this);
  }

  /** Gets the table in its place among the updates, unless the switch is dropped first. */
  void fetch(int switchKey, Consumer<FullTable> then) {
    driver.ask(
        () -> {
          DesiredTable table = listener.table(switchKey);
          if (table != null) {
            FullTable fill = FullTable.of(table, driver.computedHead());
            outlet.post(() -> then.accept(fill));
            hurry();
          }
        });
  }

  void foundAhead(long group) {
    driver.tell(() -> listener.foundAhead(group));
  }

  void seats(int switchKey, @Nullable SeatReport report) {
    driver.tell(() -> listener.seats(switchKey, report));
  }

  void answer(Adoption question, Adoption.Effect effect) {
    driver.tell(() -> listener.answer(question, effect));
  }

  void tell(NamedTunnels named) {
    driver.tell(() -> listener.tell(named));
  }

  void cover(int switchKey, TwinSwitchState cover) {
    covers.put(switchKey, cover);
  }

  void finished(Delivery delivery) {
    finished.add(delivery.step);
    driver.hasNews();
    if (delivery.update.group() % Stage.TIMED_ONE_IN == 0 && (twin.follows() || !twin.fit())) {
      Stage.INSTALL.observe(driver.loop.nanoTime() - delivery.takenAt);
    }
  }

  void toTick(SwitchControl control) {
    toTick.add(control);
  }

  void toReport(SwitchControl control) {
    toReport.add(control);
    driver.hasNews();
  }

  boolean quiet() {
    return toTick.stream().allMatch(SwitchControl::quiet);
  }

  void stirAll() {
    switches.values().forEach(SwitchControl::stir);
  }

  /** Visits only the switches that have something going on. */
  void tick() {
    toTick.removeIf(control -> !control.tick());
  }

  /**
   * Posts the lagging entries that have changed, and then the deliveries that they may stand in
   * for.
   */
  void gatherNews() {
    for (SwitchControl control : toReport) {
      LaggingSwitch entry = control.report();
      driver.news.add(() -> listener.lagging(control.key, entry));
    }
    toReport.clear();
    if (!finished.isEmpty()) {
      List<InFlight.Step> steps = finished;
      finished = new ArrayList<>();
      driver.news.add(
          () -> {
            steps.forEach(inFlight::finish);
            listener.progressed();
          });
    }
  }

  /** Follows {@link #gatherNews}, with nothing in between. */
  void survey(long whole) {
    long drivenThrough = whole;
    long oldestInLine = Long.MAX_VALUE;
    var unwritten = new LongArrayList();
    var answering = new LongArrayList();
    for (SwitchControl control : toTick) {
      if (control.backlog.isEmpty()
          || (control.leftToAnotherRelease() && control.backlog.lagging())) {
        continue;
      }
      long oldest = control.backlog.oldestGroup();
      if (control.diagnosis.writable() && !control.silence.hung()) {
        unwritten.add(oldest);
        if (control.answers()) {
          answering.add(oldest);
        }
        oldestInLine = oldest < oldestInLine && control.waitsForItsTurn() ? oldest : oldestInLine;
      }
      if (control.duty.cover().drives() && !control.backlog.lagging()) {
        drivenThrough = Math.min(drivenThrough, oldest - 1);
      }
    }
    Int2ObjectMap<TwinSwitchState> changed = Int2ObjectMaps.emptyMap();
    if (!covers.isEmpty()) {
      changed = covers;
      covers = new Int2ObjectOpenHashMap<>();
    }
    var survey =
        new PartitionProgress(
            whole, drivenThrough, changed, oldestInLine, unwritten, answering, connected);
    driver.news.add(() -> listener.surveyed(survey));
  }
}
