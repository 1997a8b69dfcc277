package dev.tern.input;

import static java.util.Comparator.comparingDouble;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Cost;
import dev.tern.config.Result;
import dev.tern.config.Sizes.Scope;
import dev.tern.config.Usage;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.Pending;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a change goes to the log. Most go at once. The others wait in their payer's queue,
 * and the payers that have lately caused the least work are served first. A change waits while
 *
 * <ul>
 *   <li>the cluster has too much {@link Unwritten} work;
 *   <li>its payer's earlier changes fill a switch;
 *   <li>its tenant has too many changes under way, which is one if it is over its {@link Shares
 *       share};
 *   <li>it may be large, and one of its switches is full or another has the {@link Baton}.
 * </ul>
 *
 * Thread-safe.
 */
final class Admission {
  /** How often to call {@link #serve}. */
  static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** The other half of the promised time is for installing the change. */
  static final long LONGEST_HOLD_NANOS = SECONDS.toNanos(5);

  /** How many changes a tenant's tokens may have on their way to the log. */
  static final int SEATS = 16;

  /** Tenants over their share get one part in this many of the apply thread for large changes. */
  private static final int APPLY_PARTS = 10;

  /** The queue that a stall of the log leaves, as in an election, has this long to drain. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(2);

  /** What the usual load leaves waiting in a stall of 1.5 s. More is a flood all the same. */
  private static final int MOST_AFTER_STALL = 3000;

  static final Response BACKLOGGED =
      Response.problem(429, "too many changes have yet to reach the switches");
  private static final Response HELD_TOO_LONG =
      Response.problem(429, "the change waited too long behind other work, and was not applied");

  /** Answers once: when the change is installed, or when the time runs out. */
  interface Installing {
    void await(Reach change, long timeoutNanos, Consumer<Pending> answer);
  }

  /**
   * A change that is to be saved.
   *
   * @param scope null if it is small
   * @param sinceNanos when its client began to wait
   * @param over done once its client has left
   */
  record Ask(
      String payer,
      boolean byOperator,
      @Nullable Scope scope,
      long sinceNanos,
      CompletableFuture<?> over) {}

  /** A change that was applied, and for how long it kept the apply thread. */
  record Applied(Cost cost, long nanos) {}

  private record Waiter(Ask ask, CompletableFuture<Boolean> go) {}

  private static final class Queue {
    final ArrayDeque<Waiter> small = new ArrayDeque<>(1);
    final ArrayDeque<Waiter> large = new ArrayDeque<>(1);
    int unsaved;
    double used;

    /** The switch that it waits for, having helped to fill it. */
    int filled = SwitchLoads.NONE;

    boolean isEmpty() {
      return small.isEmpty() && large.isEmpty();
    }
  }

  private final Map<String, Queue> queues = new HashMap<>();
  private final Set<String> waiting = new LinkedHashSet<>();
  private final SwitchLoads loads = new SwitchLoads();
  private final Shares shares;

  /** Of large changes alone, so that a tenant with many small ones still gets its part of them. */
  private final Shares largeShares;

  private final Unwritten backlog;
  private final Baton baton;
  private final long floodHoldNanos;
  private final Consumer<Usage> log;
  private final Installing installs;
  private final Executor loop;
  private final LongSupplier nanoTime;
  private int unsaved;
  private long newestGroup;
  private long restUntilNanos;
  private long sweptNanos;
  private long logMovedNanos;
  private long catchUpUntilNanos;
  private boolean logMoved;

  /** Whether changes wait for room in the backlog, so that no new one may pass them. */
  private boolean crowded;

  private volatile boolean operatorsFlood;
  private boolean deaf;
  private boolean nobodyBelow = true;
  private boolean serveDue;

