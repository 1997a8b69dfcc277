package dev.tern.consensus.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.Digests;
import dev.tern.node.receipt.Receipt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Short digests of the batches that this member has applied, which outlast their entries. A leader
 * that resumes from an image with its memory writes other entries under the same term, opening and
 * index, and only these tell them from the lost ones. Thread-safe.
 */
public final class DigestFile {
  private static final int SLOTS = 1 << 24;

  private record Slot(long offset, long value) {}

  private final Path path;
  private final Queue<Slot> unsaved = new ConcurrentLinkedQueue<>();

  public DigestFile(Path folder) {
    path = folder.resolve("digests");
  }

  public void applied(long cluster, LogEnd entry, long content) {
    unsaved.add(new Slot(offsetOf(entry), sealed((int) content, cluster, entry)));
  }

  /** Call before a snapshot replaces the entries. */
  public void save() throws IOException {
    try (var file = Reserve.using(path, () -> FileChannel.open(path, CREATE, WRITE))) {
      for (int left = unsaved.size(); left > 0; left--) {
        Slot slot = unsaved.element();
        Reserve.using(
            path,
            () -> file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, slot.value), slot.offset));
        unsaved.remove();
      }
      file.force(false);
    }
  }

  /** Whether this member has saved the digest of another entry with that term and index. */
  public boolean refutes(Receipt shown) {
    var entry = new LogEnd(shown.term(), shown.index());
    ByteBuffer slot = ByteBuffer.allocate(Long.BYTES);
    try (var file = FileChannel.open(path)) {
      file.read(slot, offsetOf(entry));
    } catch (IOException _) {
      return false;
    }
    int digest = (int) slot.getLong(0);
    return slot.getLong(0) == sealed(digest, shown.cluster(), entry)
        && digest != (int) shown.content();
  }

  /** So a slot that is empty, damaged or another entry's says nothing. */
  private static long sealed(int digest, long cluster, LogEnd at) {
    var seal = Digests.HASH.hashStream().putLong(cluster).putLong(at.term()).putLong(at.index());
    return (seal.putInt(digest).getAsLong() << Integer.SIZE) | Integer.toUnsignedLong(digest);
  }

  private static long offsetOf(LogEnd entry) {
    return (long) Math.floorMod(entry.index(), SLOTS) * Long.BYTES;
  }
}
