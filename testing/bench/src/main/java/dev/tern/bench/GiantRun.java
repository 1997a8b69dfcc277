package dev.tern.bench;

import dev.tern.check.CheckReport;
import dev.tern.check.Phase;
import dev.tern.load.GiantStep.Played;
import dev.tern.load.Latency;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How the giant's steps went. The checker has the install times during each. */
public record GiantRun(@Nullable TierRecovery refill, List<Played> steps) {
  List<Phase> phases() {
    return steps.stream()
        .map(each -> new Phase(each.step().toString(), each.fromUs(), each.toUs()))
        .toList();
  }

  /** A line for each step. */
  String text(CheckReport check) {
    var text = new StringBuilder();
    if (refill != null) {
      text.append(
          String.format(
              Locale.ROOT,
              "giant refill: %d rules, %.2f s, %.1f million a second%n",
              refill.rulesWritten(),
              refill.seconds(),
              refill.rulesWritten() / refill.seconds() / 1e6));
    }
    for (Played each : steps) {
      String phase = each.step().toString();
      text.append("giant ")
          .append(each.text())
          .append(clause("by the logs", check.giantDuring(phase)))
          .append(clause("others", check.during(phase)))
          .append('\n');
    }
    return text.toString();
  }

  private static String clause(String label, Latency time) {
    return time.count() == 0
        ? ""
        : String.format(
            Locale.ROOT, "; %s p99 %.1f ms, worst %.1f ms", label, time.p99Ms(), time.worstMs());
  }
}