  /**
   * @param log has every controller {@link #heard hear} a report, this one too
   * @param loop the one thread that calls {@link #serve}
   */
  Admission(
      String self,
      Tuning tuning,
      Consumer<Usage> log,
      Installing installs,
      Executor loop,
      LongSupplier nanoTime) {
    this.log = log;
    this.installs = installs;
    this.loop = loop;
    this.nanoTime = nanoTime;
    restUntilNanos = sweptNanos = logMovedNanos = catchUpUntilNanos = nanoTime.getAsLong();
    shares = new Shares(tuning);
    largeShares = new Shares(tuning);
    backlog = new Unwritten(tuning.get(Tunable.BACKLOG_FLOOR), sweptNanos);
    baton = new Baton(self);
    floodHoldNanos = MILLISECONDS.toNanos(tuning.get(Tunable.LOG_WAIT_MS));
  }

  /** Saves the change in its turn, or fails with a 429. {@code save} must not block. */
  CompletableFuture<Result> admit(Ask ask, Supplier<CompletableFuture<Result>> save) {
    return enter(ask)
        .thenCompose(
            _ ->
                completedFuture(save)
                    .thenCompose(Supplier::get)
                    .whenComplete((_, _) -> leave(ask)));
  }

  /** Whether operators' queues are too long or too old, so that their next change is refused. */
  boolean operatorsFlood() {
    return operatorsFlood;
  }

  private synchronized CompletableFuture<Boolean> enter(Ask ask) {
    Queue queue = queues.computeIfAbsent(ask.payer, _ -> new Queue());
    if (ask.scope == null && queue.small.isEmpty() && !crowded && mayGo(ask, queue)) {
      start(queue);
      return completedFuture(true);
    }
    var waiter = new Waiter(ask, new CompletableFuture<>());
    (ask.scope == null ? queue.small : queue.large).add(waiter);
    waiting.add(ask.payer);
    if (ask.scope != null) {
      serveSoon();
    }
    return waiter.go;
  }

  /** A tenant with nothing under way has room of its own, which operators' floods cannot take. */
  private boolean mayGo(Ask ask, Queue queue) {
    double fullness = backlog.fullness(unsaved);
    queue.filled = loads.filledBy(ask.payer);
    if (queue.filled != SwitchLoads.NONE) {
      return false;
    }
    if (ask.byOperator) {
      return fullness < 1;
    }
    if (queue.unsaved == 0 && shares.lastGroup(ask.payer) <= backlog.written()) {
      return fullness < 2;
    }
    return fullness < 1 && queue.unsaved < SEATS && !shares.isOver(ask.payer, nanoTime.getAsLong());
  }

  private void start(Queue queue) {
    queue.unsaved++;
    unsaved++;
  }

  private synchronized void leave(Ask ask) {
    Queue queue = queues.computeIfAbsent(ask.payer, _ -> new Queue());
    queue.unsaved--;
    unsaved--;
    logMoved = true;
    if (ask.scope != null) {
      baton.done(nanoTime.getAsLong());
    }
    if (ask.scope != null || (!queue.isEmpty() && !crowded)) {
      serveSoon();
    }
    if (queue.isEmpty() && queue.unsaved == 0) {
      queues.remove(ask.payer);
    }
  }

  private void serveSoon() {
    if (!serveDue) {
      serveDue = true;
      loop.execute(this::serve);
    }
  }

