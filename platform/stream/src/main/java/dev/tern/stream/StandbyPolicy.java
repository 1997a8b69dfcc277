package dev.tern.stream;

import java.util.concurrent.TimeUnit;

/**
 * Judges whether a stream's second sender is needed promptly. It always sends every group, but
 * while the first keeps up it may take several at a time. So a wrong verdict costs a few
 * milliseconds or some work, and nothing else.
 */
final class StandbyPolicy {
  /** The first sender is late if it lacks what the second had this long ago. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A sender that was away has restarted as a rule, and is slow until its code is compiled. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final SenderLink first;
  private final SenderLink second;
  private long sampledGroup;
  private long sampledNanos;
  private long neededUntilNanos;
  private boolean firstHasServed;

  StandbyPolicy(SenderLink first, SenderLink second, long nowNanos) {
    this.first = first;
    this.second = second;
    sampledNanos = neededUntilNanos = nowNanos;
  }

  boolean judges(SenderLink one) {
    return first.equals(one);
  }

  boolean judges(SenderLink one, SenderLink other) {
    return judges(one) && second.equals(other);
  }

  /** The first sender is new to its place. */
  void awaitWarmUp(long nowNanos) {
    need(nowNanos + WARM_UP_NANOS);
  }

  /** Call when either sender has said something or has gone, and now and then. */
  void review(long nowNanos) {
    if (nowNanos - sampledNanos >= LATE_NANOS) {
      if (first.sentThrough() < sampledGroup) {
        need(nowNanos + DISTRUST_NANOS);
      }
      sampledGroup = second.sentThrough();
      sampledNanos = nowNanos;
    }
    boolean serves = first.said(Message.Verdict.ACCEPTED);
    if (firstHasServed && !serves) {
      awaitWarmUp(nowNanos);
    }
    firstHasServed |= serves;
    second.relax(serves && nowNanos - neededUntilNanos >= 0);
  }

  private void need(long untilNanos) {
    neededUntilNanos += Math.max(0, untilNanos - neededUntilNanos);
  }
}
