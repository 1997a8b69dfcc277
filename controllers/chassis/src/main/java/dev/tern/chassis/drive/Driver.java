package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.session.Sessions;
import dev.tern.chassis.session.Stage;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.report.HistoryStamp;
import dev.tern.node.Loop;
import dev.tern.node.Tls;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop, and the switches that it owns, for as long as the node stays loaded. The public methods
 * are for the compute loop. Work crosses between the two in batches, so a change that touches many
 * switches costs one wake-up each way.
 *
 * <p>Updates, replies and timers only note what has happened. The driver then {@linkplain #settle
 * settles}: it decides for the switches concerned, sends, and last of all does its books. So no
 * switch is ever written between two updates of one group.
 */
public final class Driver {
  /** Hears from a driver, on the compute loop. */
  public interface Listener {
    /** The last group that the compute loop has taken. */
    long head();

    /** Answers with the leader's commit point, as of some time after this call. */
    void askCommitPoint(LongConsumer answer);

    /** Runs the task once an input controller knows of nothing against the stamp. */
    void askToClear(HistoryStamp stamp, Runnable then);

    void pinged();

    void pingAnswered(long tookNanos);

    /**
     * The partitions have been surveyed.
     *
     * @param usualNanos how long a small bundle takes, queue and all
     */
    void ticked(long usualNanos);

    /** Follows each batch of news, and must {@link #flush}. */
    void afterNews();
  }

  /**
   * Whom the drivers write for.
   *
   * @param node tells this node's reservations from those of others
   * @param chains of the groups that the node has computed
   */
  public record Writer(long cluster, int rulesVersion, long node, Chains chains) {}

  /**
   * What the compute loop says with each tick.
   *
   * @param whole the group through which it has handed over every update
   * @param pathNanos the node's best round trip to a switch
   * @param leaderless whether a question about the commit point has long been open
   * @param pings whether it is this driver's turn to ping a switch
   */
  public record Tick(
      long whole, long pathNanos, boolean leaderless, boolean pings, Assignment assignment) {}

  /** Few bulky bundles are out at once, so that one that others wait for can pass the rest. */
  private static final int PLACES_PER_BULKY_PLACE = 2;

  private static final long SMALL_PERIOD_NANOS = MICROSECONDS.toNanos(2500);
  private static final long BULKY_PERIOD_NANOS = MILLISECONDS.toNanos(10);

  /** With fewer switches than this on the node, not every tick has a ping. */
  private static final int FEW_SWITCHES = 10;

  /** A busy driver gets few ticks. If they are further apart than this, it has stood still. */
  private static final long LONGEST_TICK_NANOS = 5 * ChassisTimings.TICK_NANOS;

  private static final long STANDSTILL_NANOS = SECONDS.toNanos(1);

  /** A twin that fell silent during a standstill is found absent within this. */
  private static final long WAKING_NANOS = SECONDS.toNanos(3);

  private final Listener listener;
  private final List<SwitchPartition> partitions = new ArrayList<>();
  private final Outlet outlet;

  final Loop loop;
  final Writer writer;
  final ChassisTimings pace;
  final Sessions sessions;
  final BulkWorkLimits allowance;
  final SwitchRotation rounds = new SwitchRotation();
  final BundleRest rest = new BundleRest();
  final Mailbox news;
  private final BundleWindow smallBundles;
  private final BundleWindow bulkyBundles;
  private final List<SwitchControl> toDecide = new ArrayList<>();
  private final Runnable settle = this::settle;

  /** When the current batch of work began. */
  long now;

  /** Until then, switches are only read. */
  boolean mayWrite;

  /** The time that the last tick stands for. */
  long tickNanos;

  boolean leaderless;
  Assignment assignment;
  private @Nullable Tick tick;
  private int ticksDue;
  private long tickedAt;
  private long wokeAt;
  private boolean settleQueued;
  private boolean hasNews;
  private boolean newsUrgent;
  private Loop.@Nullable Handle gathering;

  /** The compute loop's end, apart from the fields that the driver writes. */
  private static final class Outlet {
    final Mailbox work;
    final List<SwitchPartition> partitions = new ArrayList<>();
    boolean urgent;
    boolean ticking;
    long sends;
    long tickedWhole;
    int ticksRested;

