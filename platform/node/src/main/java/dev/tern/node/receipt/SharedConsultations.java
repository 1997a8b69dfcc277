package dev.tern.node.receipt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lets answers share {@linkplain WitnessLinks#consult consultations}. Each answer gets one that
 * begins after it has joined. The more answers have lately shared one, the later the next begins.
 * So a busy member asks seldom, and a client that is alone does not wait. See journal/receipts.md.
 */
public final class SharedConsultations {
  private static final long REST_NANOS_PER_FURTHER_ANSWER = MILLISECONDS.toNanos(2);
  private static final long MOST_REST_NANOS = MILLISECONDS.toNanos(8);

  /** A rest adds to the slowest answers, so only a heavy load earns much more than this. */
  private static final long SHORT_REST_NANOS = MILLISECONDS.toNanos(4);

  private static final long LONG_REST_NANOS_PER_ANSWER = MILLISECONDS.toNanos(1) / 4;

  private enum State {
    IDLE,
    ASKING,
    RESTING
  }

  private final Loop loop;
  private final WitnessLinks witnesses;
  private final Consumer<CompletableFuture<Void>> consulted;
  private Loop.Handle rest = () -> {};
  private long restNanos;
  private State state = State.IDLE;
  private CompletableFuture<Void> next = new CompletableFuture<>();
  private int answers;
  private boolean hurried;

  /**
   * @param loop that of the links
   * @param consulted is to complete what {@link #join} returned, whose consultation has ended
   */
  public SharedConsultations(
      Loop loop, WitnessLinks witnesses, Consumer<CompletableFuture<Void>> consulted) {
    this.loop = loop;
    this.witnesses = witnesses;
    this.consulted = consulted;
  }

  /**
   * May be called from any thread.
   *
   * @param urgent whether to end a rest
   */
  public synchronized CompletableFuture<Void> join(boolean urgent) {
    answers++;
    hurried |= urgent;
    if (state == State.IDLE || (state == State.RESTING && urgent)) {
      state = State.ASKING;
      loop.execute(this::begin);
    }
    return next;
  }

  private synchronized void begin() {
    rest.cancel();
    CompletableFuture<Void> joined = next;
    long most = Math.min(MOST_REST_NANOS, SHORT_REST_NANOS + answers * LONG_REST_NANOS_PER_ANSWER);
    long earned = Math.min(most, (answers - 1) * REST_NANOS_PER_FURTHER_ANSWER);
    restNanos = Math.max(earned, restNanos * 3 / 4);
    long restUntil = loop.nanoTime() + restNanos;
    state = State.ASKING;
    next = new CompletableFuture<>();
    answers = 0;
    hurried = false;
    witnesses.consult(
        () -> {
          consulted.accept(joined);
          restFor(restUntil - loop.nanoTime());
        });
  }

  private synchronized void restFor(long nanos) {
    state = State.RESTING;
    if (hurried || nanos <= 0) {
      rested();
    } else {
      rest = loop.schedule(nanos, this::rested);
    }
  }

  private synchronized void rested() {
    if (state == State.RESTING && answers == 0) {
      state = State.IDLE;
      restNanos = 0;
    } else if (state == State.RESTING) {
      begin();
    }
  }
}
