package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** GRE, ESP, and protocols that no switch knows. Only their addresses tell two flows apart. */
final class Portless implements Feature.Protocol {
  static final int GRE = 47;

  private static final Map<Integer, String> NAMES = Map.of(GRE, "gre", 50, "esp");
  private static final int FIRST_UNASSIGNED = 150;
  private static final int UNASSIGNED = 100;

  private record Payload(int protocol, int size) implements Body {
    /** It starts as plain GRE does. */
    @Override
    public byte[] bytes(Packet carrier) {
      byte[] body = Data.filler(Integer.BYTES + size);
      ByteBuffer.wrap(body).putInt(0x0800);
      return body;
    }
  }

  private record Flow(World world, int protocol, int number) implements Dialogue {
    @Override
    public Body say(boolean reply, int bytes) {
      return new Payload(protocol, bytes);
    }

    @Override
    public Service service(boolean reversed) {
      return new Service(NAMES.getOrDefault(protocol, "" + protocol), -1);
    }

    @Override
    public boolean symmetric() {
      return NAMES.containsKey(protocol);
    }

    @Override
    public boolean distinct(Packet packet, List<Way> ways) {
      return !ExternalNetwork.mayTurnBack(world, packet, ways)
          && claim(world, protocol, packet, ways, number);
    }
  }

  @Override
  public String name() {
    return "portless";
  }

  @Override
  public int weight() {
    return 2;
  }

  @Override
  public Dialogue begin(World world, Opening opening, int clientPort, Random random) {
    int protocol =
        random.nextInt(3) == 0
            ? pick(random, List.of(GRE, 50))
            : FIRST_UNASSIGNED + random.nextInt(UNASSIGNED);
    return new Flow(world, protocol, clientPort);
  }

  /** Reserves each pair of addresses that a packet has on its ways, for the rest of the run. */
  static boolean claim(World world, int protocol, Packet packet, List<Way> ways, Object owner) {
    var pairs = new ArrayList<>(List.of(List.of(packet.from().address(), packet.to().address())));
    for (Way way : ways) {
      pairs.add(List.of(way.packet.from().address(), way.packet.to().address()));
      pairs.add(List.of(way.packet.from().address(), packet.to().address()));
    }
    return pairs.stream().allMatch(pair -> world.claim(List.of(protocol, Set.copyOf(pair)), owner));
  }
}