  /** Lets go whatever may go, and refuses what has waited too long. */
  void serve() {
    List<Runnable> unlocked = new ArrayList<>();
    synchronized (this) {
      serveDue = false;
      long now = nanoTime.getAsLong();
      List<Queue> order = new ArrayList<>();
      for (String payer : waiting) {
        order.add(queues.computeIfAbsent(payer, _ -> new Queue()));
        order.getLast().used = shares.used(payer, now);
      }
      order.sort(comparingDouble(queue -> queue.used));
      serveLarge(order, now, unlocked);
      // Those that filled a switch return one by one, so that it is seen to fill again in time.
      var freed = new IntOpenHashSet();
      var round = new ArrayList<>(order);
      round.removeIf(queue -> queue.filled != SwitchLoads.NONE && !freed.add(queue.filled));
      while (!round.isEmpty()) {
        round.removeIf(queue -> !serveSmall(queue, unlocked));
      }
      crowded = !order.isEmpty() && backlog.fullness(unsaved) >= 1;
      boolean stalled =
          logStalledLately(now)
              && order.stream().mapToInt(queue -> queue.small.size()).sum() <= MOST_AFTER_STALL;
      int ofOperators = 0;
      boolean old = false;
      for (Queue queue : order) {
        Waiter first = queue.small.peek();
        boolean operator = first != null && first.ask.byOperator;
        if (operator && queue.filled == SwitchLoads.NONE) {
          ofOperators += queue.small.size();
          old |= !stalled && now - first.ask.sinceNanos > floodHoldNanos / 2;
        }
        boolean floods = crowded && !stalled && !operator && queue.small.size() > SEATS;
        refuseOld(queue.small, floods ? floodHoldNanos : LONGEST_HOLD_NANOS, now, unlocked);
        refuseOld(queue.large, LONGEST_HOLD_NANOS, now, unlocked);
      }
      operatorsFlood =
          crowded && ofOperators > 0 && (old || backlog.overflows(unsaved + ofOperators));
      waiting.removeIf(this::tidy);
    }
    unlocked.forEach(Runnable::run);
  }

  /** If so, an old queue is no sign of a flood. */
  private boolean logStalledLately(long now) {
    if (logMoved || unsaved == 0) {
      logMoved = false;
      logMovedNanos = now;
    } else if (now - logMovedNanos > floodHoldNanos / 2) {
      catchUpUntilNanos = now + CATCH_UP_NANOS;
    }
    return now - catchUpUntilNanos < 0;
  }

  private boolean serveSmall(Queue queue, List<Runnable> unlocked) {
    Waiter next = queue.small.peek();
    boolean goes = next != null && !next.ask.over.isDone() && mayGo(next.ask, queue);
    if (goes) {
      release(queue, queue.small.remove(), unlocked);
    }
    return goes;
  }

  private void serveLarge(List<Queue> queued, long now, List<Runnable> unlocked) {
    List<Queue> order =
        queued.stream()
            .filter(queue -> !queue.large.isEmpty())
            .sorted(
                comparingDouble(queue -> largeShares.used(queue.large.element().ask.payer, now)))
            .toList();
    Queue next = nextLarge(order, now);
    Queue first = next != null || order.isEmpty() ? next : order.getFirst();
    List<String> payer = first == null ? List.of() : List.of(first.large.element().ask.payer);
    boolean goes =
        baton.take(
            next == null
                ? null
                : other -> largeShares.used(other, now) < largeShares.used(payer.getFirst(), now),
            now);
    Usage report = baton.report(deaf, nobodyBelow ? 0 : backlog.written(), payer, now);
    if (report != null) {
      unlocked.add(() -> log.accept(report));
    }
    if (goes && next != null) {
      release(next, next.large.remove(), unlocked);
    }
  }

  /** One that has waited long keeps later ones off its switches, which else might never be free. */
  private @Nullable Queue nextLarge(List<Queue> order, long now) {
    IntSet reserved = new IntOpenHashSet();
    for (Queue queue : order) {
      Ask ask = queue.large.element().ask;
      if (ask.scope == null || ask.over.isDone() || !mayGo(ask, queue)) {
        continue;
      }
      if (!ask.byOperator && now - restUntilNanos < 0 && shares.isOver(ask.payer, now)) {
        continue;
      }
      if (loads.haveRoomFor(ask.scope) && !SwitchLoads.meet(ask.scope.switches(), reserved)) {
        return queue;
      }
      if (now - ask.sinceNanos > LONGEST_HOLD_NANOS / 2) {
        reserved.addAll(ask.scope.switches());
      }
    }
    return null;
  }

  private void release(Queue queue, Waiter waiter, List<Runnable> unlocked) {
    start(queue);
    unlocked.add(() -> waiter.go.complete(true));
  }

