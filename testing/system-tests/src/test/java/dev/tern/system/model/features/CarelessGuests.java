package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.pick;

import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * First packets among the tenants that {@link Churn} reshapes: most as a well-behaved guest would
 * send them, some spoofed, misaddressed or nearly out of hops. Interfaces that belong to no port
 * try the addresses that they were meant to have, and a neighbour's.
 */
final class CarelessGuests implements Feature.Mischief {
  private static final int EACH_ROUND_FOR_A_WEIGHT = 24;
  private static final int FROM_STRAYS = 10;
  private static final List<String> FAR =
      List.of("172.16.1.9", "172.20.0.1", "8.8.8.8", "10.0.2.77");

  @Override
  public String name() {
    return "careless guests";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "spoofed MAC",
        "spoofed IP",
        "unlabelled",
        "left plugged in",
        "labelled for a port elsewhere");
  }

  @Override
  public List<Opening> open(World world, Family family, Random random) {
    var openings = new ArrayList<Opening>();
    for (int i = 0; i < EACH_ROUND_FOR_A_WEIGHT * family.weight(); i++) {
      openings.add(fromAnybody(world, family, random));
    }
    List<Plug> strays = world.plugging().strays(world.intent());
    for (int i = 0; i < FROM_STRAYS && !strays.isEmpty(); i++) {
      Plug stray = pick(random, strays);
      List<Machine> neighbours = world.intent().machinesOn(stray.switchName());
      Machine pose = chance(random, 3) ? pick(random, neighbours) : world.plugging().pose(stray);
      Opening usual = from(world, family, pose, random);
      openings.add(new Opening(new Party.At(stray), family, usual.from(), usual.to(), usual.ttl()));
    }
    return openings;
  }

  static Opening fromAnybody(World world, Family family, Random random) {
    return from(world, family, pick(random, Churn.machines(world.intent())), random);
  }

  static Opening from(World world, Family family, Machine sender, Random random) {
    List<Machine> own = world.intent().machinesOf(sender.tenant());
    Machine peer =
        pick(random, own.isEmpty() || chance(random, 10) ? world.intent().machines() : own);
    String ip =
        chance(random, 8)
            ? orLike(family, family.gateway(peer.subnet()), peer)
            : address(family, peer);
    ip = chance(random, 8) ? family.like(pick(random, FAR)) : ip;
    boolean neighbour = ip.equals(address(family, peer)) && peer.network().equals(sender.network());
    String mac = neighbour != chance(random, 8) ? peer.mac() : World.GATEWAY_MAC;
    mac = chance(random, 12) ? pick(random, world.intent().machines()).mac() : mac;
    mac = chance(random, 50) ? Datagram.BROADCAST : mac;
    String source = chance(random, 25) ? address(family, peer) : address(family, sender);
    source =
        !sender.pairs(family).isEmpty() && chance(random, 3)
            ? family.like(pick(random, FAR))
            : source;
    var from = new End(chance(random, 30) ? peer.mac() : sender.mac(), source);
    int ttl = chance(random, 10) ? random.nextInt(3) : Packet.TTL;
    return new Opening(new Party.Guest(sender), family, from, new End(mac, ip), ttl);
  }

  private static String address(Family family, Machine port) {
    return orLike(family, port.address(family), port);
  }

  /** A guest whose subnet lacks the family makes an address up. */
  private static String orLike(Family family, String address, Machine port) {
    return address.isEmpty() ? family.like(text(port.port(), "ip")) : address;
  }

  private static boolean chance(Random random, int oneIn) {
    return random.nextInt(oneIn) == 0;
  }
}
