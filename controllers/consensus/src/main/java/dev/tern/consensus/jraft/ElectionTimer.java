package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs JRaft's check of whether the leader has been silent for a whole timeout. At JRaft's pace of
 * one check for each timeout, noticing takes up to three. This one sleeps for as long as the leader
 * is heard, and the member's tick sets it once the silence is about to be long enough.
 */
public final class ElectionTimer implements Timer {
  /** While there is no leader. Each check asks for pre-votes. */
  private static final int CHECKS_PER_TIMEOUT = 16;

  private final Timer thread = new DefaultTimer(1, "election");
  private final long tickNanos;
  private final LongSupplier nanosLeft;
  private final BooleanSupplier mayTimeOut;

  /** JRaft wants one check at a time. */
  private final AtomicReference<@Nullable Check> wanted = new AtomicReference<>();

  private @Nullable Check asleep;

  /**
   * @param nanosLeft until the leader has been silent for long enough
   * @param mayTimeOut whether the node may take its leader for gone, and stand
   */
  public ElectionTimer(long tickNanos, LongSupplier nanosLeft, BooleanSupplier mayTimeOut) {
    this.tickNanos = tickNanos;
    this.nanosLeft = nanosLeft;
    this.mayTimeOut = mayTimeOut;
  }

  /** Call at each tick, and when the time that is left has been cut short. */
  public void review() {
    wake(0);
  }

  private synchronized void wake(long leastNanos) {
    long left = nanosLeft.getAsLong();
    Check check = asleep;
    if (check != null && left <= tickNanos) {
      asleep = null;
      // So that two followers seldom ask at once.
      long scatter = ThreadLocalRandom.current().nextLong(tickNanos / 8);
      thread.newTimeout(
          _ -> check.run(),
          Math.max(leastNanos, Math.max(left, 0) + scatter),
          TimeUnit.NANOSECONDS);
    }
  }

  private synchronized void putToSleep(Check check) {
    if (!check.isCancelled()) {
      asleep = check;
    }
  }

  @Override
  public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    var check = new Check(task);
    wanted.set(check);
    putToSleep(check);
    wake(unit.toNanos(delay) / CHECKS_PER_TIMEOUT);
    return check;
  }

  @Override
  public Set<Timeout> stop() {
    synchronized (this) {
      wanted.set(null);
      asleep = null;
    }
    return thread.stop();
  }

  private final class Check implements Timeout {
    private final TimerTask task;
    private volatile boolean begun;

    Check(TimerTask task) {
      this.task = task;
    }

    void run() throws Exception {
      if (!mayTimeOut.getAsBoolean()) {
        putToSleep(this);
      } else if (cancel()) {
        begun = true;
        task.run(this);
      }
    }

    @Override
    public boolean cancel() {
      return wanted.compareAndSet(this, null);
    }

    @Override
    public boolean isCancelled() {
      return !begun && !equals(wanted.get());
    }

    @Override
    public boolean isExpired() {
      return begun;
    }

    @Override
    public Timer timer() {
      return ElectionTimer.this;
    }

    @Override
    public TimerTask task() {
      return task;
    }
  }
}
