package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;

/** An agent is killed, and another starts only after further upheavals. */
final class AbsentAgent implements Feature.Upheaval {
  @Override
  public String name() {
    return "absent agent";
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    String name = Forgetting.near(world, guest);
    if (world.hasAgent(name)) {
      world.withoutAgent(
          name,
          () -> {
            stage.play(name);
            stage.meanwhile(world.random.nextInt(3));
          });
      stage.play(name);
    }
  }
}
