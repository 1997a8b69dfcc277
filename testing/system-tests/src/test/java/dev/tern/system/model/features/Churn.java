package dev.tern.system.model.features;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;

/**
 * Tenants that random changes reshape at will: several routers, subnets that move, ports that trade
 * MACs, and whole tenants that are deleted and made again. Their hypervisors plug carelessly.
 */
final class Churn implements Feature.Upheaval {
  private static final int CHANGES = 4;

  private Optional<RandomTenants> changes = Optional.empty();

  @Override
  public String name() {
    return "random changes";
  }

  @Override
  public int weight() {
    return 6;
  }

  @Override
  public List<String> never() {
    return List.of(
        "shared address",
        "source NAT",
        "floating IP",
        "hairpin",
        "public prefix",
        "on the gateway",
        "off the gateway",
        "oversize");
  }

  @Override
  public List<String> cases() {
    return List.of("relabelled", "at another port's ofport", "from a disabled port");
  }

  @Override
  public void furnish(World world) {
    changes = Optional.of(new RandomTenants(world.random, world.switches(), true));
    RandomTenants.TENANTS.forEach(tenant -> world.offer(changes.get().newTenant(tenant)));
  }

  static List<Machine> machines(Intent intent) {
    return RandomTenants.TENANTS.stream()
        .flatMap(each -> intent.machinesOf(each).stream())
        .toList();
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    List<Machine> before = machines(world.intent());
    world.patch(world.pick(before), "'switch':'%s'".formatted(world.pick(world.switches())));
    world.offer(changes.orElseThrow().nextForGuests());
    world.offer(changes.orElseThrow().nextIp6());
    for (int i = 0; i < CHANGES; i++) {
      world.offer(changes.orElseThrow().next());
    }
    if (world.calm()) {
      world.plugging().muddle(world.intent(), machines(world.intent()));
    }
    stage.play(before.stream().map(Machine::label).toArray(String[]::new));
  }
}
