package dev.tern.cli.local;

import dev.tern.launcher.Severity;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How bad the faults {@code delay} and {@code lose} are. */
final class SeverityOptions {
  @Option(
      names = "--delay",
      paramLabel = "TIME",
      description = "For delay: what is added to each round trip (default: 25ms).")
  Duration delay = Severity.USUAL.delay();

  @Option(
      names = "--loss",
      paramLabel = "PERCENT",
      description = "For lose: the packets that are lost, each way (default: 0.1).")
  double lossPercent = Severity.USUAL.lossPercent();

  Severity get() {
    return new Severity(delay, lossPercent);
  }
}
