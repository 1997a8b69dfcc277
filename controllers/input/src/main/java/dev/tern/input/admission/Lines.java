package dev.tern.input.admission;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.input.http.Deadlines;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes that wait, in a line for each payer, and whose turn it is. Those that were told to
 * stay go first, since it is too late to refuse them quickly. Only payers with nothing under way
 * pass them. The other turns alternate between the oldest retry and the lightest payer. For {@link
 * Admission}'s thread.
 */
final class Lines {
  /**
   * How long the lines are.
   *
   * @param competing the changes that wait for nothing but room
   * @param unjudged the changes that have yet to get their verdict
   * @param forLane the operators' changes in long lines for the {@link BulkLane}
   */
  record Lengths(int payers, long competing, long unjudged, long forLane) {}

  private final Payers payers;
  private final BulkLane bulk;
  private final WideTenants wide;
  private final FirstSendings firstSendings;
  private final Predicate<Waiter> send;
  private final List<TenantQueue> order = new ArrayList<>();
  private final SequencedSet<Waiter> unjudged = new LinkedHashSet<>();
  private long staying;
  private long arrivals;
  private long rounds;
  private long written;
  private long now;

  /**
   * @param send gives a change its turn, and says whether it was still in time for that
   */
  Lines(
      Payers payers,
      BulkLane bulk,
      WideTenants wide,
      FirstSendings firstSendings,
      Predicate<Waiter> send) {
    this.payers = payers;
    this.bulk = bulk;
    this.wide = wide;
    this.firstSendings = firstSendings;
    this.send = send;
  }

  void add(Waiter waiter) {
    TenantQueue payer = payers.of(waiter.ask.tenant(), waiter.ask.byOperator());
    waiter.number = arrivals++;
    waiter.firstSentNanos = firstSendings.of(waiter.ask);
    payer.line.add(waiter);
    unjudged.add(waiter);
    if (payer.waiting == 0) {
      order.add(payer);
    }
    payer.waiting = payer.line.size();
    waiter.payer = payer;
  }

  /** Returns whether it was in a line. */
  boolean remove(Waiter waiter) {
    TenantQueue payer = waiter.payer;
    if (payer == null || !payer.line.remove(waiter)) {
      return false;
    }
    staying -= unjudged.remove(waiter) ? 0 : 1;
    return true;
  }

  /** Moves a change that was told to stay ahead of those that can still be refused quickly. */
  void stays(Waiter waiter) {
    if (remove(waiter)) {
      waiter.stays = true;
      staying++;
      requireNonNull(waiter.payer).line.add(waiter);
    }
  }

  /** Takes out the oldest change without a verdict, if there are more of those than this. */
  @Nullable Waiter overflow(long most) {
    Waiter oldest = unjudged.size() > most ? unjudged.getFirst() : null;
    return oldest != null && remove(oldest) ? oldest : null;
  }

  boolean isEmpty() {
    return order.isEmpty();
  }

  boolean anyStays() {
    return staying > 0;
  }

  /** How many changes have ever been added. */
  long arrivals() {
    return arrivals;
  }

  Lengths lengths() {
    long competing = 0;
    long forLane = 0;
    for (TenantQueue payer : order) {
      String tenant = payer.line.getFirst().ask.tenant();
      competing += payer.competing(wide.restrains(tenant));
      forLane += bulk.holdsUpLongLine(tenant, payer) ? payer.waiting : 0;
    }
    return new Lengths(order.size(), competing, unjudged.size(), forLane);
  }

