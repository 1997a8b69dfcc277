package dev.tern.agent.services;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;

/** Spoils well-formed input, which reaches deeper into a parser than random bytes do. */
public final class Mutations {
  private static final byte[] TELLING = {
    0, 1, 12, 63, 64, -64, -1, '\r', '\n', ' ', '%', '.', '/', ':', '?'
  };

  private Mutations() {}

  public static byte[] of(byte[] sound, Random random) {
    byte[] bytes = sound.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
      int at = random.nextInt(bytes.length);
      switch (random.nextInt(8)) {
        case 0 -> bytes = Arrays.copyOf(bytes, at);
        case 1, 2 ->
            bytes =
                ByteBufUtil.getBytes(
                    Unpooled.wrappedBuffer(
                        Arrays.copyOf(bytes, at),
                        Arrays.copyOfRange(bytes, random.nextInt(bytes.length), bytes.length)));
        case 3, 4, 5 -> bytes[at] = TELLING[random.nextInt(TELLING.length)];
        default -> bytes[at] = (byte) random.nextInt();
      }
    }
    return bytes;
  }
}
