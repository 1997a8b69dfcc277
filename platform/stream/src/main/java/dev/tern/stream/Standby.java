package dev.tern.stream;

import java.util.concurrent.TimeUnit;

/**
 * Judges whether a stream's second sender is needed promptly. It always sends every group, but
 * while the first keeps up it may take several at a time. So a wrong verdict costs a few
 * milliseconds or some work, and nothing else.
 */
final class Standby {
  /** The first sender is late if it lacks what the second had this long ago. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SenderLink first;
  private final SenderLink second;
  private long sampledGroup;
  private long sampledNanos;
  private long neededUntilNanos;

  Standby(SenderLink first, SenderLink second, long nowNanos) {
    this.first = first;
    this.second = second;
    sampledNanos = neededUntilNanos = nowNanos;
  }

  /** Call when either sender has said something or has gone, and now and then. */
  void review(long nowNanos) {
    if (nowNanos - sampledNanos >= LATE_NANOS) {
      if (first.sentThrough() < sampledGroup) {
        neededUntilNanos = nowNanos + DISTRUST_NANOS;
      }
      sampledGroup = second.sentThrough();
      sampledNanos = nowNanos;
    }
    second.relax(first.said(Message.Verdict.ACCEPTED) && nowNanos - neededUntilNanos >= 0);
  }
}
