package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.load.Exchange;
import dev.tern.load.RecordFolder;
import dev.tern.node.Json;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Far more load than the cluster can take. Heaps are capped, and a full heap ends a controller. It
 * needs some 16 free cores, or it times its own load generator.
 */
@OnRequest
@Tag("alone")
class OverloadTest {
  private static final Duration OVERLOAD = Duration.ofSeconds(12);
  private static final int LEAST_REFUSALS = 1000;

  /** A slowed layer installs in steps, so a shorter time would overrate it. */
  private static final Duration WINDOW = Duration.ofSeconds(4);

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"logical:all", "chassis:all"})
  void theExcessIsRefusedQuicklyAndWhatIsSavedIsInstalledInTime(String slowed) throws IOException {
    try (var run = new LoadedCluster(dir, "--jvm=-Xmx1g")) {
      run.load.rate = Integer.getInteger("tern.faults.rate", 20_000);
      run.load.retryFor = Duration.ZERO;
      run.load.sample = 0.001;
      run.check.overloaded = true;
      run.judge(() -> overload(run, slowed));
      var after =
          List.of(
              Map.of("op", "patch", "kind", "switch", "name", "hv-0", "tunnel_ip", "100.127.0.1"));
      assertThat(run.cluster.client().changeAndWait(after).path("installed").asBoolean()).isTrue();
      long[] refusalsUs = refusalTimes(dir);
      assertThat(refusalsUs).hasSizeGreaterThan(LEAST_REFUSALS);
      assertThat(refusalsUs[refusalsUs.length * 99 / 100]).isLessThan(1_000_000);
    }
  }

  /**
   * Halves the layer's time whenever it has installed half of the load. So this returns only after
   * a whole {@link #OVERLOAD} of twice the capacity or more, however quick the layer is.
   */
  private static void overload(LoadedCluster run, String slowed) {
    var installed = new Installed(run);
    try (var throttle = new Throttle(run.cluster.select(slowed))) {
      for (long since = System.nanoTime(); System.nanoTime() - since < OVERLOAD.toNanos(); ) {
        double share = installed.perSecondOver(WINDOW) / run.load.rate;
        System.out.printf("awake for %s: installed %.2f of the load%n", throttle.awake(), share);
        if (share >= 0.5) {
          throttle.halve();
          since = System.nanoTime();
        }
      }
    }
  }

  /** Counts installed changes. The status gives only groups, which may be of any size. */
  private static final class Installed {
    private final LoadedCluster run;
    private final NavigableMap<Long, Long> savedByGroup = new TreeMap<>();
    private long changes;

    Installed(LoadedCluster run) {
      this.run = run;
      savedByGroup.put(0L, run.saved.getAsLong());
      look();
    }

    double perSecondOver(Duration time) {
      long before = changes;
      long start = System.nanoTime();
      while (System.nanoTime() - start < time.toNanos()) {
        Pause.sleep(Duration.ofMillis(50));
        look();
      }
      return (changes - before) * 1e9 / (System.nanoTime() - start);
    }

    private void look() {
      JsonNode status = run.cluster.client().get("/v1/status");
      savedByGroup.putIfAbsent(status.path("committed").asLong(), run.saved.getAsLong());
      changes = savedByGroup.floorEntry(status.path("installed").asLong()).getValue();
    }
  }

  private static long[] refusalTimes(Path folder) throws IOException {
    try (Stream<String> lines =
        RecordFolder.lines(new RecordFolder(folder.resolve("record")).client(0))) {
      return lines
          .flatMap(line -> Json.MAPPER.readValue(line, Exchange.class).attempts().stream())
          .filter(attempt -> attempt.status() == 429)
          .mapToLong(attempt -> attempt.answeredUs() - attempt.sentUs())
          .sorted()
          .toArray();
    }
  }
}
