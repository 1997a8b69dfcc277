package dev.tern.system.model.features;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Echoes. A router answers them itself, if the sender's egress rules allow. */
final class Ping implements Feature.Protocol {
  private record Echoes(Family family, int id) implements Dialogue {
    @Override
    public Body say(boolean reply, int bytes) {
      return family.echo(reply, id, bytes);
    }

    @Override
    public Service service(boolean reversed) {
      return family.echoService();
    }
  }

  @Override
  public String name() {
    return "ping";
  }

  @Override
  public int weight() {
    return 2;
  }

  @Override
  public Dialogue begin(World world, Opening opening, int clientPort, Random random) {
    return new Echoes(opening.family(), clientPort);
  }

  static List<Way> answerAtTheGateway(Way way) {
    Optional<Body> echo = way.family().echoed(way.packet.body());
    if (echo.isEmpty() || way.translated()) {
      return way.dropped("not answered by the gateway");
    }
    way.world.note("gateway ping");
    way.packet =
        way.packet.answer(echo.get()).numbered(way.packet.serial()).with(way.packet.cutting());
    way.answered = true;
    way.seenOn = "";
    return List.of(way);
  }
}
