package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.op;
import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Station;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** An outside address of one port, which anybody may call. */
final class FloatingIp implements Feature.Path {
  private static final List<String> NAMES = List.of("f1", "f2", "f3");

  /** A floating IP comes to the guest or leaves it, and at times gets another address. */
  static final class Move implements Upheaval {
    @Override
    public String name() {
      return "floating IP moves";
    }

    @Override
    public int weight() {
      return 2;
    }

    @Override
    public void strike(World world, Machine guest, Stage stage) {
      Optional<String> own = of(world.intent(), guest).map(each -> text(each, "name")).findAny();
      String name = own.orElseGet(() -> world.pick(NAMES));
      Machine next = own.isPresent() ? without(world, guest.tenant()) : guest;
      Optional<Machine> last =
          find(world, guest.tenant(), name)
              .flatMap(each -> world.intent().named(guest.tenant(), text(each, "port")));
      give(world, name, next);
      stage.play(next.label(), last.orElse(next).label());
    }
  }

  @Override
  public String name() {
    return "floating IP";
  }

  @Override
  public List<String> never() {
    return List.of("IPv6");
  }

  @Override
  public List<String> cases() {
    return List.of("forged source");
  }

  @Override
  public void settle(World world) {
    for (String tenant : Estates.TENANTS) {
      if (!world.intent().get(tenant, "router", Estates.ROUTER).hasNonNull("external_network")) {
        continue;
      }
      for (String name : NAMES) {
        if (find(world, tenant, name).isEmpty()) {
          give(world, name, without(world, tenant));
        }
      }
      for (Machine front : world.intent().portsOf(tenant).filter(Machine::isFront).toList()) {
        if (find(world, tenant, front.name()).isEmpty()) {
          give(world, front.name(), front);
        }
      }
    }
  }

  private static Optional<JsonNode> find(World world, String tenant, String name) {
    return world
        .intent()
        .all(tenant, "floating_ip")
        .filter(each -> text(each, "name").equals(name))
        .findAny();
  }

  private static Machine without(World world, String tenant) {
    return world.pick(
        Estates.guests(world, tenant)
            .filter(port -> of(world.intent(), port).findAny().isEmpty())
            .toList());
  }

  private static void give(World world, String name, Machine port) {
    String ip =
        find(world, port.tenant(), name)
            .filter(_ -> world.random.nextBoolean())
            .map(each -> text(each, "ip"))
            .orElseGet(() -> ExternalNetwork.freeAddress(world, port.tenant()));
    String fields =
        "'external_network':'%s','ip':'%s','port':'%s'"
            .formatted(ExternalNetwork.NAME, ip, port.name());
    world.change(op("put", "floating_ip", port.tenant(), name, fields));
  }

  static Stream<JsonNode> of(Intent view, Machine port) {
    return view.all(port.tenant(), "floating_ip")
        .filter(each -> text(each, "port").equals(port.name()));
  }

  static Stream<String> addresses(World world, Machine port) {
    return of(world.intent(), port).map(each -> text(each, "ip"));
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    List<Machine> all = Estates.guests(world, guest.tenant()).toList();
    Machine port = addresses(world, guest).findAny().isPresent() ? guest : pick(random, all);
    String far = family.farHost(random.nextInt(250));
    String from = random.nextInt(20) == 0 ? pick(random, all).address(family) : far;
    return addresses(world, port)
        .findAny()
        .map(
            ip ->
                random.nextInt(3) == 0
                    ? Opening.of(world, port, family, far)
                    : ExternalNetwork.call(family, from, ip));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    return switch (way.stage) {
      case LEAVING -> leave(way);
      case ENTERING ->
          way.view()
              .all("floating_ip")
              .filter(each -> way.field(each, "ip").equals(way.packet.to().address()))
              .flatMap(each -> way.view().named(text(each, "tenant"), text(each, "port")).stream())
              .filter(port -> SourceNat.serves(way, port.tenant(), text(port.subnet(), "router")))
              .findAny()
              .map(port -> enter(way, port));
      default -> Optional.empty();
    };
  }

  private Optional<List<Way>> leave(Way way) {
    // A switch that lags may still send for a port that is disabled.
    Optional<Machine> port =
        way.view()
            .portsOf(way.tenant)
            .filter(each -> each.network().equals(way.network))
            .filter(each -> each.address(way.family()).equals(way.packet.from().address()))
            .findAny();
    return port.flatMap(each -> of(way.view(), each).findAny())
        .map(each -> way.field(each, "ip"))
        .map(
            outer -> {
              way.stations.add(station(way, outer, port.get()));
              way.packet = way.packet.between(outer, way.packet.to().address());
              return way.tag(this).onward(Way.Stage.LEFT);
            });
  }

  private List<Way> enter(Way way, Machine port) {
    way.enter(port.tenant());
    way.router = text(port.subnet(), "router");
    way.cameFrom = "";
    String source = way.packet.from().address();
    if (Routed.subnet(way, source).isPresent() && !way.packet.body().isError()) {
      return way.dropped("forged source");
    }
    way.stations.add(station(way, way.packet.to().address(), port));
    way.packet = way.packet.between(source, port.address(way.family()));
    return Routed.hop(way.tag(this), port.address(way.family()));
  }

  private static Station station(Way way, String outer, Machine port) {
    return new Station(
        outer, outer + " for " + port.identity(), way.at, Station.Kind.ENTRANCE, false);
  }
}
