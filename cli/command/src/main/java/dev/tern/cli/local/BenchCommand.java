package dev.tern.cli.local;

import dev.tern.bench.Bench;
import dev.tern.bench.BenchReport;
import dev.tern.bench.Disturbance;
import dev.tern.bench.InputsAlone;
import dev.tern.bench.Scenario;
import dev.tern.bench.Scratch;
import dev.tern.check.CheckOptions;
import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.daemon.Converters;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.Fault;
import dev.tern.load.GiantOptions;
import dev.tern.load.LoadOptions;
import dev.tern.node.Json;
import dev.tern.node.Tunable;
import dev.tern.universal.TestRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tern bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Start a cluster, load and disturb it, check every promise, and print the figures.",
      "It works in a new folder under D, and keeps switch logs in memory (/dev/shm)."
    },
    footer = {
      "",
      "Scenarios:",
      "  calm            no fault",
      "  kill, wipe, pause, slow, cut, cut-out, cut-in, cut-switches",
      "                  that fault of 'tern chaos', on the leader, a logical and a chassis",
      "                  controller at once, and their return; cuts need root",
      "  delay           one chassis controller is 25 ms away for the whole run; needs root",
      "  lose            every controller's link loses 0.1%% for the whole run; needs root",
      "  stutter         a logical and a chassis controller stutter for the whole run",
      "  tight           each chassis controller has one core; any --targets are killed halfway",
      "  lower           kill, sparing the input layer",
      "  cold            a logical and a chassis controller restart and load under traffic",
      "  roll            every controller restarts in turn",
      "  resize          the logical and chassis layers each gain a shard",
      "  rollout         new rules go forward in waves, back, and forward again, with a controller",
      "                  of each layer killed in each wave; the load lasts as long as that",
      "  zone            the leader's zone suffers --fault, with its switches, and returns",
      "  pair            both replicas of a logical shard are killed, and start again at once",
      "  one-by-one      logical and chassis controllers die in turn, until one of each is left",
      "  nodes           logical and chassis controllers are added and drained, for the whole run",
      "  random          a seeded schedule of faults",
      "  wide            the widest tenant adds and drops 500 ports every few seconds",
      "  bully           other tenants do their worst within the limits; with --targets, those",
      "                  nodes are also killed halfway",
      "  crowd           600 tenants each write 2,000 rules a second to one switch; the same",
      "  overload        the logical layer is slowed, and offered ten times the usual rate, with",
      "                  no retries; the same",
      "  backlog         all controllers are down for --hold while clients retry; times run",
      "                  from their start",
      "  flood           --peak is offered for --hold; prints what is saved, and the recovery;",
      "                  any --targets have one core each, and are slowed throughout",
      "  heavy           ten subnet moves at once, a drain of 40 switches and an import of",
      "                  3,000 tenants, with revocations beside them",
      "  giant           a tenant of 100,000 ports on 1,000 switches takes --giant-steps; the",
      "                  default scale is 0.25, and chassis heaps are 2 GiB",
      "  restart-all     backlog for 1s; after the load they restart again: rules rewritten",
      "  refill          after the load, all switches restart empty: time to fill them",
      "  inputs          the input controllers alone save changes as fast as they can, or at",
      "                  --rate; the last changes are read back, and there is no checker",
      "  rate            calm runs at each of --rates, until p99 passes 100 ms"
    })
public final class BenchCommand implements Callable<Integer> {
  private static final double SUSTAINED_P99_MS = 100;
  private static final Duration LONGEST_DEFAULT_HOLD = Duration.ofSeconds(12);

  @Option(names = "--scenario", paramLabel = "NAME", description = "See below (default: calm).")
  Scenario scenario = Scenario.CALM;

