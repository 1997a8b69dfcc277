package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.Loop;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** The drivers' questions for the leader's commit point, which a fill must reach. */
final class CommitPoints {
  private static final long ASK_AGAIN_NANOS = SECONDS.toNanos(1);
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(100);

  private record Question(long number, long askedAt, LongConsumer answer) {}

  private final Loop loop;
  private final InputLinks inputs;
  private final long cluster;

  /** In the order asked. */
  private final ArrayDeque<Question> open = new ArrayDeque<>();

  CommitPoints(Loop loop, InputLinks inputs, long cluster) {
    this.loop = loop;
    this.inputs = inputs;
    this.cluster = cluster;
  }

  void ask(LongConsumer answer) {
    open.add(new Question(inputs.askCommitPoint(), loop.nanoTime(), answer));
  }

  /** Gives the answers that have come. One for another cluster is asked for again. */
  void poll() {
    for (Question first; (first = open.peek()) != null; open.remove()) {
      CommitPoint point = inputs.commitPoint(first.number);
      if (point != null && point.cluster() == cluster) {
        first.answer.accept(point.group());
      } else if (point != null && loop.nanoTime() - first.askedAt > ASK_AGAIN_NANOS) {
        ask(first.answer);
      } else {
        return;
      }
    }
  }

  /** Whether no input controller seems to have an answer. */
  boolean overdue() {
    return inputs.unansweredFor(OVERDUE_NANOS);
  }
}
