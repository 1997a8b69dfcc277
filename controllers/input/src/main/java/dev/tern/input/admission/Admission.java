package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.command.Budget;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Footprint;
import dev.tern.config.command.Result;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.InputMetrics;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a change goes to the log. It guesses at no cost.
 *
 * <p>A change goes at once while the {@link ClusterBacklog} has room. Otherwise it waits for its
 * turn in the {@link Lines}, unless the {@link WaitingRoom} refuses it first. Some changes wait
 * though there is room: for the {@link BulkLane}, as those of {@link WideTenants}, or as {@link
 * DeferredChanges} that the state machine has found large.
 *
 * <p>One thread gives the turns. Others only take from a count of room and leave messages, so a
 * change that goes at once takes no lock and wakes nobody.
 */
public final class Admission {
  /** Tenants that ask for little have room of their own, which no flood can take. */
  private static final double STRETCH = 1.25;

  private static final int MOST_CREDIT = 4096;

  private static final Response UNREAD =
      Response.problem(429, "this input controller reads requests too late");

  /** A change that was tried, and for how long it kept the apply thread. */
  record Applied(Cost cost, long nanos) {}

  // For any thread.
  private final WideTenants wide = new WideTenants();
  private final BulkLane bulk = new BulkLane();
  private final Payers payers;
  private final WaitingRoom waitingRoom;
  private final Tickets tickets = new Tickets(this::carryOut);
  private final AtomicInteger deferred = new AtomicInteger();
  private final Queue<Runnable> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong room = new AtomicLong();
  private final AtomicInteger unsaved = new AtomicInteger();
  private final AtomicInteger saved = new AtomicInteger();
  private final AtomicBoolean serveDue = new AtomicBoolean();
  private volatile long written;
  private volatile boolean crowded;
  private volatile Limit limit;

  private final FirstSendings firstSendings;
  private final Lines lines;
  private final ClusterBacklog backlog;
  private final SwitchBacklogs debts;
  private final DeferredChanges turns;
  private final Tuning tuning;
  private final long mostWaiting;
  private final Consumer<Command> log;
  private final Executor loop;
  private final LongSupplier nanoTime;
  private long now;
  private long newestGroup;
  private long whole = ChassisProgress.NOBODY;
  private boolean deaf;
  private boolean hearsNobody = true;

  /**
   * @param log has every controller {@link #heard hear} a command, this one too
   * @param loop the thread that gives the turns
   */
  public Admission(
      String self,
      Tuning tuning,
      Consumer<Command> log,
      SwitchBacklogs.Installing installs,
      Executor loop,
      LongSupplier nanoTime) {
    this.tuning = tuning;
    this.log = log;
    this.loop = loop;
    this.nanoTime = nanoTime;
    now = nanoTime.getAsLong();
    mostWaiting = Math.ceilDiv(tuning.get(Tunable.HTTP_CONNECTIONS), 2);
    payers = new Payers(tuning, nanoTime);
    backlog = new ClusterBacklog(tuning.get(Tunable.BACKLOG_FLOOR), now);
    limit = backlog.tighter();
    debts = new SwitchBacklogs(installs);
    turns = new DeferredChanges(self, debts, now);
    firstSendings = new FirstSendings(now);
    lines = new Lines(payers, bulk, wide, firstSendings, waiter -> giveTurn(waiter, 0));
    waitingRoom =
        new WaitingRoom(
            backlog,
            bulk,
            wide,
            mostWaiting,
            nanoTime,
            waiter -> messages.add(() -> lines.stays(waiter)),
            waiter -> messages.add(() -> refused(waiter)));
  }

  /** The 429 for a change whose time was up before it was read, or null. For any thread. */
  public static @Nullable Response screen(long unreadNanos) {
    if (unreadNanos < Deadlines.WAIT) {
      return null;
    }
    InputMetrics.STALE.inc();
    return UNREAD;
  }

  /** As it was a moment ago. For any thread. */
  public Limit limit() {
    return limit;
  }

  /** Whether the tenant was on many switches at its last change. For any thread. */
  public boolean isWide(String tenant) {
    return wide.has(tenant);
  }

  /**
   * Saves the change in its turn, or fails with a 429. For any thread.
   *
   * @param save takes the change's ticket or 0, and must not block
   */
  public CompletableFuture<Result> admit(Ask ask, LongFunction<CompletableFuture<Result>> save) {
    var change = new PendingChange(ask, save);
    if (ask.afterOutage() != backlog.afterOutage) {
      backlog.afterOutage = ask.afterOutage();
    }
    TenantQueue tenant = ask.byOperator() ? null : payers.of(ask.tenant(), false);
    if ((tenant == null || (tenant.waiting == 0 && tenant.hasSeat(written)))
        && !bulk.restrains(ask.tenant())
        && !wide.restrains(ask.tenant())
        && room.decrementAndGet() >= 0) {
      send(change, tenant, 0);
    } else {
      var waiter = new Waiter(change);
      messages.add(() -> lines.add(waiter));
      waitingRoom.enter(waiter);
      if (!crowded) {
        serveSoon();
      }
    }
    return change;
  }

