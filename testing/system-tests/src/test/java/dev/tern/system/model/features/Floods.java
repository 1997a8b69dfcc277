package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.op;
import static dev.tern.system.model.World.pick;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Groups;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Ledger.Sender;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.Range;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The estates' networks {@code b} and {@code c} have broadcast, which {@code c} loses at times, and
 * {@code a} and {@code b} each have an open port. The sender's switch knows which switches get a
 * flood, and each of those which of its ports.
 */
final class Floods implements Feature {
  private static final int EACH_ROUND = 16;
  private static final int CLIENT_PORT = 5353;

  /** No other feature uses these, so no frame for them is ever excused. */
  private static final String UNKNOWN_MAC = "02:42:00:00:00:07";

  private static final int UNKNOWN_HOST = 222;

  @Override
  public String name() {
    return "floods";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "flood delivered",
        "flood refused on the way in",
        "flood refused on the way out",
        "flood while a switch lags",
        "flood to a migrating port",
        "flood from another MAC",
        "unknown MAC delivered",
        "ARP flooded");
  }

  @Override
  public void furnish(World world) {
    for (String tenant : Estates.TENANTS) {
      world.change(
          broadcast(tenant, "b", true),
          broadcast(tenant, "c", true),
          open(world, tenant, "a"),
          open(world, tenant, "b"));
    }
  }

  private static String broadcast(String tenant, String network, boolean on) {
    return op("patch", "network", tenant, network, "'broadcast':" + on);
  }

  private static String open(World world, String tenant, String network) {
    return op(
        "put",
        "port",
        tenant,
        "open-" + network,
        "'subnet':'%s','ip':'%s','filtered':false,'anti_spoofing':false,'switch':'%s'"
            .formatted(network, Estates.host(network, 90), world.pick(world.switches())));
  }

  private static boolean listens(Intent view, Machine port) {
    return !port.isFront()
        && (port.open() || view.get(port.tenant(), "network", port.network()).has("broadcast"));
  }

  /** Whether a trace takes another port to answer for an address that none has. */
  static boolean mayAnswer(World world, Machine asker, String address) {
    return mayUse(
            world.intent(), world.feature(Ipv4.class), asker.tenant(), asker.network(), address)
        .anyMatch(port -> !port.equals(asker));
  }

  private static Stream<Machine> mayUse(
      Intent view, Family family, String tenant, String network, String address) {
    return view.live(tenant, network)
        .filter(port -> listens(view, port))
        .filter(
            port ->
                port.open()
                    || port.pairs(family).stream().anyMatch(pair -> Range.within(address, pair)));
  }

  /**
   * No guest answers an agent here. A trace takes the first that may, by name, to do so. The agent
   * asks for a router's next hop, and for the address in the former MAC of a shared one.
   */
  @Override
  public Optional<List<Way>> lead(Way way) {
    String target = way.packet.to().address();
    boolean formerlyShared =
        way.guessing
            && way.stage == Way.Stage.SENT
            && way.family() instanceof Ipv4
            && way.packet.to().mac().equals(way.family().mac(World.SHARED_MACS, target));
    if (formerlyShared) {
      return guess(way, target);
    }
    return way.guessing && way.stage == Way.Stage.RESOLVING
        ? guess(way, way.nextHop)
        : Optional.empty();
  }

  private static Optional<List<Way>> guess(Way way, String address) {
    if (Switched.owner(way, address).isPresent()
        || !SharedAddress.holders(way.view(), way.family(), way.tenant, way.network, address)
            .isEmpty()) {
      return Optional.empty();
    }
    return mayUse(way.view(), way.family(), way.tenant, way.network, address)
        .filter(port -> Range.within(address, way.field(port.subnet(), "cidr")))
        .min(Comparator.comparing(Machine::name))
        .map(way::deliver);
  }

  @Override
  public boolean switchesNearby(World world, Plug plug, Packet packet) {
    Intent view = world.view(plug.switchName());
    return !packet.to().mac().equals(World.GATEWAY_MAC)
        && !Range.within(packet.to().address(), "::/64")
        && world.plugging().owner(plug, view).filter(port -> listens(view, port)).isPresent();
  }

  @Override
  public void beforeRound(World world, Random random) {
    var entries = new ArrayList<Entry>();
    for (int i = 0; i < EACH_ROUND; i++) {
      Machine drawn = pick(random, world.intent().machinesOf(pick(random, Estates.TENANTS)));
      Family family = pick(random, world.features(Family.class).toList());
      for (Plug plug : new Party.Guest(drawn).plugs(world)) {
        world
            .plugging()
            .owner(plug, world.view(plug.switchName()))
            .filter(Machine::enabled)
            .ifPresent(sender -> entries.add(draw(world, family, sender, plug, random)));
      }
    }
    world.ledger().send(entries);
  }

  @Override
  public void afterRound(World world, Random random) {
    String tenant = pick(random, Estates.TENANTS);
    if (random.nextInt(6) == 0) {
      world.change(broadcast(tenant, "c", random.nextInt(3) > 0));
    } else if (random.nextInt(6) == 0) {
      String name = "open-" + pick(random, List.of("a", "b"));
      world.change(
          op(
              "patch",
              "port",
              tenant,
              name,
              "'switch':'%s'".formatted(pick(random, world.switches()))));
    }
  }

  private static Entry draw(World world, Family family, Machine sender, Plug plug, Random random) {
    String nobody = Estates.host(sender.network(), UNKNOWN_HOST);
    boolean posing = random.nextInt(sender.open() ? 2 : 10) == 0;
    var from = new End(posing ? "02:42:00:00:00:09" : sender.mac(), sender.address(family));
    boolean admitted = !posing || sender.open();
    if (posing && admitted) {
      world.note("flood from another MAC");
    }
    Intent view = world.view(plug.switchName());
    int kind = random.nextInt(5);
    if (kind == 0) {
      byte[] frame =
          Arp.frame(
              true,
              new End(from.mac(), text(sender.port(), "ip")),
              new End(Datagram.BROADCAST, nobody));
      List<Arrival> arrivals =
          admitted
              ? copies(world, sender, plug, frame, Floods::listens, (_, _) -> true, "ARP flooded")
              : List.of();
      return new Entry(new Frame(plug, frame), arrivals, () -> sender + " asks for " + nobody);
    }
    End to = kind == 1 ? new End(UNKNOWN_MAC, family.like(nobody)) : group(family, sender, kind);
    var service = new Service("udp", pick(random, RandomTenants.SERVICE_PORTS));
    Packet packet =
        world
            .ledger()
            .number(new Packet(family, from, to, new Udp.Message(CLIENT_PORT, service.port(), 0)));
    byte[] frame = family.frames(packet).getFirst();
    // IPv6's groups are among the addresses of the link.
    boolean sent = admitted && (kind == 1 || family instanceof Ipv4 || listens(view, sender));
    // The last address of a subnet is known where one of its ports listens.
    sent &=
        !to.address().endsWith(".255")
            || to.address().startsWith("255")
            || hosts(view, sender, Floods::listens).contains(plug.switchName());
    if (sent
        && !Groups.passes(
            world, family, view, sender, true, service, to.address(), Optional.empty())) {
      world.note("flood refused on the way out");
      sent = false;
    }
    Judge ingress =
        (there, port) -> {
          Optional<Machine> member =
              there.owner(family, port.tenant(), port.network(), from.address());
          boolean allowed =
              Groups.passes(world, family, there, port, false, service, from.address(), member);
          world.note(allowed ? "flood allowed" : "flood refused on the way in");
          return allowed;
        };
    List<Arrival> arrivals =
        !sent
            ? List.of()
            : kind == 1
                ? copies(
                    world,
                    sender,
                    plug,
                    frame,
                    (_, port) -> port.open(),
                    ingress,
                    "unknown MAC delivered")
                : copies(world, sender, plug, frame, Floods::listens, ingress, "flood delivered");
    return new Entry(
        packet.serial(),
        List.of(new Frame(plug, frame)),
        false,
        arrivals,
        () -> sender + " floods " + packet + " at " + plug);
  }

  private static End group(Family family, Machine sender, int kind) {
    if (family instanceof Ipv6) {
      return new End("33:33:00:00:00:fb", "ff02::fb");
    }
    return kind == 2
        ? new End("01:00:5e:00:00:fb", "224.0.0.251")
        : new End(
            Datagram.BROADCAST,
            kind == 3 ? "255.255.255.255" : Estates.host(sender.network(), 255));
  }

  /** Of a port, by what one switch believes. */
  private interface Judge {
    boolean holds(Intent view, Machine port);
  }

  private static List<String> hosts(Intent view, Machine sender, Judge meant) {
    return view.live(sender.tenant(), sender.network())
        .filter(port -> meant.holds(view, port))
        .flatMap(port -> port.places().stream())
        .distinct()
        .toList();
  }

  private static List<Arrival> copies(
      World world,
      Machine sender,
      Plug entry,
      byte[] frame,
      Judge meant,
      Judge allowed,
      String met) {
    var arrivals = new ArrayList<Arrival>();
    for (String host : hosts(world.view(entry.switchName()), sender, meant)) {
      Intent there = world.view(host);
      for (Machine port : there.live(sender.tenant(), sender.network()).toList()) {
        Optional<Plug> plug =
            world.plugging().find(host, port.label()).filter(each -> !each.equals(entry));
        if (plug.isPresent()
            && meant.holds(there, port)
            && port.places().contains(host)
            && allowed.holds(there, port)) {
          // A tap that has been silent gets nothing while its port migrates to it.
          boolean required = port.switchName().equals(host);
          arrivals.add(
              Arrival.of(plug.get(), required, "a copy", heard -> Arrays.equals(heard, frame)));
          world.note(met);
          world.note(world.lagging() ? "flood while a switch lags" : "flood in calm");
          world.note(port.migrating() ? "flood to a migrating port" : "flood to a settled port");
        }
      }
    }
    return arrivals;
  }

  /**
   * The other features know nothing of floods. Their ARP and solicitations may reach a listener or
   * their addressee on the same network, unless they claim what their sender may not. Their frames
   * for a MAC that has gone may reach an open port of the same tenant.
   */
  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    byte[] bytes = frame.bytes();
    Intent view = world.view(frame.plug().switchName());
    Machine port =
        world
            .plugging()
            .owner(frame.plug(), view)
            .filter(
                each ->
                    view.live(each.tenant(), each.network()).anyMatch(one -> listens(view, one)))
            .orElse(null);
    String to = HexFormat.ofDelimiter(":").formatHex(bytes, 0, 6);
    String from = HexFormat.ofDelimiter(":").formatHex(bytes, 6, 12);
    if (port == null || to.equals(UNKNOWN_MAC) || !(listens(view, port) || to.equals(port.mac()))) {
      return Optional.empty();
    }
    boolean arp = ByteBuffer.wrap(bytes).getChar(12) == 0x0806;
    boolean asks =
        arp
            ? !Datagram.parse(bytes).to().ip().endsWith("." + UNKNOWN_HOST)
            : Ipv6.carries(bytes, Ipv6.ICMP)
                && (world.feature(Ipv6.class).payload(bytes)[0] & 0xff)
                    == Solicitations.SOLICITATION;
    boolean excused =
        asks
            ? from.equals(World.GATEWAY_MAC) || isFromANeighbour(world, port, bytes, arp)
            : !arp && port.open() && isForAnother(port, to) && isTheTenants(world, port, from);
    return excused ? Optional.of(List.of()) : Optional.empty();
  }

  private static boolean isFromANeighbour(World world, Machine port, byte[] frame, boolean arp) {
    Family family = arp ? world.feature(Ipv4.class) : world.feature(Ipv6.class);
    End claim =
        arp
            ? new End(Datagram.parse(frame).from().mac(), Datagram.parse(frame).from().ip())
            : Ipv6.sender(frame);
    return world.ledger().sendersOf(frame).stream()
        .filter(sender -> sender.port().tenant().equals(port.tenant()))
        .filter(sender -> sender.port().network().equals(port.network()))
        .anyMatch(sender -> mayClaim(sender, family, claim));
  }

  /** An open port may pose as anybody. A pair speaks only for an address that no port has. */
  private static boolean mayClaim(Sender sender, Family family, End claim) {
    Machine port = sender.port();
    boolean free =
        port.pairs(family).stream().anyMatch(pair -> Range.within(claim.address(), pair))
            && sender
                .view()
                .owner(family, port.tenant(), port.network(), claim.address())
                .isEmpty();
    return port.enabled()
        && (port.open()
            || (claim.mac().equals(port.mac())
                && (claim.address().equals(port.address(family)) || free)));
  }

  private static boolean isForAnother(Machine open, String mac) {
    return HexFormat.fromHexDigits(mac, 0, 2) % 2 == 0
        && !mac.startsWith("02:74:72")
        && !mac.equals(open.mac());
  }

  private static boolean isTheTenants(World world, Machine port, String mac) {
    return mac.equals(World.GATEWAY_MAC)
        || anywhere(world, port).anyMatch(each -> each.mac().equals(mac));
  }

  /** The ports of its tenant, as any switch has them. */
  private static Stream<Machine> anywhere(World world, Machine port) {
    return world.switches().stream()
        .flatMap(name -> world.view(name).machinesOf(port.tenant()).stream());
  }
}
