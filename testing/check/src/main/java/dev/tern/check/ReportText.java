package dev.tern.check;

import dev.tern.load.Latency;
import java.util.Formatter;
import java.util.Locale;

/** A report, for people. */
final class ReportText {
  private ReportText() {}

  static String of(CheckReport report) {
    var out = new Formatter(Locale.ROOT);
    times(report, out);
    sizes(report, out);
    var switches = report.switches();
    var clients = report.clients();
    out.format(
        "Checked %,d groups; %,d bundles on %,d of %,d switches (%,d restarts), which hold %,d rules;%n",
        report.groups(),
        switches.bundles(),
        switches.checked(),
        report.registeredSwitches(),
        switches.restarts(),
        switches.rulesInstalled());
    out.format(
        "%,d changes (%,d not saved, %,d answered as installed) and %,d reads.%n",
        clients.changes(), clients.notSaved(), clients.installedAnswers(), clients.reads());
    report
        .violations()
        .forEach(
            (promise, found) -> {
              out.format("BROKEN %s, %,d times:%n", promise.label(), found.count());
              found.examples().forEach(example -> out.format("  %s%n", example));
            });
    out.format("%s%n", report.passed() ? "PASSED: no promise was broken." : "FAILED");
    return out.toString();
  }

  private static void times(CheckReport report, Formatter out) {
    if (report.install().count() + report.acknowledge().count() == 0) {
      return;
    }
    out.format("%s%n%s%n", Latency.HEADING, report.install().row("install"));
    report.installByKind().forEach((kind, time) -> out.format("%s%n", time.row("  " + kind)));
    if (report.otherTenants().count() != report.install().count()) {
      out.format("%s%n", report.otherTenants().row("  other tenants"));
    }
    out.format("%s%n", report.acknowledge().row("acknowledge"));
    out.format("%s%n", report.confirm().row("confirm after install"));
    out.format("Install p90: %.2f ms.%n%n", report.install().p90Ms());
  }

  private static void sizes(CheckReport report, Formatter out) {
    if (report.sizeByKind().isEmpty() || report.switches().checked() == 0) {
      return;
    }
    out.format(
        "%-24s %9s %9s %9s %9s %9s%n",
        "per change", "count", "switches", "least", "rules", "least");
    report
        .sizeByKind()
        .forEach(
            (kind, size) ->
                out.format(
                    "  %-22s %,9d %,9.1f %,9d %,9.0f %,9d%n",
                    kind,
                    size.changes(),
                    (double) size.switches() / size.changes(),
                    size.leastSwitches(),
                    (double) size.rules() / size.changes(),
                    size.leastRules()));
    out.format("Mean fan-out: %.1f switches.%n%n", report.meanFanOut());
  }
}
