package dev.tern.bench;

import dev.tern.client.TernClient;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.Fault;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Role;
import dev.tern.launcher.Startup;
import dev.tern.launcher.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * How a loaded, idle cluster came back after a whole tier restarted. Time runs from the start of
 * the first process.
 *
 * @param rulesWritten rules that switches added or deleted meanwhile
 */
public record TierRecovery(String until, double seconds, long rulesWritten) {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  /** Restarts every controller, until every switch has confirmed a change made afterwards. */
  static TierRecovery ofControllers(LocalCluster cluster, Chaos chaos, Consumer<String> progress) {
    try (var client = new TernClient(cluster.access(), LIMIT)) {
      Startup.awaitInstalled(cluster, client, progress);
      List<LogTail> logs = LogTail.of(cluster);
      chaos.inflict(Fault.KILL, cluster.controllers());
      long start = System.nanoTime();
      chaos.mend(cluster.controllers());
      // A tenant with no ports has no rules, so any rule in the logs is one that was rewritten.
      client.change(List.of(Map.of("op", "put", "kind", "tenant", "name", "after-restart")));
      Startup.awaitInstalled(cluster, client, progress);
      double seconds = secondsSince(start);
      chaos.awaitReady(cluster.controllers());
      return new TierRecovery("when idle, every table was read", seconds, rulesIn(logs));
    }
  }

  /** Restarts every switch, until each has logged its first fill. */
  static TierRecovery ofSwitches(LocalCluster cluster, Chaos chaos, Consumer<String> progress) {
    try (var client = new TernClient(cluster.access(), LIMIT)) {
      Startup.awaitInstalled(cluster, client, progress);
    }
    chaos.inflict(Fault.KILL, cluster.nodes(Role.SWITCH));
    List<LogTail> logs = LogTail.of(cluster);
    long start = System.nanoTime();
    chaos.mend(cluster.nodes(Role.SWITCH));
    for (LogTail log : logs) {
      if (!Waiting.until(LIMIT, log::hasBundle)) {
        throw new IllegalStateException(log.file() + " shows no refill");
      }
    }
    return new TierRecovery("every switch was filled", secondsSince(start), rulesIn(logs));
  }

  private static double secondsSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e7) / 100.0;
  }

  private static long rulesIn(List<LogTail> logs) {
    return logs.parallelStream().mapToLong(LogTail::rules).sum();
  }
}
