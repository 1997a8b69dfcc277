package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.check.Check;
import dev.tern.check.CheckOptions;
import dev.tern.check.CheckReport;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.load.Load;
import dev.tern.load.LoadOptions;
import dev.tern.load.LoadSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A cluster under {@code tern load} while a test does its faults, and the checker's verdict
 * afterwards. {@code -Dtern.faults.scale} sets the size, and also turns on the slow tests.
 */
final class LoadedCluster implements AutoCloseable {
  static final String SCALE = "tern.faults.scale";

  /** For what has no promised time. It only keeps a broken system from hanging the test. */
  static final Duration EVENTUALLY = Duration.ofSeconds(60);

  private static final int GROUPS_OF_PROGRESS = 50;

  final LoadOptions load = new LoadOptions();
  final CheckOptions check = new CheckOptions();
  final TestCluster cluster;
  LoadSummary summary;

  /** {@code options} are those of {@code tern up}. */
  LoadedCluster(Path dir, String... options) {
    load.scale = Double.parseDouble(System.getProperty(SCALE, "0.01"));
    load.rate = Math.max(100, 2000 * load.scale);
    load.warmUp = Duration.ZERO;
    load.duration = Duration.ofHours(1);
    load.retryFor = EVENTUALLY;
    load.sample = 0.1;
    cluster = TestCluster.start(dir, load.switches(), options);
  }

  /**
   * Runs the faults under load, and requires that every promise was kept and every change saved.
   */
  CheckReport survive(Runnable faults) throws IOException {
    CheckReport report = judge(faults);
    assertThat(report.clients().notSaved()).as(summary.text()).isZero();
    return report;
  }

  /** The same, but changes may have been refused. */
  CheckReport judge(Runnable faults) throws IOException {
    Path record = cluster.local().dir().resolve("record");
    Consumer<String> progress = System.out::println;
    try (var generator = new Load(cluster.local().access(), load, record, progress)) {
      generator.populate();
      var running =
          CompletableFuture.supplyAsync(
              () -> generator.run(() -> {}), Thread.ofPlatform().daemon()::start);
      try {
        awaitProgress();
        faults.run();
        awaitProgress();
      } finally {
        generator.finishEarly();
      }
      summary = running.join();
      assertThat(generator.settle(EVENTUALLY)).as("all is installed: %s", status()).isTrue();
    }
    CheckReport report = Check.run(record, cluster.local().switchLogs(), check, _ -> {});
    System.out.println(summary.text() + report.text());
    assertThat(report.passed()).as(report.text()).isTrue();
    assertThat(report.install().count()).isPositive();
    for (Node node : cluster.local().controllers()) {
      assertThat(metric(List.of(node), "tern_stream_mismatches_total")).as(node.name()).isZero();
    }
    return report;
  }

  /** Waits until some groups that are not yet committed are installed everywhere. */
  void awaitProgress() {
    cluster.client().get("/v1/switches?limit=1");
    long goal = status("committed") + GROUPS_OF_PROGRESS;
    assertThat(Waiting.until(EVENTUALLY, () -> status("installed") >= goal))
        .as(() -> "group " + goal + " is installed: " + status())
        .isTrue();
  }

  long status(String field) {
    return cluster.client().get("/v1/status").path(field).asLong();
  }

  private String status() {
    return cluster.client().get("/v1/status").toString();
  }

  /** Ends the nodes' faults and waits until they have rejoined. */
  void mend(List<Node> nodes) {
    cluster.chaos().mend(nodes);
    cluster.local().awaitReady(nodes);
  }

  /** The sum of a metric, over its labels and the nodes. */
  long metric(List<Node> nodes, String name) {
    return cluster.metric(nodes, name);
  }

  /** The length of each switch's log, which grows with every bundle. */
  Map<String, Long> logSizes() {
    return cluster.local().switchLogs().entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, log -> log.getValue().toFile().length()));
  }

  @Override
  public void close() {
    cluster.close();
  }
}