  /** The same, but it waits for no room. */
  public CompletableFuture<Result> pass(Ask ask, LongFunction<CompletableFuture<Result>> save) {
    var change = new PendingChange(ask, save);
    send(change, null, 0);
    return change;
  }

  /** Returns whether it was still in time. */
  private boolean giveTurn(Waiter waiter, long ticket) {
    if (waitingRoom.expire(waiter) || !waiter.end()) {
      return false;
    }
    send(waiter.change, waiter.payer, ticket);
    return true;
  }

  private void refused(Waiter waiter) {
    lines.remove(waiter);
    firstSendings.refused(waiter.ask, now);
  }

  private void send(PendingChange change, @Nullable TenantQueue payer, long ticket) {
    unsaved.incrementAndGet();
    if (payer != null) {
      payer.unsaved.incrementAndGet();
    }
    Runnable uncount = wide.sending(change.ask.tenant(), change.ask.operations());
    change
        .save(ticket)
        .whenComplete(
            (result, failure) -> {
              if (uncount != null) {
                messages.add(uncount); // After the message that counts what it really cost.
              }
              leftTheLog(payer, result);
              if (result instanceof Result.Deferred(long given)) {
                defer(change, given);
              } else if (failure == null) {
                change.complete(result);
              } else {
                change.completeExceptionally(failure);
              }
            });
  }

  private void leftTheLog(@Nullable TenantQueue payer, @Nullable Result result) {
    saved.incrementAndGet();
    unsaved.decrementAndGet();
    if (payer != null) {
      if (result instanceof Result.Accepted accepted && accepted.group() > payer.lastGroup) {
        payer.lastGroup = accepted.group();
      }
      payer.unsaved.decrementAndGet();
      if (payer.waiting > 0 && !crowded) {
        serveSoon();
      }
    }
  }

  private void defer(PendingChange change, long ticket) {
    var waiter = new Waiter(change);
    deferred.incrementAndGet();
    messages.add(() -> tickets.deferred(ticket, waiter));
    change.whenComplete(
        (_, _) -> {
          deferred.decrementAndGet();
          messages.add(
              () -> {
                tickets.ended(ticket, waiter);
                turns.ended(ticket);
              });
          serveSoon();
        });
    var _ = change.ask.over().thenRun(() -> waitingRoom.expire(waiter));
    if (waitingRoom.awaitBudget(waiter)) {
      // It keeps its room, so that the flood behind it is refused before the log.
      unsaved.incrementAndGet();
      change.whenComplete((_, _) -> unsaved.decrementAndGet());
    }
  }

  /** Takes the changes of one log entry, whichever controller they came to. For any thread. */
  void applied(List<Applied> changes) {
    messages.add(() -> changes.forEach(this::charge));
    for (Applied change : changes) {
      if (change.cost.ticket() != 0 || change.cost.result() instanceof Result.Deferred) {
        serveSoon();
        return;
      }
    }
  }

  /** Takes a budget from the log. For any thread. */
  void heard(Budget budget) {
    messages.add(() -> follow(budget));
    heardVerdicts(budget);
  }

  /** Takes only its verdicts. For any thread. */
  void heardVerdicts(Budget budget) {
    messages.add(() -> budget.notice().verdicts().forEach(verdict -> tickets.heard(verdict, now)));
    if (!budget.notice().verdicts().isEmpty() || deferred.get() > 0) {
      serveSoon();
    }
  }

  /** Takes another controller's refusals from the log. For any thread. */
  void heard(Command.TellRefused refusals) {
    messages.add(() -> firstSendings.heard(refusals.changes(), now));
  }

  /** Takes the tickets that any controller has given up. For any thread. */
  void heard(Command.Withdraw withdrawn) {
    messages.add(() -> withdrawn.tickets().forEach(ticket -> turns.withdrawn(ticket, now)));
    serveSoon();
  }

  private void serveSoon() {
    if (serveDue.compareAndSet(false, true)) {
      loop.execute(this::serve);
    }
  }

