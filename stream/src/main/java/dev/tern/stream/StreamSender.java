package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Tuning;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves one replica's output to every receiver that dials it. A slow receiver costs no queue: it
 * is only a place in the history. The constructor may run on any thread, the rest on the loop.
 */
public final class StreamSender {
  private final Loop loop;
  private final Tuning tuning;
  private final Set<Subscriber> subscribers = new LinkedHashSet<>();
  private @Nullable History history;

  public StreamSender(Loop loop, Endpoint local, SnapshotSource snapshots, Tuning tuning) {
    this.loop = loop;
    this.tuning = tuning;
    loop.execute(() -> Links.serve(loop, local, () -> new Subscriber(this, loop, snapshots)));
  }

  /** This replica is loaded, and stands at the position. Earlier history is dropped. */
  public void start(Position position) {
    replaceHistory(new History(position, tuning));
  }

  /** This replica is cold again, and serves nothing. */
  public void stop() {
    replaceHistory(null);
  }

  private void replaceHistory(@Nullable History replacement) {
    history = replacement;
    subscribers.forEach(Subscriber::historyReplaced);
  }

  /** Adds the next group that has output. Groups that were skipped are empty. */
  public void publish(Position position, GroupOutput output) {
    started().add(position, output, loop.nanoTime());
  }

  /** Every group up to the position that was not published is empty. */
  public void advance(Position position) {
    if (!position.equals(started().head())) {
      started().advance(position);
    }
  }

  /** Sends what was published, with one write for each receiver. */
  public void flush() {
    subscribers.forEach(Subscriber::pump);
  }

  private History started() {
    if (history == null) {
      throw new IllegalStateException("a cold replica has no output");
    }
    return history;
  }

  @Nullable History history() {
    return history;
  }

  void joined(Subscriber subscriber) {
    subscribers.add(subscriber);
  }

  void left(Subscriber subscriber) {
    subscribers.remove(subscriber);
  }
}
