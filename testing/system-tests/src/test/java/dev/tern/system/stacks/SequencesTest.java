package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Outside.MACHINE;
import static dev.tern.system.stacks.Outside.UPSTREAM;
import static dev.tern.system.stacks.Site.PATIENCE_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.sim.Seeds;
import dev.tern.system.Rack;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded sequences of migrations, failovers, lost trackers and revocations, with connections open
 * between a guest, its neighbour and the outside. After each step, a connection carries data just
 * if the rule that let it open still stands. {@code -Dtern.seeds=N} runs more seeds.
 */
@RealStacks
class SequencesTest {
  private static final int STEPS = Rack.KERNEL ? 8 : 30;

  /** A connection, and the one rule of the guest that lets it open. */
  private record Allowed(Connection connection, String rule) {}

  @RegisterExtension static final Site site = new Site();

  private static final Outside outside = new Outside(site);

  /** It never repeats, as the outside keeps an earlier seed's connections. */
  private static int service = 1_000;

  private final List<Allowed> open = new ArrayList<>();
  private final List<Connection> revoked = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private final List<String> standing = new ArrayList<>(List.of(Rules.PINGS_IN));
  private Random random;
  private Vm vm;
  private Vm neighbour;
  private String gateway = "hv-1";

  @BeforeAll
  static void addOutside() {
    outside.build();
  }

  static LongStream seeds() {
    return Seeds.of(2);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aConnectionLastsJustAsLongAsItsRule(long seed) {
    random = new Random(seed);
    if (seed % 2 == 1) {
      standing.add(Rules.ALL_OUT);
    }
    site.tenant("red");
    outside.open("['%s']".formatted(gateway));
    vm = site.vm("red", "vm", "10.0.1.2", "hv-0", Rules.PINGS_IN);
    neighbour = site.vm("red", "neighbour", "10.0.2.2", "hv-2", Rules.ALL_IN, Rules.ALL_OUT);
    outside.floatTo("vm");
    for (int step = 0; step < STEPS; step++) {
      while (open.size() < 4) {
        connect();
      }
      switch (random.nextInt(4)) {
        case 0 -> migrate();
        case 1 -> failOver();
        case 2 -> forget();
        default -> revoke();
      }
      judge();
    }
  }

  private void connect() {
    String protocol = random.nextBoolean() ? "tcp" : "udp";
    boolean inward = random.nextBoolean() || allOut();
    boolean far = random.nextInt(3) > 0;
    service++;
    String rule = inward ? Rules.in(protocol, service) : Rules.out(protocol, service);
    story.add((far ? "outside " : "neighbour ") + rule);
    allow(rule);
    Connection connection;
    if (far) {
      List<String> ends = List.of(MACHINE, UPSTREAM, vm.device(), FLOATING);
      int client = inward ? 0 : 2;
      int server = 2 - client;
      connection =
          outside
              .connection(
                  protocol,
                  ends.get(client),
                  ends.get(client + 1),
                  20_000 + service,
                  ends.get(server),
                  ends.get(server + 1),
                  service,
                  PATIENCE_SECONDS)
              .orElseThrow(() -> new AssertionError("no connection after " + story));
    } else {
      connection =
          inward
              ? neighbour.connect(protocol, vm, service)
              : vm.connect(protocol, neighbour, service);
    }
    assertThat(connection.ways()).as("after %s", story).allMatch(way -> way.carries(100));
    open.add(new Allowed(connection, rule));
  }

  /** With the usual group, a switch that guesses wrongly lets a revoked connection live on. */
  private boolean allOut() {
    return standing.contains(Rules.ALL_OUT);
  }

  private void migrate() {
    List<String> others = Rack.SWITCHES.stream().filter(at -> !at.equals(vm.switchName())).toList();
    String destination = others.get(random.nextInt(others.size()));
    story.add("migrate to " + destination);
    vm.migrate(destination);
  }

  private void failOver() {
    gateway = gateway.equals("hv-1") ? "hv-2" : "hv-1";
    story.add("fail over to " + gateway);
    outside.open("['%s']".formatted(gateway));
    Site.await("the address is announced", () -> outside.pings(FLOATING, 56, Site.RETRY_SECONDS));
  }

  /** One end of each connection at most: if both forget, only its opener can revive it. */
  private void forget() {
    List<String> ends = List.of(vm.switchName(), neighbour.switchName(), gateway);
    String at = ends.get(random.nextInt(ends.size()));
    if (!at.equals(vm.switchName()) || Collections.frequency(ends, at) == 1) {
      story.add(at + " forgets");
      site.rack().appctl(at, "dpctl/flush-conntrack");
    }
  }

  private void revoke() {
    Allowed gone = open.remove(random.nextInt(open.size()));
    story.add("revoke " + gone.rule());
    revoked.add(gone.connection());
    allow();
  }

  private void allow(String... more) {
    Stream<String> rules = Stream.concat(open.stream().map(Allowed::rule), Stream.of(more));
    vm.port().allow(Stream.concat(rules, standing.stream()).toArray(String[]::new));
  }

  /** Either end may be the first to speak. */
  private void judge() {
    for (Allowed each : open) {
      var ways = new ArrayList<>(each.connection().ways());
      Collections.shuffle(ways, random);
      assertThat(ways).as("after %s", story).allMatch(way -> way.carries(100));
    }
    if (!revoked.isEmpty()) {
      var ways = revoked.stream().flatMap(each -> each.ways().stream()).toList();
      assertThat(Connection.leaking(ways)).as("after %s", story).isEmpty();
    }
    if (allOut()) {
      revoked.clear(); // Once both ends have forgotten one, the guest may open it anew.
    }
  }
}
