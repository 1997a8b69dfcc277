package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a driver's switches rest between bundles. A bundle costs about the same whatever it
 * holds, so under heavy load fewer and fuller ones arrive sooner. See journal/chassis-turns.md.
 */
final class BundleRest {
  /** With a bundle for each, so many updates a second would fill the driver's core. */
  private static final double FULL_RATE = 20_000;

  private static final double NANOS_PER_FURTHER_UPDATE = 1000;
  private static final long MOST_NANOS = MILLISECONDS.toNanos(40);

  /** The rate is an average over about this long, so that one wide change brings no rest. */
  private static final double AVERAGING_NANOS = 1e9;

  private double rate;
  private int updates;
  private long tickedAt;
  private long nanos;

  void countUpdate() {
    updates++;
  }

  void tick(long now) {
    rate =
        rate * Math.exp(-Math.max(0, now - tickedAt) / AVERAGING_NANOS)
            + updates * 1e9 / AVERAGING_NANOS;
    updates = 0;
    tickedAt = now;
    nanos = Math.clamp((long) ((rate - FULL_RATE) * NANOS_PER_FURTHER_UPDATE), 0, MOST_NANOS);
  }

  long nanos() {
    return nanos;
  }
}
