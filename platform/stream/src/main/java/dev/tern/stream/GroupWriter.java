package dev.tern.stream;

import dev.tern.node.Digests;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Writes one group or snapshot a frame at a time: its records, and last its marker. */
final class GroupWriter {
  private static final int FRAME_BYTES = 16 << 10;

  private final boolean snapshot;
  private final Position position;
  private final long after;
  private final Iterator<byte[]> records;
  private int count;
  private long digest;

  GroupWriter(boolean snapshot, Position position, long after, Iterator<byte[]> records) {
    this.snapshot = snapshot;
    this.position = position;
    this.after = after;
    this.records = records;
  }

  boolean ready() {
    return !(records instanceof SnapshotSource.GradualRecords gradual) || gradual.ready();
  }

  /** Appends the next frame, once it is {@link #ready}. Returns whether that was the marker. */
  boolean writeFrame(ByteBuf out) {
    if (!records.hasNext()) {
      new Message.Marker(snapshot, position, after, count, digest).writeTo(out);
      StreamMetrics.MARKERS_SENT.inc();
      return true;
    }
    List<byte[]> some = new ArrayList<>();
    for (int bytes = 0; bytes < FRAME_BYTES && ready() && records.hasNext(); ) {
      byte[] record = records.next();
      some.add(record);
      digest = Digests.chain(digest, record);
      bytes += record.length + 1;
    }
    new Message.Records(snapshot, position.cluster(), position.group(), count, some).writeTo(out);
    count += some.size();
    StreamMetrics.RECORDS_SENT.inc(some.size());
    return false;
  }
}
