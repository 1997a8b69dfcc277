package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.cli.common.ResourceFinder;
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
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.node.ClusterFile;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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
    "8, backup",
    "9, data",
    "9, backup",
    "10, data",
    "10, backup"
  })
  void stillGivesTheSameResources(int format, String source, @TempDir Path dir) throws IOException {
    Path stored = RESOURCES.resolve("format-" + format);
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports);
      var input = cluster.inputs().getFirst();
      lay(stored.resolve(source), cluster, dir);

      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, input.name(), data, false);
          var client = client(cluster)) {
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
        assertKeptAnswers(client, stored);
        client.change(List.of(Ledger.create("newer")));
      }
    }
  }

  /** The group is from before the snapshot, so no replay writes this part of the past again. */
  @ParameterizedTest
  @ValueSource(ints = {9, 10})
  void theStoredPastIsRead(int format, @TempDir Path dir) throws IOException {
    Path stored = RESOURCES.resolve("format-" + format);
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports, new Tuning(Map.of("past_hours", 876_000L)));
      lay(stored.resolve("data"), cluster, dir);
      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, cluster.inputs().getFirst().name(), data, false);
          var client = client(cluster)) {
        JsonNode expected = Json.MAPPER.readTree(stored.resolve("past.json"));
        assertThat(listed(client, expected)).isEqualTo(expected);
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
          var client = client(cluster)) {
        JsonNode expected = Json.MAPPER.readTree(stored.resolve("expected.json"));
        assertThat(listed(client, expected)).isEqualTo(expected);
        client.change(List.of(Ledger.create("newer")));
      }
    }
  }

  /** An old folder runs at its own level until the lower layers are heard. */
  @ParameterizedTest
  @MethodSource("fixtures")
  void outlastsASnapshotAndARestartBeforeItsLevelRises(String fixture, @TempDir Path dir)
      throws IOException {
    try (Ports ports = Ports.reserve(SoleInput.PORTS)) {
      var cluster = SoleInput.cluster(ports, new Tuning(Map.of("snapshot_after_bytes", 1024L)));
      String name = cluster.inputs().getFirst().name();
      lay(RESOURCES.resolve(fixture), cluster, dir);
      int level;
      Map<String, List<JsonNode>> before;
      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, name, data, false);
          var client = client(cluster)) {
        long group = client.change(List.of(Ledger.create("newer"))).required("group").asLong();
        var names = new AtomicInteger();
        BooleanSupplier snapshotted =
            () -> {
              client.change(List.of(Ledger.create("filler-" + names.incrementAndGet())));
              return snapshotGroup() >= group;
            };
        assertThat(Waiting.until(Duration.ofSeconds(60), snapshotted)).isTrue();
        level = SoleInput.level(client);
        before = everything(client);
      }
      assertThat(level).isLessThan(FeatureLevel.TOP);

      try (var _ = SoleInput.witness(cluster);
          var _ = InputController.start(cluster, name, data, false);
          var client = client(cluster)) {
        assertThat(everything(client)).isEqualTo(before);
        assertThat(SoleInput.level(client)).isEqualTo(level);
        assertKeptAnswers(client, RESOURCES.resolve(fixture).getParent());
        SoleInput.finishUpgrade(cluster, client);
        client.change(List.of(Ledger.create("risen")));
      }
    }
  }

  static Stream<String> fixtures() {
    return Stream.concat(
        IntStream.rangeClosed(1, 9)
            .mapToObj(format -> "format-" + format)
            .flatMap(folder -> Stream.of(folder + "/data", folder + "/backup")),
        Stream.of(
            "stopped-0.4.0/router",
            "stopped-0.4.0/subnet",
            "stopped-0.4.0/switch",
            "stopped-0.6.0",
            "wide-0.1.0.zip"));
  }

  /** A member that has not raised its level must write what those of 0.7.0 or 0.8.0 read. */
  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void anImageOfAPeersFormatIsWrittenBackAsItWasStored(int format) throws IOException {
    assertThat(bytes(loaded(format))).isEqualTo(image(format));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void anOlderImageIsSavedInFormat8WithItsLevel(int format) throws IOException {
    byte[] written = bytes(loaded(format));
    assertThat(ByteBuffer.wrap(written).getInt(Integer.BYTES)).isEqualTo(8);

    var machine = new ConfigMachine();
    machine.load(new ByteArrayInputStream(written));
    assertThat(machine.levels().current()).isEqualTo(Math.max(format, FeatureLevel.FIRST));
    assertThat(machine.capture().resources()).isEqualTo(loaded(format).resources());
    assertThat(bytes(machine.capture())).isEqualTo(written);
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
            .add(expected(8))
            .add(expected(9))
            .add(expected(10));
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

  /** Fills the data folder from a stored folder, an archive of one, or a backup. */
  private void lay(Path stored, ClusterFile cluster, Path scratch) throws IOException {
    var input = cluster.inputs().getFirst();
    if (stored.endsWith("backup")) {
      Path file = scratch.resolve(Deployment.FILE);
      Deployment.write(file, cluster);
      Cli.run(
              "restore",
              stored.toString(),
              "--cluster=" + file,
              "--name=" + input.name(),
              "--data=" + data)
          .ok();
    } else if (Files.isDirectory(stored)) {
      PathUtils.copyDirectory(stored, data);
    } else {
      try (var zip = FileSystems.newFileSystem(stored)) {
        PathUtils.copyDirectory(zip.getPath("/"), data);
      }
    }
    Files.deleteIfExists(NoteFile.pathOf(input));
  }

  private static TernClient client(ClusterFile cluster) {
    return new TernClient(Deployment.access(cluster, SoleInput.TOKEN), Duration.ofSeconds(60));
  }

  private static void assertKeptAnswers(TernClient client, Path stored) {
    Path answers = stored.resolve("answers.json");
    for (JsonNode earlier :
        Files.exists(answers) ? Json.MAPPER.readTree(answers) : List.<JsonNode>of()) {
      String path = earlier.path("path").asString("/v1/changes");
      JsonNode again =
          client
              .send("POST", path, earlier.path("body"), earlier.path("key").asString())
              .orThrow()
              .json();
      assertThat(again.path("group")).isEqualTo(earlier.path("group"));
      assertThat(again.path("not_restored")).isEqualTo(earlier.path("not_restored"));
    }
  }

  /** Every resource and token. */
  private static Map<String, List<JsonNode>> everything(TernClient client) {
    var finder = new ResourceFinder(client);
    Map<String, List<JsonNode>> all = new TreeMap<>();
    for (Kind kind : Kind.values()) {
      all.put(
          kind.collection(),
          kind.inTenant() ? finder.listEverywhere(kind).orElseThrow() : finder.list(kind, ""));
    }
    Stream.concat(
            Stream.of("/v1/tokens"),
            finder.names(Kind.TENANT).stream().map(name -> "/v1/tenants/" + name + "/tokens"))
        .forEach(path -> all.put(path, items(client, path).valueStream().toList()));
    return all;
  }

  /** The newest group in a finished snapshot, or 0 if none can be read just now. */
  private long snapshotGroup() {
    long newest = 0;
    try (var folders = Files.newDirectoryStream(data.resolve("snapshot"), "snapshot_*")) {
      for (Path folder : folders) {
        try (InputStream image =
            SnapshotFile.check(folder.resolve(SnapshotFile.NAME)).openImage()) {
          newest = Math.max(newest, Image.read(image).position.group());
        }
      }
      return newest;
    } catch (IOException _) {
      return 0;
    }
  }

  private static byte[] bytes(Image image) throws IOException {
    var written = new ByteArrayOutputStream();
    image.writeTo(written);
    return written.toByteArray();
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
