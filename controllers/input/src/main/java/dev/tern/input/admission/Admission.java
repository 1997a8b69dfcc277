package dev.tern.input.admission;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.command.Budget;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Footprint;
import dev.tern.config.command.Result;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.InputMetrics;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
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
 * Decides when a change goes to the log, and makes every refusal for load. It guesses at no cost.
 *
 * <ul>
 *   <li>A change goes at once while the {@link ClusterBacklog} has room. Otherwise it waits in its
 *       {@link TenantQueue}, and the payers that have lately caused the least work are served
 *       first. What could not be served within the {@link Deadlines} is refused, which leaves the
 *       heaviest payers'. Those that return for long get half of the room. A revocation goes first
 *       in its line.
 *   <li>A tenant whose large parts are late waits for the {@link BulkLane}.
 *   <li>The state machine may find a change large, and defer it. It then waits for {@link
 *       DeferredChanges}.
 * </ul>
 *
 * One thread owns all this. Others only take from a count of room and leave messages, so a change
 * that goes at once takes no lock and wakes nobody.
 */
public final class Admission {
  /** Tenants that ask for little have room of their own, which no flood can take. */
  private static final double STRETCH = 1.25;

  /** The units that any change costs outside the state machine and the switches. */
  private static final double LEAST_WORK = 0.1;

  private static final int MOST_CREDIT = 4096;

  private static final Response BACKLOGGED =
      Response.problem(429, "too many changes have yet to reach the switches");
  private static final Response NO_TURN =
      Response.problem(
          429, "the change would wait too long behind other work, and was not applied");
  private static final Response UNREAD =
      Response.problem(429, "this input controller reads requests too late");

  /**
   * A change that is to be saved.
   *
   * @param tenant the one that it is {@link Cost#tenantOf laid to}
   * @param key its idempotency key
   * @param revokes whether its request alone shows that it takes access away
   * @param sinceNanos when its client began to wait
   * @param over done once its client has left
   */
  public record Ask(
      String tenant,
      boolean byOperator,
      @Nullable String key,
      int operations,
      boolean revokes,
      long sinceNanos,
      CompletableFuture<?> over) {}

  /** A change that was tried, and for how long it kept the apply thread. */
  record Applied(Cost cost, long nanos) {}

  /** A change, until it has a result other than a deferral. */
  static final class Waiter extends CompletableFuture<Result> {
    private final Ask ask;
    private final LongFunction<CompletableFuture<Result>> save;

    /** Whether it keeps its place, whatever comes after it. */
    private boolean kept;

    private long number;
    private RetryPlaces.Place place;
    private @Nullable Runnable uncount;

    private Waiter(Ask ask, LongFunction<CompletableFuture<Result>> save) {
      this.ask = ask;
      this.save = save;
      place = new RetryPlaces.Place(0, ask.sinceNanos);
    }
  }

  /** A future would wrap any other failure in an exception of its own, with a stack trace. */
  private static final class Refused extends CompletionException {
    private static final long serialVersionUID = 1;

