package dev.tern.cli.local;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.client.TernClient;
import dev.tern.daemon.Hosts;
import dev.tern.launcher.Cleanup;
import dev.tern.launcher.Node;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Sites;
import dev.tern.launcher.SwitchRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern switches}. */
@Command(
    name = "switches",
    sortOptions = false,
    description = {
      "Run this machine's simulated switches, each as its own process, until stopped.",
      "They are named hv-FIRST onwards, speak plain TCP, and forward no packets."
    })
public final class SwitchesCommand implements Callable<Integer> {
  @Option(names = "--count", required = true, paramLabel = "N", description = "How many.")
  int count;

  @Option(names = "--first", description = "The first one's number (default: 0).")
  int first;

  @Option(
      names = "--host",
      description = "This machine's name or address, as controllers dial it (default: 127.0.0.1).")
  String host = "127.0.0.1";

  @Option(names = "--base-port", paramLabel = "P", description = "The first port (default: 9000).")
  int basePort = 9000;

  @Option(
      names = "--logs",
      paramLabel = "FOLDER",
      description = "For NAME.jsonl (default: D/switches).")
  @Nullable Path logs;

  @Option(names = "--shared-rules", description = ShapeOptions.SHARED_RULES)
  boolean sharedRules;

  @Option(names = "--zone", paramLabel = "NAME", description = "Their zone, for --register.")
  @Nullable String zone;

  @Option(names = "--plaintext", description = "Allow a host off loopback, with no TLS.")
  boolean plaintext;

  @Option(names = "--register", description = "Save them as resources, through the API.")
  boolean register;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    if (!plaintext && !Hosts.isLoopback(host)) {
      throw new IllegalArgumentException(
          "anyone who reaches "
              + host
              + " could program these switches; give --plaintext to allow it");
    }
    Path folder = logs == null ? client.dir.path().resolve("switches") : logs.toAbsolutePath();
    var range =
        new SwitchRange(
            first, count, Sites.one(Hosts.address(host), zone), basePort, folder, sharedRules);
    var nodes = new ArrayList<Node>();
    try (var stop = new Cleanup(() -> Processes.stop(nodes))) {
      stop.holdOff(() -> nodes.addAll(range.start()));
      if (register) {
        try (TernClient api = client.connect()) {
          range.register(api);
        }
      }
      output.print(
          nodes,
          out ->
              out.printf(
                  "Running hv-%d to hv-%d; logs are in %s.%n", first, first + count - 1, folder));
      new CountDownLatch(1).await();
    }
    return 0;
  }
}
