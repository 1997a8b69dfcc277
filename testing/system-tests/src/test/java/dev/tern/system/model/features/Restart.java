package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;

/** Open vSwitch crashes, and starts again with no rules and no connections. */
final class Restart implements Feature.Upheaval {
  @Override
  public String name() {
    return "restart";
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    if (!world.calm()) {
      return;
    }
    // The rules must be the same afterwards, so Tern may have no migration left to tidy up.
    Estates.guests(world)
        .filter(port -> port.port().hasNonNull("migrated_from"))
        .toList()
        .forEach(port -> world.patch(port, "'migrated_from':null"));
    String name = Forgetting.near(world, guest);
    world.site().restart(name);
    world.forgot(name, "restarts");
    stage.play(name);
  }
}