    /** Its last tick found nothing going on, and it has been sent nothing since. */
    boolean quiet;

    Outlet(Loop loop) {
      work = new Mailbox(loop);
    }
  }

  public Driver(
      Sessions.Loops loops,
      Loop compute,
      Writer writer,
      @Nullable Tls keys,
      ChassisTimings pace,
      Listener listener) {
    this.loop = loops.main();
    now = loop.nanoTime();
    wokeAt = now - WAKING_NANOS;
    this.writer = writer;
    assignment = new Assignment(writer.rulesVersion, null, false);
    this.pace = pace;
    this.listener = listener;
    outlet = new Outlet(loop);
    news = new Mailbox(compute);
    sessions = new Sessions(loops, keys);
    allowance = new BulkWorkLimits(pace);
    int places = Math.ceilDiv(pace.bundles(), pace.drivers());
    smallBundles = new BundleWindow(loop, places, SMALL_PERIOD_NANOS, this::settleSoon);
    bulkyBundles =
        new BundleWindow(
            loop,
            Math.ceilDiv(places, PLACES_PER_BULKY_PLACE),
            BULKY_PERIOD_NANOS,
            this::settleSoon);
  }

  /** Adds a replica's partition. */
  public SwitchPartition addPartition(InFlight inFlight, SwitchPartition.Listener hearer) {
    var partition = new SwitchPartition(this, inFlight, hearer);
    outlet.partitions.add(partition);
    partition.hurry();
    post(() -> partitions.add(partition));
    return partition;
  }

  /** Has the next flush hand over the partition's last tasks. */
  void remove(SwitchPartition partition) {
    outlet.partitions.remove(partition);
    post(Objects.requireNonNull(partition.takeBatch(listener.head())));
    post(() -> partitions.remove(partition));
  }

  /** From the next flush on. */
  public void beginWriting() {
    outlet.partitions.forEach(SwitchPartition::hurry);
    post(
        () -> {
          mayWrite = true;
          partitions.forEach(SwitchPartition::stirAll);
        });
  }

  /** Hands over what is urgent. Call it only between groups. */
  public void flush() {
    long group = listener.head();
    for (int i = 0; i < outlet.partitions.size(); i++) {
      Runnable batch = outlet.partitions.get(i).takeBatch(group);
      if (batch != null) {
        post(batch);
      }
    }
    if (outlet.urgent) {
      outlet.urgent = false;
      outlet.quiet = false;
      outlet.sends++;
      long handedAt = loop.nanoTime();
      outlet.work.send(this::beginBatch, () -> took(group, handedAt));
    }
  }

  /**
   * Skipped while the last is unanswered, so a driver that was held up blames no switch. A driver
   * with nothing going on sleeps until its turn to ping, and makes up for the ticks then.
   *
   * @param mostRest for how many ticks in a row it may sleep
   * @return false if it sleeps, and so owes no survey
   */
  public boolean tick(Tick next, int mostRest) {
    if (quiet(next.whole) && !next.pings && outlet.ticksRested < mostRest) {
      outlet.ticksRested++;
      return false;
    }
    if (!outlet.ticking) {
      int ticks = 1 + outlet.ticksRested;
      outlet.ticksRested = 0;
      outlet.ticking = true;
      outlet.tickedWhole = next.whole;
      outlet.sends = 0;
      post(
          () -> {
            tick = next;
            ticksDue = ticks;
          });
      outlet.partitions.forEach(SwitchPartition::hurry);
    }
    return true;
  }

  /** Whether its last survey, which found nothing going on, still stands for this group. */
  public boolean quiet(long whole) {
    return outlet.quiet && outlet.tickedWhole == whole;
  }

  private void post(Runnable task) {
    outlet.work.add(task);
    outlet.urgent = true;
  }

  long computedHead() {
    return listener.head();
  }

  // What follows runs on the driver's loop.

  private void readClock() {
    long before = now;
    now = loop.nanoTime();
    wokeAt = now - before > STANDSTILL_NANOS ? now : wokeAt;
  }

