package dev.tern.check;

import dev.tern.universal.TestRules;
import java.time.Duration;
import java.util.ArrayList;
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
      names = "--turned-back",
      paramLabel = "FROM:TO",
      converter = Period.Converter.class,
      description =
          "Between these Unix times, in seconds, that release took its switches back. Each must"
              + " be taken over again.")
  public List<Period> turnsBack = new ArrayList<>();

  @Option(
      names = "--outage",
      paramLabel = "FROM:TO",
      converter = Period.Converter.class,
      description =
          "All controllers were down between these Unix times, in seconds: the time of a change"
              + " that was unfinished then runs from the second.")
  public List<Period> outages = new ArrayList<>();

  @Option(
      names = "--overload",
      paramLabel = "FROM:TO",
      converter = Period.Converter.class,
      description = "As --overloaded, but only between these Unix times.")
  public List<Period> overloads = new ArrayList<>();

  @Option(
      names = "--away",
      paramLabel = "SWITCH,...=FROM:TO",
      converter = Absence.Converter.class,
      description =
          "These switches were away between these Unix times: on them, a change's time runs from"
              + " the second.")
  public List<Absence> absences = new ArrayList<>();

  /** A table may have these rules too, and must in the end. */
  public TestRules testRules = TestRules.NONE;

  public List<Phase> phases = List.of();

  /** They give a controller the {@link #testRules}. */
  public List<String> jvmOptionsForTestRules() {
    return testRules.jvmOptions();
  }

  boolean overloadedAt(long timeUs) {
    return overloaded || overloads.stream().anyMatch(each -> each.overlaps(timeUs, timeUs));
  }

  long maxDelayUs() {
    return maxDelay.toMillis() * 1000;
  }
}
