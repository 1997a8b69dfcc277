package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.op;
import static dev.tern.system.model.World.pick;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tern.node.Pause;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.Rack;
import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram;
import dev.tern.system.stacks.Site;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Metadata and names. Both tenants draw from the same few hostnames and domains. A guest's own
 * switch answers from the rules that it has, only to the port's own address, and whatever the
 * groups say. Requests have a TTL of 1, so one that is not served ends at the router.
 */
final class Services implements Feature {
  private static final End SERVICE = new End(World.GATEWAY_MAC, "192.0.2.254");
  private static final List<String> HOSTNAMES = List.of("web", "db", "mail");
  private static final HexFormat HEX = HexFormat.of();
  private static final int EACH_ROUND = 3;
  private static final int ROUNDS_BETWEEN_CHANGES = 8;

  private int rounds;

  /** Below those of odd packets and conversations. */
  private int clientPort = 2_000;

  /**
   * Those of the requests that were answered. A repeated request may be answered again, also after
   * its port has got another address.
   */
  private final List<Predicate<byte[]>> answered = new ArrayList<>();

  @Override
  public String name() {
    return "metadata and names";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "a known name",
        "an unknown name",
        "metadata",
        "a service that is off",
        "a service asked from another address");
  }

  @Override
  public void afterRound(World world, Random random) {
    if (rounds++ % ROUNDS_BETWEEN_CHANGES == 0) {
      redraw(world, random);
    }
    for (int i = 0; i < EACH_ROUND; i++) {
      Machine sender = pick(random, world.intent().machinesOf(pick(random, Estates.TENANTS)));
      any(
              random,
              new Party.Guest(sender)
                  .plugs(world).stream().filter(plug -> world.hasAgent(plug.switchName())))
          .ifPresent(plug -> ask(world, sender, plug, random));
    }
  }

  private static void redraw(World world, Random random) {
    List<String> ops = new ArrayList<>();
    for (String tenant : Estates.TENANTS) {
      for (var subnet : world.intent().all(tenant, "subnet").toList()) {
        String domain = pick(random, List.of("null", "'x.test'", "'x.test'", "'y.test'"));
        String fields =
            "'service_ip':'%s','metadata':%s,'dns_domain':%s"
                .formatted(SERVICE.address(), random.nextInt(3) > 0, domain);
        ops.add(op("patch", "subnet", tenant, text(subnet, "name"), fields));
      }
      Estates.guests(world, tenant)
          .forEach(
              guest ->
                  ops.add(
                      op(
                          "patch",
                          "port",
                          tenant,
                          guest.name(),
                          "'hostname':'" + pick(random, HOSTNAMES) + "'")));
    }
    world.change(ops.toArray(String[]::new));
  }

  private void ask(World world, Machine sender, Plug plug, Random random) {
    Family family = world.feature(Ipv4.class);
    boolean poses = random.nextInt(sender.pairs(family).isEmpty() ? 8 : 2) == 0;
    String other =
        sender.pairs(family).stream()
            .map(pair -> pair.replaceFirst("0/.*", "9"))
            .findFirst()
            .orElse(Estates.host("a", 2 + random.nextInt(4)));
    var from = new End(sender.mac(), poses ? other : sender.address(family));
    boolean metadata = random.nextInt(3) == 0;
    Optional<Machine> asker =
        world
            .admitted(plug, family, from, "IP")
            .filter(port -> port.address(family).equals(from.address()));
    Optional<Machine> served =
        asker.filter(port -> port.subnet().has(metadata ? "metadata" : "dns_domain"));
    String name =
        pick(random, HOSTNAMES)
            + "."
            + served.map(port -> text(port.subnet(), "dns_domain")).orElse("x.test");
    int port = clientPort++;
    var request = new Frame(plug, metadata ? syn(from, port) : query(family, from, port, name));
    String story = "%s asks for %s from %s".formatted(sender, metadata ? "metadata" : name, from);
    if (served.isEmpty()) {
      world.note(
          asker.isEmpty() ? "a service asked from another address" : "a service that is off");
      world.ledger().send(List.of(new Entry(request, List.of(), () -> story)));
    } else if (metadata) {
      world.note("metadata");
      demand(world, request, story, frame -> family.payload(frame)[13] == 0x12); // SYN and ACK
    } else {
      Set<String> addresses = addresses(world.view(plug.switchName()), family, served.get(), name);
      world.note(addresses.isEmpty() ? "an unknown name" : "a known name");
      demand(
          world,
          request,
          story + ", which is " + addresses,
          frame -> gives(family.payload(frame), addresses));
    }
  }

  /** Asks again and again, as a client does, since the service may only just be starting. */
  private void demand(World world, Frame request, String story, Predicate<byte[]> right) {
    Predicate<byte[]> reply = frame -> answers(frame, request.bytes());
    var arrival = Arrival.of(request.plug(), false, "its answer", reply.and(right));
    answered.add(frame -> arrival.came() && isForItsPort(frame, request.bytes()));
    Site.await(
        "an answer when " + story,
        () -> {
          world.ledger().send(List.of(new Entry(request, List.of(arrival), () -> story)));
          if (Rack.KERNEL && !arrival.came()) {
            Pause.sleep(Duration.ofSeconds(1)); // The service needs the emulated cores.
          }
          return arrival.came();
        });
  }

  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    return answered.stream().anyMatch(again -> again.test(frame.bytes()))
        ? Optional.of(List.of())
        : Optional.empty();
  }

  /** In hexadecimal. */
  private static Set<String> addresses(Intent view, Family family, Machine asker, String name) {
    List<Machine> named =
        view.machinesOf(asker.tenant()).stream()
            .filter(port -> port.enabled() && !port.switchName().isEmpty())
            .filter(
                port ->
                    name.equals(
                        text(port.port(), "hostname") + "." + text(port.subnet(), "dns_domain")))
            .toList();
    List<Machine> near =
        named.stream().filter(port -> port.network().equals(asker.network())).toList();
    return (near.isEmpty() ? named : near)
        .stream()
            .map(port -> HEX.formatHex(InetAddress.ofLiteral(port.address(family)).getAddress()))
            .collect(Collectors.toSet());
  }

  /** Whether the frame has the request's MACs, addresses and ports, each the other way round. */
  private static boolean answers(byte[] frame, byte[] request) {
    return isForItsPort(frame, request)
        && swapped(frame, request, 0, 6)
        && swapped(frame, request, 26, 4);
  }

  private static boolean isForItsPort(byte[] frame, byte[] request) {
    return frame.length >= 54
        && Arrays.equals(frame, 26, 30, request, 30, 34)
        && swapped(frame, request, 34, 2);
  }

  private static boolean swapped(byte[] one, byte[] other, int at, int size) {
    return Arrays.equals(one, at, at + size, other, at + size, at + 2 * size)
        && Arrays.equals(other, at, at + size, one, at + size, at + 2 * size);
  }

  /** The message ends in its records, each of 16 bytes that end in the address. */
  private static boolean gives(byte[] udp, Set<String> addresses) {
    int count = ByteBuffer.wrap(udp).getChar(14);
    return (udp[11] & 0xf) == (addresses.isEmpty() ? 3 : 0)
        && count == addresses.size()
        && IntStream.range(0, count)
            .map(i -> udp.length - 16 * i)
            .mapToObj(end -> HEX.formatHex(udp, end - 4, end))
            .collect(Collectors.toSet())
            .equals(addresses);
  }

  private static byte[] syn(End from, int port) {
    return new Datagram(
            Datagram.Kind.SYN,
            new Datagram.End(from.mac(), from.address(), port),
            new Datagram.End(SERVICE.mac(), SERVICE.address(), 80),
            1)
        .bytes();
  }

  private static byte[] query(Family family, End from, int port, String name) {
    return family
        .frames(new Packet(family, from, SERVICE, new Query(port, name)).withTtl(1))
        .getFirst();
  }

  /** For an address, with no checksum. */
  private record Query(int port, String name) implements Packet.Body {
    @Override
    public int protocol() {
      return 17;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      String labels =
          Stream.of(name.split("\\."))
              .map(
                  label ->
                      "%02x%s".formatted(label.length(), HEX.formatHex(label.getBytes(US_ASCII))))
              .collect(Collectors.joining());
      String message = "000101000001000000000000" + labels + "0000010001";
      return HEX.parseHex("%04x0035%04x0000%s".formatted(port, 8 + message.length() / 2, message));
    }
  }
}
