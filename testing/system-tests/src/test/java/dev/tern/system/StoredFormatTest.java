package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.client.TernClient;
import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.field.Form;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Schema;
import dev.tern.config.state.Image;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.consensus.disk.SnapshotFile;
import dev.tern.input.InputController;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Ports;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.node.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Files written by each release must stay readable. A data folder is that of a sole input
 * controller after both files in examples/ and a token: a snapshot, and log entries after it.
 * expected.json is what the API then listed. From format 2 on, answers.json has the answers to some
 * idempotency keys, which lie in the snapshot's parts. Format 3 is format 2 upgraded, with every
 * kind and field added. Format 4 is format 3 restored, with the same again and two ports that are
 * up. Format 5 is format 4 restored, with every kind and field again, and so is each later one from
 * the last. When a format changes, add a folder with tools/make-fixture, and keep the others.
 */
class StoredFormatTest {
  private static final Path RESOURCES = Cli.ROOT.resolve("testing/system-tests/src/test/resources");
  private static final List<String> SINCE_FORMAT_3 = List.of("iface_id", "by_number", "up");

  @TempDir Path data;

  @ParameterizedTest
  @CsvSource({
    "1, data",
    "1, backup",
    "2, data",
    "2, backup",
    "3, data",
    "3, backup",
    "4, data",
    "4, backup",
    "5, data",
    "5, backup",
    "6, data",
    "6, backup",
    "7, data",
    "7, backup",
    "8, data",
    "8, backup"
  })
  void stillGivesTheSameResources(int format, String source, @TempDir Path dir) throws IOException {
    Path stored = RESOURCES.resolve("format-" + format);
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports);
      var input = cluster.inputs().getFirst();
      if (source.equals("backup")) {
        Path file = dir.resolve(Deployment.FILE);
        Deployment.write(file, cluster);
        Cli.run(
                "restore",
                stored.resolve(source).toString(),
                "--cluster=" + file,
                "--name=" + input.name(),
                "--data=" + data)
            .ok();
      } else {
        PathUtils.copyDirectory(stored.resolve(source), data);
      }
      Files.deleteIfExists(NoteFile.pathOf(input));

      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, input.name(), data, false);
          var client =
              new TernClient(Deployment.access(cluster, SoleInput.TOKEN), Duration.ofSeconds(60))) {
        JsonNode expected = expected(format);
        for (String name : List.copyOf(expected.propertyNames())) {
          if (name.endsWith("tokens") && source.equals("backup")) {
            // A restore revokes them.
            assertThat(items(client, name)).isEmpty();
            ((ObjectNode) expected).remove(name);
          } else if (name.endsWith("tokens") && format < 5) {
            expected.path(name).forEach(token -> ((ObjectNode) token).put("role", "tenant"));
          }
        }
        if (format < 3 && source.equals("data")) {
          assertThat(listed(client, expected)).isEqualTo(expected);
          assertThat(
                  client
                      .send("PATCH", "/v1/switches/hv-0", Map.of("ovsdb", "tcp:h:1"), "k")
                      .json()
                      .toString())
              .contains("needs feature level 3");
          SoleInput.finishUpgrade(cluster, client);
        }
        JsonNode listed = listed(client, expected);
        if (format < 3) {
          assertThat(listed.findValuesAsString("iface_id"))
              .hasSameSizeAs(expected.path("ports"))
              .doesNotHaveDuplicates();
          listed.path("ports").forEach(port -> ((ObjectNode) port).remove(SINCE_FORMAT_3));
        }
        if (source.equals("backup")) {
          // A restored cluster trusts no number, and knows of no port that is up.
          expected.findParents("up").forEach(port -> ((ObjectNode) port).put("up", false));
          expected
              .findParents("by_number")
              .forEach(port -> ((ObjectNode) port).remove("by_number"));
          // Nor does an adoption outlast the restore.
          expected.findParents("adopt_from").forEach(it -> ((ObjectNode) it).remove("adopt_from"));
        }
        assertThat(listed).isEqualTo(expected);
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

  /**
   * Each log ends with a change at which release 0.4.0 stopped: it deletes something in use, beside
   * a write that leads to it.
   */
  @ParameterizedTest
  @ValueSource(strings = {"router", "subnet", "switch"})
  void aLogThatStoppedRelease040OpensAndGoesOn(String deleted) throws IOException {
    Path stored = RESOURCES.resolve("stopped-0.4.0");
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports);
      var input = cluster.inputs().getFirst();
      PathUtils.copyDirectory(stored.resolve(deleted), data);
      Files.deleteIfExists(NoteFile.pathOf(input));
      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, input.name(), data, false);
          var client =
              new TernClient(Deployment.access(cluster, SoleInput.TOKEN), Duration.ofSeconds(60))) {
        JsonNode expected = Json.MAPPER.readTree(stored.resolve("expected.json"));
        assertThat(listed(client, expected)).isEqualTo(expected);
        client.change(List.of(Ledger.create("newer")));
      }
    }
  }

  /** A member that has not raised its level must write what the older members read. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8})
  void anImageIsWrittenBackAsItWasStored(int format) throws IOException {
    var written = new ByteArrayOutputStream();
    loaded(format).writeTo(written);
    assertThat(written.toByteArray()).isEqualTo(image(format));
  }

  @Test
  void seatsAndZonesAreKept() throws IOException {
    var bindings =
        loaded(3).resources().stream()
            .map(resource -> resource instanceof Port port ? port.binding() : null)
            .filter(Objects::nonNull)
            .toList();
    assertThat(bindings)
        .anyMatch(at -> at.byNumber() && at.zone() == at.ofport())
        .anyMatch(at -> at.seat() >= Port.Binding.FIRST_SEAT && at.zone() == at.ofport())
        .anyMatch(at -> at.seat() >= Port.Binding.FIRST_SEAT && at.zone() == at.seat());
  }

  /** One came up before the snapshot, and one in the log after it. */
  @Test
  void format4HasPortsThatAreUp() {
    assertThat(expected(4).findParents("up"))
        .filteredOn(port -> port.path("up").asBoolean())
        .extracting(port -> port.path("name").asString())
        .containsExactly("app-2", "db-1");
  }

  /** None of its switches had confirmed the restore that it began with. */
  @Test
  void format7HoldsOutsideAddressesBack() throws IOException {
    var machine = new ConfigMachine();
    machine.load(new ByteArrayInputStream(image(7)));
    String change =
        """
        {"ops": [{"op": "put", "kind": "floating_ip", "tenant": "log-7", "name": "new", "external_network": "log-7-out"}]}
        """;
    var ops = OperationParser.change(change.getBytes(UTF_8));
    assertThatThrownBy(() -> machine.dryRun(Caller.OPERATOR, ops, null))
        .hasMessageContaining("waits for switch log-7-hv");
  }

  @Test
  void theStoredFoldersHaveEveryKindAndField() {
    JsonNode stored =
        Json.MAPPER
            .createArrayNode()
            .add(expected(3))
            .add(expected(4))
            .add(expected(5))
            .add(expected(6))
            .add(expected(7))
            .add(expected(8));
    assertThat(stored.findValuesAsString("kind"))
        .containsAll(Stream.of(Kind.values()).map(Kind::toString).toList());
    List<String> fields =
        Stream.of(Kind.values())
            .flatMap(
                kind ->
                    Schema.of(kind)
                        .describe(Form.SAVED)
                        .path("properties")
                        .propertyNames()
                        .stream())
            .toList();
    // That one is the answering member's own knowledge, and is in no file.
    assertThat(fields)
        .contains("iface_id")
        .filteredOn(field -> !field.equals("up_stale"))
        .allMatch(field -> stored.findValue(field) != null);
  }

  private static JsonNode expected(int format) {
    return Json.MAPPER.readTree(RESOURCES.resolve("format-" + format + "/expected.json"));
  }

  private static Image loaded(int format) throws IOException {
    var machine = new ConfigMachine();
    machine.load(new ByteArrayInputStream(image(format)));
    return machine.capture();
  }

  private static byte[] image(int format) throws IOException {
    Path backup = RESOURCES.resolve("format-" + format + "/backup");
    try (InputStream image = SnapshotFile.check(backup).openImage()) {
      return image.readAllBytes();
    }
  }

  /** The list that is named by a tenant's collection, or by a whole path. */
  private static JsonNode items(TernClient client, String name) {
    return client.get(name.startsWith("/") ? name : "/v1/tenants/shop/" + name).path("items");
  }

  private static JsonNode listed(TernClient client, JsonNode expected) {
    ObjectNode lists = Json.MAPPER.createObjectNode();
    for (String name : expected.propertyNames()) {
      JsonNode items = items(client, name);
      assertThat(items).isNotEmpty();
      lists.set(name, items);
    }
    return lists;
  }
}