    Refused(Response refusal) {
      super(null, new ApiException(refusal));
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  // For any thread.
  private final Map<String, TenantQueue> tenants = new ConcurrentHashMap<>();
  private final WideTenants wide = new WideTenants();
  private final Map<Long, Waiter> byTicket = new ConcurrentHashMap<>();
  private final Queue<Runnable> messages = new ConcurrentLinkedQueue<>();
  private final BulkLane bulk = new BulkLane();
  private final LateReading lateReading = new LateReading();
  private final AtomicLong room = new AtomicLong();
  private final AtomicInteger unsaved = new AtomicInteger();
  private final AtomicInteger saved = new AtomicInteger();
  private final AtomicBoolean serveDue = new AtomicBoolean();
  private volatile long written;
  private volatile boolean crowded;

  private final Map<String, TenantQueue> operators = new HashMap<>();
  private final Set<TenantQueue> waiting = new LinkedHashSet<>();

  /** The waiting changes with their payers, oldest first: before their verdict, and after it. */
  private final NavigableMap<Waiter, TenantQueue> unjudged = new TreeMap<>(Admission::byAge);

  private final NavigableMap<Waiter, TenantQueue> kept = new TreeMap<>(Admission::byAge);
  private final RetryPlaces places = new RetryPlaces();
  private final ClusterBacklog backlog;
  private final SwitchBacklogs debts;
  private final DeferredChanges turns;
  private final Shedding shedding;
  private final Tuning tuning;
  private final long burst;
  private final double fadeNanos;
  private final long mostWaiting;
  private final Consumer<Budget> log;
  private final Executor loop;
  private final LongSupplier nanoTime;
  private long now;
  private long newestGroup;
  private long whole = ChassisProgress.NOBODY;
  private long newChanges;
  private long newUnits;
  private long arrivals;
  private long sweptNanos;
  private boolean deaf;
  private boolean roundsUp;
  private boolean hearsNobody = true;

  /**
   * @param log has every controller {@link #heard hear} a budget, this one too
   * @param loop the thread that owns this
   */
  public Admission(
      String self,
      Tuning tuning,
      Consumer<Budget> log,
      SwitchBacklogs.Installing installs,
      Executor loop,
      LongSupplier nanoTime) {
    this.tuning = tuning;
    this.log = log;
    this.loop = loop;
    this.nanoTime = nanoTime;
    now = sweptNanos = nanoTime.getAsLong();
    shedding = new Shedding(now);
    backlog = new ClusterBacklog(tuning.get(Tunable.BACKLOG_FLOOR), now);
    debts = new SwitchBacklogs(installs);
    turns = new DeferredChanges(self, debts, now);
    burst = tuning.get(Tunable.TENANT_BURST);
    fadeNanos = 1e9 * burst / tuning.get(Tunable.TENANT_RATE);
    mostWaiting = Math.ceilDiv(tuning.get(Tunable.HTTP_CONNECTIONS), 2);
  }

  /** The 429 for a change that is read too late to be worth parsing, or null. For any thread. */
  public @Nullable Response screen(
      boolean byOperator, @Nullable String key, long unreadNanos, long nowNanos) {
    if (lateReading.refuses(byOperator, key, unreadNanos, nowNanos)) {
      InputMetrics.STALE.inc();
      return UNREAD;
    }
    return null;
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
    var waiter = new Waiter(ask, save);
    TenantQueue tenant = ask.byOperator ? null : payer(ask.tenant, false);
    if ((tenant == null || (!tenant.hasLine && tenant.hasSeat(written)))
        && !bulk.restrains(ask.tenant)
        && !wide.restrains(ask.tenant)
        && room.decrementAndGet() >= 0) {
      send(waiter, tenant, 0);
    } else {
      messages.add(() -> queue(waiter));
      if (!crowded) {
        serveSoon();
      }
    }
    return waiter;
  }

  /** The same, but it waits for no room. */
  public CompletableFuture<Result> pass(Ask ask, LongFunction<CompletableFuture<Result>> save) {
    var waiter = new Waiter(ask, save);
    send(waiter, null, 0);
    return waiter;
  }

  private TenantQueue payer(String tenant, boolean operator) {
    Map<String, TenantQueue> all = operator ? operators : tenants;
    TenantQueue known = all.get(tenant);
    return known != null
        ? known
        : all.computeIfAbsent(tenant, _ -> new TenantQueue(operator, nanoTime.getAsLong()));
  }

  private void send(Waiter waiter, @Nullable TenantQueue payer, long ticket) {
    unsaved.incrementAndGet();
    if (payer != null) {
      payer.unsaved.incrementAndGet();
    }
    waiter.uncount = wide.sending(waiter.ask.tenant, waiter.ask.operations);
    CompletableFuture<Result> outcome;
    try {
      outcome = waiter.save.apply(ticket);
    } catch (RuntimeException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    outcome.whenComplete((result, failure) -> ended(waiter, payer, result, failure));
  }

  private void ended(
      Waiter waiter,
      @Nullable TenantQueue payer,
      @Nullable Result result,
      @Nullable Throwable failure) {
    if (waiter.uncount != null) {
      messages.add(waiter.uncount); // After the message that counts what it really cost.
    }
    saved.incrementAndGet();
    unsaved.decrementAndGet();
    if (payer != null) {
      if (result instanceof Result.Accepted accepted && accepted.group() > payer.lastGroup) {
        payer.lastGroup = accepted.group();
      }
      payer.unsaved.decrementAndGet();
      if (payer.hasLine && !crowded) {
        serveSoon();
      }
    }
    if (result instanceof Result.Deferred(long ticket)) {
      byTicket.put(ticket, waiter);
    } else {
      var _ = failure == null ? waiter.complete(result) : waiter.completeExceptionally(failure);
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
    if (!budget.notice().verdicts().isEmpty() || !byTicket.isEmpty()) {
      serveSoon();
    }
  }

  private void serveSoon() {
    if (serveDue.compareAndSet(false, true)) {
      loop.execute(this::serve);
    }
  }

  private void queue(Waiter waiter) {
    TenantQueue payer = payer(waiter.ask.tenant, waiter.ask.byOperator);
    waiter.number = arrivals++;
    unjudged.put(waiter, payer);
    waiter.place = places.of(waiter.ask, waiter.number);
    payer.line.add(waiter);
    payer.hasLine = true;
    waiting.add(payer);
  }

  private static int byAge(Waiter one, Waiter other) {
    long later = one.ask.sinceNanos - other.ask.sinceNanos;
    return Long.signum(later != 0 ? later : one.number - other.number);
  }

  static int byPlace(Waiter one, Waiter other) {
    return one.place.order() != other.place.order()
        ? Long.compare(one.place.order(), other.place.order())
        : Long.compare(one.number, other.number);
  }

  private void unqueue(Waiter waiter, TenantQueue payer) {
    payer.line.remove(waiter);
    (waiter.kept ? kept : unjudged).remove(waiter);
  }

  private void charge(Applied change) {
    Cost cost = change.cost;
    TenantQueue payer = payer(cost.tenant(), cost.byOperator());
    double units =
        LEAST_WORK
            + (double) cost.rules() / TenantQueue.UNIT_RULES
            + (double) change.nanos / Deadlines.UNIT;
    payer.share = cost.share();
    payer.used += Math.max(1, units) / cost.share();
    payer.work += units / cost.share();
    payer.usedInTurns += cost.ticket() == 0 ? 0 : units / cost.share();
    fade(payer);
    Footprint footprint = cost.footprint();
    if (footprint != null || cost.ticket() != 0) {
      turns.tried(payer, cost.ticket(), footprint, change.nanos, now);
    }
    if (cost.result() instanceof Result.Accepted answer) {
      payer.lastGroup = newestGroup = answer.group();
      newChanges++;
      bulk.charge(cost, answer.group(), now);
      newUnits += ClusterBacklog.unitsOf(cost.rules());
      if (footprint != null && !footprint.bySwitch().isEmpty()) {
        debts.add(ChangeScope.of(answer), footprint.bySwitch(), now);
      }
      wide.saved(cost, answer.group(), now);
    } else if (footprint != null && cost.result() instanceof Result.Deferred) {
      InputMetrics.DEFERRED.inc();
      turns.deferred(payer, footprint, now);
    }
  }

  private void fade(TenantQueue payer) {
    payer.fade(fadeNanos, now);
    payer.overShare = !payer.operator && payer.used > burst;
  }

  private void follow(Budget budget) {
    backlog.heard(Math.min(budget.notice().written(), newestGroup));
    turns.heard(budget, now);
    for (Budget.Verdict verdict : budget.notice().verdicts()) {
      Waiter waiter = byTicket.remove(verdict.ticket());
      if (waiter != null && (verdict.retryMillis() > 0 || waiter.ask.over.isDone())) {
        long rest = MILLISECONDS.toNanos(verdict.retryMillis()) - Deadlines.VERDICT;
        refuse(waiter, NO_TURN.retryAfter(rest), InputMetrics.TURN);
      } else if (waiter != null) {
        send(waiter, null, verdict.ticket());
      }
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
    return !waiting.isEmpty();
  }

  private void readMessages() {
    now = nanoTime.getAsLong();
    int own = saved.getAndSet(0);
    for (Runnable message; (message = messages.poll()) != null; ) {
      message.run();
    }
    backlog.add(newestGroup, newChanges, newUnits, own, now);
    newChanges = newUnits = 0;
  }

  /** Lets go whatever may go, and refuses what cannot go in time. */
  public void serve() {
    serveDue.set(false);
    int underWay = unsaved.get();
    readMessages();
    // With no replica loaded there is nothing to wait for, but this controller may only be cut off.
    backlog.heard(hearsNobody && turns.allDeaf(now) ? newestGroup : 0);
    backlog.update(shedding.overloaded(now), deaf || debts.total() >= SwitchBacklogs.FULL, now);
    written = backlog.written();
    wide.written(Math.min(written, whole), now);
    List<TenantQueue> order = new ArrayList<>(waiting);
    order.forEach(this::fade);
    order.forEach(payer -> payer.rank = rank(payer));
    order.sort(comparingDouble(payer -> payer.rank));
    long left =
        release(
            order, backlog.room(underWay, 1, crowded), backlog.room(underWay, STRETCH, crowded));
    crowded = left <= 0;
    room.set(left);
    shed(order);
    order.forEach(payer -> payer.hasLine = !payer.line.isEmpty());
    waiting.removeIf(payer -> !payer.hasLine);
    byTicket.values().removeIf(this::expire);
    debts.time(now);
    Budget budget =
        turns.next(
            deaf,
            hearsNobody && backlog.units() > 0,
            shedding.overloaded(now),
            hearsNobody ? 0 : written,
            this::fade,
            now);
    if (budget != null) {
      log.accept(budget);
    }
    if (now - sweptNanos > Deadlines.WAIT) {
      sweptNanos = now;
      tenants.values().removeIf(this::idle);
      operators.values().removeIf(this::idle);
    }
  }

  /** A change that has been told to stay is passed only by far lighter payers. */
  private double rank(TenantQueue payer) {
    return rushes(payer)
        ? 0
        : (payer.work + LEAST_WORK * payer.line.size()) / (payer.line.getFirst().kept ? 4 : 1);
  }

  /** One revocation a second passes all other payers, however heavy its own is. */
  private boolean rushes(TenantQueue payer) {
    return payer.line.getFirst().ask.revokes && now - payer.mayRushNanos >= 0;
  }

  private boolean idle(TenantQueue payer) {
    fade(payer);
    return payer.used < 1 && !payer.hasLine && payer.nothingUnderWay(written);
  }

  /**
   * Serves the payers in turn, and returns the room that is left. In an overload the changes that
   * were told to stay come first, since it is too late to refuse them quickly. Beside them go only
   * modest tenants' changes, and one at a time of any other payer's.
   */
  private long release(List<TenantQueue> order, long plain, long stretched) {
    boolean keptFirst = shedding.overloaded(now) && !kept.isEmpty();
    long sent = keptFirst ? release(order, true, plain, stretched) : 0;
    roundsUp = !roundsUp;
    sent += releaseOverdue(order, (plain - sent + (roundsUp ? 1 : 0)) / 2);
    return plain - sent - release(order, false, plain - sent, stretched - sent);
  }

  /**
   * Serves the oldest first, and returns how many went. A backlog of a few seconds would otherwise
   * be left to the heaviest payer, for which it is one of many seconds.
   */
  private long releaseOverdue(List<TenantQueue> order, long most) {
    var oldestFirst = new PriorityQueue<TenantQueue>(comparingLong(payer -> -refusedNanos(payer)));
    order.stream().filter(this::overdue).forEach(oldestFirst::add);
    long sent = 0;
    while (sent < most && !oldestFirst.isEmpty()) {
      TenantQueue payer = oldestFirst.remove();
      if (unrestrained(payer, false)) {
        sent += sendNext(payer);
        if (overdue(payer)) {
          oldestFirst.add(payer);
        }
      }
    }
    return sent;
  }

  /** A payer that is behind by more than the promised time floods, and waits its turn. */
  private boolean overdue(TenantQueue payer) {
    return !payer.line.isEmpty()
        && !payer.overShare
        && refusedNanos(payer) > Deadlines.OVERDUE
        && refusedNanos(payer) < Deadlines.PROMISE;
  }

  /** From the first sending of its next change to the present one. */
  private static long refusedNanos(TenantQueue payer) {
    Waiter next = payer.line.getFirst();
    return next.ask.sinceNanos - next.place.sinceNanos();
  }

  private boolean unrestrained(TenantQueue payer, boolean rushes) {
    String tenant = payer.line.getFirst().ask.tenant;
    return payer.hasSeat(written)
        && (rushes || !wide.restrains(tenant))
        && bulk.admits(tenant, payer);
  }

  /** Returns 1 if it went, and 0 if it was too late. */
  private int sendNext(TenantQueue payer) {
    Waiter next = payer.line.getFirst();
    unqueue(next, payer);
    if (expire(next)) {
      return 0;
    }
    send(next, payer, 0);
    return 1;
  }

  /** Returns how many went. */
  private long release(List<TenantQueue> order, boolean keptFirst, long plain, long stretched) {
    long sent = 0;
    double light = order.isEmpty() ? 0 : order.get(order.size() / 2).work / 2;
    for (var round = order; !round.isEmpty(); ) {
      var again = new ArrayList<TenantQueue>();
      for (TenantQueue payer : round) {
        if (payer.line.isEmpty()) {
          continue;
        }
        Waiter next = payer.line.getFirst();
        boolean resting = payer.nothingUnderWay(written);
        boolean rushes = rushes(payer);
        boolean modest = rushes || (!payer.operator && (payer.work < light || resting));
        if ((!keptFirst || next.kept || next.ask.revokes || modest || resting)
            && sent < (modest ? stretched : plain)
            && unrestrained(payer, rushes)) {
          payer.mayRushNanos = rushes ? now + Deadlines.LASTING : payer.mayRushNanos;
          sent += sendNext(payer);
          again.add(payer);
        }
      }
      round = again;
    }
    return sent;
  }

  /**
   * Judges the changes that have waited longest, and no others. Those are the heaviest payers',
   * since the rest are served first. Half of the connections stay free for newcomers.
   */
  private void shed(List<TenantQueue> order) {
    long competing =
        order.stream().mapToLong(payer -> runsAhead(payer) ? 1 : payer.competing()).sum();
    shedding.queued(competing, crowded, backlog, now);
    if (crowded && anyUnjudgedFor(Deadlines.VERDICT)) {
      shedding.verdictIsDue(Math.min(competing, unjudged.size()), backlog, now);
    }
    if (order.stream().anyMatch(payer -> waitsForTheLane(payer, BulkLane.LONGEST_LINE))) {
      shedding.laneFloods(now);
    }
    long verdictNanos = shedding.overloaded(now) ? Deadlines.FLOOD_VERDICT : Deadlines.VERDICT;
    while (!unjudged.isEmpty()) {
      boolean full = crowded && unjudged.size() > mostWaiting;
      if (!full && !anyUnjudgedFor(verdictNanos)) {
        break;
      }
      var oldest = unjudged.pollFirstEntry();
      judge(oldest.getKey(), oldest.getValue(), full);
    }
    while (!kept.isEmpty() && isOver(kept.firstKey())) {
      var oldest = kept.firstEntry();
      unqueue(oldest.getKey(), oldest.getValue());
      refuse(
          oldest.getKey(),
          crowded ? BACKLOGGED : NO_TURN,
          crowded ? InputMetrics.BACKLOGGED : InputMetrics.TURN);
    }
  }

  private boolean anyUnjudgedFor(long nanos) {
    return !unjudged.isEmpty() && now - unjudged.firstKey().ask.sinceNanos > nanos;
  }

  private boolean runsAhead(TenantQueue payer) {
    return !payer.line.isEmpty() && wide.restrains(payer.line.getFirst().ask.tenant);
  }

  /**
   * The operators' long lines are an overload even while there is room, and are refused as quickly.
   * No other line is, so one tenant's flood takes no wait from another's changes.
   */
  private boolean waitsForTheLane(TenantQueue payer, int moreThan) {
    return payer.operator
        && payer.line.size() > moreThan
        && bulk.restrains(payer.line.getFirst().ask.tenant);
  }

  /**
   * Whatever holds a change up in an overload may last, even if there is room at this moment. While
   * it may yet be a stall, a payer's only change stays.
   */
  private void judge(Waiter waiter, TenantQueue payer, boolean full) {
    boolean spared = shedding.onlySuspected(now) && payer.line.size() == 1;
    if (runsAhead(payer) && payer.line.size() > mostWaiting) {
      unqueue(waiter, payer);
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (full
        || (shedding.overloaded(now) && !spared)
        || (shedding.laneIsFlooded(now) && waitsForTheLane(payer, BulkLane.SHORT_LINE))) {
      if (crowded) {
        shedding.shed(now);
      }
      unqueue(waiter, payer);
      refuse(waiter, BACKLOGGED, InputMetrics.BACKLOGGED);
    } else if (expire(waiter)) {
      unqueue(waiter, payer);
    } else {
      waiter.kept = true;
      kept.put(waiter, payer);
      if (crowded
          && payer.hasSeat(written)
          && !bulk.restrains(waiter.ask.tenant)
          && !runsAhead(payer)) {
        shedding.kept(now);
      }
    }
  }

  private boolean isOver(Waiter waiter) {
    // The layers below may hold more than their share, as when one of them has just failed.
    long left =
        Math.clamp(Deadlines.DEADLINE - backlog.ageNanos(now), Deadlines.VERDICT, Deadlines.WAIT);
    return waiter.ask.over.isDone() || now - waiter.ask.sinceNanos > left;
  }

  private boolean expire(Waiter waiter) {
    boolean over = isOver(waiter);
    if (over) {
      refuse(waiter, NO_TURN, InputMetrics.TURN);
    }
    return over;
  }

  private void refuse(Waiter waiter, Response refusal, CounterDataPoint cause) {
    places.refused(waiter.ask, waiter.place);
    cause.inc(waiter.ask.over.isDone() ? 0 : 1);
    waiter.completeExceptionally(new Refused(refusal));
  }
}
