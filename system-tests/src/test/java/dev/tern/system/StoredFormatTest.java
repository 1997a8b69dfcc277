package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.consensus.disk.Backups;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.input.InputController;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Ports;
import dev.tern.node.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Files written by each release must stay readable. A data folder is that of a sole input
 * controller after both files in examples/ and a token: a snapshot, and log entries after it.
 * expected.json is what the API then listed. From format 2 on, answers.json has the answers to some
 * idempotency keys, which lie in the snapshot's parts. When a format changes, add a folder with
 * tools/make-fixture, and keep the others.
 */
class StoredFormatTest {
  private static final Path RESOURCES = Cli.ROOT.resolve("system-tests/src/test/resources");

  @TempDir Path data;

  @ParameterizedTest
  @CsvSource({"1, data", "1, backup", "2, data", "2, backup"})
  void stillGivesTheSameResources(int format, String source) throws IOException {
    Path stored = RESOURCES.resolve("format-" + format);
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports);
      var input = cluster.inputs().getFirst();
      if (source.equals("backup")) {
        Backups.restore(stored.resolve(source), cluster, input.name(), data);
      } else {
        PathUtils.copyDirectory(stored.resolve(source), data);
      }
      Files.deleteIfExists(NoteFile.pathOf(input));

      try (var _ = InputController.start(cluster, input.name(), data, false);
          var client =
              new TernClient(Deployment.access(cluster, SoleInput.TOKEN), Duration.ofSeconds(60))) {
        for (var kind : Json.MAPPER.readTree(stored.resolve("expected.json")).properties()) {
          assertThat(client.get("/v1/tenants/shop/" + kind.getKey()).path("items"))
              .isNotEmpty()
              .isEqualTo(kind.getValue());
        }
        if (format >= 2) {
          for (JsonNode earlier : Json.MAPPER.readTree(stored.resolve("answers.json"))) {
            JsonNode again =
                client
                    .send(
                        "POST", "/v1/changes", earlier.path("body"), earlier.path("key").asString())
                    .orThrow()
                    .json();
            assertThat(again.path("group")).isEqualTo(earlier.path("group"));
          }
        }
        client.change(List.of(Ledger.create("newer")));
      }
    }
  }
}
