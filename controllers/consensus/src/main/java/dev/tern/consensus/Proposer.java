package dev.tern.consensus;

import dev.tern.consensus.Rejection.Kind;
import dev.tern.node.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This member's own proposals, from admission to outcome. Runs on the loop, except where noted.
 *
 * <p>A command is sent for one term, and can only be appended in that term. So once this member has
 * applied an entry of a later term without meeting the command, it knows that the command never
 * will be applied, and may send it again or refuse it. Within a term the leader drops repeats.
 *
 * <p>What was sent cannot be taken back, so only a window of about half a second's work is. The
 * rest waits here, and is refused if it waits too long. So a burst of any size is served if the log
 * is quick enough, and no guess at the log's speed can make an accepted change late.
 */
final class Proposer<R> {
  /** The way to the leader. */
  interface Route {
    /** Returns false if nothing was sent. */
    boolean send(Leader leader, List<ProposedCommand> commands, boolean anyUrgent);
  }

  private static final long MAX_PENDING_BYTES = 64L << 20;

  // A queue that is long in time is full too, however slowly the log drains it. A short one may be
  // waiting for an election or behind one large change.
  private static final int SHORT_QUEUE = 256;
  private static final long LONG_WAIT_NANOS = 2_000_000_000L;

  private static final String NO_MAJORITY =
      "a majority of input controllers did not answer in time";
  private static final int LEAST_WINDOW = 1024;
  private static final long WINDOW_NANOS = 500_000_000L;

  /** With so many on their way, entries are milliseconds apart, and commands travel in batches. */
  private static final int BUSY_WINDOW = 64;

  private static final long BUSY_GAP_NANOS = 1_000_000L;
  private static final long STRAGGLING_NANOS = 60_000_000_000L;

  private static final Rejection FULL =
      new Rejection(Kind.OVERLOADED, "too many changes are waiting to be saved");

  private static final class Proposal<R> {
    final byte[] bytes;
    final boolean urgent;
    final Consumer<Outcome<R>> done;
    final long deadlineNanos;

    /** Whether it may be in the log. */
    boolean inDoubt;

    Proposal(byte[] bytes, boolean urgent, Consumer<Outcome<R>> done, long deadlineNanos) {
      this.bytes = bytes;
      this.urgent = urgent;
      this.done = done;
      this.deadlineNanos = deadlineNanos;
    }
  }

  /** The last long command that was given up while it was on its way. */
  private record Straggler(long number, long lostAtNanos, CompletableFuture<Void> arrived) {}

  private final Loop loop;
  private final LongSupplier clockNanos;
  private final long process;
  private final int maxPending;
  private final Route route;

  private final Queue<Proposal<R>> admitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean wakeQueued = new AtomicBoolean();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicLong pendingBytes = new AtomicLong();

  /** By number. Whoever removes a proposal gives its outcome. */
  private final ConcurrentNavigableMap<Long, Proposal<R>> pending = new ConcurrentSkipListMap<>();

  private final AtomicInteger inWindow = new AtomicInteger();
  private final AtomicInteger appliedLately = new AtomicInteger();
  private int window = LEAST_WINDOW;
  private long trailsNanos;
  private long windowSetNanos;
  private long followedNanos;

  private @Nullable Leader leader;
  private long appliedTerm;
  private long lastNumber;
  private long lastSent;
  private volatile @Nullable Straggler straggler;

  /** Why the member has stopped, if it has. */
  private volatile @Nullable String stopped;

  Proposer(Loop loop, LongSupplier clockNanos, long process, int maxPending, Route route) {
    this.loop = loop;
    this.clockNanos = clockNanos;
    this.process = process;
    this.maxPending = maxPending;
    this.route = route;
    windowSetNanos = clockNanos.getAsLong();
  }

