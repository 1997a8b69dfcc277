package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.op;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The guest's port is deleted, and a new one gets its name, its addresses and at times its MAC. */
final class Replacement implements Feature.Upheaval {
  @Override
  public String name() {
    return "replacement";
  }

  @Override
  public int weight() {
    return 2;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    replace(world, guest);
    stage.play(
        guest.label(), world.intent().named(guest.tenant(), guest.name()).orElseThrow().label());
  }

  static void replace(World world, Machine guest) {
    var ops = new ArrayList<String>();
    Optional<JsonNode> floating = FloatingIp.of(world.intent(), guest).findAny();
    if (world.random.nextBoolean()) {
      floating.ifPresent(
          each -> ops.add(op("delete", "floating_ip", guest.tenant(), text(each, "name"), "")));
    }
    ops.add(op("delete", "port", guest.tenant(), guest.name(), ""));
    ops.add(Estates.guest(world, guest.tenant(), guest.name(), text(guest.port(), "ip")));
    ops.add(
        op(
            "patch",
            "port",
            guest.tenant(),
            guest.name(),
            "'ip6':'%s'".formatted(text(guest.port(), "ip6"))));
    if (world.random.nextBoolean()) {
      ops.add(
          op("patch", "port", guest.tenant(), guest.name(), "'mac':'%s'".formatted(guest.mac())));
    }
    world.change(ops.toArray(String[]::new));
  }
}
