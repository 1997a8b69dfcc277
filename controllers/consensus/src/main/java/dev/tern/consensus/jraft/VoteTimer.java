package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs JRaft's end of a candidacy, but not while a vote is on its way and none has been refused. A
 * vote costs several syncs, and a new election would only wait for them again. A request ends with
 * its link, or after five seconds. Thread-safe. Safety does not depend on it.
 */
public final class VoteTimer implements Timer {
  private final Timer thread = new DefaultTimer(1, "votes");
  private final LongSupplier currentTerm;
  private long askedInTerm;
  private int unanswered;
  private boolean refused;
  private boolean stopped;
  private long candidacy;

  public VoteTimer(LongSupplier currentTerm) {
    this.currentTerm = currentTerm;
  }

  /** Call for each request for a vote, whether or not it can be sent. */
  public synchronized void asked(long term) {
    if (term > askedInTerm) {
      askedInTerm = term;
      unanswered = 0;
      refused = false;
    }
    unanswered += term == askedInTerm ? 1 : 0;
  }

  /** A request has been answered, or has failed. */
  public synchronized void ended(long term, boolean refusal) {
    if (term == askedInTerm) {
      unanswered--;
      refused |= refusal;
    }
  }

  /** A candidate saves its own vote before it asks. */
  public synchronized boolean awaitsVotes() {
    return askedInTerm < currentTerm.getAsLong() || (unanswered > 0 && !refused);
  }

  @Override
  public synchronized Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    return schedule(task, unit.toNanos(delay), ++candidacy, currentTerm.getAsLong());
  }

  private Timeout schedule(TimerTask task, long nanos, long number, long term) {
    return thread.newTimeout(
        due -> {
          synchronized (this) {
            if (stopped || number != candidacy) {
              return;
            }
            if (term == currentTerm.getAsLong() && awaitsVotes()) {
              schedule(task, nanos, number, term);
              return;
            }
          }
          task.run(due);
        },
        nanos,
        TimeUnit.NANOSECONDS);
  }

  @Override
  public Set<Timeout> stop() {
    synchronized (this) {
      stopped = true;
    }
    return thread.stop();
  }
}
