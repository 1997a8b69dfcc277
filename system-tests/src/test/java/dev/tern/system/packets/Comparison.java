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
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Sends packets through real switches, and compares every frame that comes out, byte for byte, with
 * the {@link Reachability} model; and the model with {@code trace}.
 */
final class Comparison {
  private static final int PROBES_PER_ROUND = 200;
  private static final int CONVERSATIONS = 60;
  private static final int TRACE_ONE_IN = Integer.getInteger("tern.trace.one.in", 8);

  /** Well within the 30 s after which a switch forgets a quiet UDP or ICMP connection. */
  private static final Duration CONVERSATION_LIFE = Duration.ofSeconds(10);

  private record Sent(Plug plug, Datagram packet) {}

  private record Verdict(Sent sent, Optional<Arrival> arrival) {}

  /** A connection whose first packet and reply both arrived. */
  private record Conversation(
      Machine client, Datagram ask, Machine server, Datagram reply, Instant began) {}

  final SortedMap<String, Integer> cases = new TreeMap<>();
  int verdicts;
  int traces;

  private final TernClient client;
  private final Fabric fabric;
  private final Probes probes;
  private final Reachability model = new Reachability(name -> cases.merge(name, 1, Integer::sum));
  private final List<Conversation> conversations = new ArrayList<>();
  private Intent intent = new Intent(List.of(), List.of());

  Comparison(TernClient client, Fabric fabric, Random random) {
    this.client = client;
    this.fabric = fabric;
    this.probes = new Probes(random);
  }

  /** Tests the configuration that is installed now. */
  void round() {
    Intent before = intent;
    intent = Intent.read(client);
    model.use(intent);
    fabric.plug(intent.plugs());
    fabric.forgetCachedVerdicts();

    carryOnConversations();
    compare(before.machines().stream().map(this::probe).toList());
    List<Sent> firsts =
        IntStream.range(0, PROBES_PER_ROUND)
            .mapToObj(_ -> probe(probes.pick(intent.machines())))
            .toList();
    List<Verdict> asked = compare(firsts);
    List<Verdict> arrived = asked.stream().filter(Comparison::reachedAnother).toList();
    List<Verdict> replied = compare(arrived.stream().map(Comparison::reply).toList());
    for (int i = 0; i < arrived.size(); i++) {
      remember(arrived.get(i).sent, replied.get(i));
    }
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

  private Sent probe(Machine sender) {
    return new Sent(sender.plug(), probes.from(sender, intent));
  }

  private static boolean reachedAnother(Verdict verdict) {
    return traceable(verdict.sent.packet.kind())
        && verdict.arrival.filter(to -> !to.at().plug().equals(verdict.sent.plug)).isPresent();
  }

  private static boolean traceable(Kind kind) {
    return List.of(Kind.ARP_REQUEST, Kind.PING, Kind.UDP, Kind.SYN).contains(kind);
  }

  private static Sent reply(Verdict verdict) {
    Arrival arrival = verdict.arrival.orElseThrow();
    return new Sent(arrival.at().plug(), arrival.packet().reply());
  }

  private void remember(Sent ask, Verdict reply) {
    if (reply.arrival.filter(back -> back.at().plug().equals(ask.plug)).isPresent()) {
      Machine server = intent.at(reply.sent.plug).orElseThrow();
      conversations.add(
          new Conversation(
              reply.arrival.get().at(), ask.packet, server, reply.sent.packet, Instant.now()));
    }
  }

  /** Both ends of earlier connections speak again, from wherever they now are. */
  private void carryOnConversations() {
    conversations.removeIf(each -> each.began.plus(CONVERSATION_LIFE).isBefore(Instant.now()));
    conversations.subList(0, Math.max(0, conversations.size() - CONVERSATIONS * 4)).clear();
    compare(conversations.stream().map(each -> again(each.server, each.reply)).toList());
    // What a port remembers after it has moved or changed is left open, past that one packet.
    conversations.removeIf(each -> !unchanged(each.client) || !unchanged(each.server));
    compare(conversations.stream().limit(CONVERSATIONS).map(c -> again(c.client, c.ask)).toList());
  }

  private Sent again(Machine was, Datagram packet) {
    Plug plug =
        intent.machines().stream()
            .filter(now -> now.tenant().equals(was.tenant()) && now.name().equals(was.name()))
            .map(Machine::plug)
            .findAny()
            .orElse(was.plug());
    return new Sent(plug, packet.again());
  }

  private boolean unchanged(Machine was) {
    return intent
        .at(was.plug())
        .filter(now -> now.filtered() == was.filtered() && now.end(0).equals(was.end(0)))
        .filter(now -> now.subnet().equals(was.subnet()))
        .isPresent();
  }

  private List<Verdict> compare(List<Sent> packets) {
    List<Verdict> expected =
        packets.stream()
            .map(sent -> new Verdict(sent, model.send(sent.plug, sent.packet)))
            .toList();
    List<Frame> frames = packets.stream().map(s -> new Frame(s.plug, s.packet.bytes())).toList();
    var unexpected = new ArrayList<>(fabric.send(frames).stream().map(Frame::toString).toList());
    List<Verdict> missing = new ArrayList<>();
    for (Verdict verdict : expected) {
      Optional<Frame> frame =
          verdict.arrival.map(to -> new Frame(to.at().plug(), to.packet().bytes()));
      if (frame.isPresent() && !unexpected.remove(frame.get().toString())) {
        missing.add(verdict);
      }
    }
    assertThat(missing).as("lost, while these came out unasked: %s", unexpected).isEmpty();
    assertThat(unexpected).as("frames that should have been dropped").isEmpty();
    verdicts += packets.size();
    return expected;
  }

  private void compareTrace(Verdict verdict, Optional<Verdict> reply) {
    Machine sender = intent.at(verdict.sent.plug).orElseThrow();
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
    reply.ifPresent(
        back ->
            assertThat(told(trace.get("reply")))
                .as("%s gave %s", path, trace)
                .isEqualTo(told(back)));
    traces += reply.isPresent() ? 2 : 1;
  }

  private static String told(JsonNode trace) {
    return (Intent.text(trace, "verdict") + " " + Intent.text(trace, "port")).strip();
  }

  private static String told(Verdict verdict) {
    return verdict
        .arrival
        .map(
            to ->
                to.at().plug().equals(verdict.sent.plug)
                    ? "answered"
                    : "delivered " + to.at().name())
        .orElse("dropped");
  }
}
