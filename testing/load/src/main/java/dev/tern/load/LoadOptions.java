package dev.tern.load;

import java.time.Duration;
import picocli.CommandLine.Option;

/** What load to make. Commands take these options as a mixin; code sets the fields. */
public final class LoadOptions {
  @Option(
      names = "--shape",
      paramLabel = "NAME",
      description =
          "site: 4,000 switches, 60,000 ports and 2,000 changes a second (default); or region:"
              + " 15,000, 500,000 and 5,000.")
  public Shape shape = Shape.SITE;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "Multiplies the shape's size and rate (default: 1).")
  public double scale = 1;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Changes a second, of all generators together (default: by shape and scale).")
  public double rate;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to measure (default: 60s).")
  public Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Load before that, checked but not measured (default: 10s).")
  public Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The same seed gives the same changes (default: 1).")
  public long seed = 1;

  @Option(names = "--wait", description = "Send every change with wait=installed.")
  public boolean waitForAll;

  @Option(
      names = "--wait-reachable",
      description = "Send every change with wait=reachable, and judge no time of a switch away.")
  public boolean waitForReachable;

  @Option(
      names = "--sample",
      paramLabel = "SHARE",
      description = "The share of changes that wait, and the share read back (default: 0.01).")
  public double sample = 0.01;

  @Option(names = "--wide-tenant", description = "Add one very wide tenant, under churn.")
  public boolean wideTenant;

  @Option(
      names = "--wide-ports",
      paramLabel = "N",
      description = "That tenant's ports (default: 5000).")
  public int widePorts = 5000;

  @Option(
      names = "--wide-switches",
      paramLabel = "N",
      description = "That tenant's switches (default: 1000).")
  public int wideSwitches = 1000;

  @Option(
      names = "--surges",
      description = "The widest tenant adds 500 ports every 4 seconds and drops them 2 later.")
  public boolean surges;

  @Option(
      names = "--guests",
      description =
          "Tenants also have a way out, a floating IP and a shared address, and migrate live.")
  public boolean guests;

  @Option(
      names = "--dual-stack",
      description = "Every subnet also has IPv6, and every security rule a twin for that.")
  public boolean dualStack;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "How many generators share the tenants (default: 1).")
  public int parts = 1;

  @Option(
      names = "--part",
      paramLabel = "N",
      description = "Which of them this is, from 0 (default: 0).")
  public int part;

  @Option(
      names = "--retry-for",
      paramLabel = "TIME",
      description = "How long to retry a change; 0 never retries a refusal (default: 30s).")
  public Duration retryFor = Duration.ofSeconds(30);

  /** Whether a 429 ends a change. A node that fails or falls silent is still left for another. */
  public boolean takesRefusals;

  /**
   * A part of the measured time with another rate.
   *
   * @param outage whether the controllers are down meanwhile. Clients then keep every change, and a
   *     higher rate stands for a longer outage, subnet moves included. Otherwise no further change
   *     comes while those of a second are unanswered
   */
  public record Peak(Duration after, Duration lasts, double rate, boolean outage) {}

  public Peak peak = new Peak(Duration.ZERO, Duration.ZERO, 0, false);

  /** The rate that the generator must be able to send. After an outage all clients come at once. */
  double highestRate() {
    return Math.max(rate(), peak.outage ? 12 * rate() : peak.rate);
  }

  /** How many switches this scale is meant for. The load uses all that the cluster has. */
  public int switches() {
    return (int) Math.max(2, Math.round(shape.switches * scale));
  }

  public double rate() {
    return rate != 0 ? rate : Math.max(20, shape.changesPerSecond * scale);
  }

  double warmUpSeconds() {
    return warmUp.toMillis() / 1e3;
  }

  double measuredSeconds() {
    return duration.toMillis() / 1e3;
  }

  /** Throws {@link IllegalArgumentException} naming the first option that is out of range. */
  public void validate() {
    require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
    require(rate() > 0 && rate() <= 1e6, "--rate must be above 0 and at most 1000000");
    require(
        peak.rate == 0 || (peak.rate >= rate() && peak.rate <= 1e6),
        "--peak must be from --rate to 1000000");
    require(duration.isPositive(), "--duration must be above 0");
    require(sample >= 0 && sample <= 1, "--sample must be from 0 to 1");
    require(part >= 0 && part < parts, "--part must be from 0 to one less than --parts");
    require(
        wideSwitches > 0 && widePorts > wideSwitches,
        "--wide-ports must be above --wide-switches, and that above 0");
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
