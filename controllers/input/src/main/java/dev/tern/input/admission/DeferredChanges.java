package dev.tern.input.admission;

import static java.util.Comparator.comparingDouble;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.command.Budget;
import dev.tern.config.command.Budget.Verdict;
import dev.tern.config.command.Command;
import dev.tern.config.command.Footprint;
import dev.tern.config.field.Limits;
import dev.tern.input.http.Deadlines;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link Budget}, which gives deferred changes their turns. Every input controller sees
 * every deferral, so any can do this. The author of the last budget goes on, and another steps in
 * when one is overdue. Only speed depends on there being one author.
 */
final class DeferredChanges {
  /** After large changes that reach this many resources, small ones have a turn. */
  private static final int RESOURCES = 2000;

  /** Tenants over their share get one part in this many of the apply thread for large changes. */
  private static final int APPLY_PARTS = 10;

  /** A plan goes through all waiting changes, and the thread has other work. In nanoseconds. */
  private static final long REST_FOR_EACH = 10_000;

  /** While there is news, a budget is logged this often. */
  private static final long BUDGET_GAP = MILLISECONDS.toNanos(100);

  /** A budget is this late when another controller steps in. */
  private static final long STEP_IN = MILLISECONDS.toNanos(200);

  /** A budget that is not heard in this time is sent again. */
  private static final long LOST = MILLISECONDS.toNanos(1000);

  /** A turn that is not used in this time, beyond a trip through the log, goes to the next. */
  private static final long TURN = MILLISECONDS.toNanos(250);

  private record Deferred(TenantQueue payer, Footprint needs, long rules, long sinceNanos) {
    /** The payer that has had the least goes first, and among equals the smaller change. */
    double rank() {
      return payer.usedInTurns
          + (double) Math.min(rules, SwitchBacklogs.FULL) / TenantQueue.UNIT_RULES;
    }
  }

  private final String self;
  private final SwitchBacklogs debts;
  private final SequencedMap<Long, Deferred> waiting = new LinkedHashMap<>();

  /** These have their turn, and are on their way to the log again. */
  private final SequencedMap<Long, Deferred> called = new LinkedHashMap<>();

  /** This controller's tickets that are of no more use, until it has told the others. */
  private final List<Long> unused = new ArrayList<>();

  private @Nullable Budget last;
  private boolean sending;
  private long heardNanos;
  private long sentNanos;
  private long tripNanos;
  private long plannedNanos;
  private long quietNanos;
  private long restUntilNanos;
  private long seen;

  /** Since when the budgets have told nothing of the layers below. */
  private long deafSinceNanos;

  DeferredChanges(String self, SwitchBacklogs debts, long nowNanos) {
    this.self = self;
    this.debts = debts;
    heardNanos = sentNanos = plannedNanos = quietNanos = restUntilNanos = nowNanos;
    deafSinceNanos = nowNanos - LOST;
  }

  /** A large change, or one with a ticket, has kept the apply thread for so long. */
  void tried(TenantQueue payer, long ticket, @Nullable Footprint footprint, long nanos, long now) {
    called.remove(ticket);
    seen = footprint == null ? seen : footprint.number();
    if (payer.overShare && (footprint == null || footprint.large())) {
      long rest = Math.max(0, restUntilNanos - now) + (APPLY_PARTS - 1) * nanos;
      restUntilNanos = now + Math.min(rest, Deadlines.WAIT / 2);
    }
  }

  void deferred(TenantQueue payer, Footprint needs, long now) {
    waiting.put(needs.number(), new Deferred(payer, needs, needs.rules(), now));
  }

  /** A change of this controller has its answer, or its client has left. */
  void ended(long ticket) {
    if (waiting.containsKey(ticket) || called.containsKey(ticket)) {
      unused.add(ticket);
    }
  }

  void tellEnded(Consumer<Command> log) {
    if (!unused.isEmpty()) {
      log.accept(new Command.Withdraw(List.copyOf(unused)));
      unused.clear();
    }
  }

  /** One that still waits here may have had its turn at the author. */
  void withdrawn(long ticket, long now) {
    Deferred waited = waiting.remove(ticket);
    Deferred hadTurn = called.remove(ticket);
    if (hadTurn != null) {
      chargeUnusedTurn(hadTurn.payer, now - hadTurn.sinceNanos);
    } else if (waited != null) {
      chargeUnusedTurn(waited.payer, 0);
    }
  }

  /** It has kept others waiting. Unless that counts, its payer would always come first again. */
  private static void chargeUnusedTurn(TenantQueue payer, long nanos) {
    payer.usedInTurns += (double) (Deadlines.TICK + nanos) / Deadlines.UNIT / payer.share;
  }

  /** Whether no controller has told of the layers below, though any could have stepped in. */
  boolean allDeaf(long now) {
    return !informed() && now - deafSinceNanos >= BUDGET_GAP + STEP_IN;
  }

  private boolean informed() {
    return last != null && !last.notice().deaf() && last.notice().written() > 0;
  }

  void heard(Budget budget, long now) {
    deafSinceNanos = informed() ? now : deafSinceNanos;
    last = budget;
    heardNanos = quietNanos = now;
    if (sending && budget.notice().author().equals(self)) {
      sending = false;
      tripNanos = now - sentNanos;
    }
    for (Verdict verdict : budget.notice().verdicts()) {
      Deferred change = waiting.remove(verdict.ticket());
      if (change != null && verdict.retryMillis() == 0) {
        called.put(verdict.ticket(), new Deferred(change.payer, change.needs, change.rules, now));
      }
    }
  }