  @Option(
      names = "--targets",
      paramLabel = "TARGET",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "Other nodes for the scenario's fault, as in 'tern chaos'.")
  List<String> targets = new ArrayList<>();

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description =
          "What hits --targets in zone, pair, tight, bully, crowd, overload and giant (default: kill).")
  Fault fault = Fault.KILL;

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      description = "How long the fault lasts (default: a fifth of the duration, at most 12s).")
  @Nullable Duration hold;

  @Option(
      names = "--rates",
      paramLabel = "RATE",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "For rate (default: 2, 5, 10, 15, 20, 25 and 30 thousand, times scale).")
  List<Double> rates = new ArrayList<>();

  @Option(
      names = "--peak",
      paramLabel = "RATE",
      description =
          "Changes a second during --hold, for flood (default: 20 times --rate) and backlog"
              + " (default: --rate).")
  double peak;

  @Option(
      names = "--followers",
      paramLabel = "N",
      description = "So many compute agents each follow the events of one switch.")
  int followers;

  @Option(
      names = "--release",
      paramLabel = "FOLDER",
      description = "For inputs: time the controllers of the release that is unpacked here.")
  @Nullable Path release;

  @Mixin SeverityOptions severity = new SeverityOptions();
  @Mixin LoadOptions load = new LoadOptions();
  @Mixin GiantOptions giant = new GiantOptions();
  @Mixin ShapeOptions shape = new ShapeOptions();
  @Mixin CheckOptions check = new CheckOptions();

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report here.")
  @Nullable Path json;

  @Option(names = "--keep", description = "Keep the folders, as after a failure.")
  boolean keep;

  @Mixin DirOption dir = new DirOption();
  @Mixin OutputOptions output = new OutputOptions();
  @Spec @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException {
    load.surges |= scenario == Scenario.WIDE;
    if (scenario == Scenario.OVERLOAD) {
      load.rate = load.rate == 0 ? 10 * load.rate() : load.rate;
      // No bound holds for a client that stays with a node that is paused or cut off.
      load.takesRefusals = fault != Fault.KILL;
      load.retryFor = load.takesRefusals ? load.retryFor : Duration.ZERO;
      check.overloaded = true;
    }
    if (scenario == Scenario.ZONE) {
      shape.zones = Objects.requireNonNullElse(shape.zones, 3);
      // A wait for a switch that is away would hold up its tenant's later changes.
      if (targets.isEmpty() || !targets.stream().allMatch(it -> it.endsWith(":controllers"))) {
        load.sample = 0;
      }
    }
    if (scenario == Scenario.ROLLOUT) {
      shape.zones = Objects.requireNonNullElse(shape.zones, 3);
      shape.tuning.putIfAbsent(Tunable.ROLLOUT_SETTLE_SECONDS.toString(), 3600L);
      check.testRules = TestRules.HARMLESS;
    }
    if (scenario == Scenario.GIANT) {
      sizeGiant();
    }
    shape.sharedRules |= giant.ports != 0;
    if (scenario == Scenario.PAIR && hold == null && fault == Fault.KILL) {
      hold = Duration.ZERO;
    }
    if (scenario == Scenario.RESTART_ALL && hold == null) {
      hold = Duration.ofSeconds(1);
    }
    if (scenario.hasOutage() || scenario == Scenario.FLOOD) {
      boolean outage = scenario.hasOutage();
      hold = held();
      double rate = peak != 0 ? peak : (outage ? 1 : 20) * load.rate();
      load.peak = new LoadOptions.Peak(load.duration.dividedBy(4), hold, rate, outage);
      load.duration = load.duration.plus(hold);
      load.retryFor = load.retryFor.plus(load.duration);
      check.overloaded |= !outage;
    } else if (peak != 0) {
      throw new IllegalArgumentException("--peak is for the scenarios flood and backlog");
    }
    if (scenario == Scenario.INPUTS) {
      return timeInputs();
    } else if (release != null) {
      throw new IllegalArgumentException("--release is for the scenario inputs");
    }
    if (scenario == Scenario.RATE) {
      return climb();
    }
    BenchReport report = run();
    print(report, report.text());
    return report.passed() ? 0 : ExitCode.FAILED;
  }

  private int timeInputs() throws IOException {
    load.validate();
    if (release != null && !Files.exists(release.resolve("lib/controller.jar"))) {
      throw new IllegalArgumentException(
          release + " holds no release: it has no lib/controller.jar");
    }
    ClusterSpec spec = shape.over(ShapeOptions.defaults(load.switches(), 0, false));
    try (var scratch = new Scratch(dir.path(), Scratch.MEMORY)) {
      output.err().println(scratch.describe());
      InputsAlone.Figures figures =
          new InputsAlone(spec, load, LoneInput.class, release, output.err()::println).run(scratch);
      if (keep || !figures.passed()) {
        output.err().println(scratch.keep());
      }
      print(figures, figures.text());
      return figures.passed() ? 0 : ExitCode.FAILED;
    }
  }

  private void sizeGiant() {
    if (!Objects.requireNonNull(command)
        .commandLine()
        .getParseResult()
        .hasMatchedOption("--scale")) {
      load.scale = 0.25;
    }
    if (giant.ports == 0) {
      giant.ports = 100 * Objects.requireNonNullElse(shape.switches, load.switches());
    }
    shape.jvm.addFirst("chassis:-Xmx2g"); // A later option wins.
  }

  private int climb() throws IOException {
    if (rates.isEmpty()) {
      List.of(2, 5, 10, 15, 20, 25, 30).forEach(k -> rates.add(k * 1000 * load.scale));
    }
    var reports = new ArrayList<BenchReport>();
    var text = new StringBuilder();
    double highest = 0;
    for (double rate : rates) {
      load.rate = rate;
      BenchReport report = run();
      reports.add(report);
      output.err().println(report.summary());
      text.append(report.check().passed() ? report.summary() + "\n" : report.text());
      if (!report.check().passed() || !report.sustained(SUSTAINED_P99_MS)) {
        break;
      }
      highest = rate;
    }
    text.append(
        "highest rate with p99 under 100 ms and the checker passing: %.0f changes/s%n"
            .formatted(highest));
    print(Map.of("highest_rate", highest, "runs", reports), text.toString());
    return reports.getLast().check().passed() ? 0 : ExitCode.FAILED;
  }

  private BenchReport run() throws IOException {
    load.validate();
    if (followers < 0) {
      throw new IllegalArgumentException("--followers must not be negative");
    }
    ClusterSpec spec =
        shape.over(
            ShapeOptions.defaults(load.switches(), 0, scenario.partitions() || fault.onLink()));
    if (giant.ports != 0) {
      giant.validate(spec.switches() + spec.ovs());
    }
    var disturbance = new Disturbance(scenario, targets, fault, held(), load.seed, severity.get());
    Path logs = shape.switchLogs == null ? Scratch.MEMORY : shape.switchLogs.toAbsolutePath();
    try (var scratch = new Scratch(dir.path(), logs)) {
      output.err().println(scratch.describe());
      return new Bench(spec, load, giant, followers, disturbance, check, output.err()::println)
          .run(scratch, keep);
    }
  }

  private Duration held() {
    Duration fifth = load.duration.dividedBy(5);
    Duration brief = fifth.compareTo(LONGEST_DEFAULT_HOLD) < 0 ? fifth : LONGEST_DEFAULT_HOLD;
    return Objects.requireNonNullElse(hold, scenario.lasts() ? load.duration : brief);
  }

  private void print(Object report, String text) {
    output.print(report, out -> out.print(text));
    if (json != null) {
      Json.MAPPER.writeValue(json, report);
    }
  }
}
