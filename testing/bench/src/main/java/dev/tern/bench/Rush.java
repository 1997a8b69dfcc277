package dev.tern.bench;

import dev.tern.check.CheckReport;
import dev.tern.load.Latency;
import dev.tern.load.Load;
import dev.tern.load.LoadOptions;
import dev.tern.node.Pause;
import java.util.List;
import java.util.Locale;

/**
 * The part of a run in which more changes are due than the cluster can take.
 *
 * @param fromSecond when it began, in the measured time
 * @param sentPerSecond the requests in that part, with their retries
 */
public record Rush(int fromSecond, int toSecond, double sentPerSecond, double savedPerSecond) {
  /** Call when the measured time begins. */
  static Rush watch(Load generator, LoadOptions.Peak peak) {
    Pause.sleep(peak.after());
    long sent = generator.sent();
    long saved = generator.saved();
    long start = System.nanoTime();
    Pause.sleep(peak.lasts());
    double seconds = (System.nanoTime() - start) / 1e9;
    return new Rush(
        (int) peak.after().toSeconds(),
        (int) peak.after().plus(peak.lasts()).toSeconds(),
        (generator.sent() - sent) / seconds,
        (generator.saved() - saved) / seconds);
  }

  String summary(CheckReport check) {
    Latency owed = check.afterOutage();
    String figures =
        owed.count() == 0
            ? String.format(
                Locale.ROOT, "%.0f sent and %.0f saved a second", sentPerSecond, savedPerSecond)
            : String.format(
                Locale.ROOT,
                "first installed %.2f s after the start, all %d after %.2f s",
                check.firstAfterOutageMs() / 1e3,
                owed.count(),
                owed.worstMs() / 1e3);
    int calm = secondsUntilCalm(check.perSecond());
    return figures + (calm < 0 ? ", never calm again; " : ", calm again after " + calm + " s; ");
  }

  /**
   * From its end until three seconds in a row have a p99 within twice the median one before it, or
   * -1 if none have.
   */
  int secondsUntilCalm(List<Latency> seconds) {
    double[] before =
        seconds.stream().limit(fromSecond).mapToDouble(Latency::p99Ms).sorted().toArray();
    for (int at = toSecond; before.length > 0 && at + 3 <= seconds.size(); at++) {
      if (seconds.subList(at, at + 3).stream()
          .allMatch(each -> each.count() > 0 && each.p99Ms() <= 2 * before[before.length / 2])) {
        return at - toSecond;
      }
    }
    return -1;
  }
}
