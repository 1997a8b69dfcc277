package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.op;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.World;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Upheavals in the orders that have led to leaks, which a deck seldom deals. All guests meet them.
 */
public final class PastLeaks implements Feature.Upheaval {
  private static final List<String> IN = List.of("ingress");
  private static final List<String> OUT = List.of("egress");
  private static final List<String> BOTH = List.of("ingress", "egress");

  @Override
  public String name() {
    return "past leaks";
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    patchAll(world, "'filtered':true,'instance_id':'first'");
    for (List<String> forgetful : List.of(List.of(guest.switchName()), world.switches())) {
      world.dictate("C", "S");
      allow(world, _ -> BOTH);
      stage.play();
      forgetful.forEach(name -> Forgetting.forget(world, name));
      stage.play();
      world.dictate("C", "CS");
      allow(world, port -> port.name().equals(guest.name()) ? OUT : BOTH);
      stage.play();
      world.dictate("C", "S");
      allow(world, _ -> OUT);
      stage.play();
    }

    world.dictate("CS", "SC");
    patchAll(world, "'instance_id':'next'");
    world.renewed(
        Estates.guests(world)
            .flatMap(
                port -> Stream.concat(Stream.of(port.label()), FloatingIp.addresses(world, port)))
            .toList());
    stage.play();

    allow(world, _ -> IN);
    stage.play();
    for (String tenant : Estates.TENANTS) {
      Pools.NETWORKS.forEach(network -> Pools.put(world, tenant, network));
    }
    world.change(
        Estates.guests(world)
            .flatMap(port -> FloatingIp.of(world.intent(), port))
            .map(
                each ->
                    op(
                        "patch",
                        "floating_ip",
                        text(each, "tenant"),
                        text(each, "name"),
                        "'port':null"))
            .toArray(String[]::new));
    stage.play();

    allow(world, port -> port.name().equals(guest.name()) ? BOTH : IN);
    stage.play();
    Replacement.replace(world, guest);
    allow(world, _ -> IN);
    stage.play();

    leaveFragmentsOver(world, guest.tenant());
    stage.play();
  }

  /**
   * A datagram has more fragments than a tracker hands on at once. A second tracker would hold back
   * those that escape. An unfiltered port has none for a sender in no group.
   */
  private static void leaveFragmentsOver(World world, String tenant) {
    Machine sender = world.intent().named(tenant, "c1").orElseThrow();
    Machine receiver = world.intent().named(tenant, "witness").orElseThrow();
    Family family = world.feature(Ipv4.class);
    world.patch(sender, "'security_groups':[]");
    world
        .feature(Bursts.class)
        .send(world, Opening.of(world, sender, family, receiver.address(family)), 1, 40_000);
  }

  private static void patchAll(World world, String fields) {
    world.change(
        Estates.guests(world)
            .map(port -> op("patch", "port", port.tenant(), port.name(), fields))
            .toArray(String[]::new));
  }

  /** Each guest may do anything in its directions, and nothing else. */
  private static void allow(World world, Function<Machine, List<String>> directions) {
    Function<String, Stream<String>> rules =
        direction ->
            world
                .features(Family.class)
                .map(
                    family ->
                        "{'direction':'%s','family':'%s'}".formatted(direction, family.name()));
    world.change(
        Estates.guests(world)
            .map(
                port ->
                    Revocation.put(
                        port.tenant(), port.name(), directions.apply(port).stream().flatMap(rules)))
            .toArray(String[]::new));
  }
}
