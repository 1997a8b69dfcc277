package dev.tern.stream;

import dev.tern.node.Loop;
import dev.tern.stream.SnapshotSource.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Snapshots of groups that a sender has passed. Each is a checkpoint followed by the records of the
 * groups since, so it reaches back only as far as the history does.
 */
final class CheckpointSnapshots implements PastSnapshots {
  /** Each keeps alive whatever has changed since. */
  private static final int KEPT = 2;

  /** The share of the history between two, so that the older one is still within it. */
  private static final double SPACING = 0.4;

  private final Loop loop;
  private final History history;
  private final SnapshotSource source;
  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
  private long askedAtBytes;

  CheckpointSnapshots(Loop loop, History history, SnapshotSource source) {
    this.loop = loop;
    this.history = history;
    this.source = source;
    ask();
  }

  @Override
  public void keepUp() {
    if (history.bytesEver() - askedAtBytes > SPACING * history.capacity()) {
      ask();
    }
  }

  private void ask() {
    askedAtBytes = history.bytesEver();
    source.checkpoint(checkpoint -> loop.execute(() -> add(checkpoint)));
  }

  private void add(Checkpoint checkpoint) {
    checkpoints.addLast(checkpoint);
    if (checkpoints.size() > KEPT) {
      checkpoints.removeFirst();
    }
  }

  @Override
  public long oldest() {
    checkpoints.removeIf(each -> history.judge(each.position()) != Message.Verdict.ACCEPTED);
    return checkpoints.isEmpty() ? Message.ANY_GROUP : checkpoints.getFirst().position().group();
  }

  @Override
  public void capture(Feed feed, long notAfter, Consumer<Snapshot> done) {
    Checkpoint from =
        checkpoints.reversed().stream()
            .filter(each -> each.position().group() <= notAfter)
            .findFirst()
            .orElseThrow();
    List<History.Entry> since = new ArrayList<>();
    for (History.Entry entry = history.after(from.position().group());
        entry != null && entry.position().group() <= notAfter;
        entry = history.after(entry.position().group())) {
      since.add(entry);
    }
    Position position = since.isEmpty() ? from.position() : since.getLast().position();
    from.encoder()
        .execute(
            () -> {
              var records = new ArrayList<>(from.records().apply(feed.tenants()));
              since.forEach(entry -> records.addAll(entry.output().recordsFor(feed)));
              done.accept(new Snapshot(position, records.iterator()));
            });
  }
}
