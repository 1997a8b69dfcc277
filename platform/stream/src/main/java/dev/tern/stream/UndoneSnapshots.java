package dev.tern.stream;

import dev.tern.stream.SnapshotSource.Snapshot;
import java.util.function.Consumer;

/** Snapshots of a source that can work out an earlier state from its present one. */
record UndoneSnapshots(History prompt, History bulk, SnapshotSource.Undoing source)
    implements PastSnapshots {
  @Override
  public long oldest() {
    return Math.max(source.oldest(), Math.max(prompt.base().group(), bulk.base().group()));
  }

  @Override
  public void capture(Feed feed, long notAfter, Consumer<Snapshot> done) {
    Position at = prompt.newestThrough(notAfter);
    done.accept(new Snapshot(at, source.recordsAt(feed, at.group())));
  }
}
