package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;
import dev.tern.input.http.InputMetrics;
import dev.tern.node.http.Response;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the waits that last too long. Each change has a timer on its connection's thread, which goes
 * by the figures that {@link Admission}'s thread last left here. So a refusal waits for no other
 * thread.
 */
final class WaitingRoom {
  /** A change that is read late still gets a few rounds of turns before its verdict. */
  private static final long LEAST_WAIT = 3 * Deadlines.TICK;

  static final Response BACKLOGGED =
      Response.problem(429, "too many changes have yet to reach the switches");
  static final Response NO_TURN =
      Response.problem(
          429, "the change would wait too long behind other work, and was not applied");

  /**
   * @param crowded whether there was no room
   * @param flooded whether far more than the usual load is asked
   * @param late whether the layers below are
   * @param seen how many of the {@link #arrivals} the lengths include
   * @param refused for want of room, as far as that is remembered
   * @param returning those of the last second, which will soon be back
   * @param longestWait what the work below leaves of the deadline
   */
  private record Figures(
      long nanos,
      boolean crowded,
      boolean flooded,
      boolean late,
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
            false,
            0,
            empty,
            speed.update(null, false, false, now),
            0,
            0,
            false,
            Deadlines.WAIT);
  }

  /**
   * Takes the state after a round of turns. For {@link Admission}'s thread.
   *
   * @param full the stage that has no room, if any
   * @param flooded whether far more than the usual load is asked
   */
  void update(Lines lines, Limit.@Nullable Stage full, boolean flooded, long now) {
    roomRefusals.sample(refusedForRoom.sum(), true, now);
    returning.sample(refusedForRoom.sum(), true, now);
    laneRefusals.sample(refusedForLane.sum(), true, now);
    Lines.Lengths lengths = lines.lengths();
    figures =
        new Figures(
            now,
            full != null,
            flooded,
            backlog.ageNanos(now) > Deadlines.FIRST_VERDICT,
            lines.arrivals(),
            lengths,
            speed.update(full, lines.anyStays(), flooded, now),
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
    Figures last = figures;
    return (last.crowded ? last.lines.competing() : 0) + last.refused > last.outlook.seats();
  }

  /** Takes a change that joins its line. */
  void enter(Waiter waiter) {
    arrivals.incrementAndGet();
    long waited = waited(waiter);
    readsLateNanos = waited;
    waiter
        .ask
        .thread()
        .after(Math.max(LEAST_WAIT, Deadlines.VERDICT - waited), () -> judge(waiter));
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
    if (last.refused == 0 && left > 0) {
      waiter.ask.thread().after(left, () -> judge(waiter));
      return;
    }
    TenantQueue payer = waiter.payer;
    String tenant = waiter.ask.tenant();
    boolean mayRefuse = !waiter.ask.afterOutage();
    // In a flood, what is late may stay so, and a change that waited for it would be refused late.
    boolean swamped =
        last.flooded && (last.late || (payer != null && payer.operator && bulk.restrains(tenant)));
    if (mayRefuse && ((swamped && left <= 0) || !fits(waiter, payer, last))) {
      refusedForRoom.add(last.crowded ? 1 : 0);
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (mayRefuse
        && payer != null
        && last.laneIsFull
        && bulk.holdsUpLongLine(tenant, payer)) {
      refusedForLane.increment();
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (payer != null && payer.waiting > longestLine && wide.restrains(tenant)) {
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else {
      whenStaying.accept(waiter);
      // The speed may drop while it can still be refused quickly.
      if (left > 0) {
        waiter.ask.thread().after(left, () -> judge(waiter));
      } else {
        stay(waiter);
      }
    }
  }

  /**
   * Whether all that is asked would get through in time. Failing that, whether the change came
   * before the lines had shown their speed, and what has come since is an ordinary load.
   */
  private boolean fits(Waiter waiter, @Nullable TenantQueue payer, Figures last) {
    QueueSpeed.Outlook outlook = last.outlook;
    if (!last.crowded && nanoTime.getAsLong() - last.nanos < Deadlines.VERDICT) {
      return last.refused <= outlook.seats();
    }
    long unseen = arrivals.get() - last.seen;
    long own =
        payer == null ? 0 : payer.waiting - payer.competing(wide.restrains(waiter.ask.tenant()));
    if (last.lines.competing() + unseen + own + last.returning <= outlook.seats()) {
      return true;
    }
    // If a flood meets a stall, a payer's only change is not to blame for it.
    long since =
        payer != null && payer.waiting == 1
            ? last.lines.payers()
            : Math.min(last.lines.competing(), last.lines.unjudged()) + unseen;
    long span = waited(waiter) - readsLateNanos;
    return (!outlook.moved() || waiter.ask.sinceNanos() - outlook.movedNanos() < 0)
        && since + last.refused <= outlook.ordinaryRate() * span / Deadlines.SPEED;
  }

  /** Lets a change wait for as long as the deadline allows. */
  void stay(Waiter waiter) {
    if (!waiter.ended() && !expire(waiter)) {
      waiter.ask.thread().after(figures.longestWait - waited(waiter), () -> stay(waiter));
    }
  }

  /** Refuses a change if its client has left, or its time is up, and says whether that is so. */
  boolean expire(Waiter waiter) {
    Figures last = figures;
    boolean over = waiter.ask.over().isDone() || waited(waiter) >= last.longestWait;
    if (over && last.crowded && waiter.payer != null) {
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
