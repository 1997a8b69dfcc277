package dev.tern.check;

import java.time.Duration;
import picocli.CommandLine.Option;

/** How to judge a run. Commands take these options as a mixin; code sets the fields. */
public final class CheckOptions {
  @Option(
      names = "--max-delay",
      paramLabel = "TIME",
      description = "The longest that a saved change may take to install (default: 10s).")
  public Duration maxDelay = Duration.ofSeconds(10);
}