  /**
   * The budget that this controller should log now, if any.
   *
   * @param blocked whether it waits for word that only a budget can bring. It then says that it is
   *     deaf, and any controller that is not answers
   * @param overloaded whether more is asked than gets through. None then waits long for its turn
   * @param fade brings a payer's counts up to date
   */
  @Nullable Budget next(
      boolean deaf,
      boolean blocked,
      boolean overloaded,
      long written,
      Consumer<TenantQueue> fade,
      long now) {
    while (!waiting.isEmpty()
        && now - waiting.firstEntry().getValue().sinceNanos > Deadlines.WAIT) {
      waiting.pollFirstEntry();
    }
    while (!called.isEmpty()
        && now - called.firstEntry().getValue().sinceNanos > TURN + tripNanos) {
      chargeUnusedTurn(called.pollFirstEntry().getValue().payer, TURN);
    }
    boolean news =
        last == null
            || !waiting.isEmpty()
            || seen > last.seen()
            || (blocked && informed())
            || (last.notice().deaf() && !deaf)
            || written > last.notice().written()
            || last.queueing()
            || last.owedInAll() > 0
            || !last.reserved().isEmpty();
    quietNanos = news ? quietNanos : now;
    boolean overdue = now - quietNanos > BUDGET_GAP + (deaf ? 2 : 1) * STEP_IN;
    boolean author =
        last != null && (last.notice().author().equals(self) || (last.notice().deaf() && !deaf));
    // Until the log has a first budget, nothing is deferred.
    boolean first = last == null;
    long againNanos = first ? BUDGET_GAP : LOST;
    if (!news || !(first || author || overdue) || (sending && now - sentNanos < againNanos)) {
      return null;
    }
    boolean due = first || now - heardNanos >= BUDGET_GAP;
    if (!due && (waiting.isEmpty() || now - plannedNanos < waiting.size() * REST_FOR_EACH)) {
      return null;
    }
    plannedNanos = now;
    waiting.values().forEach(change -> fade.accept(change.payer));
    Budget budget = new Plan(overloaded, now).budget(deaf, written);
    if (!due && budget.notice().verdicts().isEmpty()) {
      return null;
    }
    sending = true;
    sentNanos = now;
    return budget;
  }

  /** Goes through the waiting changes in their order. */
  private final class Plan {
    private final boolean overloaded;
    private final long now;
    private final List<Verdict> verdicts = new ArrayList<>();

    /** By switch, the rules of the changes that have a turn, and of all that are ahead. */
    private final Int2LongOpenHashMap granted = new Int2LongOpenHashMap();

    private final Int2LongOpenHashMap ahead = new Int2LongOpenHashMap();
    private final IntSet reserved = new IntOpenHashSet();
    private long rules = debts.total();
    private long resources;
    private boolean queueing;

    Plan(boolean overloaded, long now) {
      this.overloaded = overloaded;
      this.now = now;
      queueing = now - restUntilNanos < 0;
      called.values().forEach(this::grant);
      waiting.values().stream().sorted(comparingDouble(Deferred::rank)).forEach(this::judge);
    }

    private void judge(Deferred change) {
      long waited = now - change.sinceNanos;
      long start = 0;
      long end = 0;
      boolean first = true;
      boolean room =
          !change.needs.large()
              || rules < SwitchBacklogs.FULL
              || rules + change.rules <= Limits.RULES_PER_CHANGE;
      for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(change.needs.bySwitch())) {
        int key = at.getIntKey();
        long before = ahead.get(key);
        room &=
            debts.owedBy(key) + granted.get(key) < SwitchBacklogs.FULL && !reserved.contains(key);
        first &= before == 0;
        start = Math.max(start, debts.nanosFor(key, before, now));
        end = Math.max(end, debts.nanosFor(key, before + at.getLongValue(), now));
      }
      boolean goes = room && (change.needs.resources() == 0 || mayReach(change.payer));
      boolean late =
          (!room && waited + start > Deadlines.WAIT)
              || waited + end > Deadlines.DEADLINE
              || (!goes && overloaded && waited > Deadlines.FIRST_VERDICT);
      // A change that is too large for any deadline goes if it can go soon.
      if (late && (!first || waited > Deadlines.VERDICT)) {
        verdicts.add(new Verdict(change.needs.number(), Math.max(1, start / 1_000_000)));
      } else if (goes) {
        verdicts.add(new Verdict(change.needs.number(), 0));
        grant(change);
      } else {
        change.needs.bySwitch().forEach(ahead::addTo);
        if (!room && waited > Deadlines.WAIT / 2) {
          reserved.addAll(change.needs.bySwitch().keySet());
        }
        queueing |= change.needs.resources() > 0;
      }
    }

    private boolean mayReach(TenantQueue payer) {
      return resources < RESOURCES && !(payer.overShare && now - restUntilNanos < 0);
    }

    private void grant(Deferred change) {
      change.needs.bySwitch().forEach(granted::addTo);
      change.needs.bySwitch().forEach(ahead::addTo);
      rules += change.rules;
      resources += change.needs.resources();
      queueing |= change.needs.resources() > 0;
    }

    /** A newcomer gets no room that a waiting change needs, nor is it tried in full in vain. */
    Budget budget(boolean deaf, long written) {
      Int2LongMap owed = debts.large();
      for (int key : ahead.keySet()) {
        if (debts.owedBy(key) + ahead.get(key) >= SwitchBacklogs.FULL) {
          reserved.add(key);
        }
      }
      queueing |=
          !reserved.isEmpty() || owed.values().longStream().anyMatch(n -> n >= SwitchBacklogs.FULL);
      return new Budget(
          seen,
          RESOURCES,
          SwitchBacklogs.FULL,
          owed,
          debts.total(),
          Limits.RULES_PER_CHANGE,
          queueing,
          reserved,
          new Budget.Notice(self, deaf, written, verdicts));
    }
  }
}
