package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tern.node.http.Response;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Keeps refusing from using up the CPU and the network. Clients that ask again as soon as they are
 * refused go as fast as the answers come, so in such a storm each 429 is held back. That costs
 * nothing here, and occupies the client's connection. The limit on connections bounds what is held.
 * One thread calls {@link #update}, and any calls {@link #send}.
 */
final class RefusalPace {
  /** A storm has over this many refusals a second, and more refusals than other answers. */
  private static final int FEW = 1000;

  /** The hold for each refusal that there is to one other answer. */
  private static final long STEP_MILLIS = 50;

  private static final long LONGEST_MILLIS = 500;

  private final LongAdder refused = new LongAdder();
  private final LongAdder served = new LongAdder();
  private final LastSeconds refusedLately = new LastSeconds(1);
  private final LastSeconds servedLately = new LastSeconds(1);
  private volatile long holdMillis;

  /** {@code waitedNanos} is how long the client has waited already, which counts as held. */
  void send(
      ScheduledExecutorService thread,
      Response response,
      long waitedNanos,
      Consumer<Response> respond) {
    boolean refusal = response.status() == 429;
    (refusal ? refused : served).increment();
    long leftMillis = holdMillis - NANOSECONDS.toMillis(waitedNanos);
    if (refusal && leftMillis > 0) {
      thread.schedule(() -> respond.accept(response), leftMillis, MILLISECONDS);
    } else {
      respond.accept(response);
    }
  }

  void update(long nowNanos) {
    long others = Math.max(FEW, servedLately.growth(served.sum(), nowNanos));
    long refusals = refusedLately.growth(refused.sum(), nowNanos);
    holdMillis = refusals > others ? Math.min(STEP_MILLIS * refusals / others, LONGEST_MILLIS) : 0;
  }
}
