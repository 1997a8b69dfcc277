package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timer;

/**
 * JRaft's timers, which it finds as a service. They sleep until they are due, where JRaft's own
 * wake every millisecond.
 */
@SPI(priority = 1)
public final class RaftTimers extends DefaultRaftTimerFactory {
  /** Bound while a node starts. */
  static final ScopedValue<ElectionTimer> FOR_ELECTIONS = ScopedValue.newInstance();

  static final ScopedValue<VoteTimer> FOR_VOTES = ScopedValue.newInstance();

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return FOR_VOTES.get();
  }

  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return FOR_ELECTIONS.get();
  }
}
