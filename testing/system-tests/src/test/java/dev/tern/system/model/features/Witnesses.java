package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.op;

import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.stacks.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Proves each round's refusals by later packets that pass. A tenant that nothing befalls has an
 * unfiltered port on each switch. After the round they send through every tunnel and every agent,
 * once for each hop that a packet can take. Those queues keep their order, so whatever the round
 * sent has by then come out or been dropped.
 */
final class Witnesses implements Feature {
  static final String TENANT = "steady";
  static final int HOST = 99;

  /** Lets in the witness that each estate has. */
  static final String GROUP = "witnessed";

  static final String RULE =
      "{'direction':'ingress','remote_cidr':'%s/32'}".formatted(Estates.host("c", HOST));

  /** From a gateway to a port's switch, which relays, and may have to do so twice. */
  private static final int HOPS_AFTER_AN_AGENT = 3;

  private static final int PORT = 9;

  @Override
  public String name() {
    return "witnesses";
  }

  static String port(String tenant, String name, String switchName, int host) {
    String fields =
        "'subnet':'c','ip':'%s','filtered':false,'switch':'%s'"
            .formatted(Estates.host("c", host), switchName);
    return op("put", "port", tenant, name, fields);
  }

  @Override
  public void furnish(World world) {
    var ops = new ArrayList<>(Estates.networks(TENANT));
    world
        .switches()
        .forEach(name -> ops.add(port(TENANT, name, name, 2 + world.switches().indexOf(name))));
    ops.add(op("put", "port", TENANT, "narrow", "'subnet':'b','filtered':false,'switch':'hv-0'"));
    world.change(ops.toArray(String[]::new));
    world.feature(Taps.class).settle(world);
  }

  /** An agent that is starting hears nothing. */
  @Override
  public void settle(World world) {
    Site.await(
        "the agents answer",
        () -> send(world, throughAgents(world, false)).stream().allMatch(Arrival::came));
  }

  @Override
  public void afterRound(World world, Random random) {
    send(world, throughTunnels(world));
    send(world, throughAgents(world, true));
    for (int hop = 0; hop < HOPS_AFTER_AN_AGENT; hop++) {
      send(world, throughTunnels(world));
    }
    // An error may pass its receiver's agent last.
    send(world, throughAgents(world, true));
  }

  private static List<Entry> throughTunnels(World world) {
    var entries = new ArrayList<Entry>();
    for (String from : world.switches()) {
      for (String to : world.switches()) {
        entries.add(entry(world, on(world, from), text(on(world, to).port(), "ip"), 0, true));
      }
    }
    return entries;
  }

  /** Only an agent can say that a packet is too large. */
  private static List<Entry> throughAgents(World world, boolean required) {
    String narrow = text(world.intent().named(TENANT, "narrow").orElseThrow().port(), "ip");
    return world.switches().stream()
        .filter(world::hasAgent)
        .map(name -> entry(world, on(world, name), narrow, 1400, required))
        .toList();
  }

  static Machine on(World world, String switchName) {
    return world.intent().named(TENANT, switchName).orElseThrow();
  }

  /** Sends a datagram that may or may not arrive, and returns where it could. */
  static List<Arrival> attempt(World world, Machine witness, String address) {
    return send(world, List.of(entry(world, witness, address, 0, false)));
  }

  private static Entry entry(
      World world, Machine witness, String address, int bytes, boolean required) {
    Family family =
        world.features(Family.class).filter(each -> each.has(address)).findAny().orElseThrow();
    Opening opening = Opening.of(world, witness, family, address);
    Packet packet = world.ledger().number(opening.carrying(new Udp.Message(PORT, PORT, bytes)));
    List<Arrival> arrivals =
        Way.of(world, opening.client(), packet, Optional.empty()).stream()
            .flatMap(way -> Arrival.of(way, required).stream())
            .toList();
    return world.ledger().entry(opening.client(), packet, arrivals, () -> "It is a witness's.");
  }

  private static List<Arrival> send(World world, List<Entry> entries) {
    world.ledger().sendAtOnce(entries);
    return entries.stream().flatMap(each -> each.arrivals().stream()).toList();
  }
}
