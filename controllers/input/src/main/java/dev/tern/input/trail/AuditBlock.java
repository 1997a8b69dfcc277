package dev.tern.input.trail;

import dev.tern.config.command.Altered;
import dev.tern.config.command.TokenAct;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.SavedChange;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of some adjoining groups, as the {@link AuditTrail} stores them:
 *
 * <pre>
 * head:   format (1) | first, last group | earliest, latest time | gap | filter's, body's length (4) | hash
 * filter: a Bloom filter of the owners and resources that the changes altered | hash
 * body:   for each change: group | index | {@link SavedChange#encoded}; all in zlib's format
 * </pre>
 *
 * @param gapFrom if groups before these are missing, the time of the last one recorded, or 0 if
 *     none was; otherwise {@link #NO_GAP}
 */
record AuditBlock(
    long first,
    long last,
    long earliest,
    long latest,
    long gapFrom,
    int filterBytes,
    int bodyBytes) {
  static final long NO_GAP = -1;
  static final int HEAD_BYTES = 57;
  static final int FORMAT = 1;

  private static final int PROBES = 6;

  /**
   * A block with this first group, of those changes that altered something. Its times are the
   * log's, since gaps are told by them. If it has none, its times make the gaps on both sides
   * wider.
   *
   * @param lastMillis the latest time of the block before
   */
  static ByteBuf encode(
      long first,
      long last,
      boolean gap,
      List<SavedChange> changes,
      long lastMillis,
      long nowMillis)
      throws IOException {
    var names = new LongOpenHashSet(2 * changes.size());
    var times = new LongSummaryStatistics();
    ByteBuf plain =
        Unpooled.buffer(
            changes.stream().mapToInt(it -> it.encoded().readableBytes() + Long.BYTES).sum());
    for (SavedChange change : changes) {
      times.accept(change.origin().timeMillis());
      TokenAct act = change.idle() ? change.tokenAct() : null;
      if (act != null) {
        names.add(hash(act.holder().tenant()));
      } else if (change.idle()) {
        continue;
      }
      for (Altered.Step step : change.altered().steps(change.change().ops())) {
        names.add(hash(step.target().owner()));
        names.add(hash(step.target().toString()));
      }
      Wire.writeVarLong(plain, change.reach().group() - first);
      Wire.writeVarLong(plain, change.index());
      ByteBuf encoded = change.encoded();
      Wire.writeVarLong(plain, encoded.readableBytes());
      plain.writeBytes(encoded, encoded.readerIndex(), encoded.readableBytes());
    }
    byte[] filter = new byte[2 * names.size() + 1];
    for (long name : names) {
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(name, probe, filter.length);
        filter[bit >> 3] |= (byte) (1 << (bit & 7));
      }
    }
    var body = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var zip = new DeflaterOutputStream(body, deflater, 1 << 16)) {
      zip.write(plain.array(), 0, plain.writerIndex());
    }
    ByteBuf out = Unpooled.buffer().writeByte(FORMAT).writeLong(first).writeLong(last);
    out.writeLong(changes.isEmpty() ? nowMillis : times.getMin())
        .writeLong(changes.isEmpty() ? lastMillis : times.getMax());
    out.writeLong(gap ? lastMillis : NO_GAP)
        .writeInt(filter.length + Long.BYTES)
        .writeInt(body.size());
    out.writeLong(Digests.HASH.hashBytesToLong(out.array(), 0, out.writerIndex()));
    return out.writeBytes(filter)
        .writeLong(Digests.HASH.hashBytesToLong(filter))
        .writeBytes(body.toByteArray());
  }

  /** Null if the head is damaged or cut short. */
  static @Nullable AuditBlock of(byte[] head) {
    ByteBuf in = Unpooled.wrappedBuffer(head);
    return head.length < HEAD_BYTES || !isWhole(head) || in.readByte() != FORMAT
        ? null
        : new AuditBlock(
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readInt(),
            in.readInt());
  }

  long bytes() {
    return (long) HEAD_BYTES + filterBytes + bodyBytes;
  }

  /** False only if no change has altered that owner's resources, or the resource of that name. */
  static boolean mayHold(byte[] filter, String name) {
    long hash = hash(name);
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bit(hash, probe, filter.length - Long.BYTES);
      if ((filter[bit >> 3] & 1 << (bit & 7)) == 0) {
        return !isWhole(filter);
      }
    }
    return true;
  }

  /** Null if the body is damaged. */
  @Nullable List<SavedChange> changes(byte[] body) {
    List<SavedChange> changes = new ArrayList<>();
    try (var zip = new InflaterInputStream(new ByteArrayInputStream(body))) {
      for (ByteBuf in = Unpooled.wrappedBuffer(zip.readAllBytes()); in.isReadable(); ) {
        var reach = new ChangeScope(first + Wire.readVarLong(in), List.of(), List.of());
        changes.add(
            new SavedChange(
                Wire.readVarInt(in),
                reach,
                false,
                null,
                Unpooled.wrappedBuffer(Wire.readBytes(in))));
      }
    } catch (IOException _) {
      return null;
    }
    return changes;
  }

  static boolean isWhole(byte[] hashed) {
    int end = hashed.length - Long.BYTES;
    return ByteBuffer.wrap(hashed).getLong(end) == Digests.HASH.hashBytesToLong(hashed, 0, end);
  }

  private static long hash(String name) {
    return Digests.HASH.hashCharsToLong(name);
  }

  private static int bit(long hash, int probe, int bytes) {
    return Math.floorMod((int) hash + probe * (int) (hash >>> 32), 8 * bytes);
  }
}
