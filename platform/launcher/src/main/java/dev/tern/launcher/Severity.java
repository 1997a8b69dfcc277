package dev.tern.launcher;

import java.time.Duration;

/** How bad {@link Fault#DELAY} and {@link Fault#LOSE} are. */
public record Severity(Duration delay, double lossPercent) {
  public static final Severity USUAL = new Severity(Duration.ofMillis(25), 0.1);

  public Severity {
    if (!delay.isPositive() || delay.compareTo(Duration.ofSeconds(10)) > 0) {
      throw new IllegalArgumentException("--delay must be above 0 and at most 10s");
    }
    if (!(lossPercent >= 0.0001 && lossPercent <= 100)) {
      throw new IllegalArgumentException("--loss must be from 0.0001 to 100");
    }
  }
}
