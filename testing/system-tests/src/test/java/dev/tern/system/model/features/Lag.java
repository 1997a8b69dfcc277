package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;

/** A switch hears no controller during further upheavals, which may hold a second back too. */
final class Lag implements Feature.Upheaval {
  @Override
  public String name() {
    return "lag";
  }

  @Override
  public int weight() {
    return 2;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    String name = world.pick(world.switches());
    if (!world.lags(name)) {
      world.holdBack(
          name,
          () -> {
            stage.lasts(name);
            stage.meanwhile(2 + world.random.nextInt(3));
          });
      stage.play(name);
    }
  }
}
