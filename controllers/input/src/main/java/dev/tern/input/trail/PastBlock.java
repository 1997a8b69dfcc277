package dev.tern.input.trail;

import dev.tern.config.store.Former;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What undoes the groups after {@code from} and through {@code to}, as the {@link PastTrail} stores
 * it:
 *
 * <pre>
 * head:   format (1) | cluster | from, to | earliest, latest time | leap | owners', body's length (4) | hash
 * owners: the key of each (4) | hash
 * body:   for each group: time | count | each {@link Former}: owner | length | bytes; in zlib's format
 * </pre>
 *
 * @param start where it lies in its file
 * @param latest the time of {@code to}, which is not always the highest
 * @param leap it has one step for all its groups, so the states between its ends are unknown. With
 *     no group it only says that {@code to} was the newest at that time
 */
record PastBlock(
    long start,
    long cluster,
    long from,
    long to,
    long earliest,
    long latest,
    boolean leap,
    int ownersBytes,
    int bodyBytes) {
  private static final int FORMAT = 1;
  private static final int HEAD_BYTES = 58;

  /** One group, or a leap. */
  record Step(long millis, List<Former> formers) {}

  static ByteBuf encode(
      long cluster, long from, long to, long earliest, boolean leap, List<Step> steps)
      throws IOException {
    var owners = new IntOpenHashSet();
    ArrayBuf plain = ArrayBuf.empty(1 << 12);
    ArrayBuf one = ArrayBuf.empty(1 << 8);
    var body = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var zip = new DeflaterOutputStream(body, deflater, 1 << 16)) {
      for (Step step : steps) {
        Wire.writeVarLong(plain.writeLong(step.millis), step.formers.size());
        for (Former former : step.formers) {
          owners.add(former.owner());
          former.write(one.clear());
          Wire.writeVarLong(plain, former.owner());
          Wire.writeVarLong(plain, one.writerIndex());
          plain.writeBytes(one.array(), 0, one.writerIndex());
          if (plain.writerIndex() > 1 << 16) {
            zip.write(plain.array(), 0, plain.writerIndex());
            plain.clear();
          }
        }
      }
      zip.write(plain.array(), 0, plain.writerIndex());
    }
    ByteBuf out = Unpooled.buffer().writeByte(FORMAT).writeLong(cluster);
    out.writeLong(from).writeLong(to).writeLong(earliest).writeLong(steps.getLast().millis);
    out.writeBoolean(leap).writeInt(Integer.BYTES * owners.size() + Long.BYTES);
    seal(out.writeInt(body.size()), 0);
    owners.intStream().forEach(out::writeInt);
    return seal(out, HEAD_BYTES).writeBytes(body.toByteArray());
  }

  private static ByteBuf seal(ByteBuf out, int from) {
    return out.writeLong(Digests.HASH.hashBytesToLong(out.array(), from, out.writerIndex() - from));
  }

  /** Those of a file, up to its end or to the first head that is damaged. */
  static List<PastBlock> in(FileChannel file) throws IOException {
    List<PastBlock> blocks = new ArrayList<>();
    for (PastBlock block = at(file, 0); block != null; block = at(file, block.end())) {
      blocks.add(block);
    }
    return blocks;
  }

  private static @Nullable PastBlock at(FileChannel file, long start) throws IOException {
    byte[] head = read(file, start, HEAD_BYTES);
    ByteBuf in = Unpooled.wrappedBuffer(head);
    return head.length < HEAD_BYTES || !AuditBlock.isWhole(head) || in.readByte() != FORMAT
        ? null
        : new PastBlock(
            start,
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readBoolean(),
            in.readInt(),
            in.readInt());
  }

  private long end() {
    return start + HEAD_BYTES + ownersBytes + bodyBytes;
  }

  /** False only if it has nothing of these owners. */
  boolean mayHold(FileChannel file, IntPredicate wanted) throws IOException {
    byte[] owners = read(file, start + HEAD_BYTES, ownersBytes);
    if (owners.length < ownersBytes || !AuditBlock.isWhole(owners)) {
      return true;
    }
    ByteBuffer keys = ByteBuffer.wrap(owners, 0, ownersBytes - Long.BYTES);
    while (keys.hasRemaining()) {
      if (wanted.test(keys.getInt())) {
        return true;
      }
    }
    return false;
  }

  /** Its steps in order, with only the chosen formers. It throws if the body is damaged. */
  List<Step> steps(FileChannel file, PastBody.Sieve sieve) throws IOException {
    return PastBody.steps(
        Channels.newInputStream(file.position(start + HEAD_BYTES + ownersBytes)), sieve);
  }

  private static byte[] read(FileChannel file, long start, int length) throws IOException {
    return Channels.newInputStream(file.position(start)).readNBytes(length);
  }
}
