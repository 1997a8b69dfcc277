package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Cutting;
import java.util.Optional;

/** A datagram that its sender cuts into two or three, which it often sends out of order. */
final class Fragments implements Feature.Move {
  private static final int UNIT = 8;
  private static final int SMALL_PIECES = 1_000;

  @Override
  public String name() {
    return "fragments";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public Optional<Packet> make(Cue cue) {
    int header = cue.plain().family().headerLength();
    int most = cue.random().nextBoolean() ? cue.mtu() : SMALL_PIECES;
    int each = header + (most - header) / UNIT * UNIT;
    int length = 1_600 + cue.random().nextInt(1_300);
    return Optional.of(cue.sized(length))
        .filter(packet -> packet.length() == length)
        .map(packet -> packet.with(new Cutting(true, each, cue.random().nextBoolean())));
  }
}
