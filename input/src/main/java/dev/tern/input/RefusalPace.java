package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.http.Response;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Keeps refusing from using up the CPU. Clients that ask again as soon as they are refused go as
 * fast as the answers come, so in such a storm each 429 is held back. That costs nothing here, and
 * occupies the client's connection. The limit on connections bounds what is held. One thread calls
 * {@link #update}, and any calls {@link #send}.
 */
final class RefusalPace {
  private static final long HOLD_MILLIS = 500;

  /**
   * A storm has over this many refusals a second, and over {@link #RATIO} for each other answer.
   */
  private static final int FEW = 2000;

  private static final int RATIO = 5;

  private final LongAdder refused = new LongAdder();
  private final LongAdder served = new LongAdder();
  private final LastSecond refusedLately = new LastSecond();
  private final LastSecond servedLately = new LastSecond();
  private volatile boolean storm;

  void send(ScheduledExecutorService thread, Response response, Consumer<Response> respond) {
    boolean refusal = response.status() == 429;
    (refusal ? refused : served).increment();
    if (refusal && storm) {
      thread.schedule(() -> respond.accept(response), HOLD_MILLIS, MILLISECONDS);
    } else {
      respond.accept(response);
    }
  }

  void update(long nowNanos) {
    long allowed = Math.max(FEW, RATIO * servedLately.growth(served.sum(), nowNanos));
    storm = refusedLately.growth(refused.sum(), nowNanos) > allowed;
  }
}
