package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.system.Rack;
import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Groups;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Party;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * SCTP, DCCP and UDP-Lite, whose ports a tracker may not read. A guest calls a neighbour, which
 * answers, and then calls another port of the caller. That last packet is no reply.
 */
final class Associations implements Feature {
  private static final int SCTP = 132;
  private static final int DCCP = 33;
  private static final int UDP_LITE = 136;

  /** The kernel follows the handshakes of SCTP and DCCP, which these packets do not make. */
  private static final List<Integer> PROTOCOLS =
      Rack.KERNEL ? List.of(UDP_LITE) : List.of(SCTP, DCCP, UDP_LITE);

  private static final int EACH_ROUND = 3;

  private static final int SERVICE = 3_000;

  /** All three start with their ports, and the rest is as in UDP-Lite. */
  private record Message(int protocol, int from, int to) implements Body {
    @Override
    public byte[] bytes(Packet carrier) {
      byte[] body = new byte[16];
      ByteBuffer.wrap(body).putChar((char) from).putChar((char) to);
      return carrier.family().sealed(carrier, body, 6);
    }
  }

  private int lastPort = 10_000;

  @Override
  public String name() {
    return "associations";
  }

  @Override
  public List<String> cases() {
    return List.of("association answered", "association refused in reverse");
  }

  @Override
  public void beforeRound(World world, Random random) {
    for (int i = 0; i < EACH_ROUND && world.calm(); i++) {
      Machine guest = pick(random, Estates.guests(world).toList());
      Family family = pick(random, world.features(Family.class).toList());
      Estates.call(world, family, guest, random, _ -> true)
          .ifPresent(opening -> talk(world, opening, pick(random, PROTOCOLS)));
    }
  }

  private void talk(World world, Opening opening, int protocol) {
    int port = ++lastPort;
    Optional<Way> asked =
        send(
            world, opening.client(), opening.carrying(new Message(protocol, port, SERVICE)), false);
    if (asked.isEmpty()) {
      return;
    }
    Party server = new Party.Guest(asked.get().receiver.orElseThrow());
    Packet call = asked.get().packet;
    send(world, server, call.answer(new Message(protocol, SERVICE, port)), true)
        .ifPresent(_ -> world.note("association answered"));
    if (send(world, server, call.answer(new Message(protocol, SERVICE, ++lastPort)), false)
        .isEmpty()) {
      world.note("association refused in reverse");
    }
  }

  /** Returns the way on which it had to arrive. */
  private static Optional<Way> send(World world, Party sender, Packet unnumbered, boolean reply) {
    Packet packet = world.ledger().number(unnumbered);
    int protocol = packet.body().protocol();
    var service = new Service(protocol == SCTP ? "sctp" : "" + protocol, -1);
    List<Way> ways =
        Way.of(world, sender, packet, Optional.empty()).stream()
            .filter(
                way ->
                    Groups.allow(way, reply, service)
                        || (reply && !way.promised && Groups.allow(way, false, service)))
            .toList();
    List<Arrival> arrivals =
        ways.stream().flatMap(way -> Arrival.of(way, way.promised).stream()).toList();
    world
        .ledger()
        .send(
            List.of(
                world
                    .ledger()
                    .entry(
                        sender,
                        packet,
                        arrivals,
                        () -> sender + " sent " + packet + (reply ? " as a reply" : ""))));
    return ways.stream().filter(way -> way.promised && way.exit().isPresent()).findAny();
  }
}
