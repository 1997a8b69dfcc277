package dev.tern.load;

import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Option;

/** How large the {@link GiantTenant} is, and what it does. Commands take these as a mixin. */
public final class GiantOptions {
  @Option(
      names = "--giant-ports",
      paramLabel = "N",
      description =
          "Add a giant tenant of so many ports (in the scenario giant: 100 for each switch).")
  public int ports;

  @Option(
      names = "--giant-switches",
      paramLabel = "N",
      description = "The most switches for it, each with two ports or more (default: all).")
  public int switches = Integer.MAX_VALUE;

  @Option(
      names = "--giant-steps",
      paramLabel = "STEP",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description =
          "Any of refill, change, join, move, grow, kill and delete, which come in that order"
              + " (default: all). Only 'tern bench' plays refill and kill.")
  public Set<GiantStep> steps = EnumSet.allOf(GiantStep.class);

  @Option(
      names = "--giant-rate",
      paramLabel = "N",
      description = "Its changes a second, in the steps change and kill (default: 100).")
  public double rate = 100;

  @Option(
      names = "--giant-batch",
      paramLabel = "N",
      description = "Ports in each change of the step grow (default: 1).")
  public int batch = 1;

  int span(int clusterSwitches) {
    return Math.min(ports / 2, Math.min(switches, clusterSwitches));
  }

  /** Throws {@link IllegalArgumentException} naming the first option that is out of range. */
  public void validate(int clusterSwitches) {
    if (span(clusterSwitches) < 3 || ports > 1_000_000) {
      throw new IllegalArgumentException(
          "the giant needs 3 switches or more, and --giant-ports from 6 to 1000000");
    }
    if (!(rate > 0 && rate <= 10_000) || batch < 1) {
      throw new IllegalArgumentException(
          "--giant-rate must be above 0 and at most 10000, and --giant-batch above 0");
    }
  }
}
