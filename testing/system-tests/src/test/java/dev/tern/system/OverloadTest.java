package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Fault;
import dev.tern.load.Exchange;
import dev.tern.load.RecordFolder;
import dev.tern.node.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Far more load than the cluster can take. Heaps are capped, and a full heap ends a controller. It
 * needs some 16 free cores, or it times its own load generator.
 */
@OnRequest
@Tag("alone")
class OverloadTest {
  private static final Duration OVERLOAD = Duration.ofSeconds(12);
  private static final int LEAST_REFUSALS = 1000;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"logical:all", "chassis:all"})
  void theExcessIsRefusedQuicklyAndWhatIsSavedIsInstalledInTime(String slowed) throws IOException {
    long[] refusalsUs = overload(slowed, false);
    if (refusalsUs.length <= LEAST_REFUSALS) {
      // A quick machine keeps up although the layer is slowed.
      refusalsUs = overload(slowed, true);
    }
    assertThat(refusalsUs).hasSizeGreaterThan(LEAST_REFUSALS);
  }

  /** Judges one run, and gives the time of each refusal. */
  private long[] overload(String slowed, boolean onOneCore) throws IOException {
    Path folder = Files.createTempDirectory(dir, "run");
    try (var run = new LoadedCluster(folder, "--jvm=-Xmx1g")) {
      run.load.rate = Integer.getInteger("tern.faults.rate", 20_000);
      run.load.retryFor = Duration.ZERO;
      run.load.sample = 0.001;
      run.check.overloaded = true;
      run.judge(
          () -> {
            if (onOneCore) {
              run.cluster.chaos().squeeze(run.cluster.select(slowed));
            }
            run.cluster.chaos().inflict(Fault.SLOW, run.cluster.select(slowed), OVERLOAD);
          });
      var after =
          List.of(
              Map.of("op", "patch", "kind", "switch", "name", "hv-0", "tunnel_ip", "100.127.0.1"));
      assertThat(run.cluster.client().changeAndWait(after).path("installed").asBoolean()).isTrue();
      long[] refusalsUs = refusalTimes(folder);
      if (refusalsUs.length > 0) {
        assertThat(refusalsUs[refusalsUs.length * 99 / 100]).isLessThan(1_000_000);
      }
      return refusalsUs;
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
