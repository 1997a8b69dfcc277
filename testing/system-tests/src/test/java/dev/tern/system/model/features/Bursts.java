package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Groups;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Cutting;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * More fragments at once than a tracker hands on at one visit, between two guests whose groups
 * refuse them. They come last in a round, so that what is left over meets the witnesses.
 */
final class Bursts implements Feature {
  private static final int DATAGRAMS = 20;
  private static final int SERVICE = 3_000;

  /** Below those of odd packets. */
  private int sourcePort = 5_000;

  @Override
  public String name() {
    return "bursts";
  }

  @Override
  public List<String> cases() {
    return List.of("burst of fragments");
  }

  @Override
  public void afterRound(World world, Random random) {
    Machine guest = pick(random, Estates.guests(world).toList());
    world
        .feature(Switched.class)
        .open(world, pick(random, world.features(Family.class).toList()), guest, random)
        .filter(_ -> random.nextInt(3) == 0)
        .ifPresent(opening -> send(world, opening, DATAGRAMS, 2_500));
  }

  void send(World world, Opening opening, int datagrams, int bytes) {
    int each = opening.family().headerLength() + 1_000;
    Packet packet =
        opening
            .carrying(new Udp.Message(sourcePort++, SERVICE, bytes))
            .with(new Cutting(true, each, false));
    List<Way> ways = Way.of(world, opening.client(), packet, Optional.empty());
    if (!ways.isEmpty()
        && ways.stream().noneMatch(way -> Groups.allow(way, false, new Service("udp", SERVICE)))) {
      world.note("burst of fragments");
      world
          .ledger()
          .sendAtOnce(
              Stream.generate(() -> world.ledger().number(packet))
                  .limit(datagrams)
                  .map(
                      numbered ->
                          world
                              .ledger()
                              .entry(
                                  opening.client(),
                                  numbered,
                                  List.of(),
                                  () -> "One of a burst: " + packet))
                  .toList());
    }
  }
}
