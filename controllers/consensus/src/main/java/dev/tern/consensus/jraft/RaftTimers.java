package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * JRaft's timers, which it finds as a service. They sleep until they are due, where JRaft's own
 * wake every millisecond.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
  /**
   * The election timer only checks whether the leader has been silent for a whole timeout. At
   * JRaft's pace of one check for each timeout, noticing takes up to three.
   */
  private static final int CHECKS_PER_TIMEOUT = 16;

  /** Bound while a node starts. As long as it gives false, the node's election timer waits. */
  static final ScopedValue<BooleanSupplier> MAY_TIME_OUT = ScopedValue.newInstance();

  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    Timer timer = createTimer(name);
    BooleanSupplier mayTimeOut = MAY_TIME_OUT.get();
    return new Timer() {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return timer.newTimeout(
            due -> {
              if (mayTimeOut.getAsBoolean()) {
                task.run(due);
              } else {
                newTimeout(task, delay, unit);
              }
            },
            unit.toNanos(delay) / CHECKS_PER_TIMEOUT,
            TimeUnit.NANOSECONDS);
      }

      @Override
      public Set<Timeout> stop() {
        return timer.stop();
      }
    };
  }
}
