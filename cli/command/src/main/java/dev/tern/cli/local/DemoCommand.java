package dev.tern.cli.local;

import dev.tern.bench.Bench;
import dev.tern.bench.BenchReport;
import dev.tern.bench.Disturbance;
import dev.tern.bench.Scenario;
import dev.tern.bench.Scratch;
import dev.tern.check.CheckOptions;
import dev.tern.check.CheckReport;
import dev.tern.cli.common.OutputOptions;
import dev.tern.daemon.ExitCode;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Severity;
import dev.tern.load.GiantOptions;
import dev.tern.load.LoadOptions;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tern demo}. */
@Command(
    name = "demo",
    description = "Watch a small cluster move subnets while a controller dies in each layer.")
public final class DemoCommand implements Callable<Integer> {
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    var load = new LoadOptions();
    load.scale = 0.01;
    load.warmUp = Duration.ofSeconds(4);
    load.duration = Duration.ofSeconds(14);
    var spec =
        new ClusterSpec(
            load.switches(),
            0,
            3,
            2,
            2,
            0,
            0,
            false,
            false,
            null,
            false,
            true,
            Map.of(),
            Tuning.DEFAULTS);
    var kill =
        new Disturbance(
            Scenario.KILL, List.of(), Fault.KILL, Duration.ofSeconds(3), load.seed, Severity.USUAL);
    output.err().println(introduction(spec.switches()));
    long start = System.nanoTime();
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    try (var scratch = new Scratch(temporary, temporary)) {
      BenchReport report =
          new Bench(
                  spec,
                  load,
                  new GiantOptions(),
                  0,
                  kill,
                  new CheckOptions(),
                  news -> tell(start, news))
              .run(scratch, false);
      output.print(report, out -> conclude(report.check(), out));
      return report.check().passed() ? 0 : ExitCode.FAILED;
    }
  }

  private static String introduction(int switches) {
    return """
    Tern takes a change to a virtual network and installs it, whole, on every switch it affects.

      clients -> 3 input controllers -> 2 logical -> 2 chassis -> %d simulated switches

    Each of these is about to start as its own process. While tenants change their networks and
    a subnet moves every second, one controller in each layer is killed, and later started again.
    """
        .formatted(switches);
  }

  private void tell(long startNanos, String news) {
    output.err().printf("%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, news).flush();
  }

  private static void conclude(CheckReport check, PrintWriter out) {
    if (!check.passed()) {
      out.print(check.text());
      return;
    }
    out.printf(
        """

        Every promise held. The checker recompiled the rules from scratch and compared each of
        %,d bundles on %d switches: none held part of a change, went back, or missed one.

          %,d changes were made, and the switches ended with %,d rules.
          Half were installed everywhere within %.0f ms, and the slowest within %,.0f ms.

        Next: 'tern up' starts a cluster of your own, and 'tern --help' lists the rest.
        """,
        check.switches().bundles(),
        check.switches().checked(),
        check.clients().changes() - check.clients().notSaved(),
        check.switches().rulesInstalled(),
        Math.ceil(check.install().p50Ms()),
        Math.ceil(check.install().worstMs()));
  }
}
