package dev.tern.system.packets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import dev.tern.system.packets.Reachability.Arrival;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Sends packets through real switches, and compares every frame that comes out, byte for byte, with
 * the {@link Reachability} model; and the model with {@code trace}.
 */
final class Comparison {
  private static final int PROBES_PER_ROUND = 200;
  private static final int ODD_PACKETS_PER_ROUND = 40;
  private static final int CONVERSATIONS = 240;
  private static final int TRACE_ONE_IN = Integer.getInteger("tern.trace.one.in", 8);

  /** Well within the 30 s after which a switch forgets a quiet UDP or ICMP connection. */
  private static final Duration CONVERSATION_LIFE = Duration.ofSeconds(15);

  private record Sent(Plug plug, Datagram packet) {}

  private record Verdict(Sent sent, Optional<Arrival> arrival, String why) {}

  /** A connection whose first packet and reply both arrived. */
  private record Conversation(
      Machine client, Datagram ask, Machine server, Datagram reply, Instant began) {}

  final SortedMap<String, Integer> cases = new TreeMap<>();
  int verdicts;
  int traces;

  private final TernClient client;
  private final Fabric fabric;
  private final Probes probes;
  private final Plugging plugging;
  private final Reachability model = new Reachability(this::count);
  private final List<Conversation> conversations = new ArrayList<>();

  /** Where each odd packet may come out, by its ports. A switch may hold a fragment for long. */
  private final Map<String, Plug> oddPackets = new HashMap<>();

  /** The switches that each port has been bound to, by its label, with the latest last. */
  private final Map<String, List<String>> journeys = new HashMap<>();

  private String lastCase = "";
  private Intent intent = new Intent(List.of(), List.of());

  Comparison(TernClient client, Fabric fabric, Random random) {
    this.client = client;
    this.fabric = fabric;
    this.probes = new Probes(random);
    this.plugging = new Plugging(client, fabric, random, this::count);
  }

  private void count(String name) {
    cases.merge(name, 1, Integer::sum);
    lastCase = name;
  }

  /** Takes in a change. It must see each, since a port that moves and returns is not as it was. */
  void observe() {
    intent = Intent.read(client);
    model.use(intent);
    conversations.removeIf(each -> disabled(each.client) || disabled(each.server));
    for (Machine port : intent.machines()) {
      List<String> journey = journeys.computeIfAbsent(port.label(), _ -> new ArrayList<>());
      if (!journey.isEmpty() && journey.getLast().equals(port.switchName())) {
        continue;
      }
      if (conversations.stream().anyMatch(each -> each.client.label().equals(port.label()))) {
        count(
            journey.contains(port.switchName()) ? "move back, connected" : "migration, connected");
      }
      journey.add(port.switchName());
      if (plugging.of(port).isPresent()) {
        count("plugged before its binding");
      }
    }
  }

  private boolean disabled(Machine was) {
    return now(was).filter(port -> !port.enabled()).isPresent();
  }

  /** One end of an open connection, for the test to migrate. */
  Optional<Machine> talker() {
    return Optional.of(conversations)
        .filter(all -> !all.isEmpty())
        .map(List::getLast)
        .map(last -> probes.chance(2) ? last.client : last.server);
  }

  /** Tests the configuration that is installed now. */
  void round() {
    plugging.muddle(intent);
    if (probes.chance(8)) {
      String restarted = probes.pick(fabric.switches().names());
      fabric.forgetConnections(restarted);
      model.forgetConnections(restarted);
    }
    fabric.forgetCachedVerdicts();
    List<Machine> plugged =
        intent.machines().stream().filter(p -> plugging.of(p).isPresent()).toList();

    sendOddPackets(plugged);
    carryOnConversations();
    compare(plugging.strays(intent).stream().flatMap(this::intrusions).toList());
    List<Verdict> asked =
        compare(
            IntStream.range(0, PROBES_PER_ROUND)
                .mapToObj(_ -> probe(probes.pick(plugged)))
                .toList());
    List<Verdict> arrived = asked.stream().filter(this::reachedAnother).toList();
    List<Verdict> replied = compare(arrived.stream().map(this::reply).toList());
    var handshakes = new ArrayList<Sent>();
    for (int i = 0; i < arrived.size(); i++) {
      remember(arrived.get(i).sent, replied.get(i)).ifPresent(handshakes::add);
    }
    compare(handshakes);
    List<Verdict> traced =
        IntStream.range(0, asked.size())
            .filter(i -> i % TRACE_ONE_IN == 0)
            .mapToObj(asked::get)
            .filter(verdict -> traceable(verdict.sent.packet.kind()))
            .toList();
    for (Verdict verdict : traced) {
      int index = arrived.indexOf(verdict);
      compareTrace(verdict, index < 0 ? Optional.empty() : Optional.of(replied.get(index)));
    }
  }

