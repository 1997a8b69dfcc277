package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.Range.within;
import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.op;
import static dev.tern.system.model.World.pick;

import dev.tern.system.Fabric.Frame;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Station;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A router's way out. Its address takes in nothing but replies. */
final class SourceNat implements Feature.Path {
  /** What a way that stays inside its tenant cannot meet. */
  static final List<String> NOT_INSIDE =
      List.of("on the gateway", "off the gateway", "failover", "another way out");

  /** These belong to the physical network itself. */
  private static final List<String> NEVER_LEAVING = List.of("127.0.0.0/8", "224.0.0.0/3");

  /** ICMP, and the protocols with ports. */
  private static final List<Integer> CARRIED = List.of(1, 6, 17, 33, 132, 136);

  /** The router gets another address, or has none for a round. */
  static final class Change implements Upheaval {
    @Override
    public String name() {
      return "another way out";
    }

    @Override
    public void strike(World world, Machine guest, Stage stage) {
      String[] before = ExternalNetwork.outsideAddresses(world.intent()).toArray(String[]::new);
      if (world.random.nextBoolean()) {
        world.change(
            op("patch", "router", guest.tenant(), Estates.ROUTER, "'external_network':null"));
        stage.play(before);
      }
      connect(world, guest.tenant());
      stage.play(
          Stream.concat(
                  Stream.of(before), ExternalNetwork.outsideAddresses(world.intent()).stream())
              .toArray(String[]::new));
    }
  }

  @Override
  public String name() {
    return "source NAT";
  }

  @Override
  public List<String> never() {
    return List.of("IPv6", "portless");
  }

  @Override
  public List<String> cases() {
    return List.of("never leaves", "not a reply", "no ports");
  }

  @Override
  public void furnish(World world) {
    connect(world, Witnesses.TENANT);
    Estates.TENANTS.forEach(tenant -> connect(world, tenant));
  }

  private static void connect(World world, String tenant) {
    String ip = ExternalNetwork.freeAddress(world, tenant);
    String fields =
        "'external_network':'%s','external_ip':'%s'".formatted(ExternalNetwork.NAME, ip);
    world.change(op("patch", "router", tenant, Estates.ROUTER, fields));
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    String far = family.farHost(random.nextInt(250));
    if (random.nextInt(12) == 0) {
      return any(random, ExternalNetwork.outsideAddresses(world.intent()).stream())
          .map(ip -> ExternalNetwork.call(family, far, ip));
    }
    String target = random.nextInt(30) == 0 ? pick(random, List.of("127.0.0.9", "224.0.0.5")) : far;
    return Stream.concat(Stream.of(guest), Estates.guests(world, guest.tenant()))
        .filter(port -> FloatingIp.addresses(world, port).findAny().isEmpty())
        .findFirst()
        .map(port -> Opening.of(world, port, family, target));
  }

  /** A gateway that no longer has the router, or not yet, drops it. */
  static List<Way> toTheGateway(Way way, JsonNode router) {
    if (NEVER_LEAVING.stream().anyMatch(range -> within(way.packet.to().address(), range))) {
      return way.dropped("never leaves");
    }
    return way.travel(text(router, "gateway_switch")) && serves(way, way.tenant, way.router)
        ? way.onward(Way.Stage.LEAVING)
        : way.dropped("not its gateway");
  }

  /** Whether the switch that has the packet is the gateway of a router with a way out. */
  static boolean serves(Way way, String tenant, String router) {
    return way.view()
        .all(tenant, "router")
        .anyMatch(
            each ->
                text(each, "name").equals(router)
                    && each.hasNonNull("external_network")
                    && text(each, "gateway_switch").equals(way.at));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage == Way.Stage.LEAVING) {
      if (!CARRIED.contains(way.packet.body().protocol())) {
        return Optional.of(way.dropped("no ports"));
      }
      String outer = way.field(way.view().get(way.tenant, "router", way.router), "external_ip");
      way.stations.add(station(way, outer, way.packet.from().address()));
      way.packet = way.packet.between(outer, way.packet.to().address());
      return Optional.of(way.tag(this).onward(Way.Stage.LEFT));
    }
    if (way.stage != Way.Stage.ENTERING) {
      return Optional.empty();
    }
    String outer = way.packet.to().address();
    return way.view()
        .all("router")
        .filter(router -> way.field(router, "external_ip").equals(outer))
        .filter(router -> serves(way, text(router, "tenant"), text(router, "name")))
        .findAny()
        .map(
            router ->
                way.asker
                    .map(inner -> answer(way, router, inner))
                    .orElseGet(() -> way.dropped("not a reply")));
  }

  private List<Way> answer(Way way, JsonNode router, String inner) {
    way.enter(text(router, "tenant"));
    way.router = text(router, "name");
    way.cameFrom = "";
    way.stations.add(station(way, way.packet.to().address(), inner));
    way.packet = way.packet.between(way.packet.from().address(), inner);
    return way.tag(this).onward(Way.Stage.ROUTING);
  }

  /** To an inside address whose ports have changed, it is another station. */
  private static Station station(Way way, String outer, String inner) {
    List<String> holders =
        way.view().machinesOf(way.tenant).stream()
            .filter(
                port ->
                    port.address(way.family()).equals(inner)
                        || port.pairs(way.family()).stream().anyMatch(pair -> within(inner, pair)))
            .map(Machine::identity)
            .toList();
    return new Station(outer, outer + " for " + holders, way.at, Station.Kind.MASQUERADE, false);
  }

  /** After a failover, the agents nudge guests with empty segments whose numbers are 0. */
  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    String nudge = ".{12}027472000000" + "080045000028000000004006.{28}0{16}5010ffff.{4}0+";
    return HexFormat.of().formatHex(frame.bytes()).matches(nudge)
            && !world.plugging().uplinks().contains(frame.plug())
            && (world.ledger().answersItsReceiver(frame)
                || world.ledger().isAKnownStray(frame, world.feature(Ipv4.class)))
        ? Optional.of(List.of())
        : Optional.empty();
  }
}
