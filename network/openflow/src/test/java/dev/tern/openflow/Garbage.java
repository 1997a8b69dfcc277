package dev.tern.openflow;

import java.util.Arrays;
import java.util.Random;

/** Damages messages, for fuzzing. */
public final class Garbage {
  private Garbage() {}

  /** Changes a few bytes and perhaps the length, but leaves the header's length true. */
  public static byte[] from(byte[] message, Random random) {
    int length = random.nextInt(4) == 0 ? 8 + random.nextInt(message.length + 8) : message.length;
    byte[] damaged = Arrays.copyOf(message, length);
    for (int i = random.nextInt(4); i >= 0; i--) {
      int at = random.nextInt(length);
      damaged[at] =
          (byte) (random.nextBoolean() ? random.nextInt() : damaged[at] ^ 1 << random.nextInt(8));
    }
    damaged[2] = (byte) (length >>> 8);
    damaged[3] = (byte) length;
    return damaged;
  }
}
