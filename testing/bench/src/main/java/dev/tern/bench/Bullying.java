package dev.tern.bench;

import dev.tern.check.CheckReport;
import dev.tern.check.Neighbours;
import dev.tern.launcher.LocalCluster;
import dev.tern.load.Latency;
import dev.tern.load.LoadSummary;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What bullies got, and what they did to the controllers. The checker has the times.
 *
 * @param answers for each kind of bully, how many answers had each status; 0 is no answer
 * @param reloads how often a controller fell out of its senders' history
 * @param died the controllers that ended unasked, as when a capped heap is full
 */
public record Bullying(Map<String, Map<Integer, Long>> answers, long reloads, List<String> died) {
  static long reloadsIn(LocalCluster cluster) {
    return cluster.controllers().stream()
        .flatMap(node -> cluster.page(node, "/metrics").stream())
        .flatMap(page -> page.text().lines())
        .filter(line -> line.startsWith("tern_stream_reloads_total"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  String text(CheckReport check) {
    var text = new StringBuilder(Latency.HEADING).append('\n');
    for (Neighbours each : Neighbours.values()) {
      text.append(check.install(each).row(each.label())).append('\n');
    }
    answers.forEach((bully, got) -> text.append("%-12s got %s%n".formatted(bully, got)));
    return text.toString();
  }

  String summary(CheckReport check, LoadSummary load) {
    return String.format(
        Locale.ROOT,
        "before bullies p99 %.2f ms; other switches p99 %.2f ms, worst %.2f ms; same switches worst"
            + " %.2f ms; any change worst %.2f ms; %d 429s to others, %d reloads, %d died; ",
        check.install(Neighbours.BEFORE).p99Ms(),
        check.install(Neighbours.APART).p99Ms(),
        check.install(Neighbours.APART).worstMs(),
        check.install(Neighbours.SHARING).worstMs(),
        Math.max(check.install().worstMs(), check.install(Neighbours.BULLIES).worstMs()),
        load.statuses().getOrDefault("429", 0L),
        reloads,
        died.size());
  }
}