  private void refuseOld(
      ArrayDeque<Waiter> line, long holdNanos, long now, List<Runnable> unlocked) {
    Response refusal = crowded ? BACKLOGGED : HELD_TOO_LONG;
    line.removeIf(
        waiter -> {
          boolean old = now - waiter.ask.sinceNanos > holdNanos;
          if (!old && !waiter.ask.over.isDone()) {
            return false;
          }
          (crowded ? InputMetrics.BACKLOGGED : InputMetrics.TURN).inc(old ? 1 : 0);
          return unlocked.add(() -> waiter.go.completeExceptionally(new ApiException(refusal)));
        });
  }

  /** Returns whether nothing of the payer's waits any more. */
  private boolean tidy(String payer) {
    Queue queue =
        queues.computeIfPresent(payer, (_, it) -> it.isEmpty() && it.unsaved == 0 ? null : it);
    return queue == null || queue.isEmpty();
  }

  /** Charges the changes of one log entry, whichever controller took them. */
  synchronized void charge(List<Applied> changes) {
    long now = nanoTime.getAsLong();
    long counted = 0;
    for (Applied change : changes) {
      Cost cost = change.cost;
      Result.Accepted answer = cost.answer();
      double units =
          (double) cost.rules() / Shares.UNIT_RULES + (double) change.nanos / Shares.UNIT_NANOS;
      shares.charge(cost.payer(), Math.max(1, units), answer == null ? 0 : answer.group(), now);
      if (baton.isFor(cost.payer())) {
        largeShares.charge(cost.payer(), Math.max(1, units), 0, now);
      }
      if (change.nanos > TICK_NANOS) {
        long rest = Math.max(0, restUntilNanos - now) + (APPLY_PARTS - 1) * change.nanos;
        restUntilNanos = now + Math.min(rest, LONGEST_HOLD_NANOS / 2);
      }
      if (answer != null) {
        newestGroup = answer.group();
        counted += backlog.counted(units);
        if (!nobodyBelow && !cost.bySwitch().isEmpty()) {
          loads.add(cost);
          follow(cost, Reach.of(answer), now + 2 * LONGEST_HOLD_NANOS);
        }
      }
    }
    if (counted > 0) {
      backlog.add(newestGroup, counted, now);
    }
  }

  /** A switch that cannot be reached is not busy, and neither is one that is past the promise. */
  private void follow(Cost cost, Reach reach, long untilNanos) {
    installs.await(
        reach,
        5 * TICK_NANOS,
        pending -> {
          var late = new IntOpenHashSet();
          pending.switches().stream()
              .filter(LaggingSwitch::busy)
              .forEach(each -> late.add(each.key()));
          synchronized (this) {
            boolean patient = !nobodyBelow && nanoTime.getAsLong() - untilNanos < 0;
            if (loads.keep(
                cost, key -> patient && (pending.undecided(key) || late.contains(key)))) {
              follow(cost, reach, untilNanos);
            }
          }
        });
  }

  /** Takes a report from the log. */
  synchronized void heard(Usage usage) {
    baton.heard(usage, nanoTime.getAsLong());
    backlog.heard(Math.min(usage.written(), newestGroup));
    serveSoon();
  }

  /**
   * Takes the one signal of how the lower layers keep up. Returns the units that they lack.
   *
   * @param written the group through which the switches are written, or {@link
   *     ChassisProgress#NOBODY}
   * @param outOfDate whether this controller has stopped hearing of their progress
   */
  synchronized long lowerLayers(long written, boolean outOfDate) {
    long now = nanoTime.getAsLong();
    deaf = outOfDate;
    nobodyBelow = written == ChassisProgress.NOBODY;
    boolean excused = outOfDate || loads.total() >= SwitchLoads.FULL;
    backlog.update(Math.min(written, newestGroup), excused, crowded, now);
    if (now - sweptNanos > LONGEST_HOLD_NANOS) {
      sweptNanos = now;
      shares.forgetIdle(backlog.written(), now);
      largeShares.forgetIdle(0, now);
    }
    return backlog.units();
  }
}
