package dev.tern.input.trail;

import dev.tern.config.store.Former;
import dev.tern.node.Digests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What undoes the groups after {@code from} and through {@code to}, as the {@link PastTrail} stores
 * it:
 *
 * <pre>
 * head:   format (1) | cluster | from, to | earliest, latest time | leap | owners', body's length (4) | hash
 * owners: the key of each (4), with its bits turned if its formers are apart | hash
 * body:   for each group: time | count | each {@link Former}: owner | length | bytes; in zlib's format
 * </pre>
 *
 * <p>The body of a block with many owners is in {@link PastLanes}.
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
    int bodyBytes,
    boolean inLanes) {
  private static final int FORMAT = 1;

  /** A release that knows nothing of parts that are apart must not read past them. */
  private static final int FORMAT_WITH_APART = 2;

  private static final int FORMAT_WITH_LANES = 3;

  private static final int HEAD_BYTES = 58;

  /** One group, or a leap. */
  record Step(long millis, List<Former> formers) {}

  /** The groups of a block that is to be written. See above for its fields. */
  record Span(long cluster, long from, long to, long earliest, long latest, boolean leap) {}

  Span span() {
    return new Span(cluster, from, to, earliest, latest, leap);
  }

  /**
   * Writes one at a file's position, and leaves that at its end. The head comes last, so a reader
   * sees all of it or none.
   *
   * @param apart the owners whose formers it leaves to {@link ApartParts}
   * @param mostBytes about. It counts only for a block of few owners
   * @return false if it has stopped since the block would be longer
   */
  static boolean write(FileChannel file, Span span, List<Step> steps, IntSet apart, long mostBytes)
      throws IOException {
    var owners = new IntOpenHashSet();
    steps.forEach(step -> step.formers.forEach(former -> owners.add(former.owner())));
    int ownersBytes = Integer.BYTES * owners.size() + Long.BYTES;
    long start = file.position();
    long bodyStart = start + HEAD_BYTES + ownersBytes;
    OutputStream out = Channels.newOutputStream(file.position(bodyStart));
    IntPredicate within = owner -> !apart.contains(owner);
    boolean inLanes = owners.size() >= PastLanes.LEAST_OWNERS;
    if (inLanes) {
      PastLanes.write(file, steps, within);
    } else if (!PastBody.write(out, steps, within, true, mostBytes)) {
      return false;
    }
    long end = file.position();
    ByteBuf head =
        Unpooled.buffer()
            .writeByte(inLanes ? FORMAT_WITH_LANES : apart.isEmpty() ? FORMAT : FORMAT_WITH_APART);
    head.writeLong(span.cluster).writeLong(span.from).writeLong(span.to);
    head.writeLong(span.earliest).writeLong(span.latest).writeBoolean(span.leap);
    seal(head.writeInt(ownersBytes).writeInt(Math.toIntExact(end - bodyStart)), 0);
    owners.intStream().forEach(owner -> head.writeInt(apart.contains(owner) ? ~owner : owner));
    seal(head, HEAD_BYTES);
    file.position(start);
    out.write(head.array(), 0, head.writerIndex());
    file.position(end);
    return true;
  }

  static ByteBuf seal(ByteBuf out, int from) {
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
    return head.length < HEAD_BYTES
            || !AuditBlock.isWhole(head)
            || !List.of(FORMAT, FORMAT_WITH_APART, FORMAT_WITH_LANES).contains((int) in.readByte())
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
            in.readInt(),
            head[0] == FORMAT_WITH_LANES);
  }

  private long end() {
    return start + HEAD_BYTES + ownersBytes + bodyBytes;
  }

  /**
   * The wanted owners that have formers in it. Each whose formers are apart has its bits turned.
   */
  IntList owners(FileChannel file, IntPredicate wanted) throws IOException {
    byte[] owners = read(file, start + HEAD_BYTES, ownersBytes);
    if (owners.length < ownersBytes || !AuditBlock.isWhole(owners)) {
      throw new IOException("a block's owners are damaged");
    }
    IntList found = new IntArrayList(0);
    ByteBuffer keys = ByteBuffer.wrap(owners, 0, ownersBytes - Long.BYTES);
    while (keys.hasRemaining()) {
      int key = keys.getInt();
      if (wanted.test(key < 0 ? ~key : key)) {
        found.add(key);
      }
    }
    return found;
  }

  /** False only if no port in it has an interface id with such a hash. Parts apart do not count. */
  boolean mayHaveId(FileChannel file, IntPredicate hashes) throws IOException {
    return !inLanes || new PastLanes(file, bodyStart()).hasId(hashes);
  }

  /**
   * Its steps in order, with only the chosen formers. It throws if the body is damaged.
   *
   * @param owners those whose formers it must offer. Within a step, the first's may be moved before
   *     the others'. The steps are sure to have their times only if the first is the system tenant
   */
  List<Step> steps(FileChannel file, IntStream owners, PastBody.Sieve sieve) throws IOException {
    return inLanes
        ? new PastLanes(file, bodyStart()).steps(owners, sieve)
        : PastBody.steps(Channels.newInputStream(file.position(bodyStart())), sieve);
  }

  private long bodyStart() {
    return start + HEAD_BYTES + ownersBytes;
  }

  static byte[] read(FileChannel file, long start, int length) throws IOException {
    return Channels.newInputStream(file.position(start)).readNBytes(length);
  }
}
