package dev.tern.system.model.features;

import static dev.tern.system.model.Range.within;
import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Range;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.stacks.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An address that several ports list. It is promised to the one that announced it last, and the
 * others may get copies.
 */
final class SharedAddress implements Feature.Path {
  static final String ADDRESS = Estates.host("a", 100);

  /** The label of each estate's last announcer. */
  private final Map<String, String> announcers = new HashMap<>();

  /** Another port announces the address. At times its owner gives it up first. */
  static final class Handover implements Upheaval {
    @Override
    public String name() {
      return "handover";
    }

    @Override
    public int weight() {
      return 2;
    }

    @Override
    public void strike(World world, Machine guest, Stage stage) {
      if (world.calm()) {
        world.feature(SharedAddress.class).handOver(world, guest.tenant());
        stage.play(candidates(world, guest.tenant()).map(Machine::label).toArray(String[]::new));
      }
    }
  }

  @Override
  public String name() {
    return "shared address";
  }

  @Override
  public List<String> never() {
    return List.of("IPv6");
  }

  @Override
  public void settle(World world) {
    for (String tenant : Estates.TENANTS) {
      if (world.calm() && owner(world, tenant).isEmpty()) {
        handOver(world, tenant);
      }
    }
  }

  private Optional<Machine> owner(World world, String tenant) {
    return world.intent().labelled(announcers.getOrDefault(tenant, ""));
  }

  private static Stream<Machine> candidates(World world, String tenant) {
    return Estates.guests(world, tenant).filter(port -> port.network().equals("a"));
  }

  private void handOver(World world, String tenant) {
    Optional<Machine> owner = owner(world, tenant);
    Machine next =
        any(
                world.random,
                candidates(world, tenant).filter(port -> !owner.equals(Optional.of(port))))
            .orElseThrow();
    owner
        .filter(_ -> world.random.nextInt(3) == 0)
        .ifPresent(port -> world.patch(port, "'allowed_address_pairs':[]"));
    world.patch(next, "'allowed_address_pairs':[{'ip':'%s'}]".formatted(ADDRESS));
    world.tell(next + " announces");
    announcers.put(tenant, next.label());
    world.observe();
    Machine witness = world.intent().named(tenant, "witness").orElseThrow();
    Predicate<Arrival> owners =
        each -> world.plugging().label(each.plug()).orElseThrow().equals(next.label());
    // An agent that is starting hears nothing, so the guest repeats itself, as keepalived does.
    Site.await(
        "only " + next + " gets the shared address's packets",
        () -> {
          Arp.announce(world, next, ADDRESS);
          List<Arrival> came =
              Witnesses.attempt(world, witness, ADDRESS).stream().filter(Arrival::came).toList();
          return !came.isEmpty() && came.stream().allMatch(owners);
        });
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    Optional<Machine> owner = owner(world, guest.tenant());
    Machine other =
        owner.equals(Optional.of(guest))
            ? pick(random, Estates.guests(world, guest.tenant()).toList())
            : guest;
    Optional<String> target =
        switch (random.nextInt(7)) {
          case 0, 1 -> Optional.of(other.address(family));
          case 2 -> Optional.of(family.farHost(random.nextInt(250)));
          case 3 -> any(random, FloatingIp.addresses(world, other));
          default -> Optional.empty();
        };
    return target
        .flatMap(ip -> owner.map(port -> Opening.of(world, port, family, ip).from(ADDRESS)))
        .or(() -> Optional.of(Opening.of(world, other, family, ADDRESS)));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    String target = way.packet.to().address();
    String source = way.sent.from().address();
    if (way.sender.filter(port -> shares(way.family(), port, source)).isPresent()) {
      way.tag(this);
      Machine sender = way.sender.get();
      way.told = holders(way.view(), way.family(), sender.tenant(), sender.network(), source);
      way.senderIsTold = sender.label().equals(announcers.get(sender.tenant()));
      if (way.stage == Way.Stage.SENT) {
        way.answerAt = Optional.of(way.family().mac(World.SHARED_MACS, source));
      }
    }
    if (way.stage == Way.Stage.SENT
        && Switched.unicast(way)
        && Switched.owner(way, target).isEmpty()) {
      // What a port with address pairs sends to one of the ports' own MACs goes there.
      boolean chooses =
          !way.packet.to().mac().startsWith(World.SHARED_MACS)
              && !way.sender.orElseThrow().pairs(way.family()).isEmpty();
      return chooses ? Optional.empty() : copies(way, target);
    }
    return way.stage == Way.Stage.RESOLVING && Switched.owner(way, way.nextHop).isEmpty()
        ? copies(way, way.nextHop)
        : Optional.empty();
  }

  private Optional<List<Way>> copies(Way way, String address) {
    List<Machine> holders = holders(way.view(), way.family(), way.tenant, way.network, address);
    var ways = new ArrayList<Way>();
    for (Machine port : holders) {
      if (!port.mac().equals(way.packet.from().mac())) {
        Way copy = way.fork().tag(this);
        copy.promised &= port.label().equals(announcers.get(way.tenant));
        ways.addAll(copy.deliver(port));
      }
    }
    return holders.isEmpty() ? Optional.empty() : Optional.of(ways);
  }

  static List<Machine> holders(
      Intent view, Family family, String tenant, String network, String address) {
    return view.live(tenant, network).filter(port -> shares(family, port, address)).toList();
  }

  private static boolean shares(Family family, Machine port, String address) {
    return port.pairs(family).stream()
        .anyMatch(pair -> Range.single(pair) && within(address, pair));
  }
}
