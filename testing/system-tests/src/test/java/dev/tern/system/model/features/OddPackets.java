package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.pick;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.model.Arrival;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Groups;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Oddity;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Frames that no ordinary program sends. Each may reach the one port that it is addressed to, if
 * any of that port's rules fits, and teaches nothing. They come first in a round, so that any
 * verdict which the switches cache for them meets the rest.
 */
final class OddPackets implements Feature {
  private static final int EACH_ROUND = 12;

  /** Below those of conversations. */
  private static final int FIRST_PORT = 7_000;

  private static final int PORTS = 5_000;

  private int sent;

  @Override
  public String name() {
    return "odd packets";
  }

  @Override
  public List<String> cases() {
    return Stream.concat(
            Stream.of("odd packet delivered"),
            Stream.of(Oddity.values()).map(each -> "odd packet: " + each))
        .toList();
  }

  @Override
  public void beforeRound(World world, Random random) {
    var entries = new ArrayList<Entry>();
    var selfHarming = new ArrayList<Entry>();
    for (int i = 0; i < EACH_ROUND; i++) {
      Oddity oddity =
          random.nextInt(4) == 0 ? Oddity.PROTOCOL_0 : pick(random, List.of(Oddity.values()));
      Opening opening = CarelessGuests.fromAnybody(world, world.feature(Ipv4.class), random);
      (oddity.harmsItsSender() ? selfHarming : entries)
          .addAll(entries(world, opening, oddity, pick(random, RandomTenants.SERVICE_PORTS)));
    }
    if (!selfHarming.isEmpty()) {
      world.ledger().send(selfHarming);
      world.site().forgetCachedVerdicts();
    }
    world.ledger().send(entries);
    if (entries.stream().flatMap(each -> each.arrivals().stream()).anyMatch(Arrival::came)) {
      world.note("odd packet delivered");
    }
  }

  private List<Entry> entries(World world, Opening opening, Oddity oddity, int service) {
    int port = FIRST_PORT + sent++ % PORTS;
    var syn =
        new Datagram(
            Datagram.Kind.SYN,
            new Datagram.End(opening.from().mac(), opening.from().address(), port),
            new Datagram.End(opening.to().mac(), opening.to().address(), service),
            opening.ttl());
    Packet packet = opening.carrying(new Udp.Message(port, service, 0));
    List<Way> ways = Way.of(world, opening.client(), packet, Optional.empty());
    if (oddity == Oddity.GRE && !Portless.claim(world, Portless.GRE, packet, ways, this)) {
      return List.of();
    }
    world.note("odd packet: " + oddity);
    // Its ports and sequence number. A switch may hold a fragment for long.
    String mark = "%1$04x%2$04x%1$08x".formatted(port, service);
    List<Arrival> arrivals =
        ways.stream()
            .filter(
                way -> oddity.ipv4() && way.receiver.stream().allMatch(to -> fits(way, to, oddity)))
            .flatMap(way -> way.exit().stream())
            .map(
                plug ->
                    Arrival.of(
                        plug,
                        false,
                        "an odd packet",
                        frame -> HexFormat.of().formatHex(frame).contains(mark)))
            .toList();
    return opening.client().plugs(world).stream()
        .map(
            plug ->
                new Entry(new Frame(plug, oddity.of(syn)), arrivals, () -> oddity + " of " + syn))
        .toList();
  }

  private static boolean fits(Way way, Machine port, Oddity oddity) {
    return !port.filtered()
        || Groups.rules(way.view(), port)
            .map(rule -> text(rule, "protocol"))
            .anyMatch(
                name ->
                    name.isEmpty()
                        || (oddity == Oddity.GRE && name.equals("gre"))
                        || (oddity.tcp() && name.equals("tcp")));
  }
}