  /** Whether it has only just come out of a standstill, as of a process that was paused. */
  boolean justWoke() {
    return now - wokeAt < WAKING_NANOS;
  }

  private void beginBatch() {
    readClock();
    settleQueued = true;
  }

  private void took(long group, long handedAt) {
    boolean timed = tick == null && group % Stage.TIMED_ONE_IN == 0;
    settle();
    if (timed) {
      Stage.DISPATCH.observe(loop.nanoTime() - handedAt);
    }
  }

  void toDecide(SwitchControl control) {
    toDecide.add(control);
    settleSoon();
  }

  /** After whatever else the loop has at hand, such as other replies. */
  void settleSoon() {
    if (!settleQueued) {
      settleQueued = true;
      loop.execute(settle);
    }
  }

  private void settle() {
    settleQueued = true;
    readClock();
    decideAndSend();
    Tick due = tick;
    tick = null;
    if (due != null) {
      runTick(due);
    } else if (newsUrgent || (hasNews && (sessions.idle() || pace.gatherNanos() == 0))) {
      sendNews(null);
    } else if (hasNews && gathering == null) {
      gathering = loop.schedule(pace.gatherNanos(), this::gathered);
    }
    settleQueued = false;
  }

  private void decideAndSend() {
    do {
      for (int i = 0; i < toDecide.size(); i++) {
        toDecide.get(i).decide();
      }
      toDecide.clear();
      if (mayWrite) {
        smallBundles.call();
        bulkyBundles.call();
      }
      SwitchControl next = allowance.nextInLine();
      if (next != null) {
        next.stir();
      }
    } while (!toDecide.isEmpty());
  }

  private void runTick(Tick due) {
    tickNanos = Math.clamp(now - tickedAt, 0, LONGEST_TICK_NANOS);
    tickedAt = now;
    leaderless = due.leaderless;
    assignment = due.assignment;
    rest.tick(now);
    for (int i = 0; i < ticksDue; i++) {
      allowance.tick(due.pathNanos);
      rounds.sweep();
    }
    SwitchControl pinged =
        due.pings ? rounds.pick(Math.ceilDiv(FEW_SWITCHES, pace.drivers())) : null;
    if (pinged != null && pinged.ping()) {
      news.add(listener::pinged);
    }
    partitions.forEach(SwitchPartition::tick);
    if (allowance.mayAudit()) {
      rounds.offerAudit();
    }
    decideAndSend();
    sendNews(due);
  }

  /** Waking the compute loop costs about as much as a bundle, so news waits for running jobs. */
  void hasNews() {
    hasNews = true;
  }

  void tell(Runnable task) {
    news.add(task);
    hasNews = true;
  }

  /** The same for a question that a switch waits for. */
  void ask(Runnable task) {
    news.add(task);
    newsUrgent = true;
  }

  void askCommitPoint(LongConsumer then) {
    ask(() -> listener.askCommitPoint(group -> post(() -> then.accept(group))));
  }

  void askToClear(HistoryStamp stamp, Runnable then) {
    ask(() -> listener.askToClear(stamp, () -> post(then)));
  }

  void pingAnswered(long tookNanos) {
    allowance.took(tookNanos);
    news.add(() -> listener.pingAnswered(tookNanos));
  }

  private void gathered() {
    gathering = null;
    newsUrgent = true;
    settle();
  }

  private void sendNews(@Nullable Tick ended) {
    if (gathering != null) {
      gathering.cancel();
      gathering = null;
    }
    partitions.forEach(SwitchPartition::gatherNews);
    hasNews = false;
    newsUrgent = false;
    if (ended != null) {
      partitions.forEach(partition -> partition.survey(ended.whole));
      long usualNanos = allowance.usualNanos();
      boolean quiet =
          !allowance.anyInLine() && partitions.stream().allMatch(SwitchPartition::quiet);
      news.add(
          () -> {
            outlet.ticking = false;
            outlet.quiet = quiet && outlet.sends == 1;
            listener.ticked(usualNanos);
          });
    }
    news.send(() -> {}, listener::afterNews);
  }

  BundleWindow window(boolean bulky) {
    return bulky ? bulkyBundles : smallBundles;
  }
}