  /** They come first, so that any verdict which the switches cache for them meets the rest. */
  private void sendOddPackets(List<Machine> plugged) {
    var frames = new ArrayList<Frame>();
    var selfHarming = new ArrayList<Frame>();
    for (int i = 0; i < ODD_PACKETS_PER_ROUND; i++) {
      Machine sender = probes.pick(plugged);
      Datagram syn = probes.syn(sender, intent);
      Oddity oddity = probes.chance(4) ? Oddity.PROTOCOL_0 : probes.pick(List.of(Oddity.values()));
      var frame = new Frame(plugging.of(sender).orElseThrow(), oddity.of(syn));
      (oddity.harmsItsSender() ? selfHarming : frames).add(frame);
      model
          .mayReach(sender, syn, oddity)
          .flatMap(plugging::of)
          .ifPresent(at -> oddPackets.put(mark(syn), at));
      count("odd packet: " + oddity);
    }
    assertThat(exceptOddPackets(fabric.send(selfHarming))).as("odd packets out of place").isEmpty();
    fabric.forgetCachedVerdicts();
    assertThat(exceptOddPackets(fabric.send(frames))).as("odd packets out of place").isEmpty();
  }

  /** A SYN's ports and sequence number, in hex. */
  private static String mark(Datagram syn) {
    return "%1$04x%2$04x%1$08x".formatted(syn.from().port(), syn.to().port());
  }

  private List<String> exceptOddPackets(List<Frame> frames) {
    var rest = new ArrayList<String>();
    for (Frame frame : frames) {
      String text = frame.toString();
      if (oddPackets
          .entrySet()
          .removeIf(odd -> odd.getValue().equals(frame.plug()) && text.contains(odd.getKey()))) {
        count("odd packet delivered");
      } else {
        rest.add(text);
      }
    }
    return rest;
  }

  private Sent probe(Machine sender) {
    return new Sent(plugging.of(sender).orElseThrow(), probes.from(sender, intent));
  }

  /** A stray interface tries the addresses that it was meant to have, and a neighbour's. */
  private Stream<Sent> intrusions(Plug stray) {
    List<Machine> neighbours = intent.machinesOn(stray.switchName());
    Machine own = plugging.pose(stray);
    return Stream.of(own, own, neighbours.isEmpty() ? own : probes.pick(neighbours))
        .map(pose -> new Sent(stray, probes.from(pose, intent)));
  }

  private Optional<Plug> exit(Verdict verdict) {
    return verdict.arrival.map(Arrival::at).flatMap(plugging::of);
  }

  private boolean reachedAnother(Verdict verdict) {
    return traceable(verdict.sent.packet.kind())
        && exit(verdict).filter(plug -> !plug.equals(verdict.sent.plug)).isPresent();
  }

  private static boolean traceable(Kind kind) {
    return List.of(Kind.ARP_REQUEST, Kind.PING, Kind.UDP, Kind.SYN).contains(kind);
  }

  private Sent reply(Verdict verdict) {
    return new Sent(exit(verdict).orElseThrow(), verdict.arrival.orElseThrow().packet().reply());
  }

  /** Returns the client's next packet, if the reply reached it. */
  private Optional<Sent> remember(Sent ask, Verdict reply) {
    if (!exit(reply).equals(Optional.of(ask.plug))) {
      return Optional.empty();
    }
    Machine opener = reply.arrival.orElseThrow().at();
    Machine server = plugging.owner(reply.sent.plug, intent).orElseThrow();
    conversations.add(
        new Conversation(opener, ask.packet, server, reply.sent.packet, Instant.now()));
    return Optional.of(new Sent(ask.plug, ask.packet.again()));
  }

  /** Both ends of earlier connections speak again, in either order, from wherever they now are. */
  private void carryOnConversations() {
    conversations.removeIf(each -> each.began.plus(CONVERSATION_LIFE).isBefore(Instant.now()));
    conversations.subList(0, Math.max(0, conversations.size() - CONVERSATIONS)).clear();
    boolean serverFirst = !probes.chance(3);
    for (boolean server : List.of(serverFirst, !serverFirst)) {
      var over =
          new ArrayList<>(conversations.stream().filter(each -> !goesOn(each, server)).toList());
      Map<Sent, Conversation> next = new LinkedHashMap<>();
      for (Conversation each : conversations) {
        (server ? again(each.server, each.reply) : again(each.client, each.ask))
            .ifPresent(sent -> next.put(sent, each));
      }
      for (Verdict verdict : compare(List.copyOf(next.keySet()))) {
        // The model cannot tell what the switches learn from a verdict that it leaves open.
        if (verdict.arrival.filter(to -> !to.certain()).isPresent()) {
          over.add(next.get(verdict.sent));
        }
      }
      conversations.removeAll(over);
    }
  }

  /** Its next packet is its last, if an end is no longer the same or the roles may turn round. */
  private boolean goesOn(Conversation each, boolean serverSpeaks) {
    return unchanged(each.client)
        && unchanged(each.server)
        && (!serverSpeaks
            || model.remembers(
                now(each.client).orElseThrow(), now(each.server).orElseThrow(), each.ask));
  }

