package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Cutting;
import java.util.List;
import java.util.Optional;

/**
 * A packet that fits its sender's network, and not one further on. It is cut up, or its sender is
 * told. At times it only just fits.
 */
final class Oversize implements Feature.Move {
  @Override
  public String name() {
    return "oversize";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public Optional<Packet> make(Cue cue) {
    int length =
        pick(cue.random(), List.of(cue.pathMtu(), cue.pathMtu() + 1, cue.mtu(), cue.mtu()));
    Cutting cutting = cue.random().nextBoolean() ? Cutting.ALLOWED : Cutting.FORBIDDEN;
    return Optional.of(cue.sized(length))
        .filter(packet -> cue.pathMtu() < cue.mtu() && packet.length() == length)
        .map(packet -> packet.with(cutting));
  }
}
