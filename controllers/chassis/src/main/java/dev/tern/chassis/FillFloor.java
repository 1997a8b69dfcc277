package dev.tern.chassis;

import dev.tern.confirm.CommitPoint;
import dev.tern.confirm.InputLinks;
import java.util.concurrent.TimeUnit;

/**
 * The least group from which a switch without our version may be filled. The switch may have held
 * any committed group before it lost its table, so the floor is the leader's commit point, asked
 * for after the loss was seen.
 */
final class FillFloor {
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final InputLinks inputs;
  private long question;
  private long askedAt;
  private long floor = UNKNOWN;

  FillFloor(InputLinks inputs) {
    this.inputs = inputs;
  }

  boolean known() {
    return floor != UNKNOWN;
  }

  /** Whether the switch waits for an answer that the twin may have more luck with. */
  boolean overdue() {
    return question != 0
        && !known()
        && inputs.commitPoint(question) == null
        && inputs.unansweredFor(OVERDUE_NANOS);
  }

  /** The twin may have filled the switch since the question, and the switch lost that too. */
  void askAfresh() {
    if (question != 0) {
      question = inputs.askCommitPoint();
      floor = UNKNOWN;
    }
  }

  /** Whether a fill from the head is safe. The first call asks. */
  boolean reached(long cluster, long head, long now) {
    if (!known()) {
      CommitPoint point = question == 0 ? null : inputs.commitPoint(question);
      if (point != null && point.cluster() == cluster) {
        floor = point.group();
      } else if (question == 0 || (point != null && now - askedAt > ASK_AGAIN_NANOS)) {
        question = inputs.askCommitPoint();
        askedAt = now;
      }
    }
    return head >= floor;
  }

  /** The switch has our version again, or may have restarted once more. */
  void forget() {
    question = 0;
    floor = UNKNOWN;
  }
}
