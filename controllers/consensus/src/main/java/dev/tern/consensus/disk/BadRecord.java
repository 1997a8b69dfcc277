package dev.tern.consensus.disk;

import static dev.tern.consensus.disk.Segment.RECORD_HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A record of a {@link Segment} that fails its checksum. An interrupted write leaves out whole
 * sectors, or the end of the file. A record that is bad in any other way may have been
 * acknowledged. Good records have zeros too, so zeros alone do not show that a sector is missing.
 *
 * @param at where it begins in the file
 */
record BadRecord(ByteBuf file, int at) {
  private static final int SECTOR_BYTES = 512;

  /** Of CRC-32C, with the lowest power in the highest bit. */
  private static final int POLYNOMIAL = 0x82f63b78;

  /** Whether an interrupted write explains it, and no smaller fault does. */
  boolean unfinished() {
    if (start() > file.capacity() || zeros(file, at, start())) {
      return true;
    }
    return !onlyLengthIsWrong()
        && (start() + file.getUnsignedInt(at) > file.capacity()
            || (lacksASector() && !onlyOneBitIsWrong()));
  }

  static boolean zeros(ByteBuf file, int from, int to) {
    return Arrays.equals(file.array(), from, to, new byte[to - from], 0, to - from);
  }

  private int start() {
    return at + RECORD_HEADER_BYTES;
  }

  private int length() {
    return file.getInt(at);
  }

  private int checksum() {
    return file.getInt(at + Integer.BYTES);
  }

  /** It leaves out a sector that has only the length's high bytes, which are mostly zero. */
  private boolean lacksASector() {
    int end = start() + length();
    int lowByte = at + Integer.BYTES - 1;
    for (int sector = lowByte - lowByte % SECTOR_BYTES; sector < end; sector += SECTOR_BYTES) {
      if (zeros(file, Math.max(at, sector), Math.min(file.capacity(), sector + SECTOR_BYTES))
          && otherLastBytesWouldDo(end - sector)) {
        return true;
      }
    }
    return false;
  }

  private boolean otherLastBytesWouldDo(int count) {
    if (count >= Integer.BYTES) {
      return true;
    }
    int error = mismatch();
    for (int bit = 0; bit < count * Byte.SIZE; bit++) {
      error = oneBitEarlier(error);
    }
    return error >>> (count * Byte.SIZE) == 0;
  }

  private boolean onlyOneBitIsWrong() {
    int error = mismatch();
    if (Integer.bitCount(error) == 1) {
      return true;
    }
    for (long left = (long) length() * Byte.SIZE; left > 0 && error != 1; left--) {
      error = oneBitEarlier(error);
    }
    return error == 1;
  }

  /** A CRC is linear, so this is what the wrong bits alone add to it. */
  private int mismatch() {
    return FileEnvelope.checksum(file.array(), start(), length()) ^ checksum();
  }

  /** Undoes one step of the CRC. */
  private static int oneBitEarlier(int crc) {
    return crc < 0 ? ((crc ^ POLYNOMIAL) << 1) | 1 : crc << 1;
  }

  private boolean onlyLengthIsWrong() {
    var crc = new CRC32C();
    for (int next = start(); next < file.capacity(); next++) {
      crc.update(file.getByte(next));
      if ((int) crc.getValue() == checksum()) {
        return true;
      }
    }
    return false;
  }
}
