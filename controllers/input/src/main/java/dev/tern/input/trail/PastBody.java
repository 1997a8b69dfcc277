package dev.tern.input.trail;

import dev.tern.config.store.Former;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.node.ArrayBuf;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * Writes and reads the body of a {@link PastBlock} as a stream, since one may be larger than the
 * heap.
 */
final class PastBody {
  private static final int CHUNK_BYTES = 1 << 15;

  /** More than a step's or a former's numbers take. */
  private static final int HEAD_BYTES = 32;

  /** No resource comes near it. */
  private static final int LONGEST_FORMER = 16 << 20;

  /** Chooses the formers to keep. Any method may throw, to end the search. */
  interface Sieve {
    /** It is asked for every former. */
    boolean wants(int owner);

    boolean keeps(Former former);
  }

  private final InputStream plain;
  private final ByteBuf window = Unpooled.buffer(2 * CHUNK_BYTES);

  private PastBody(InputStream plain) {
    this.plain = plain;
  }

  /**
   * Writes some owners' formers, and leaves the stream open.
   *
   * @param timed whether to write the steps' times, or else zeros
   * @return false if it has stopped after about {@code mostBytes}
   */
  static boolean write(
      OutputStream out, List<Step> steps, IntPredicate owners, boolean timed, long mostBytes)
      throws IOException {
    ArrayBuf plain = ArrayBuf.empty(1 << 12);
    ArrayBuf one = ArrayBuf.empty(1 << 8);
    List<Former> chosen = new ArrayList<>();
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      var zip = new DeflaterOutputStream(out, deflater, 1 << 16);
      for (Step step : steps) {
        chosen.clear();
        for (Former former : step.formers()) {
          if (owners.test(former.owner())) {
            chosen.add(former);
          }
        }
        Wire.writeVarLong(plain.writeLong(timed ? step.millis() : 0), chosen.size());
        for (Former former : chosen) {
          former.write(one.clear());
          Wire.writeVarLong(plain, former.owner());
          Wire.writeVarLong(plain, one.writerIndex());
          plain.writeBytes(one.array(), 0, one.writerIndex());
          if (plain.writerIndex() > 1 << 16) {
            zip.write(plain.array(), 0, plain.writerIndex());
            plain.clear();
            if (deflater.getBytesWritten() > mostBytes) {
              return false;
            }
          }
        }
      }
      zip.write(plain.array(), 0, plain.writerIndex());
      zip.finish();
    }
    return true;
  }

  /** Its steps in order. It throws if the body is damaged, and leaves the stream open. */
  static List<Step> steps(InputStream deflated, Sieve sieve) throws IOException {
    try (var inflater = new Inflater()) {
      return new PastBody(new InflaterInputStream(deflated, inflater, CHUNK_BYTES)).steps(sieve);
    } catch (ProtocolException | IndexOutOfBoundsException | IllegalArgumentException e) {
      // The checksum comes last.
      throw new IOException("a block of the past is damaged", e);
    }
  }

  private List<Step> steps(Sieve sieve) throws IOException {
    List<Step> steps = new ArrayList<>();
    while (fill(HEAD_BYTES).isReadable()) {
      var step = new Step(window.readLong(), new ArrayList<>(0));
      for (int left = Wire.readVarInt(window); left > 0; left--) {
        int owner = Wire.readVarInt(fill(HEAD_BYTES));
        int length = Wire.readVarInt(window);
        fill(Math.min(length, LONGEST_FORMER));
        if (sieve.wants(owner)) {
          Former former = Former.read(window.slice(window.readerIndex(), length), owner);
          if (sieve.keeps(former)) {
            step.formers().add(former);
          }
        }
        window.skipBytes(length);
      }
      steps.add(step);
    }
    return steps;
  }

  /** Makes so many bytes readable, or all that are left. */
  private ByteBuf fill(int bytes) throws IOException {
    while (window.readableBytes() < bytes
        && window.discardReadBytes().writeBytes(plain, CHUNK_BYTES) >= 0) {}
    return window;
  }
}