  private void charge(Applied change) {
    Cost cost = change.cost;
    TenantQueue payer = payers.charge(cost, change.nanos, now);
    Footprint footprint = cost.footprint();
    if (footprint != null || cost.ticket() != 0) {
      turns.tried(payer, cost.ticket(), footprint, change.nanos, now);
    }
    if (cost.result() instanceof Result.Accepted answer) {
      payer.lastGroup = newestGroup = answer.group();
      bulk.charge(cost, answer.group(), now);
      backlog.add(answer.group(), ClusterBacklog.unitsOf(cost.rules()), now);
      if (footprint != null && !footprint.bySwitch().isEmpty()) {
        debts.add(ChangeScope.of(answer), footprint.bySwitch(), now);
      }
      wide.saved(cost, answer.group(), now);
    } else if (footprint != null && cost.result() instanceof Result.Deferred) {
      InputMetrics.DEFERRED.inc();
      turns.deferred(payer, footprint, now);
    }
  }

  private void follow(Budget budget) {
    backlog.heard(Math.min(budget.notice().written(), newestGroup));
    turns.heard(budget, now);
  }

  private void carryOut(Waiter waiter, Budget.Verdict verdict) {
    if (verdict.retryMillis() > 0) {
      long rest = MILLISECONDS.toNanos(verdict.retryMillis()) - Deadlines.VERDICT;
      waitingRoom.refuse(waiter, WaitingRoom.NO_TURN.retryAfter(rest), InputMetrics.TURN);
    } else {
      giveTurn(waiter, verdict.ticket());
    }
  }

  /**
   * Takes the one signal of how the lower layers keep up. Returns the units that they lack.
   *
   * @param through the group through which the switches are written, or {@link
   *     ChassisProgress#NOBODY}
   * @param installed the group that every live switch has confirmed
   * @param outOfDate whether this controller has stopped hearing of their progress
   */
  public long lowerLayers(long through, long installed, boolean outOfDate) {
    readMessages();
    hearsNobody = through == ChassisProgress.NOBODY;
    deaf = outOfDate || hearsNobody;
    backlog.heard(hearsNobody ? 0 : Math.min(through, newestGroup));
    debts.update(backlog.written(), installed, hearsNobody, now);
    serve();
    return backlog.units();
  }

  /** Takes how long after the leader this controller applies a change. */
  public void trailsTheLeader(long nanos) {
    backlog.trailsNanos = nanos;
  }

  /** A cluster is built for its switches, so their number tells what it can take from rest. */
  public void switches(int count) {
    backlog.switches = count;
    long credit = Math.min(count, MOST_CREDIT);
    backlog.credit = Math.min(credit, tuning.getAtLeastByDefault(Tunable.BACKLOG_FLOOR, credit));
  }

  /** Takes {@link ChassisProgress#unserved}. */
  public void unserved(IntPredicate switches) {
    debts.unserved = switches;
  }

  /** Takes {@link ChassisProgress#heldNanos} and {@link ChassisProgress#whole}. */
  public void largePartsTrail(long heldNanos, long wholeThrough) {
    whole = wholeThrough;
    bulk.update(heldNanos, wholeThrough, nanoTime.getAsLong());
  }

  /** Whether changes wait for word of progress. */
  public boolean waitsForProgress() {
    return !lines.isEmpty();
  }

  private void readMessages() {
    now = nanoTime.getAsLong();
    int own = saved.getAndSet(0);
    for (Runnable message; (message = messages.poll()) != null; ) {
      message.run();
    }
    backlog.cameThroughHere(own);
  }

  /** Lets go whatever may go. */
  public void serve() {
    serveDue.set(false);
    int underWay = unsaved.get();
    readMessages();
    // With no replica loaded there is nothing to wait for, but this controller may only be cut off.
    backlog.heard(hearsNobody && turns.allDeaf(now) ? newestGroup : 0);
    boolean flooded = backlog.isHeavy() || waitingRoom.latelyRefused() > backlog.builtFor();
    backlog.update(
        waitingRoom.latelyRefused(),
        lines.anyStays(),
        deaf || (debts.total() >= SwitchBacklogs.FULL && !flooded),
        now);
    limit = backlog.tighter();
    written = backlog.written();
    wide.written(Math.min(written, whole), now);
    // Half of the connections stay free for newcomers.
    for (Waiter oldest; crowded && (oldest = lines.overflow(mostWaiting)) != null; ) {
      waitingRoom.crowdOut(oldest);
    }
    long left =
        lines.serve(
            backlog.room(underWay, 1, crowded),
            backlog.room(underWay, STRETCH, crowded),
            written,
            now);
    crowded = left <= 0;
    room.set(left);
    waitingRoom.update(lines, crowded, flooded, now);
    turns.tellEnded(log);
    planDeferred();
    firstSendings.tell(log, now);
    payers.forgetIdle(written, now);
  }

  private void planDeferred() {
    debts.time(now);
    Budget budget =
        turns.next(
            deaf,
            hearsNobody && backlog.units() > 0,
            waitingRoom.overloaded(),
            hearsNobody ? 0 : written,
            payer -> payers.fade(payer, now),
            now);
    if (budget != null) {
      log.accept(new Command.Allow(budget));
    }
  }
}