  /** May be called from any thread. */
  void propose(byte[] bytes, boolean urgent, Consumer<Outcome<R>> done) {
    var proposal =
        new Proposal<>(bytes, urgent, done, clockNanos.getAsLong() + Settings.DEADLINE_NANOS);
    int count = pendingCount.incrementAndGet();
    if (pendingBytes.addAndGet(Deflated.plainLength(bytes)) > MAX_PENDING_BYTES
        || count > maxPending
        || (count > SHORT_QUEUE && oldestWaitedLong(proposal))) {
      finish(proposal, new Outcome.Refused<>(FULL));
      return;
    }
    admitted.add(proposal);
    if (stopped == null) {
      wakeSoon();
    } else {
      refuseUnsent(stopped);
    }
  }

  private void wakeSoon() {
    if (!admitted.isEmpty() && wakeQueued.compareAndSet(false, true)) {
      loop.execute(
          inWindow.get() < BUSY_WINDOW
              ? this::wake
              : () -> loop.schedule(BUSY_GAP_NANOS, this::wake));
    }
  }

  private boolean oldestWaitedLong(Proposal<R> newest) {
    var first = pending.firstEntry();
    Proposal<R> oldest = first == null ? admitted.peek() : first.getValue();
    return oldest != null && newest.deadlineNanos - oldest.deadlineNanos > LONG_WAIT_NANOS;
  }

  /** Called for every command, on the apply thread or the loop. */
  void applied(ProposedCommand command, R result) {
    if (command.process() != process) {
      return;
    }
    Proposal<R> proposal = pending.get(command.number());
    if (proposal != null
        && Arrays.equals(proposal.bytes, command.bytes())
        && remove(command.number()) != null) {
      appliedLately.incrementAndGet();
      finish(proposal, new Outcome.Applied<>(result));
    } else {
      loop.execute(() -> appliedUnawaited(command.number()));
    }
  }

  private void appliedUnawaited(long number) {
    // This machine may have been rolled back with its memory, and have forgotten the number.
    lastNumber = Math.max(lastNumber, number);
    if (straggler != null && number >= straggler.number) {
      forgetStraggler();
    }
  }

  /** See {@link ReplicatedLog#stragglersArrived}. May be called from any thread. */
  CompletableFuture<Void> stragglersArrived() {
    Straggler last = straggler;
    return last == null ? CompletableFuture.completedFuture(null) : last.arrived;
  }

  private void forgetStraggler() {
    Straggler last = straggler;
    straggler = null;
    if (last != null) {
      last.arrived.complete(null);
    }
  }

  private @Nullable Proposal<R> remove(long number) {
    Proposal<R> proposal = pending.remove(number);
    if (proposal != null) {
      inWindow.decrementAndGet();
      wakeSoon();
    }
    return proposal;
  }

  private void finish(Proposal<R> proposal, Outcome<R> outcome) {
    pendingCount.decrementAndGet();
    pendingBytes.addAndGet(-Deflated.plainLength(proposal.bytes));
    proposal.done.accept(outcome);
  }

  private void wake() {
    wakeQueued.set(false);
    if (stopped != null) {
      return;
    }
    refuseStale(clockNanos.getAsLong());
    for (Proposal<R> next; inWindow.get() < window && (next = admitted.poll()) != null; ) {
      inWindow.incrementAndGet();
      pending.put(++lastNumber, next);
    }
    send();
  }

  /** A wait for a leader is no sign of overload, so only the deadline ends it. */
  private void refuseStale(long nowNanos) {
    boolean led = leader != null && nowNanos - followedNanos > LONG_WAIT_NANOS;
    for (Proposal<R> oldest; (oldest = admitted.peek()) != null; ) {
      long waitedNanos = nowNanos - oldest.deadlineNanos + Settings.DEADLINE_NANOS;
      if (waitedNanos <= (led ? LONG_WAIT_NANOS : Settings.DEADLINE_NANOS)) {
        return;
      }
      Rejection refusal = led ? FULL : new Rejection(Kind.UNAVAILABLE, NO_MAJORITY);
      finish(admitted.remove(), new Outcome.Refused<>(refusal));
    }
  }

