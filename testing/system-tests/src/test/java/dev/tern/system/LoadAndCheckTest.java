package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands as they are used across machines: two generators, and two folders of logs. */
class LoadAndCheckTest {
  private static final int SWITCHES = 12;
  private static final String LOAD =
      "load --scale=0.003 --rate=60 --warm-up=0 --duration=3.5s --parts=2 --wait --surges"
          + " --wide-tenant --wide-ports=30 --wide-switches=10 -o json";

  @TempDir Path dir;
  @TempDir Path work;

  @Test
  void reportsFromSeveralMachinesMergeIntoOneVerdict() throws IOException {
    try (var cluster =
        TestCluster.start(dir, SWITCHES, "--tls", "--inputs=1", "--logical=1", "--chassis=1")) {
      List<CompletableFuture<JsonNode>> generators =
          IntStream.range(0, 2)
              .mapToObj(
                  part ->
                      CompletableFuture.supplyAsync(
                          () ->
                              cluster
                                  .cli(with(LOAD, "--part=" + part, record("generator" + part)))
                                  .ok()
                                  .json(),
                          Thread.ofPlatform()::start))
              .toList();
      long saved = generators.stream().mapToLong(each -> each.join().path("saved").asLong()).sum();

      var reports = new ArrayList<String>();
      for (int part = 0; part < 2; part++) {
        Path logs = Files.createDirectory(work.resolve("logs" + part));
        for (int i = part; i < SWITCHES; i += 2) {
          Files.copy(
              cluster.local().switchLogs().get("hv-" + i), logs.resolve("hv-" + i + ".jsonl"));
        }
        reports.add(
            save(
                cluster.cli(
                    with("check -o json --fetch", "--logs=" + logs, record("machine" + part)))));
        reports.add(
            save(Cli.run(with("check -o json", "--dir=" + work, record("generator" + part)))));
      }
      JsonNode merged =
          Cli.run(with("check -o json --merge", reports.toArray(String[]::new))).ok().json();
      assertThat(merged.path("passed").asBoolean()).isTrue();
      assertThat(merged.at("/switches/checked").asInt()).isEqualTo(SWITCHES);
      assertThat(merged.at("/clients/not_saved").asInt()).isZero();
      assertThat(merged.at("/install/count").asLong()).isPositive().isEqualTo(saved);
      assertThat(merged.at("/install_by_kind/surge/count").asInt()).isEqualTo(2);
      assertThat(merged.at("/other_tenants/count").asLong()).isLessThan(saved);
    }

    Path log = work.resolve("logs0/hv-0.jsonl");
    Files.write(log, Files.readAllLines(log).subList(0, 2));
    Cli.Result damaged = Cli.run(with("check", "--logs=" + log.getParent(), record("machine0")));
    assertThat(damaged.exitCode()).isEqualTo(1);
    assertThat(damaged.out()).contains("BROKEN delivered", "hv-0");
  }

  private String record(String name) {
    return "--record=" + work.resolve(name);
  }

  private String save(Cli.Result report) throws IOException {
    return Files.writeString(Files.createTempFile(work, "report", ".json"), report.ok().out())
        .toString();
  }

  private static String[] with(String words, String... more) {
    return Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(more)).toArray(String[]::new);
  }
}
