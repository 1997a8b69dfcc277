package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Packet;
import java.util.Optional;

/** A small packet. */
final class Data implements Feature.Move {
  @Override
  public String name() {
    return "data";
  }

  @Override
  public int weight() {
    return 14;
  }

  @Override
  public Optional<Packet> make(Cue cue) {
    return Optional.of(cue.plain());
  }

  /** Bytes that differ from place to place, so that a misplaced fragment shows. */
  static byte[] filler(int size) {
    byte[] bytes = new byte[size];
    for (int i = 0; i < size; i++) {
      bytes[i] = (byte) (i % 251);
    }
    return bytes;
  }
}