  /** The leader, or the link to it, has changed: what was sent may have been lost. */
  void follow(@Nullable Leader leader) {
    this.leader = leader;
    followedNanos = clockNanos.getAsLong();
    lastSent = 0;
    expire(followedNanos);
    forgetStraggler();
    send();
  }

  /** This member has applied every entry of the terms before this one. */
  void reached(long term) {
    if (term > appliedTerm) {
      appliedTerm = term;
      pending.values().forEach(proposal -> proposal.inDoubt = false);
      follow(leader);
    }
  }

  /** A snapshot took the place of entries that this member never saw. */
  void skippedEntries() {
    pending.forEach(
        (number, proposal) -> {
          if (proposal.inDoubt) {
            giveUp(number, "this input controller fell behind the others");
          }
        });
    forgetStraggler();
  }

  private void send() {
    while (leader != null && leader.term() == appliedTerm) {
      List<ProposedCommand> commands = new ArrayList<>();
      List<Proposal<R>> proposals = new ArrayList<>();
      int bytes = 0;
      boolean urgent = false;
      for (var next : pending.tailMap(lastSent, false).entrySet()) {
        proposals.add(next.getValue());
        urgent |= next.getValue().urgent;
        commands.add(new ProposedCommand(process, next.getKey(), next.getValue().bytes));
        bytes += commands.getLast().size();
        if (bytes >= ProposedCommand.BATCH_BYTES) {
          break;
        }
      }
      if (commands.isEmpty() || !route.send(leader, commands, urgent)) {
        return;
      }
      proposals.forEach(proposal -> proposal.inDoubt = true);
      lastSent = commands.getLast().number();
    }
  }

  /** Takes the {@link ApplyLag}. What is committed needs no place in the window. */
  void trails(long nanos) {
    trailsNanos = nanos;
  }

  void expire(long nowNanos) {
    refuseStale(nowNanos);
    if (nowNanos - windowSetNanos >= WINDOW_NANOS) {
      long applied = appliedLately.getAndSet(0) * WINDOW_NANOS / (nowNanos - windowSetNanos);
      window = Math.max(LEAST_WINDOW, (int) (applied + applied * trailsNanos / WINDOW_NANOS));
      windowSetNanos = nowNanos;
    }
    Map.Entry<Long, Proposal<R>> oldest;
    while ((oldest = pending.firstEntry()) != null
        && nowNanos - oldest.getValue().deadlineNanos > 0) {
      giveUp(oldest.getKey(), NO_MAJORITY);
    }
    if (straggler != null && nowNanos - straggler.lostAtNanos > 0) {
      forgetStraggler();
    }
  }

  /** No tick follows, so whoever proposes from now on gives the refusal itself. */
  void stop(String reason) {
    stopped = reason;
    giveUpAll(reason);
  }

  void giveUpAll(String reason) {
    refuseUnsent(reason);
    pending.keySet().forEach(number -> giveUp(number, reason));
  }

  private void refuseUnsent(String reason) {
    for (Proposal<R> unsent; (unsent = admitted.poll()) != null; ) {
      finish(unsent, new Outcome.Refused<>(new Rejection(Kind.UNAVAILABLE, reason)));
    }
  }

  private void giveUp(long number, String reason) {
    Proposal<R> proposal = remove(number);
    if (proposal != null) {
      if (proposal.inDoubt
          && Deflated.plainLength(proposal.bytes) >= ReplicatedLog.LONG_COMMAND_BYTES) {
        straggler =
            new Straggler(
                number,
                proposal.deadlineNanos + STRAGGLING_NANOS,
                straggler == null ? new CompletableFuture<>() : straggler.arrived);
      }
      finish(
          proposal,
          proposal.inDoubt
              ? new Outcome.Unknown<>(reason)
              : new Outcome.Refused<>(new Rejection(Kind.UNAVAILABLE, reason)));
    }
  }
}
