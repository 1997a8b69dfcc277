package dev.tern.system.packets;

import static dev.tern.system.packets.Intent.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.sim.Seeds;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.packets.Conversation.Turn;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import dev.tern.system.packets.Journeys.Journey;
import dev.tern.system.packets.Wires.Heard;
import dev.tern.system.stacks.RealStacks;
import dev.tern.system.stacks.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Seeded migrations, failovers, restarts, address changes and revocations, with connections open.
 * After each step, every packet must arrive if the model promises it, and may come out nowhere that
 * the model does not permit. {@code trace} must agree. {@code -Dtern.seeds=N} runs more seeds.
 */
@RealStacks
class UpheavalsTest {
  private static final int STEPS = Integer.getInteger("tern.steps", 100);
  private static final int NEW_EACH_STEP = 30;
  private static final int MOST_OPEN = 100;

  /** So many packets wait at a gateway whose agent has to ask for the next hop again. */
  private static final int AT_ONCE = 16;

  @RegisterExtension static final Site site = new Site();

  private final List<Conversation> open = new ArrayList<>();
  private final SortedMap<String, Integer> cases = new TreeMap<>();
  private Wires wires;
  private Upheavals upheavals;
  private Random random;
  private int sourcePort = 40_000;
  private int step;

  @BeforeAll
  static void fixRoutes() {
    site.fixTunnelRoutes();
  }

  @AfterEach
  void unplug() {
    wires.unplugAll();
  }

