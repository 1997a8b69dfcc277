package dev.tern.bench;

import dev.tern.check.CheckReport;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.Role;
import dev.tern.launcher.UsageMeter.Usage;
import dev.tern.load.ComputeAgents;
import dev.tern.load.HonestTimes;
import dev.tern.load.Latency;
import dev.tern.load.LoadSummary;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run, on simulated switches.
 *
 * @param rate the changes a second that were asked for
 * @param cores how many the machine has
 * @param reloads how often a running controller had to drop what it held, and load again
 * @param boundMs the longest that an accepted change may take, refusals included
 */
public record BenchReport(
    Scenario scenario,
    double scale,
    double rate,
    int cores,
    ClusterSpec cluster,
    List<Chaos.Event> events,
    LoadSummary load,
    Map<Role, Usage> usage,
    long reloads,
    @Nullable TierRecovery recovery,
    @Nullable Bullying bullying,
    @Nullable HonestTimes honest,
    @Nullable Rush rush,
    ComputeAgents.@Nullable Report followers,
    @Nullable Aftermath aftermath,
    @Nullable GiantRun giant,
    long boundMs,
    CheckReport check) {

  /** Whether no promise was broken, no change was late, and no controller died. */
  public boolean passed() {
    return check.passed()
        && !late()
        && (followers == null || followers.wrongCopies() == 0)
        && (bullying == null || bullying.died().isEmpty());
  }

  /** Unlike the checker, this does not forgive the time that a change spent being refused. */
  private boolean late() {
    return worstMs() > boundMs;
  }

  private double worstMs() {
    // An overload is meant to be refused, and its generator then holds changes back.
    Latency install =
        scenario == Scenario.OVERLOAD || scenario == Scenario.FLOOD
            ? check.fromAcceptedSending()
            : check.install();
    return Math.max(install.worstMs(), honest == null ? 0 : honest.worstMs());
  }

  /** Whether every change was saved, and the p99 of their install times is under a limit. */
  public boolean sustained(double p99LimitMs) {
    return load.saved() == load.changes() && check.install().p99Ms() < p99LimitMs;
  }

  public String text() {
    var text = new StringBuilder(load.text()).append('\n').append(check.text());
    if (bullying != null) {
      text.append('\n').append(bullying.text(check));
    }
    if (honest != null) {
      text.append('\n').append(honest.text());
    }
    if (late()) {
      text.append(
          format(
              "%nFAILED: a change took %,.0f ms, and the bound is %,d ms.%n", worstMs(), boundMs));
    }
    if (load.sendLag().worstMs() > 1000 || load.refusal().count() > 0) {
      text.append(
          format(
              "%nThe slowest change took %,.0f ms from its first sending, and %,.0f ms from the"
                  + " accepted one.%n",
              check.fromFirstSending().worstMs(), check.fromAcceptedSending().worstMs()));
    }
    text.append(format("%n%-10s %10s %10s %12s%n", "layer", "processes", "cores", "memory MB"));
    usage.forEach(
        (role, used) ->
            text.append(
                format(
                    "%-10s %,10d %10.2f %,12d%n",
                    role, used.processes(), used.cores(), used.memoryMb())));
    if (giant != null) {
      text.append('\n').append(giant.text(check));
    }
    return text.append('\n').append(summary()).append('\n').toString();
  }

  static long controllerMb(Map<Role, Usage> usage) {
    return Role.CONTROLLERS.stream()
        .filter(usage::containsKey)
        .map(usage::get)
        .mapToLong(Usage::memoryMb)
        .sum();
  }

  /** The run in one line. */
  public String summary() {
    Latency install = check.install();
    return format(
            "%s: %d simulated switches, %.0f changes/s, %d not saved; install p50 %.2f ms, p99 %.2f ms,"
                + " p99.9 %.2f ms, worst %.2f ms; controllers %d MB; ",
            scenario,
            cluster.switches(),
            load.perSecond(),
            load.changes() - load.saved(),
            install.p50Ms(),
            install.p99Ms(),
            install.p999Ms(),
            install.worstMs(),
            controllerMb(usage))
        + (scenario == Scenario.WIDE
            ? format("other tenants p99 %.2f ms; ", check.otherTenants().p99Ms())
            : "")
        + (bullying == null ? "" : bullying.summary(check, load))
        + (honest == null ? "" : honest.summary())
        + (followers == null ? "" : followers.summary())
        + (rush == null
            ? ""
            : rush.summary(check) + load.statuses().getOrDefault("429", 0L) + " 429s; ")
        + (scenario == Scenario.HEAVY
            ? load.statuses().getOrDefault("429", 0L) + " 429s to others; "
            : "")
        + (scenario == Scenario.OVERLOAD
            ? format(
                "%.0f saved a second; from the accepted sending p99 %.0f ms, worst %.0f ms; refusals p50 %.0f ms, p99 %.0f ms; ",
                load.perSecond() * load.saved() / load.changes(),
                check.fromAcceptedSending().p99Ms(),
                check.fromAcceptedSending().worstMs(),
                load.refusal().p50Ms(),
                load.refusal().p99Ms())
            : "")
        + (EnumSet.of(
                    Scenario.ZONE,
                    Scenario.PAIR,
                    Scenario.ONE_BY_ONE,
                    Scenario.NODES,
                    Scenario.GIANT)
                .contains(scenario)
            ? format("%d 429s, %d reloads; ", load.statuses().getOrDefault("429", 0L), reloads)
            : "")
        + (aftermath == null ? "" : aftermath.summary(check))
        + (check.afterReturn().count() == 0
            ? ""
            : format(
                "its switches current %.2f s after the return; ",
                check.afterReturn().worstMs() / 1e3))
        + (scenario == Scenario.STUTTER ? format("p90 %.2f ms; ", install.p90Ms()) : "")
        + (late() ? "BOUND BROKEN; " : "")
        + (recovery == null
            ? ""
            : format(
                "%s in %.2f s, %d rules written; ",
                recovery.until(), recovery.seconds(), recovery.rulesWritten()))
        + (check.passed() ? "checker passed" : "CHECKER FAILED");
  }

  @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not a dependency.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
