package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Tuning;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves one replica's output to every receiver that dials it. A slow receiver costs no queue: it
 * is only a place in the history. The constructor may run on any thread, the rest on the loop.
 */
public final class StreamSender {
  /** No change waits for word that the bulk lane was empty, so it is sent only this often. */
  private static final long BULK_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final Refusals refusals;

  private final Loop loop;
  private final Tuning tuning;
  private final Set<Subscriber> subscribers = new LinkedHashSet<>();
  private @Nullable History prompt;
  private @Nullable History bulk;
  private volatile @Nullable String uselessBecause;

  public StreamSender(Loop loop, Endpoint local, SnapshotSource snapshots, Tuning tuning) {
    this.loop = loop;
    this.tuning = tuning;
    this.refusals = new Refusals(loop);
    loop.execute(
        () -> {
          Links.serve(loop, local, () -> new Subscriber(this, loop, snapshots));
          loop.every(BULK_MARKER_NANOS, this::tick);
        });
  }

  private void tick() {
    flushBulk();
    uselessBecause = subscribers.stream().anyMatch(Subscriber::welcome) ? null : refusals.recent();
  }

  /** Why it refuses a receiver, if it serves none and has just refused one. For any thread. */
  public @Nullable String uselessBecause() {
    return uselessBecause;
  }

  /** This replica is loaded, and stands at the position. Earlier history is dropped. */
  public void start(Position position) {
    prompt = new History(position, tuning);
    bulk = new History(position, tuning);
    subscribers.forEach(Subscriber::historyReplaced);
  }

  /** This replica is cold again, and serves nothing. */
  public void stop() {
    prompt = null;
    bulk = null;
    subscribers.forEach(Subscriber::historyReplaced);
  }

  /** Adds the next group that has output. Groups that were skipped are empty. */
  public void publish(Position position, GroupOutput output) {
    publish(position, output, null);
  }

  /** The same, with what the group has for the bulk lane. */
  public void publish(Position position, GroupOutput output, @Nullable GroupOutput bulkOutput) {
    long now = loop.nanoTime();
    started(Lane.PROMPT).add(position, output, now);
    if (bulkOutput == null) {
      started(Lane.BULK).advance(position);
    } else {
      started(Lane.BULK).add(position, bulkOutput, now);
      loop.execute(this::flushBulk);
    }
  }

  /** Every group up to the position that was not published is empty. */
  public void advance(Position position) {
    if (!position.equals(started(Lane.PROMPT).head())) {
      started(Lane.PROMPT).advance(position);
      started(Lane.BULK).advance(position);
    }
  }

  /** Sends what was published in the prompt lane, with one write for each receiver. */
  public void flush() {
    flush(Lane.PROMPT);
  }

  /** Sends what is ready in the bulk lane. */
  public void flushBulk() {
    flush(Lane.BULK);
  }

  private void flush(Lane lane) {
    for (Subscriber subscriber : subscribers) {
      if (subscriber.lane() == lane) {
        subscriber.pump();
      }
    }
  }

  private History started(Lane lane) {
    History history = history(lane);
    if (history == null) {
      throw new IllegalStateException("a cold replica has no output");
    }
    return history;
  }

  @Nullable History history(Lane lane) {
    return lane == Lane.PROMPT ? prompt : bulk;
  }

  void joined(Subscriber subscriber) {
    subscribers.add(subscriber);
  }

  void left(Subscriber subscriber) {
    subscribers.remove(subscriber);
  }
}
