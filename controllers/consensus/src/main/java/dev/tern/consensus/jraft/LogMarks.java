package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tern.node.Digests;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An entry's mark is a hash of it and of what its leader wrote before it. Raft takes a term and an
 * index for an entry's identity, but a leader that is rolled back with its memory uses them twice.
 * See {@code ForkedLogTest}. For any thread.
 */
public final class LogMarks {
  public static final long UNKNOWN = 0;

  /** Of entries with no batch among them, as leaders leave that are elected and apply nothing. */
  private static final int LONGEST_RUN = 200;

  private record Marked(long index, long mark) {}

  private final NodeImpl node;
  private volatile Marked snapshotEnd = new Marked(0, UNKNOWN);

  public LogMarks(NodeImpl node) {
    this.node = node;
  }

  /** A batch ends with its mark. The last bytes of one from before 0.6.0 stand in for it. */
  public static long ofBatch(ByteBuffer data) {
    return data.getLong(data.limit() - Long.BYTES);
  }

  /** Of an entry that sets the members, which JRaft writes by itself. */
  public static long ofMembers(long before, List<?> members, List<?> former) {
    return before == UNKNOWN
        ? UNKNOWN
        : Digests.HASH.hashStream().putLong(before).putString(members + " " + former).getAsLong();
  }

  public static boolean differ(long one, long other) {
    return one != other && one != UNKNOWN && other != UNKNOWN;
  }

  /** Of this member's entry, saved or not. */
  public long at(long index) {
    return at(index, LONGEST_RUN);
  }

  private long at(long index, int stepsLeft) {
    LogEntry entry = stepsLeft == 0 ? null : JRaftInternals.log(node).getEntry(index);
    if (entry == null) {
      Marked end = snapshotEnd;
      return end.index == index ? end.mark : UNKNOWN;
    }
    return entry.getType() == EntryType.ENTRY_TYPE_DATA
        ? ofBatch(entry.getData())
        : ofMembers(
            at(index - 1, stepsLeft - 1),
            entry.getPeers(),
            Objects.requireNonNullElse(entry.getOldPeers(), List.of()));
  }

  /** The note that keeps the mark of a snapshot's last entry in JRaft's list of its files. */
  public LocalFileMeta noteFor(long index) {
    long mark = at(index);
    // That list has no checksum.
    ByteBuffer twice = ByteBuffer.allocate(2 * Long.BYTES).putLong(mark).putLong(~mark);
    return LocalFileMeta.newBuilder().setUserMeta(ByteString.copyFrom(twice.flip())).build();
  }

  /** The newest snapshot ends here. */
  public void snapshotTaken(long index, @Nullable Message note) {
    long mark = UNKNOWN;
    if (note instanceof LocalFileMeta file && file.getUserMeta().size() == 2 * Long.BYTES) {
      ByteBuffer twice = file.getUserMeta().asReadOnlyByteBuffer();
      long first = twice.getLong();
      mark = first == ~twice.getLong() ? first : UNKNOWN;
    }
    snapshotEnd = new Marked(index, mark);
  }
}
