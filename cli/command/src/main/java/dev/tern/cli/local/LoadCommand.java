package dev.tern.cli.local;

import dev.tern.bench.Bench;
import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.daemon.ExitCode;
import dev.tern.load.GiantOptions;
import dev.tern.load.GiantStep;
import dev.tern.load.GiantTenant;
import dev.tern.load.HeavyWork;
import dev.tern.load.HonestTimes;
import dev.tern.load.Load;
import dev.tern.load.LoadOptions;
import dev.tern.load.LoadSummary;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern load}. */
@Command(
    name = "load",
    sortOptions = false,
    description = {
      "Send a seeded, open-loop load, and record it for 'tern check'.",
      "It makes tenants named load-*, replacing those of an earlier load."
    })
public final class LoadCommand implements Callable<Integer> {
  @Mixin LoadOptions options = new LoadOptions();
  @Mixin GiantOptions giant = new GiantOptions();

  @Option(
      names = "--heavy",
      description =
          "Also do the heavy work of 'tern bench --scenario heavy', and time it. It works once on a cluster, of any release.")
  boolean heavy;

  @Option(
      names = "--outages",
      description =
          "Expect all controllers to be down at times: keep every change, and dial slowly.")
  boolean outages;

  @Option(
      names = "--until",
      paramLabel = "FILE",
      description = "End before the duration is over, once this file exists.")
  @Nullable Path until;

  @Mixin RecordOption record = new RecordOption();
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (outages) {
      options.peak = new LoadOptions.Peak(Duration.ZERO, Duration.ZERO, 0, true);
    }
    if (giant.ports != 0) {
      giant.validate(Integer.MAX_VALUE); // Before the last record is overwritten.
    }
    try (var load =
            new Load(client.access(), options, record.path(client.dir), output.err()::println);
        var work = heavy ? new HeavyWork(client.access(), options, load.switches()) : null;
        var tenant = giantTenant(load)) {
      if (tenant != null) {
        tenant.populate();
      }
      load.populate();
      var stepped =
          CompletableFuture.supplyAsync(
              () -> tenant == null ? List.<GiantStep.Played>of() : tenant.play(null),
              Thread.ofPlatform().daemon()::start);
      var _ =
          stepped.exceptionally(
              _ -> {
                load.finishEarly();
                return List.of();
              });
      var measuring = new CompletableFuture<Boolean>();
      var worked =
          measuring.thenApplyAsync(
              _ -> {
                output.err().println("measuring");
                return work == null ? null : work.play(output.err()::println);
              },
              Thread.ofPlatform().daemon()::start);
      if (until != null) {
        finishOnceThere(until, load);
      }
      LoadSummary summary = load.run(() -> measuring.complete(true));
      measuring.complete(true);
      print(summary, Bench.await(worked), Bench.await(stepped));
      return load.settle(Duration.ofSeconds(60)) ? 0 : ExitCode.NOT_INSTALLED;
    }
  }

  /** Of several generators, the first plays the giant. */
  private @Nullable GiantTenant giantTenant(Load load) throws IOException {
    return giant.ports == 0 || options.part != 0
        ? null
        : new GiantTenant(
            client.access(),
            giant,
            options,
            load.switches(),
            record.path(client.dir),
            output.err()::println);
  }

  private void print(
      LoadSummary summary, @Nullable HonestTimes times, List<GiantStep.Played> steps) {
    var parts = new LinkedHashMap<String, Object>(Map.of("load", summary));
    var text = new StringBuilder(summary.text());
    if (times != null) {
      parts.put("honest", times);
      text.append("\n" + times.text() + "\n" + times.summary().replaceFirst("; $", "\n"));
    }
    if (!steps.isEmpty()) {
      parts.put("giant", steps);
      steps.forEach(step -> text.append("giant " + step.text() + "\n"));
    }
    output.print(parts.size() == 1 ? summary : parts, out -> out.print(text));
  }

  private static void finishOnceThere(Path file, Load load) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (!Files.exists(file)) {
                Pause.sleep(Duration.ofMillis(100));
              }
              load.finishEarly();
            });
  }
}
