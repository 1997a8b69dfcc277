package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** UDP, at times between equal ports, and at times to the port of the switches' own tunnels. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
final class Udp implements Feature.Protocol {
  private static final int GENEVE = 6081;
  private static final int HEADER = 8;
  private static final int CHECKSUM = 6;

  record Message(int from, int to, int size) implements Body {
    @Override
    public int protocol() {
      return 17;
    }

    @Override
    public Service end(boolean sender) {
      return new Service("udp", sender ? from : to);
    }

    @Override
    public Body withPort(boolean sender, int port) {
      return new Message(sender ? port : from, sender ? to : port, size);
    }

    @Override
    public byte[] bytes(Packet carrier) {
      var body = ByteBuffer.allocate(HEADER + size).putChar((char) from).putChar((char) to);
      body.putInt((HEADER + size) << 16).put(Data.filler(size));
      carrier.family().sealed(carrier, body.array(), CHECKSUM);
      // A sum of 0 would mean that there is none.
      return (body.getChar(CHECKSUM) == 0 ? body.putChar(CHECKSUM, (char) 0xffff) : body).array();
    }

    @Override
    public String toString() {
      return "UDP %d > %d".formatted(from, to);
    }
  }

  private record Flow(World world, int client, int server) implements Dialogue {
    @Override
    public Body say(boolean reply, int bytes) {
      return reply ? new Message(server, client, bytes) : new Message(client, server, bytes);
    }

    @Override
    public Service service(boolean reversed) {
      return new Service("udp", reversed ? client : server);
    }

    @Override
    public boolean symmetric() {
      return client == server;
    }

    @Override
    public boolean distinct(Packet packet, List<Way> ways) {
      return !symmetric() || !ExternalNetwork.mayTurnBack(world, packet, ways);
    }
  }

  @Override
  public String name() {
    return "UDP";
  }

  @Override
  public int weight() {
    return 4;
  }

  @Override
  public List<String> cases() {
    return List.of("for a tunnel's port");
  }

  /** No gateway sends to a tunnel's port. Later fragments name none, and make no datagram alone. */
  @Override
  public Optional<List<Way>> lead(Way way) {
    return way.stage == Way.Stage.LEFT ? barred(way) : Optional.empty();
  }

  /** Nor does a port or a router to its physical segment. */
  static Optional<List<Way>> barred(Way way) {
    if (!(way.packet.body() instanceof Message message && message.to == GENEVE)) {
      return Optional.empty();
    }
    way.beheaded = true;
    way.promised = false;
    return way.sent.cutting().at() > 0
        ? Optional.empty()
        : Optional.of(way.dropped("for a tunnel's port"));
  }

  @Override
  public Dialogue begin(World world, Opening opening, int clientPort, Random random) {
    return switch (random.nextInt(20)) {
      case 0, 1 -> new Flow(world, clientPort, clientPort);
      case 2 -> new Flow(world, clientPort, GENEVE);
      default -> new Flow(world, clientPort, pick(random, RandomTenants.SERVICE_PORTS));
    };
  }
}
