package dev.tern.system.model.features;

import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Party;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Guests of one router call one host from the same port, or with the same ping id. Each must get
 * out, from whatever number, and get its own answer alone.
 */
final class RivalPorts implements Feature {
  private static final int SERVICE = 3_000;
  private static final int ECHO_ID_AT = 4;

  private int port = 4_000;

  @Override
  public String name() {
    return "rival ports";
  }

  @Override
  public List<String> cases() {
    return List.of("rival ports", "rival ping ids");
  }

  @Override
  public void beforeRound(World world, Random random) {
    if (!world.calm() || random.nextInt(3) > 0) {
      return;
    }
    boolean ping = random.nextBoolean();
    world.note(ping ? "rival ping ids" : "rival ports");
    Family family = world.feature(Ipv4.class);
    // A host of its own, since a number that is given out may be the next one's.
    String host = family.farHost(++port);
    var answers = new ArrayList<Entry>();
    for (String name : world.switches()) {
      answers.add(call(world, Opening.of(world, Witnesses.on(world, name), family, host), ping));
    }
    world.ledger().send(answers);
  }

  /** Sends the call, and returns its answer. */
  private Entry call(World world, Opening opening, boolean ping) {
    Family family = opening.family();
    Packet packet = world.ledger().number(opening.carrying(body(family, ping, false, port)));
    Way out = Way.of(world, opening.client(), packet, Optional.empty()).getFirst();
    var given = new AtomicInteger();
    Predicate<byte[]> fromAnyNumber =
        frame -> {
          given.set(ByteBuffer.wrap(family.payload(frame)).getChar(ping ? ECHO_ID_AT : 0));
          return family
              .piece(out.packet.with(body(family, ping, false, given.get())), frame, out.mtu)
              .isPresent();
        };
    var leaves =
        Arrival.of(out.exit().orElseThrow(), true, out.packet + " from any number", fromAnyNumber);
    world
        .ledger()
        .send(
            List.of(
                world
                    .ledger()
                    .entry(opening.client(), packet, List.of(leaves), () -> "A rival's call.")));

    var outside = new Party.Outside();
    Packet answer = world.ledger().number(out.packet.answer(body(family, ping, true, port)));
    Way back = Way.of(world, outside, answer, Optional.of(opening.from().address())).getFirst();
    Packet asSent = answer.with(body(family, ping, true, given.get()));
    return world
        .ledger()
        .entry(outside, asSent, Arrival.of(back, true), () -> "The answer to a rival: " + asSent);
  }

  private static Body body(Family family, boolean ping, boolean reply, int number) {
    return ping
        ? family.echo(reply, number, 0)
        : new Udp.Message(reply ? SERVICE : number, reply ? number : SERVICE, 0);
  }
}
