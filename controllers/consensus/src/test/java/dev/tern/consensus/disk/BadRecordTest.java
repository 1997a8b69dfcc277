package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log's last record, at every offset in a sector. */
class BadRecordTest {
  private static final int SECTOR = 512;

  /** The entry has no zeros but those at its end. */
  private static ByteBuf file(int at, int length, int zeros) {
    var random = new Random(at);
    byte[] entry = new byte[length];
    for (int i = 0; i < length - zeros; i++) {
      entry[i] = (byte) (3 | random.nextInt());
    }
    ByteBuf file = Unpooled.wrappedBuffer(new byte[4 * SECTOR]).writerIndex(at);
    return file.writeInt(length)
        .writeInt(FileEnvelope.checksum(entry, 0, length))
        .writeBytes(entry);
  }

  private static boolean unfinishedWith(ByteBuf file, int at, int position, int wrongBits) {
    file.array()[position] ^= (byte) wrongBits;
    boolean unfinished = new BadRecord(file, at).unfinished();
    file.array()[position] ^= (byte) wrongBits;
    return unfinished;
  }

  @ParameterizedTest
  @CsvSource({"64, 0, 1", "70, 1, 1", "70, 9, 1", "530, 520, 73"})
  void noFlippedBitPassesForAnInterruptedWrite(int length, int zeros, int step) {
    List<String> passed = new ArrayList<>();
    for (int at = 0; at < SECTOR; at += step) {
      ByteBuf file = file(at, length, zeros);
      for (int bit = 8 * at; bit < 8 * file.writerIndex(); bit++) {
        if (unfinishedWith(file, at, bit / 8, 1 << (bit % 8))) {
          passed.add("bit " + (bit - 8 * at) + " of a record at " + at);
        }
      }
    }
    assertThat(passed.stream().limit(10)).isEmpty();
  }

  @Test
  void norDoesAWrongByteBesideASliverOfZeros() {
    for (int at = 0; at < SECTOR; at++) {
      assertThat(unfinishedWith(file(at, 70, 2), at, at + 40, 0x5a)).as("at %d", at).isFalse();
    }
  }

  @Test
  void aWriteThatEndedAtAnySectorIsUnfinished() {
    for (int at = 0; at < SECTOR; at++) {
      ByteBuf file = file(at, 700, 0);
      for (int cut = (file.writerIndex() - 1) / SECTOR * SECTOR; cut > at; cut -= SECTOR) {
        file.setZero(cut, SECTOR);
        assertThat(new BadRecord(file, at).unfinished()).as("%d to %d", at, cut).isTrue();
      }
    }
  }
}
