package dev.tern.bench;

import dev.tern.check.CheckReport;
import dev.tern.check.Phase;
import dev.tern.load.GiantStep.Played;
import dev.tern.load.Latency;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How the giant's steps went. The checker has the other tenants' times during each. */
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
      Latency others = check.during(each.step().toString());
      text.append(
          String.format(
              Locale.ROOT,
              others.count() == 0
                  ? "giant %s%n"
                  : "giant %s; others: %d, p99 %.1f ms, worst %.1f ms%n",
              each.text(),
              others.count(),
              others.p99Ms(),
              others.worstMs()));
    }
    return text.toString();
  }
}
