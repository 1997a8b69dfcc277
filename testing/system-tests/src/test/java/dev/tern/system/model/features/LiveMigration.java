package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.Optional;

/** The manual's three steps, with other upheavals between them. At times it is given up. */
final class LiveMigration implements Feature.Upheaval {
  @Override
  public String name() {
    return "live migration";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    if (guest.migrating()) {
      return;
    }
    String destination = ColdMigration.elsewhere(world, guest);
    world.patch(guest, "'migrating_to':'%s'".formatted(destination));
    stage.play(guest.label());
    stage.meanwhile(world.random.nextInt(2));
    if (world.random.nextInt(6) == 0 || world.lags(destination) || !world.hasAgent(destination)) {
      migrating(world, guest).ifPresent(port -> world.patch(port, "'migrating_to':null"));
    } else {
      world.feature(Taps.class).settle(world);
      migrating(world, guest).ifPresent(world::switchOver);
      stage.play(guest.label());
      stage.meanwhile(world.random.nextInt(3));
      migrating(world, guest)
          .ifPresent(port -> world.patch(port, "'switch':'%s'".formatted(destination)));
    }
    stage.play(guest.label());
  }

  /** Another upheaval may have ended the migration, or the port. */
  private static Optional<Machine> migrating(World world, Machine guest) {
    return world.intent().labelled(guest.label()).filter(Machine::migrating);
  }
}
