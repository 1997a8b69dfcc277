package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.any;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.Optional;

/** The guest gets another address, and a neighbour may get its old one. */
final class Readdressing implements Feature.Upheaval {
  @Override
  public String name() {
    return "new address";
  }

  @Override
  public int weight() {
    return 2;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    Optional<Machine> heir =
        any(
                world.random,
                Estates.guests(world, guest.tenant())
                    .filter(each -> each.network().equals(guest.network()) && !each.equals(guest)))
            .filter(_ -> world.random.nextBoolean());
    world.patch(guest, "'ip':'%s'".formatted(Estates.freeAddress(world, guest)));
    heir.ifPresent(port -> world.patch(port, "'ip':'%s'".formatted(text(guest.port(), "ip"))));
    stage.play(guest.label());
  }
}
