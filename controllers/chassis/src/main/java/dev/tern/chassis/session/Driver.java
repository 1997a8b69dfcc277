package dev.tern.chassis.session;

import dev.tern.node.Loop;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some of a replica's sessions, on one loop. Work crosses between that loop and the compute loop in
 * batches, so a change that touches many switches costs one wake-up each way. A session has at most
 * one job, extended only while its switch is prompt, which bounds both batches.
 */
public final class Driver {
  /**
   * The threads of a driver, which a node's replicas share.
   *
   * @param merger for large advances' deltas, which would hold up the main loop's other switches
   * @param comparer likewise for resyncs, which take far longer and seldom hold up a change
   */
  public record Loops(Loop main, Loop merger, Loop comparer) {}

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Few bulky bundles are out at once, so that one that others wait for can still pass the rest.
   */
  private static final int PLACES_PER_BULKY_PLACE = 2;

  private static final long SMALL_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(2500);
  private static final long BULKY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Loop loop;
  private final Loops loops;
  private final Loop compute;
  private final long gatherNanos;
  private final Runnable afterNews;

  /** The compute loop's. */
  private List<Runnable> work = new ArrayList<>();

  // The driver's.
  private final BulkWork bulk;
  private final Nudges nudges;
  private final BundleWindow smallBundles;
  private final BundleWindow bulkyBundles;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private List<Runnable> news = new ArrayList<>();
  private int runningJobs;
  private boolean sendQueued;
  private Loop.@Nullable Handle gathering;

  /**
   * Starts a driver.
   *
   * @param places how many small bundles may be on their way at once
   * @param gatherNanos how long an outcome may wait for those of jobs still running, since waking
   *     the compute loop costs about as much as a bundle
   * @param afterNews run on the compute loop after each batch of calls to listeners
   */
  public Driver(Loops loops, Loop compute, int places, long gatherNanos, Runnable afterNews) {
    this.gatherNanos = gatherNanos;
    this.loop = loops.main;
    this.loops = loops;
    this.compute = compute;
    this.bulk = new BulkWork(loop);
    this.nudges = new Nudges(loop);
    this.smallBundles = new BundleWindow(loop, places, SMALL_PERIOD_NANOS);
    this.bulkyBundles =
        new BundleWindow(loop, Math.ceilDiv(places, PLACES_PER_BULKY_PLACE), BULKY_PERIOD_NANOS);
    this.afterNews = afterNews;
    loop.execute(() -> loop.every(TICK_NANOS, () -> sessions.forEach(Session::tick)));
  }

  /** Dials a switch, from the next flush until the session is closed. */
  public Session open(SwitchPut record, Session.Listener listener) {
    var session = new Session(this, record, listener);
    toDriver(
        () -> {
          sessions.add(session);
          session.dial();
        });
    return session;
  }

  /** Hands the queued work to the driver's loop. */
  public void flush() {
    if (work.isEmpty()) {
      return;
    }
    List<Runnable> batch = work;
    work = new ArrayList<>();
    long handedAt = compute.nanoTime();
    loop.execute(
        () -> {
          batch.forEach(Runnable::run);
          smallBundles.call();
          bulkyBundles.call();
          Stage.DISPATCH.observe(loop.nanoTime() - handedAt);
        });
  }

  void toDriver(Runnable task) {
    work.add(task);
  }

  void toCompute(Runnable task) {
    news.add(task);
    if (runningJobs == 0 || gatherNanos == 0) {
      if (!sendQueued) {
        sendQueued = true;
        loop.execute(this::sendNews);
      }
    } else if (gathering == null) {
      gathering = loop.schedule(gatherNanos, this::sendNews);
    }
  }

  /** Does a job's slow work on another loop, and takes its result as bulk work. */
  <T> void aside(Job job, Supplier<T> slow, Consumer<T> then) {
    (job instanceof Job.Resync ? loops.comparer : loops.merger)
        .execute(
            () -> {
              T result = slow.get();
              loop.execute(() -> bulk.addLast(() -> then.accept(result)));
            });
  }

  void countJobs(int change) {
    runningJobs += change;
  }

  private void sendNews() {
    sendQueued = false;
    if (gathering != null) {
      gathering.cancel();
      gathering = null;
    }
    if (news.isEmpty()) {
      return;
    }
    List<Runnable> batch = news;
    news = new ArrayList<>();
    compute.execute(
        () -> {
          batch.forEach(Runnable::run);
          afterNews.run();
        });
  }

  void forget(Session session) {
    sessions.remove(session);
  }

  BundleWindow window(boolean bulky) {
    return bulky ? bulkyBundles : smallBundles;
  }

  BulkWork bulk() {
    return bulk;
  }

  Nudges nudges() {
    return nudges;
  }

  Loop loop() {
    return loop;
  }
}
