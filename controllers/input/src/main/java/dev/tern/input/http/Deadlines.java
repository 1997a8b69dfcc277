package dev.tern.input.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How the promised time is spent. All are in nanoseconds. {@code AdmissionTest} checks that they
 * add up.
 */
public final class Deadlines {
  /** From a change's sending until it is installed. */
  public static final long PROMISE = millis(10_000);

  /** For waiting and writing together. The rest is for a failure, or a speed that drops. */
  public static final long DEADLINE = millis(7000);

  /** The most saved work that the layers below may hold, by the speed at which they drain it. */
  public static final long BACKLOG = millis(2500);

  /** Refusals bring that down to this. Layers that keep up with a delay need the rest. */
  public static final long LEAST_BACKLOG = millis(1200);

  /** A speed is measured over this long. */
  public static final long SPEED = millis(1000);

  /** A refusal counts for this long, and so does the speed of a queue that stands. */
  public static final long MEMORY = millis(6000);

  /** For a request to be read and its refusal to arrive, at a busy controller. */
  public static final long ANSWER = millis(400);

  /** The longest that a request waits before it is sent on, or refused. */
  public static final long WAIT = DEADLINE - BACKLOG - ANSWER;

  /**
   * A controller that stood still, or is not ready, sends away a change that has waited this long.
   */
  public static final long UNREAD = millis(2000);

  /** At this age a queued change is refused, or else keeps its place until {@link #WAIT}. */
  public static final long VERDICT = millis(400);

  /** The same while nothing has lately been refused. The next report may bring better news. */
  public static final long FIRST_VERDICT = millis(700);

  /** How often {@code Admission.serve} is to be called. */
  public static final long TICK = millis(10);

  /**
   * A unit of work is this much of a thread's time, or so many rules. A change costs at least one.
   */
  public static final long UNIT = MICROSECONDS.toNanos(500);

  private Deadlines() {}

  private static long millis(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
