package dev.tern.cli.local;

import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.daemon.Converters;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.Fault;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.RandomFaults;
import dev.tern.launcher.Targets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tern chaos}. */
@Command(
    name = "chaos",
    sortOptions = false,
    description = "Inflict faults on the cluster on this machine.",
    footer = {
      "",
      "Actions:",
      "  kill, pause     SIGKILL, SIGSTOP",
      "  wipe            kill, and empty the node's folder",
      "  slow            let it run for a tenth of the time (needs --for)",
      "  stutter         stop it for 40 ms in every 80 (needs --for)",
      "  cut             drop all its packets (needs 'tern up --partitionable')",
      "  cut-out, cut-in, cut-switches",
      "                  drop those it sends, is sent, or trades with switches",
      "  delay, lose     make what it sends late; drop a share of its packets (as for cut)",
      "  mend            undo any of those (default target: all)",
      "  restart         kill, start, and wait until ready",
      "  roll            restart each in turn (default target: controllers)",
      "  random          a seeded schedule of faults, each mended before the next",
      "",
      "Targets: a node's name, leader, follower, controllers, all, or a role (input, logical,",
      "chassis, switch) for one node at random; switch:100 takes 100, and logical:all takes all.",
      "zone-1 and leader-zone take a zone's controllers and switches, and zone-1:controllers spares",
      "the switches. logical-shard-0 and chassis-shard-0 take both replicas of a shard.",
      "",
      "Example: tern chaos kill leader logical chassis --for 10s"
    })
public final class ChaosCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "ACTION", description = "See below.")
  String action = "";

  @Parameters(index = "1..*", paramLabel = "TARGET", description = "See below.")
  List<String> targets = new ArrayList<>();

  @Option(
      names = "--for",
      paramLabel = "TIME",
      description = "Mend the fault after this time. For random: how long to go on (default: 60s).")
  @Nullable Duration time;

  @Option(names = "--from", paramLabel = "TARGET", description = "For cut: only from these.")
  List<String> from = new ArrayList<>();

  @Option(names = "--seed", description = "Fixes every random choice (default: printed).")
  long seed = new Random().nextInt(1_000_000);

  @Option(
      names = "--faults",
      paramLabel = "ACTION",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description =
          "For random: those to draw from (default: all that the cluster allows, except delay, lose and stutter).")
  List<String> faults = new ArrayList<>();

  @Option(
      names = "--gap",
      paramLabel = "TIME",
      description = "For random: the mean length of a fault, and of a calm (default: 3s).")
  Duration gap = Duration.ofSeconds(3);

  @Mixin SeverityOptions severity = new SeverityOptions();
  @Mixin DirOption dir = new DirOption();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    var cluster = LocalCluster.open(dir.path());
    var chaos = new Chaos(cluster, severity.get(), output.err()::println);
    var chooser = new Targets(cluster, new Random(seed));
    int earlier = chaos.events().size();
    if (!from.isEmpty() && !action.equals("cut")) {
      throw new IllegalArgumentException("--from goes with cut");
    }
    switch (action) {
      case "mend", "heal", "resume", "start" -> chaos.mend(select(chooser, "all"));
      case "restart" -> chaos.restart(select(chooser));
      case "roll" -> {
        cluster.requireUp();
        chaos.roll(select(chooser, "controllers"));
      }
      case "random" -> random(cluster.requireUp(), chaos);
      default -> inflict(fault(action), chaos, chooser);
    }
    List<Chaos.Event> events = chaos.events();
    output.print(events.subList(earlier, events.size()), _ -> {});
  }

  private void inflict(Fault fault, Chaos chaos, Targets chooser) {
    List<Node> nodes = select(chooser);
    Runnable inflict =
        from.isEmpty()
            ? () -> chaos.inflict(fault, nodes)
            : () -> chaos.cutBetween(nodes, chooser.select(from));
    if (time == null) {
      inflict.run();
    } else if (from.isEmpty()) {
      chaos.inflict(fault, nodes, time);
    } else {
      chaos.hold(inflict, nodes, time);
    }
  }

  private void random(LocalCluster cluster, Chaos chaos) {
    output.err().println("seed " + seed);
    List<Fault> drawn =
        faults.isEmpty()
            ? RandomFaults.allowedIn(cluster.spec())
            : faults.stream().map(ChaosCommand::fault).toList();
    new RandomFaults(seed, drawn, gap)
        .run(cluster, chaos, Objects.requireNonNullElse(time, Duration.ofSeconds(60)));
  }

  private List<Node> select(Targets chooser, String... byDefault) {
    if (targets.isEmpty() && byDefault.length == 0) {
      throw new IllegalArgumentException(action + " needs a target, such as leader or chassis-1");
    }
    return chooser.select(targets.isEmpty() ? List.of(byDefault) : targets);
  }

  private static Fault fault(String name) {
    return Stream.of(Fault.values())
        .filter(fault -> fault.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "no fault is named '" + name + "'; see 'tern chaos --help'"));
  }
}
