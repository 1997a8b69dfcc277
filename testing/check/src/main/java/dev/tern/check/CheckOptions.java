package dev.tern.check;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** How to judge a run. Commands take these options as a mixin; code sets the fields. */
public final class CheckOptions {
  @Option(
      names = "--max-delay",
      paramLabel = "TIME",
      description = "The longest that a saved change may take to install (default: 10s).")
  public Duration maxDelay = Duration.ofSeconds(10);

  @Option(
      names = "--overloaded",
      description = "The load was above the capacity: a 429 starts a change's time again.")
  public boolean overloaded;

  @Option(
      names = "--majority-lost",
      description =
          "The input layer had no majority for a while: a 503 starts a change's time again, unless"
              + " another change was saved in the second before it.")
  public boolean majorityLost;

  @Option(
      names = "--upgraded",
      description =
          "The run began on a release with other rules: compare a switch's rules only once this"
              + " release has taken it over. Order and delays are checked throughout.")
  public boolean upgraded;

  @Option(
      names = "--outage",
      paramLabel = "FROM:TO",
      converter = Outage.Converter.class,
      description =
          "All controllers were down between these Unix times, in seconds: the time of a change"
              + " that was unfinished then runs from the second.")
  public Outage outage = Outage.NONE;

  public Absence absence = Absence.NONE;
  public List<Phase> phases = List.of();

  long maxDelayUs() {
    return maxDelay.toMillis() * 1000;
  }
}
