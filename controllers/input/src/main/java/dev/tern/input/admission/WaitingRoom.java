package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.input.http.Deadlines;
import dev.tern.input.http.InputMetrics;
import dev.tern.node.http.Response;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Ends the waits that last too long: within a second in an overload, and otherwise once the change
 * cannot be in time. Each change has a timer on its connection's thread, which goes by the figures
 * that {@link Admission}'s thread last left here. So a refusal waits for no other thread.
 */
final class WaitingRoom {
  /** A change that is read late still gets a few rounds of turns before its verdict. */
  private static final long LEAST_WAIT = 3 * Deadlines.TICK;

  /** A change that comes back from the log any older cannot be refused within a second. */
  private static final long LAST_QUICK_REFUSAL = MILLISECONDS.toNanos(850);

  static final Response BACKLOGGED =
      Response.problem(429, "too many changes have yet to reach the switches");
  static final Response NO_TURN =
      Response.problem(
          429, "the change would wait too long behind other work, and was not applied");

  /**
   * @param crowded whether there was no room
   * @param seen how many of the {@link #arrivals} the lengths include
   * @param refused for want of room, as far as that is remembered
   * @param returning those of the last second, which will soon be back
   * @param longestWait what the work below leaves of the deadline
   */
  private record Figures(
      long nanos,
      boolean crowded,
      boolean overloaded,
      long seen,
      Lines.Lengths lines,
      QueueSpeed.Outlook outlook,
      long refused,
      long returning,
      boolean laneIsFull,
      long longestWait) {}

  private final AtomicLong arrivals = new AtomicLong();
  private final LongAdder refusedForRoom = new LongAdder();
  private final LongAdder refusedForLane = new LongAdder();
  private final Throughput roomRefusals;
  private final Throughput returning;
  private final Throughput laneRefusals;
  private final ClusterBacklog backlog;
  private final QueueSpeed speed;
  private final BulkLane bulk;
  private final WideTenants wide;
  private final long longestLine;
  private final LongSupplier nanoTime;
  private final Consumer<Waiter> whenStaying;
  private final Consumer<Waiter> whenRefused;
  private volatile Figures figures;

  /** Changes that were sent more recently than this have yet to be read. */
  private volatile long readsLateNanos;

  /** Whether a change that came just after this controller's start has waited in vain. */
  private volatile boolean startIsOverloaded;

  /** When the log last deferred a change. */
  private volatile long deferredNanos;

  /** The consumers are called on any thread. */
  WaitingRoom(
      ClusterBacklog backlog,
      BulkLane bulk,
      WideTenants wide,
      long longestLine,
      LongSupplier nanoTime,
      Consumer<Waiter> whenStaying,
      Consumer<Waiter> whenRefused) {
    this.backlog = backlog;
    this.bulk = bulk;
    this.wide = wide;
    this.longestLine = longestLine;
    this.nanoTime = nanoTime;
    this.whenStaying = whenStaying;
    this.whenRefused = whenRefused;
    long now = nanoTime.getAsLong();
    deferredNanos = now - Deadlines.MEMORY;
    speed = new QueueSpeed(backlog, now);
    roomRefusals = new Throughput(Deadlines.MEMORY, now);
    returning = new Throughput(Deadlines.SPEED, now);
    laneRefusals = new Throughput(Deadlines.SPEED, now);
    var empty = new Lines.Lengths(0, 0, 0, 0);
    figures =
        new Figures(
            now,
            false,
            false,
            0,
            empty,
            speed.update(false, false, false, now),
            0,
            0,
            false,
            Deadlines.WAIT);
  }

  /**
   * Takes the state after a round of turns. For {@link Admission}'s thread.
   *
   * @param crowded whether there is no room
   * @param flooded whether far more than the usual load is asked
   */
  void update(Lines lines, boolean crowded, boolean flooded, long now) {
    roomRefusals.sample(refusedForRoom.sum(), true, now);
    returning.sample(refusedForRoom.sum(), true, now);
    laneRefusals.sample(refusedForLane.sum(), true, now);
    Lines.Lengths lengths = lines.lengths();
    QueueSpeed.Outlook outlook = speed.update(crowded, lines.anyStays(), flooded, now);
    long asked = (crowded ? lengths.competing() : 0) + roomRefusals.growth();
    figures =
        new Figures(
            now,
            crowded,
            flooded || asked > outlook.seats(),
            lines.arrivals(),
            lengths,
            outlook,
            roomRefusals.growth(),
            returning.growth(),
            lengths.forLane() + laneRefusals.growth() > BulkLane.LONGEST_LINE,
            // The layers below may hold more than their share, as when one has just failed.
            Math.clamp(
                Deadlines.DEADLINE - backlog.ageNanos(now), Deadlines.VERDICT, Deadlines.WAIT));
  }

  long latelyRefused() {
    return figures.refused;
  }

  /** Whether more is asked than would get through in time. */
  boolean overloaded() {
    return figures.overloaded;
  }

  /** Takes a change that joins its line. */
  void enter(Waiter waiter) {
    arrivals.incrementAndGet();
    readsLateNanos = waited(waiter);
    judgeAt(Deadlines.VERDICT, waiter);
  }