  private Optional<Machine> now(Machine was) {
    return intent.named(was.tenant(), was.name());
  }

  private Optional<Sent> again(Machine was, Datagram packet) {
    return now(was).flatMap(plugging::of).map(plug -> new Sent(plug, packet.again()));
  }

  private boolean unchanged(Machine was) {
    return now(was)
        .filter(now -> now.label().equals(was.label()) && now.end(0).equals(was.end(0)))
        .filter(now -> now.subnet().equals(was.subnet()))
        .isPresent();
  }

  private Verdict predict(Sent sent) {
    Optional<Machine> sender = plugging.owner(sent.plug, intent);
    if (sender.isEmpty()) {
      count(plugging.mistake(sent.plug, intent));
    }
    Optional<Arrival> arrival = sender.flatMap(port -> model.send(port, sent.packet));
    return new Verdict(sent, arrival, lastCase);
  }

  private List<Verdict> compare(List<Sent> packets) {
    List<Verdict> expected = packets.stream().map(this::predict).toList();
    List<Frame> frames = packets.stream().map(s -> new Frame(s.plug, s.packet.bytes())).toList();
    List<String> unexpected = exceptOddPackets(fabric.send(frames));
    List<Verdict> missing = new ArrayList<>();
    for (Verdict verdict : expected) {
      if (verdict.arrival.isPresent()) {
        Arrival arrival = verdict.arrival.get();
        Optional<Frame> frame =
            exit(verdict).map(plug -> new Frame(plug, arrival.packet().bytes()));
        if (frame.isEmpty()) {
          count("to a port with no interface");
        } else if (!unexpected.remove(frame.get().toString()) && arrival.certain()) {
          missing.add(verdict);
        }
      }
    }
    assertThat(missing.stream().map(this::explain))
        .as("lost, while these came out unasked: %s", unexpected)
        .isEmpty();
    assertThat(unexpected)
        .as(() -> "frames that should have been dropped: " + suspects(expected, unexpected))
        .isEmpty();
    verdicts += packets.size();
    return expected;
  }

  /** The verdicts on the packets that these frames were. */
  private List<String> suspects(List<Verdict> all, List<String> frames) {
    return all.stream()
        .filter(each -> frames.stream().anyMatch(frame -> frame.endsWith(tail(each.sent.packet))))
        .map(this::explain)
        .toList();
  }

  private String explain(Verdict verdict) {
    return "\n%s\n%s\n%s"
        .formatted(
            verdict, plugging.owner(verdict.sent.plug, intent), tracked(verdict.sent.packet));
  }

  /** All from the IP addresses on, which no switch changes. */
  private static String tail(Datagram packet) {
    return HexFormat.of().formatHex(packet.bytes()).substring(2 * 26);
  }

  private List<String> tracked(Datagram packet) {
    Fabric.Switches switches = fabric.switches();
    String own = "=" + Math.max(packet.from().port(), packet.to().port()) + "[,)]";
    return switches.names().stream()
        .flatMap(
            name ->
                switches
                    .appctl(name, "dpctl/dump-conntrack")
                    .lines()
                    .map(line -> name + " " + line))
        .filter(Pattern.compile(own).asPredicate())
        .toList();
  }

  private void compareTrace(Verdict verdict, Optional<Verdict> reply) {
    Machine sender = plugging.owner(verdict.sent.plug, intent).orElseThrow();
    Datagram packet = verdict.sent.packet;
    String protocol = packet.kind().protocol;
    var path =
        new StringBuilder(
            "/v1/tenants/%s/ports/%s/trace".formatted(sender.tenant(), sender.name()));
    path.append("?protocol=" + protocol + "&ttl=" + packet.ttl());
    path.append("&to=" + packet.to().ip() + "&dst_mac=" + packet.to().mac());
    path.append("&src_ip=" + packet.from().ip() + "&src_mac=" + packet.from().mac());
    if (protocol.equals("tcp") || protocol.equals("udp")) {
      path.append("&src_port=" + packet.from().port() + "&dst_port=" + packet.to().port());
    }
    JsonNode trace = client.get(path.toString()).get("trace");
    assertThat(told(trace)).as("%s gave %s", path, trace).isEqualTo(told(verdict));
    assertThat(trace.get("reason").asString()).isNotBlank();
    reply
        .filter(back -> back.arrival.map(Arrival::certain).orElse(true))
        .ifPresent(
            back ->
                assertThat(told(trace.get("reply")))
                    .as("%s gave %s", path, trace)
                    .isEqualTo(told(back)));
    traces += reply.isPresent() ? 2 : 1;
  }

  static String told(JsonNode trace) {
    return (Intent.text(trace, "verdict") + " " + Intent.text(trace, "port")).strip();
  }

  private String told(Verdict verdict) {
    return verdict
        .arrival
        .map(
            to ->
                exit(verdict).equals(Optional.of(verdict.sent.plug))
                    ? "answered"
                    : "delivered " + to.at().name())
        .orElse("dropped");
  }
}
