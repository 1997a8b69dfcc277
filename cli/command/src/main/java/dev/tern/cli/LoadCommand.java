package dev.tern.cli;

import dev.tern.daemon.ExitCode;
import dev.tern.load.Load;
import dev.tern.load.LoadOptions;
import dev.tern.load.LoadSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tern load}. */
@Command(
    name = "load",
    sortOptions = false,
    description = {
      "Send a seeded, open-loop load, and record it for 'tern check'.",
      "It makes tenants named load-*, replacing those of an earlier load."
    })
final class LoadCommand implements Callable<Integer> {
  @Mixin LoadOptions options = new LoadOptions();
  @Mixin RecordOption record = new RecordOption();
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (var load =
        new Load(client.access(), options, record.path(client.dir), output.err()::println)) {
      load.populate();
      LoadSummary summary = load.run(() -> output.err().println("measuring"));
      output.print(summary, out -> out.print(summary.text()));
      return load.settle(Duration.ofSeconds(60)) ? 0 : ExitCode.NOT_INSTALLED;
    }
  }
}