  /**
   * Takes a change that the log has deferred. If it is too late to refuse that quickly, it stays.
   *
   * @return whether it stays in spite of an overload
   */
  boolean awaitBudget(Waiter waiter) {
    deferredNanos = nanoTime.getAsLong();
    if (waited(waiter) < LAST_QUICK_REFUSAL) {
      judgeAt(Deadlines.FIRST_VERDICT, waiter);
      return false;
    }
    stay(waiter);
    return overloaded();
  }

  private void judgeAt(long age, Waiter waiter) {
    waiter.ask.thread().after(Math.max(LEAST_WAIT, age - waited(waiter)), () -> judge(waiter));
  }

  private long waited(Waiter waiter) {
    return nanoTime.getAsLong() - waiter.ask.sinceNanos();
  }

  private void judge(Waiter waiter) {
    if (waiter.ended()) {
      return;
    }
    Figures last = figures;
    long left = Deadlines.FIRST_VERDICT - waited(waiter);
    // While the log sends changes back, it needs the rest of the second for that.
    boolean timeIsUp =
        left <= 0 || (last.overloaded && last.nanos - deferredNanos < Deadlines.MEMORY);
    boolean due = timeIsUp || last.refused > 0;
    boolean mayRefuse = due && !(waiter.ask.afterOutage() && !startIsOverloaded);
    boolean fits = fits(waiter, last);
    boolean stalled = stalled(waiter, last);
    if (mayRefuse && !stalled && (!fits || (timeIsUp && last.overloaded))) {
      refusedForRoom.add(last.crowded ? 1 : 0);
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (mayRefuse && last.laneIsFull && inLongLineForLane(waiter)) {
      refusedForLane.increment();
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (due && inLongLineOfWideTenant(waiter)) {
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (left > 0) {
      if (fits || (due && stalled)) {
        whenStaying.accept(waiter);
      }
      waiter.ask.thread().after(left, () -> judge(waiter));
    } else {
      whenStaying.accept(waiter);
      stay(waiter);
    }
  }

  /** Whether all that waits, or will soon be back, would get through in time. */
  private boolean fits(Waiter waiter, Figures last) {
    if (!waitsForRoom(last)) {
      return last.refused <= last.outlook.seats();
    }
    TenantQueue payer = waiter.payer;
    long own =
        payer == null ? 0 : payer.waiting - payer.competing(wide.restrains(waiter.ask.tenant()));
    return last.lines.competing() + unseen(last) + own + last.returning <= last.outlook.seats();
  }

  /** Whether it came before the lines had shown their speed, and only a usual load came since. */
  private boolean stalled(Waiter waiter, Figures last) {
    QueueSpeed.Outlook outlook = last.outlook;
    TenantQueue payer = waiter.payer;
    // If a flood meets a stall, a payer's only change is not to blame for it.
    long since =
        payer != null && payer.waiting == 1
            ? last.lines.payers()
            : Math.min(last.lines.competing(), last.lines.unjudged()) + unseen(last);
    long span = waited(waiter) - readsLateNanos;
    return waitsForRoom(last)
        && (!outlook.moved() || waiter.ask.sinceNanos() - outlook.movedNanos() < 0)
        && since + last.refused <= outlook.ordinaryRate() * span / Deadlines.SPEED;
  }

  /** There is none either while the thread that gives the turns hangs. */
  private boolean waitsForRoom(Figures last) {
    return last.crowded || nanoTime.getAsLong() - last.nanos >= Deadlines.VERDICT;
  }

  private long unseen(Figures last) {
    return arrivals.get() - last.seen;
  }

  private boolean inLongLineForLane(Waiter waiter) {
    TenantQueue payer = waiter.payer;
    return payer != null && bulk.holdsUpLongLine(waiter.ask.tenant(), payer);
  }

  private boolean inLongLineOfWideTenant(Waiter waiter) {
    TenantQueue payer = waiter.payer;
    return payer != null && payer.waiting > longestLine && wide.restrains(waiter.ask.tenant());
  }

  /** Lets a change wait for as long as the deadline allows. */
  private void stay(Waiter waiter) {
    if (!waiter.ended() && !expire(waiter)) {
      waiter.ask.thread().after(figures.longestWait - waited(waiter), () -> stay(waiter));
    }
  }

  /** Refuses a change if its client has left, or its time is up, and says whether that is so. */
  boolean expire(Waiter waiter) {
    Figures last = figures;
    boolean over = waiter.ask.over().isDone() || waited(waiter) >= last.longestWait;
    if (over && last.crowded && waiter.payer != null) {
      startIsOverloaded |= waiter.ask.afterOutage() && !waiter.ask.over().isDone();
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (over) {
      refuse(waiter, NO_TURN, InputMetrics.TURN);
    }
    return over;
  }

  /** Refuses a change before its verdict, since too many wait. */
  void crowdOut(Waiter waiter) {
    refusedForRoom.increment();
    refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
  }

  void refuse(Waiter waiter, Response refusal, CounterDataPoint cause) {
    if (waiter.end()) {
      whenRefused.accept(waiter);
      waiter.change.refuse(refusal, cause);
    }
  }
}
