package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.World;
import java.util.List;

/**
 * Plugs a guest in wherever its port comes to, once an agent is there to map it. Its tap stays when
 * it leaves, and so shows what should no longer come there.
 */
final class Taps implements Feature {
  @Override
  public String name() {
    return "taps";
  }

  @Override
  public List<String> cases() {
    return List.of("plugged before its binding");
  }

  @Override
  public void furnish(World world) {
    settle(world);
  }

  @Override
  public void settle(World world) {
    world.plugging().provide(world.intent().machines(), world::hasAgent);
  }
}
