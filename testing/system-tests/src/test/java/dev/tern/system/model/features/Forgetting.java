package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.List;

/** A switch loses its tracked connections, and at times a second does too. */
final class Forgetting implements Feature.Upheaval {
  @Override
  public String name() {
    return "forgetting";
  }

  @Override
  public int weight() {
    return 4;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    var switches = new ArrayList<>(List.of(near(world, guest)));
    if (world.random.nextInt(3) == 0) {
      switches.add(world.pick(world.switches()));
    }
    switches.forEach(name -> forget(world, name));
    stage.play(switches.toArray(String[]::new));
  }

  static void forget(World world, String switchName) {
    world.site().rack().appctl(switchName, "dpctl/flush-conntrack");
    world.forgot(switchName, "forgets its connections");
  }

  /** The guest's switch, its gateway, or any. */
  static String near(World world, Machine guest) {
    String gateway = world.feature(ExternalNetwork.class).gateway();
    return world.pick(
        List.of(world.runsOn(guest), world.runsOn(guest), gateway, world.pick(world.switches())));
  }
}