  static LongStream seeds() {
    return Seeds.of(1);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whatIsAllowedArrivesAndNothingElseDoes(long seed) {
    wires = new Wires(site);
    upheavals =
        new Upheavals(site, wires, new Random(seed), at -> open.forEach(each -> each.forgetOn(at)));
    for (step = 1; step <= STEPS; step++) {
      random = new Random(seed << 20 | step);
      begin();
      upheavals.step(step);
      open.forEach(each -> each.observe(upheavals.model()));
      carryOn();
    }
    System.out.printf("seed %d: %s%n", seed, cases);
    assertThat(cases.keySet())
        .contains("refused", "revoked", "revoked reply", "no way", "reply to an heir", "traced")
        .contains("reply, guest to guest", "reply, guest to shared address", "mid-migration")
        .contains("reply, guest to outside by router", "reply, guest to outside by floating IP")
        .contains("reply, outside to guest by floating IP", "reply, guest to guest by floating IP")
        .contains("reply, guest to guest by router");
  }

  private void begin() {
    List<Conversation> fresh = Stream.generate(this::invent).limit(NEW_EACH_STEP).toList();
    List<Turn> firsts = turns(fresh, false);
    judge(firsts);
    firsts.stream().limit(4).forEach(this::compareTrace);
    judge(turns(fresh, true));
    judge(turns(fresh, false));
    open.addAll(fresh);
    open.removeIf(Conversation::over);
    while (open.size() > MOST_OPEN) {
      open.remove(random.nextInt(open.size()));
    }
  }

  private Conversation invent() {
    Machine guest = pick(upheavals.guests());
    List<String> outer =
        upheavals.model().intent().resources().stream()
            .flatMap(each -> Stream.of(text(each, "ip"), text(each, "external_ip")))
            .filter(ip -> !ip.isEmpty() && Reachability.within(ip, Journeys.EXTERNAL))
            .toList();
    Optional<Machine> client = Optional.of(guest).filter(_ -> random.nextInt(4) > 0);
    boolean shares = upheavals.model().has(guest, Wires.SHARED) && random.nextBoolean();
    String source = client.isEmpty() ? Wires.FAR : shares ? Wires.SHARED : guest.ip();
    String neighbour = pick(upheavals.guests()).ip();
    String target =
        client.isEmpty()
            ? pick(outer)
            : pick(
                List.of(neighbour, neighbour, Wires.SHARED, Wires.FAR, pick(outer), pick(outer)));
    Kind kind = pick(List.of(Kind.SYN, Kind.SYN, Kind.SYN, Kind.UDP, Kind.UDP, Kind.PING));
    sourcePort++;
    int service = kind == Kind.PING ? sourcePort : pick(Upheavals.SERVICES);
    return new Conversation(
        client,
        new Datagram(
            kind, new End("", source, sourcePort), new End("", target, service), Datagram.TTL));
  }

  /** Some stay silent. Of the others, either end speaks first, and they take three turns. */
  private void carryOn() {
    Map<Boolean, List<Conversation>> serverFirst =
        open.stream()
            .filter(_ -> random.nextBoolean())
            .collect(Collectors.partitioningBy(_ -> random.nextBoolean()));
    for (boolean even : List.of(true, false, true)) {
      var turns = new ArrayList<>(turns(serverFirst.get(true), even));
      turns.addAll(turns(serverFirst.get(false), !even));
      judge(turns);
    }
  }

  private List<Turn> turns(List<Conversation> some, boolean reply) {
    return some.stream().flatMap(each -> each.next(upheavals.model(), reply).stream()).toList();
  }

  private void judge(List<Turn> turns) {
    turns.stream().gather(Gatherers.windowFixed(AT_ONCE)).forEach(this::judgeAtOnce);
  }

  private void judgeAtOnce(List<Turn> turns) {
    Journeys model = upheavals.model();
    var frames = turns.stream().flatMap(t -> wires.frames(model, t.sender(), t.packet()).stream());
    var heard = new ArrayList<>(wires.send(frames.toList()));
    List<Heard> due = turns.stream().flatMap(turn -> turn.due().stream()).map(this::exit).toList();
    Waiting.until(
        Duration.ofSeconds((long) Site.PATIENCE_SECONDS),
        () ->
            heard.containsAll(due)
                || (heard.addAll(wires.send(List.of())) && heard.containsAll(due)));
    heard.removeIf(each -> each.headers().endsWith(":9")); // A witness's, which an agent had held.

    var wrong = new ArrayList<String>();
    for (Turn turn : turns) {
      if (turn.due().filter(way -> !heard.contains(exit(way))).isPresent()) {
        wrong.add("lost: " + describe(turn));
      }
      boolean arrived = false;
      for (Heard exit : turn.permitted().stream().flatMap(this::exits).toList()) {
        arrived |= heard.remove(exit);
      }
      String port = ":" + Math.max(turn.packet().from().port(), turn.packet().to().port());
      if (heard.stream().anyMatch(each -> each.headers().contains(port))) {
        wrong.add("leaked: " + describe(turn));
      }
      turn.conversation().took(turn, arrived, model, step);
      count(turn.why());
      turn.due()
          .flatMap(Journey::receiver)
          .filter(to -> !to.switchName().equals(model.switchOf(to)))
          .ifPresent(_ -> count("mid-migration"));
    }
    heard.forEach(each -> wrong.add("out of place: " + each));
    assertThat(String.join("\n", wrong)).as("after %s", upheavals.story()).isEmpty();
  }

  private static String describe(Turn turn) {
    return "%s (%s), %s".formatted(turn.packet().headers(), turn.why(), turn.conversation());
  }

  private Heard exit(Journey way) {
    String at = way.stations().getLast().switchName();
    Plug plug = way.receiver().map(port -> wires.tap(port, at)).orElseGet(() -> wires.uplink(at));
    return new Heard(plug, way.arriving().headers());
  }

  /** A migrating port gets a packet on both its switches. */
  private Stream<Heard> exits(Journey way) {
    return way.receiver()
        .map(
            port ->
                Stream.of(port.switchName(), text(port.port(), "migrating_to"))
                    .filter(at -> !at.isEmpty())
                    .map(at -> new Heard(wires.tap(port, at), way.arriving().headers())))
        .orElseGet(() -> Stream.of(exit(way)));
  }

  /** A trace sees one tenant, and does not know who has announced a shared address. */
  private void compareTrace(Turn turn) {
    if (turn.sender().isEmpty()) {
      return;
    }
    Machine sender = turn.sender().get();
    Datagram packet = turn.packet();
    Journeys model = upheavals.model();
    List<Journey> ways = model.of(turn.sender(), packet, Optional.empty());
    boolean far = Reachability.within(packet.to().ip(), Journeys.EXTERNAL);
    boolean own =
        model.intent().resources().stream()
            .filter(each -> text(each, "tenant").equals(sender.tenant()))
            .anyMatch(
                each -> packet.to().ip().equals(text(each, "ip") + text(each, "external_ip")));
    if (far && !own) {
      // It only leaves, and these tenants' rules name no outside address apart from the others.
      ways =
          model.of(turn.sender(), packet.between(packet.from().ip(), Wires.FAR), Optional.empty());
    }
    // Only a migration's relay leads a packet straight back to its port.
    boolean relayed =
        sender.port().hasNonNull("migrating_to") && packet.to().ip().equals(sender.ip());
    List<String> possible =
        ways.stream()
            .map(
                way ->
                    model.allowed(way, false)
                            && (relayed
                                || way.translated()
                                || !way.receiver().equals(turn.sender()))
                        ? ("delivered " + way.receiver().map(Machine::name).orElse("")).strip()
                        : "dropped")
            .toList();
    String path =
        "/v1/tenants/%s/ports/%s/trace?protocol=%s&to=%s&src_ip=%s"
            .formatted(
                sender.tenant(),
                sender.name(),
                packet.kind().protocol,
                packet.to().ip(),
                packet.from().ip());
    path += packet.kind() == Kind.PING ? "" : "&dst_port=" + packet.to().port();
    JsonNode trace = site.client().get(path).get("trace");
    assertThat(Comparison.told(trace))
        .as("%s gave %s, after %s", path, trace.findValuesAsString("text"), upheavals.story())
        .isIn(possible.isEmpty() ? List.of("dropped") : possible);
    if (trace.hasNonNull("reply") && !packet.from().ip().equals(Wires.SHARED) && !relayed) {
      assertThat(Comparison.told(trace.get("reply")))
          .as("%s gave %s, after %s", path, trace.findValuesAsString("text"), upheavals.story())
          .isEqualTo("delivered " + sender.name());
    }
    count("traced");
  }

  private void count(String name) {
    cases.merge(name, 1, Integer::sum);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
