package dev.tern.check;

import dev.tern.load.Latency;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The checker's verdict and figures. Times and sizes cover the measured changes; the verdict covers
 * everything. Reports of different machines' switches and generators can be merged.
 *
 * @param groups how many groups were replayed
 * @param registeredSwitches how many switches the cluster has had, checked or not
 * @param install from the scheduled send until the last affected switch logged the change. Without
 *     every switch's log, until the answer, for the changes that waited
 * @param acknowledge from the scheduled send to the 200, for changes that did not wait
 * @param confirm from the last switch's log to the answer "installed", for changes that waited
 * @param otherTenants install time without the tenants that surged
 * @param perSecond install time, by the second of the scheduled send
 * @param histograms what {@link Timings} needs to merge reports
 */
public record CheckReport(
    int format,
    boolean passed,
    Map<Promise, Violations> violations,
    long groups,
    int registeredSwitches,
    Totals switches,
    Clients clients,
    Map<String, Size> sizeByKind,
    Latency install,
    Latency acknowledge,
    Latency confirm,
    Latency otherTenants,
    Map<String, Latency> installByKind,
    List<Latency> perSecond,
    Map<String, String> histograms) {
  static final int FORMAT = 1;

  /** What the switches' logs held. */
  public record Totals(
      int checked, long bundles, long rulesWritten, long rulesInstalled, long restarts) {
    static final Totals NONE = new Totals(0, 0, 0, 0, 0);

    Totals plus(Totals other) {
      return new Totals(
          checked + other.checked,
          bundles + other.bundles,
          rulesWritten + other.rulesWritten,
          rulesInstalled + other.rulesInstalled,
          restarts + other.restarts);
    }
  }

  /**
   * What the client record held.
   *
   * @param notSaved changes that were refused or given up; they have no install time
   * @param installedAnswers changes for which an answer said "installed"
   */
  public record Clients(long changes, long notSaved, long installedAnswers, long reads) {
    Clients plus(Clients other) {
      return new Clients(
          changes + other.changes,
          notSaved + other.notSaved,
          installedAnswers + other.installedAnswers,
          reads + other.reads);
    }
  }

  /**
   * How far some changes reached: switches touched and rules rewritten, in all and at the least.
   * Changes to one tenant in one group each count the effect of them all.
   */
  public record Size(long changes, long switches, long rules, long leastSwitches, long leastRules) {
    /** With other changes, on the same switches. */
    Size plus(Size other) {
      return new Size(
          changes + other.changes,
          switches + other.switches,
          rules + other.rules,
          Math.min(leastSwitches, other.leastSwitches),
          Math.min(leastRules, other.leastRules));
    }

    /** With the same changes, on other switches. The least values become lower bounds. */
    Size widen(Size other) {
      return new Size(
          Math.max(changes, other.changes),
          switches + other.switches,
          rules + other.rules,
          leastSwitches + other.leastSwitches,
          leastRules + other.leastRules);
    }
  }

  static CheckReport of(
      Map<Promise, Violations> violations,
      long groups,
      int registeredSwitches,
      Totals switches,
      Clients clients,
      Map<String, Size> sizeByKind,
      Timings timings) {
    return new CheckReport(
        FORMAT,
        violations.isEmpty(),
        violations,
        groups,
        registeredSwitches,
        switches,
        clients,
        sizeByKind,
        timings.latency(Timings.INSTALL),
        timings.latency(Timings.ACKNOWLEDGE),
        timings.latency(Timings.CONFIRM),
        timings.latency(Timings.OTHER_TENANTS),
        timings.byKind(),
        timings.perSecond(),
        timings.encode());
  }

  /** Install time without the time that a change spent unsent. */
  public Latency fromFirstSending() {
    return named(Timings.FIRST);
  }

  /** Install time without the time that a change spent unsent, or being refused. */
  public Latency fromAcceptedSending() {
    return named(Timings.ACCEPTED);
  }

  /** From the end of an {@link Absence} until its switches had the changes that they had missed. */
  public Latency afterReturn() {
    return named(Timings.AFTER_RETURN);
  }

  /** From the end of an {@link Outage} until the changes that were due by then were installed. */
  public Latency afterOutage() {
    return named(Timings.AFTER_OUTAGE);
  }

  /** The same for the first that fell due within it, and that wrote to a switch. */
  public double firstAfterOutageMs() {
    return timings().leastMs(Timings.LOGGED_AFTER_OUTAGE);
  }

  /** Joins the reports of one run, which must cover different switches and generators. */
  public static CheckReport merge(List<CheckReport> reports) {
    var violations = new TreeMap<Promise, Violations>();
    var sizes = new TreeMap<String, Size>();
    var timings = new Timings();
    for (CheckReport report : reports) {
      if (report.format != FORMAT) {
        throw new IllegalArgumentException("a report is not from this version of tern check");
      }
      report.violations.forEach(
          (promise, found) -> violations.merge(promise, found, Violations::plus));
      report.sizeByKind.forEach((kind, size) -> sizes.merge(kind, size, Size::widen));
      timings.add(report.histograms, report.perSecond);
    }
    return of(
        violations,
        reports.stream().mapToLong(CheckReport::groups).max().orElseThrow(),
        reports.stream().mapToInt(CheckReport::registeredSwitches).max().orElseThrow(),
        reports.stream().map(CheckReport::switches).reduce(Totals::plus).orElseThrow(),
        reports.stream().map(CheckReport::clients).reduce(Clients::plus).orElseThrow(),
        sizes,
        timings);
  }

  /** Install time by nearness to the bullies. Their own changes are in no other figure. */
  public Latency install(Neighbours near) {
    return named(near.label());
  }

  /** Install time of the changes that fell due in the {@link Phase} of this name. */
  public Latency during(String phase) {
    return named(Phase.OTHERS + phase);
  }

  /** The same for the giant's changes, which are in no other figure. */
  public Latency giantDuring(String phase) {
    return named(Phase.GIANT + phase);
  }

  private Latency named(String histogram) {
    return timings().latency(histogram);
  }

  private Timings timings() {
    var timings = new Timings();
    timings.add(histograms, List.of());
    return timings;
  }

  /** The mean number of switches that a measured change touched. */
  public double meanFanOut() {
    return sizeByKind.values().stream()
        .reduce(Size::plus)
        .map(all -> (double) all.switches() / all.changes())
        .orElse(0.0);
  }

  public String text() {
    return ReportText.of(this);
  }
}
