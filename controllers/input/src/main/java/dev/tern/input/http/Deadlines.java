package dev.tern.input.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How the promised time is spent, and the other times by which {@code Admission} judges load. All
 * are in nanoseconds. {@code AdmissionTest} checks that they add up.
 */
public final class Deadlines {
  /** From a change's sending until it is installed. */
  public static final long PROMISE = millis(10_000);

  /** For waiting and writing together. The rest is for a failure, or a speed that drops. */
  public static final long DEADLINE = millis(7000);

  /** The most saved work that the layers below may hold, by the speed at which they drain it. */
  public static final long BACKLOG = millis(2500);

  /** The same while changes are refused. Layers that keep up with a delay need the rest. */
  public static final long FLOOD_BACKLOG = millis(1200);

  /** A speed is measured over this long. */
  public static final long SPEED = millis(1000);

  /**
   * An overload is remembered for this long, and a speed then counts only if it has held as long.
   */
  public static final long AVERAGE = millis(6000);

  /** Large parts that trail their groups by this long hold back the tenants that make them. */
  public static final long HELD = millis(500);

  /** Like {@link #BACKLOG}, for this controller's changes that are on their way to the log. */
  public static final long UNSAVED = millis(125);

  /** For a request to be read and its refusal to arrive, at a busy controller. */
  static final long ANSWER = millis(400);

  /** The longest that a request waits before it is sent on, or refused. */
  public static final long WAIT = DEADLINE - BACKLOG - ANSWER;

  /** A change that lay unread for this long is refused unparsed. */
  public static final long UNREAD = millis(2000);

  /** Requests that lay unread for this long are late. After a pause the next ones soon are not. */
  public static final long READ_LATE = millis(100);

  /** If reading stays late for this long, it can catch up only by refusing. */
  public static final long CATCH_UP = millis(500);

  /** A queue that is longer than this, by the speed at which it is served, is an overload. */
  public static final long BURST = millis(1500);

  /** In an overload, a deferred change waits no longer than this for its turn. */
  public static final long FLOOD = millis(250);

  /** A condition lasts as long as it has no gap this long. */
  public static final long LASTING = millis(1000);

  /**
   * By this age a queued change is refused, or else, in no overload, keeps its place until {@link
   * #WAIT}.
   */
  public static final long VERDICT = millis(700);

  /** A change that has been refused for this long no longer waits for all lighter payers. */
  public static final long OVERDUE = millis(2000);

  /** In an overload, a change that has waited for this long is refused. */
  public static final long FLOOD_VERDICT = millis(400);

  /** Nothing drained for this long: there is a stall, which says nothing of the speed. */
  public static final long STALL = millis(250);

  /** How long a queue must be served without a stall before its speed is believed. */
  public static final long MEASURE = millis(400);

  /** A deferred change that has waited this long keeps later ones off its switches. */
  public static final long RESERVE = millis(2000);

  /** A turn that is not used in this time goes to the next. */
  public static final long TURN = millis(250);

  /** While there is news, a budget is logged this often. */
  public static final long BUDGET = millis(100);

  /** A budget is this late when another controller steps in. */
  public static final long STEP_IN = millis(200);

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
