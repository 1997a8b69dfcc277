package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Fate;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Packet.Cutting;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * IPv6 behind extension headers. A datagram is judged as if they were not there. Nothing that a
 * guest or the outside says of routers and neighbours reaches a guest, however it is wrapped or
 * cut.
 */
final class ExtensionHeaders implements Feature {
  private static final int EACH_ROUND = 6;
  private static final int HOP_BY_HOP = 0;
  private static final int ROUTING = 43;
  private static final int OPTIONS = 60;
  private static final List<List<Integer>> CHAINS =
      List.of(
          List.of(),
          List.of(HOP_BY_HOP),
          List.of(OPTIONS),
          List.of(HOP_BY_HOP, OPTIONS, ROUTING, OPTIONS));

  /** The first fragment of a cut message has this much after its fragment header. */
  private static final int FIRST_PIECE = 1_000;

  /** A header of nothing but padding. As a fragment header, it says that the packet is whole. */
  private record Wrapped(int protocol, int size, Body inner) implements Body {
    @Override
    public Service end(boolean sender) {
      return inner.end(sender);
    }

    @Override
    public Body withPort(boolean sender, int port) {
      return new Wrapped(protocol, size, inner.withPort(sender, port));
    }

    @Override
    public byte[] bytes(Packet carrier) {
      byte[] rest = inner.bytes(carrier.with(inner));
      byte[] all = new byte[size + rest.length];
      ByteBuffer.wrap(all)
          .put((byte) inner.protocol())
          .put((byte) (size / Ip.UNIT - 1))
          .put(size, rest);
      return all;
    }
  }

  /** Below those of conversations. */
  private int sourcePort = 7_000;

  @Override
  public String name() {
    return "extension headers";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "passed behind headers",
        "refused behind headers",
        "forged discovery",
        "an address of the link");
  }

  @Override
  public void beforeRound(World world, Random random) {
    Family family = world.feature(Ipv6.class);
    var entries = new ArrayList<Entry>();
    for (int i = 0; i < EACH_ROUND; i++) {
      Machine guest = pick(random, Estates.guests(world).toList());
      Opening opening =
          random.nextInt(4) == 0
              ? ExternalNetwork.call(family, family.farHost(i), guest.address(family))
              : Estates.call(world, family, guest, random, _ -> true).orElseThrow();
      entries.add(datagram(world, opening, random));
      entries.add(forgery(world, opening, random));
    }
    for (Fronts path : List.of(Fronts.INSIDE, Fronts.OUTSIDE)) {
      path.open(world, family, pick(random, Estates.guests(world).toList()), random)
          .ifPresent(opening -> entries.add(datagram(world, opening, random)));
    }
    world.ledger().send(entries);
  }

  private Entry datagram(World world, Opening opening, Random random) {
    int service = pick(random, RandomTenants.SERVICE_PORTS);
    Packet plain =
        opening.carrying(wrap(pick(random, CHAINS), new Udp.Message(sourcePort++, service, 8)));
    String to =
        random.nextInt(6) == 0
            ? pick(random, List.of("ff02::1", "fe80::2", "::1"))
            : plain.to().address();
    Packet packet = world.ledger().number(plain.between(plain.from().address(), to));
    List<Arrival> arrivals =
        Fate.ofOne(
            Way.of(world, opening.client(), packet, Optional.empty()),
            new Service("udp", service),
            way -> way.promised && (way.balanced() ? world.calm() : !world.lagging()));
    world.note(arrivals.isEmpty() ? "refused behind headers" : "passed behind headers");
    return world.ledger().entry(opening.client(), packet, arrivals, packet::toString);
  }

  /**
   * Its type may lie beyond the first fragment. Later fragments may arrive, and make no datagram.
   */
  private static Entry forgery(World world, Opening opening, Random random) {
    Body message =
        wrap(
            pick(random, CHAINS),
            new Solicitations.Message(
                pick(random, List.of(134, 136, 137)),
                0,
                opening.to().address(),
                opening.from().mac()));
    Packet whole = world.ledger().number(opening.carrying(message).withTtl(255));
    var cutting = new Cutting(true, opening.family().headerLength() + Ip.UNIT + FIRST_PIECE, false);
    Packet packet =
        switch (random.nextInt(3)) {
          case 0 -> whole;
          case 1 -> whole.with(wrap(List.of(Ipv6.FRAGMENT), message));
          default ->
              whole
                  .with(
                      new Wrapped(OPTIONS, FIRST_PIECE + Ip.UNIT * random.nextInt(-2, 2), message))
                  .with(cutting);
        };
    var arrivals = new ArrayList<Arrival>();
    for (Way way : Way.of(world, opening.client(), packet, Optional.empty())) {
      way.beheaded = true;
      arrivals.addAll(packet.cutting().at() == 0 ? List.of() : Arrival.of(way, false));
      world.note("forged discovery");
    }
    return world.ledger().entry(opening.client(), packet, arrivals, packet::toString);
  }

  private static Body wrap(List<Integer> chain, Body inner) {
    return chain.isEmpty()
        ? inner
        : new Wrapped(chain.getFirst(), Ip.UNIT, wrap(chain.subList(1, chain.size()), inner));
  }
}
