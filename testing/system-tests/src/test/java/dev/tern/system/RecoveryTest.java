package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/recovery.md that replace machines and restore backups. */
class RecoveryTest {
  private static final Duration LIMIT = Duration.ofSeconds(90);

  @TempDir Path dir;
  private TestCluster cluster;
  private final List<Process> added = new ArrayList<>();

  @BeforeEach
  void start() {
    cluster = TestCluster.start(dir, 1, "--logical=1", "--chassis=1");
  }

  @AfterEach
  void stop() {
    added.forEach(process -> process.destroyForcibly().onExit().join());
    List.of(3, 4, 5).forEach(number -> TestCluster.forgetNote(newMachine(number)));
    cluster.close();
  }

  private Member newMachine(int number) {
    return new Member("input-" + number, "127.0.0.1", cluster.sparePort() + 10 * number);
  }

  /** Writes a cluster file with other input controllers, and starts the last of them from it. */
  private ClusterFile addInputs(List<Member> inputs, int newOnes) {
    ClusterFile old = ClusterFile.read(dir.resolve(Deployment.FILE));
    var next =
        new ClusterFile(
            old.format(),
            old.operatorTokenSha256(),
            old.tls(),
            old.plaintext(),
            inputs,
            old.logical(),
            old.chassis(),
            old.tuning());
    Path file = dir.resolve(inputs.size() + "-inputs.json");
    Deployment.write(file, next);
    List<String> template = cluster.local().node("input-0").command();
    for (Member member : inputs.subList(inputs.size() - newOnes, inputs.size())) {
      var command = new ArrayList<>(template.subList(0, template.indexOf("input") + 1));
      command.addAll(
          List.of(
              "--cluster=" + file,
              "--name=" + member.name(),
              "--data=" + dir.resolve(member.name())));
      try {
        Path output = dir.resolve("logs").resolve(member.name() + ".log");
        added.add(
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    ApiAccess access = Deployment.access(next, cluster.local().access().token());
    for (int i = inputs.size() - newOnes; i < inputs.size(); i++) {
      try (var client = new TernClient(access.only(i), LIMIT)) {
        assertThat(client.get("/v1/members").path("role").asString()).isEqualTo("waiting");
      }
    }
    return next;
  }

  @Test
  void aLostMachineIsReplacedAndThreeGrowToFiveUnderLoad() {
    var ledger = new Ledger(cluster.client());
    List<Member> inputs = new ArrayList<>(ClusterFile.read(dir.resolve(Deployment.FILE)).inputs());
    List<ClusterFile> files = new ArrayList<>();
    ledger.writeDuring(
        () -> {
          cluster.chaos().inflict(Fault.WIPE, cluster.select("input-2"));
          Member lost = inputs.set(2, newMachine(3));
          ClusterFile replaced = addInputs(inputs, 1);
          cluster.cli("members", "set", "input-0", "input-1", "input-3").ok();
          assertInstallsAreHeardAt(replaced, 2);
          try (var old = new TernClient(cluster.local().access().only(0), LIMIT)) {
            assertThat(old.get("/v1/status").path("nodes"))
                .filteredOn(node -> node.path("role").asString().equals("input"))
                .map(node -> node.path("name").asString() + " " + node.has("group"))
                .containsExactly("input-0 true", "input-1 true", "input-3 true");
            // Its file still gives that address to the removed member.
            old.call(
                "PUT",
                "/v1/nodes/heir",
                Map.of("role", "logical", "host", lost.host(), "port", lost.port()));
          }

          inputs.addAll(List.of(newMachine(4), newMachine(5)));
          files.add(addInputs(inputs, 2));
          cluster.cli("members", "set", "input-0,input-1,input-3,input-4,input-5").ok();
        });

    cluster.chaos().inflict(Fault.KILL, cluster.select("input-0", "input-1"));
    ApiAccess access = Deployment.access(files.getFirst(), cluster.local().access().token());
    try (var client = new TernClient(access, LIMIT)) {
      client.change(List.of(Ledger.create("saved-by-the-new-machines")));
      ledger.check(client);
    }
  }

  @Test
  void aLowerControllerThatWasPausedFindsANewSoleInputController() {
    List<Member> inputs = new ArrayList<>(ClusterFile.read(dir.resolve(Deployment.FILE)).inputs());
    cluster.cli("members", "set", "input-0", "--force").ok();
    // Until a member of its file has called it, a node takes no other's word.
    assertThat(
            Waiting.until(
                LIMIT,
                () -> cluster.metric(cluster.select("input-0"), "tern_log_unheard_witnesses") == 0))
        .isTrue();
    cluster.chaos().inflict(Fault.PAUSE, cluster.select("chassis-0"));
    inputs.set(2, newMachine(3));
    ClusterFile next = addInputs(inputs, 1);
    cluster.cli("members", "set", "input-3", "--force").ok();
    cluster.chaos().inflict(Fault.KILL, cluster.select("input-0", "input-1", "input-2"));
    cluster.chaos().mend(cluster.select("chassis-0"));
    ApiAccess access = Deployment.access(next, cluster.local().access().token());
    try (var client = new TernClient(access.only(2), LIMIT)) {
      boolean heard =
          Waiting.until(
              Duration.ofSeconds(10),
              () -> client.get("/status").path("last_heard_ms").has("chassis-0"));
      assertThat(heard).isTrue();
    }
    assertInstallsAreHeardAt(next, 2);
  }

  /** No chassis controller has been restarted, so none has the new machine in its file. */
  private void assertInstallsAreHeardAt(ClusterFile file, int input) {
    ApiAccess access = Deployment.access(file, cluster.local().access().token());
    try (var client = new TernClient(access.only(input), LIMIT)) {
      var answer = client.changeAndWait(List.of(Ledger.create("heard")));
      assertThat(answer.path("installed").asBoolean()).isTrue();
    }
  }

  private static Map<String, Object> put(String kind, String name, Map<String, ?> fields) {
    var op = new HashMap<String, Object>(fields);
    op.putAll(Map.of("op", "put", "kind", kind, "tenant", "shop", "name", name));
    return op;
  }

  private static Map<String, Object> port(String name) {
    return put("port", name, Map.of("subnet", "web", "switch", "hv-0"));
  }

  @Test
  void aTableThatNamesAnUnregisteredSwitchIsAdoptedOnlyByForceOrOnceThatIsRegistered() {
    TernClient client = cluster.client();
    client.changeAndWait(
        List.of(
            Ledger.create("shop"),
            put("network", "net", Map.of()),
            put("subnet", "web", Map.of("network", "net", "cidr", "10.0.0.0/24")),
            port("kept")));
    String backup = dir.resolve("monday.tern").toString();
    cluster.cli("backup", backup).ok();
    String later = "/v1/switches/later";
    var settings =
        Map.of(
            "address", "tcp:127.0.0.1:1",
            "datapath_id", "00000000000000f1",
            "tunnel_ip", "192.0.2.77");
    client.call("PUT", later, settings);
    client.call("PUT", "/v1/tenants/shop/ports/far", Map.of("subnet", "web", "switch", "later"));
    client.call(
        "PUT",
        "/v1/tenants/shop/ports/near?wait=reachable&timeout=20s",
        Map.of("subnet", "web", "switch", "hv-0"));

    cluster.chaos().inflict(Fault.KILL, cluster.local().controllers());
    cluster.local().nodes(Role.INPUT).forEach(node -> Folders.delete(Path.of(node.data())));
    String file = "--cluster=" + dir.resolve(Deployment.FILE);
    String data = "--data=" + cluster.local().node("input-0").data();
    Cli.run("restore", backup, file, "--name=input-0", data).ok();
    cluster.cli("up").ok();

    assertThat(cluster.cli("adopt", "--all").err()).contains("192.0.2.77", "--force");
    assertThat(client.get("/v1/switches/hv-0").hasNonNull("adopt_from")).isFalse();
    cluster.cli("adopt", "--all", "--force", "--dry-run").ok();
    client.call("PUT", later, settings);
    cluster.cli("adopt", "hv-0").ok();
    assertThat(client.get("/v1/switches/hv-0").hasNonNull("adopt_from")).isTrue();
  }

  @Test
  void aRestoredClusterLeavesSwitchesAloneUntilTheyAreAdopted() throws IOException {
    TernClient client = cluster.client();
    client.changeAndWait(
        List.of(
            Ledger.create("shop"),
            put("network", "net", Map.of()),
            put("subnet", "web", Map.of("network", "net", "cidr", "10.0.0.0/24")),
            port("kept")));
    var rules = client.get("/v1/switches/hv-0/rules").path("rules");
    String backup = dir.resolve("monday.tern").toString();
    String oldId = cluster.cli("backup", backup, "-o", "json").json().path("cluster").asString();
    assertThat(cluster.cli("backup", backup).err()).contains("exists");
    client.changeAndWait(List.of(port("after-the-backup")));
    var later = client.get("/v1/switches/hv-0/rules").path("rules");
    var lost = client.get("/v1/tenants/shop/ports/after-the-backup");
    Path switchLog = cluster.local().switchLogs().get("hv-0");
    long applied = Files.size(switchLog);

    cluster.chaos().inflict(Fault.KILL, cluster.local().controllers());
    Node first = cluster.local().node("input-0");
    String[] restore = {
      "restore",
      backup,
      "--cluster=" + dir.resolve(Deployment.FILE),
      "--name=input-0",
      "--data=" + first.data()
    };
    assertThat(Cli.run(restore).err()).contains("is not empty");
    cluster.local().nodes(Role.INPUT).forEach(node -> Folders.delete(Path.of(node.data())));
    Cli.run(restore).ok();
    assertThat(cluster.cli("up").ok().out()).contains("tern adopt --all --wait");

    assertThat(client.get("/v1/tenants/shop/ports").path("items").findValuesAsString("name"))
        .containsExactly("kept");
    assertThat(client.get("/v1/status").path("cluster").asString()).isNotEqualTo(oldId);
    assertThat(
            Waiting.until(
                LIMIT,
                () ->
                    client.get("/v1/status").findValuesAsString("foreign_cluster").contains(oldId)))
        .isTrue();
    var preview = cluster.cli("adopt", "--all", "--dry-run", "-o", "json").json().path("dry_run");
    assertThat(preview.path("rules_removed").asInt())
        .isPositive()
        .isEqualTo(later.size() - rules.size());
    assertThat(preview.path("rules_added").asInt()).isZero();
    assertThat(preview.path("switches").asInt()).isOne();
    assertThat(preview.has("uncounted_switches")).isFalse();
    assertThat(switchLog).hasSize(applied);

    // Nobody can tell whether its guest runs.
    String delete = "/v1/tenants/shop/ports/kept?dry_run=true";
    for (int i = 0; i < cluster.local().access().api().size(); i++) {
      try (var one = new TernClient(cluster.local().access().only(i), LIMIT)) {
        assertThat(
                Waiting.until(
                    LIMIT, () -> one.call("DELETE", delete, null).path("dry_run").has("cuts_off")))
            .isTrue();
      }
    }
    assertThat(cluster.cli("drain", "hv-0", "--unbind").err())
        .contains("shop/kept", "adopted", "--force");
    assertThat(client.get("/v1/tenants/shop/ports/kept").has("switch")).isTrue();

    cluster.cli("adopt", "--all", "--wait").ok();
    assertThat(client.call("DELETE", delete, null).path("dry_run").has("cuts_off")).isFalse();
    assertThat(Files.size(switchLog)).isGreaterThan(applied);
    assertThat(client.get("/v1/switches/hv-0/rules").path("rules")).isEqualTo(rules);
    var again = client.changeAndWait(List.of(port("after-the-backup"))).path("resources").get(0);
    for (String field : List.of("mac", "iface_id")) {
      assertThat(again.get(field)).isNotNull().isNotEqualTo(lost.get(field));
    }
  }
}
