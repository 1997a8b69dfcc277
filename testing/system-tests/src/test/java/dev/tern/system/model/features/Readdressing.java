package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.any;

import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;

/** The guest gets another address of either family or both, and a neighbour may get its old one. */
final class Readdressing implements Feature.Upheaval {
  private static final List<List<String>> FIELDS =
      List.of(List.of("ip"), List.of("ip6"), List.of("ip", "ip6"), List.of("ip", "ip6"));

  private int lastId = 0x100;

  @Override
  public String name() {
    return "new address";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    Optional<Machine> heir =
        any(
                world.random,
                Estates.guests(world, guest.tenant())
                    .filter(each -> each.network().equals(guest.network()) && !each.equals(guest)))
            .filter(_ -> world.random.nextBoolean());
    for (String field : world.pick(FIELDS)) {
      String fresh =
          field.equals("ip")
              ? Estates.freeAddress(world, guest)
              : text(guest.subnet(), "cidr6").replace("/64", Integer.toHexString(++lastId));
      world.patch(guest, "'%s':'%s'".formatted(field, fresh));
      heir.ifPresent(
          port -> world.patch(port, "'%s':'%s'".formatted(field, text(guest.port(), field))));
    }
    stage.play(guest.label());
  }
}
