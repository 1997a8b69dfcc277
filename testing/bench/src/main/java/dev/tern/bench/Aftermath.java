package dev.tern.bench;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.tern.check.CheckReport;
import dev.tern.client.TernClient;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.NodeCalls;
import dev.tern.launcher.Role;
import dev.tern.launcher.UsageMeter;
import dev.tern.load.Latency;
import dev.tern.node.Pause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How the cluster fared while nodes stayed away for long enough to be replaced.
 *
 * @param wholeAfterSeconds from the fault until each shard had two loaded replicas again, if it had
 * @param memoryMb the controllers' peak in each quarter of the absence
 */
public record Aftermath(
    long fromSecond, long seconds, @Nullable Double wholeAfterSeconds, List<Long> memoryMb) {
  private static final int QUARTERS = 4;
  private static final Duration LOOK = Duration.ofMillis(250);

  /** Returns when the fault, which begins after so long, is to end. */
  static Aftermath watch(LocalCluster cluster, Duration after, Duration hold) {
    Pause.sleep(after);
    long began = System.nanoTime();
    Double wholeAfter = null;
    boolean broken = false;
    var memory = new ArrayList<Long>();
    try (var client = new TernClient(cluster.access())) {
      for (int quarter = 1; quarter <= QUARTERS; quarter++) {
        var meter = new UsageMeter(cluster);
        while (System.nanoTime() - began < hold.toNanos() / QUARTERS * quarter) {
          if (wholeAfter == null && !whole(client.get(NodeCalls.PATH))) {
            broken = true;
          } else if (wholeAfter == null && broken) {
            wholeAfter = (System.nanoTime() - began) / 1e9;
          }
          Pause.sleep(LOOK);
        }
        Map<Role, UsageMeter.Usage> usage = meter.stop();
        memory.add(BenchReport.controllerMb(usage));
      }
    }
    return new Aftermath(after.toSeconds(), hold.toSeconds(), wholeAfter, memory);
  }

  private static boolean whole(JsonNode nodes) {
    Map<String, Long> heard =
        replicas(nodes.path("items").valueStream().filter(it -> it.path("heard").asBoolean()));
    return nodes.path("settled").asBoolean()
        && replicas(nodes.path("items").valueStream()).keySet().stream()
            .allMatch(shard -> heard.getOrDefault(shard, 0L) == 2);
  }

  private static Map<String, Long> replicas(Stream<JsonNode> nodes) {
    return nodes
        .flatMap(it -> it.path("shards").valueStream().map(shard -> it.path("role") + " " + shard))
        .collect(groupingBy(shard -> shard, counting()));
  }

  String summary(CheckReport check) {
    return String.format(
        Locale.ROOT,
        "%s; by quarter of the absence, memory %s MB and install p50 %s ms; ",
        wholeAfterSeconds == null
            ? "some shard kept one replica"
            : String.format(Locale.ROOT, "two replicas again after %.1f s", wholeAfterSeconds),
        memoryMb.stream().map(String::valueOf).collect(joining(", ")),
        IntStream.range(0, QUARTERS)
            .mapToObj(quarter -> String.format(Locale.ROOT, "%.1f", usualMs(check, quarter)))
            .collect(joining(", ")));
  }

  /** The median of the seconds' medians. */
  private double usualMs(CheckReport check, int quarter) {
    return check.perSecond().stream()
        .skip(fromSecond + seconds * quarter / QUARTERS)
        .limit(seconds / QUARTERS)
        .mapToDouble(Latency::p50Ms)
        .sorted()
        .skip(seconds / QUARTERS / 2)
        .findFirst()
        .orElse(Double.NaN);
  }
}