  /**
   * Gives turns, and returns the room that is left.
   *
   * @param stretched the room for modest tenants and revocations
   */
  long serve(long room, long stretched, long writtenGroup, long nowNanos) {
    written = writtenGroup;
    now = nowNanos;
    dropEmpty();
    for (TenantQueue payer : order) {
      payers.fade(payer, now);
      payer.rank = rushes(payer) ? 0 : payer.work + Payers.LEAST_WORK * payer.line.size();
    }
    order.sort(comparingDouble(payer -> payer.rank));
    long odd = rounds++ % 2;
    long sent = 0;
    if (staying > 0) {
      sent += serveResting((room + odd) / 2);
      sent += serveOldest(room - sent, waiter -> waiter.stays);
    }
    sent += serveOldest((room - sent + odd) / 2, waiter -> waiter.refusedNanos() > 0);
    sent += serveLightest(room - sent, stretched - sent);
    dropEmpty();
    return room - sent;
  }

  private void dropEmpty() {
    order.forEach(payer -> payer.waiting = payer.line.size());
    order.removeIf(payer -> payer.line.isEmpty());
  }

  /** Gives one turn each to payers that have nothing under way, and returns how many went. */
  private long serveResting(long most) {
    long sent = 0;
    for (TenantQueue payer : order) {
      if (sent < most && payer.nothingUnderWay(written) && unrestrained(payer, false)) {
        sent += sendNext(payer);
      }
    }
    return sent;
  }

  /**
   * Returns how many went. A backlog of a few seconds would otherwise be left to the heaviest
   * payer, for which it is one of many seconds.
   */
  private long serveOldest(long most, Predicate<Waiter> among) {
    if (most <= 0) {
      return 0;
    }
    var oldestFirst =
        new PriorityQueue<TenantQueue>(
            comparingLong(payer -> payer.line.getFirst().firstSentNanos - now));
    order.stream().filter(payer -> mayGoByAge(payer, among)).forEach(oldestFirst::add);
    long sent = 0;
    while (sent < most && !oldestFirst.isEmpty()) {
      TenantQueue payer = oldestFirst.remove();
      if (unrestrained(payer, false)) {
        sent += sendNext(payer);
        if (mayGoByAge(payer, among)) {
          oldestFirst.add(payer);
        }
      }
    }
    return sent;
  }

  private boolean mayGoByAge(TenantQueue payer, Predicate<Waiter> among) {
    return !payer.line.isEmpty()
        && !payer.overShare
        && among.test(payer.line.getFirst())
        && !floods(payer);
  }

  /** Whether it is behind by more than the promised time, and has had far more than most. */
  private boolean floods(TenantQueue payer) {
    return payer.line.getFirst().refusedNanos() >= Deadlines.PROMISE
        && payer.work > 2 * order.get((order.size() - 1) / 2).work;
  }

  /** Returns how many went. */
  private long serveLightest(long plain, long stretched) {
    long sent = 0;
    double light = order.isEmpty() ? 0 : order.get(order.size() / 2).work / 2;
    for (var round = order; !round.isEmpty(); ) {
      var again = new ArrayList<TenantQueue>();
      for (TenantQueue payer : round) {
        if (payer.line.isEmpty()) {
          continue;
        }
        boolean resting = payer.nothingUnderWay(written);
        boolean rushes = rushes(payer);
        boolean modest = rushes || (!payer.operator && (payer.work < light || resting));
        if (sent < (modest ? stretched : plain) && unrestrained(payer, rushes)) {
          payer.mayRushNanos = rushes ? now + SECONDS.toNanos(1) : payer.mayRushNanos;
          sent += sendNext(payer);
          again.add(payer);
        }
      }
      round = again;
    }
    return sent;
  }

  /** One revocation a second passes all other payers, however heavy its own is. */
  private boolean rushes(TenantQueue payer) {
    return payer.line.getFirst().ask.revokes() && now - payer.mayRushNanos >= 0;
  }

  private boolean unrestrained(TenantQueue payer, boolean rushes) {
    String tenant = payer.line.getFirst().ask.tenant();
    return payer.hasSeat(written)
        && (rushes || !wide.restrains(tenant))
        && bulk.admits(tenant, payer);
  }

  /** Returns 1 if it went, and 0 if it was too late. */
  private int sendNext(TenantQueue payer) {
    Waiter next = payer.line.getFirst();
    return remove(next) && send.test(next) ? 1 : 0;
  }
}
