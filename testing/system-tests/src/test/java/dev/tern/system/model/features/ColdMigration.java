package dev.tern.system.model.features;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;

/** The guest is bound to another switch, with its connections open. */
final class ColdMigration implements Feature.Upheaval {
  @Override
  public String name() {
    return "cold migration";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    world.patch(guest, "'switch':'%s','migrating_to':null".formatted(elsewhere(world, guest)));
    stage.play(guest.label());
  }

  static String elsewhere(World world, Machine guest) {
    return world.pick(
        world.switches().stream().filter(at -> !guest.places().contains(at)).toList());
  }
}
