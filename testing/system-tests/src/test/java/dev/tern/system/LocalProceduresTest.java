package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.NodeCalls;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands for a local cluster end only when their work is done, and spoil nothing. */
class LocalProceduresTest {
  @TempDir Path dir;

  @Test
  void upReturnsOnlyWhenTheSwitchesThatItStartedAreFilled() throws IOException {
    try (var cluster = TestCluster.start(dir, 8)) {
      for (int turn = 0; turn < 3; turn++) {
        Processes.kill(LocalCluster.open(dir).nodes(Role.SWITCH));
        Pause.sleep(Duration.ofSeconds(2));
        cluster.cli("up").ok();
        for (Path log : LocalCluster.open(dir).switchLogs().values()) {
          assertThat(Files.readAllLines(log).getLast()).doesNotContain("\"boot\"");
        }
      }
    }
  }

  @Test
  void aCommandThatHoldsAFaultForgetsNoNodeThatAnotherAddsMeanwhile() {
    try (var cluster = TestCluster.start(dir, 1, "--inputs=1")) {
      List<Node> paused = cluster.select("hv-0");
      cluster.chaos().inflict(Fault.PAUSE, paused);
      cluster.cli("node", "add", "logical-9").ok();
      cluster.chaos().mend(paused);
      assertThat(LocalCluster.open(dir).nodes()).map(Node::name).contains("logical-9");
    }
  }

  @Test
  void upDoesNotWaitForARemarkOnAFilledSwitchToGo() {
    try (var cluster = TestCluster.start(dir, 0, "--ovs=1", "--inputs=1")) {
      new OpenVSwitch(cluster.local().node("hv-0"))
          .vsctl(
              List.of(
                  "add-port br-int g2 -- set interface g2 type=geneve options:remote_ip=100.64.0.77"
                      .split(" ")));
      cluster.cli("down").ok();
      cluster.cli("up").ok();
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(30),
                  () -> !cluster.client().get("/v1/status").path("lagging_switches").isEmpty()))
          .isTrue();
    }
  }

  @Test
  void aLoadAndTheCheckGoOnAfterTwoRecoveriesThatLostNothing() throws IOException {
    try (var cluster = TestCluster.start(dir, 8)) {
      String[] load = {"load", "--scale=0.002", "--rate=30", "--warm-up=1s", "--duration=2s"};
      cluster.cli(load).ok();
      long first = recover(cluster);
      assertThat(first).isGreaterThan(1L << 40);
      assertThat(recover(cluster)).isGreaterThan(first);
      cluster.cli(load).ok();
      cluster.cli("check", "--fetch").ok();
    }
  }

  /** Loses two disks of three, and gives the group at which the cluster goes on. */
  private long recover(TestCluster cluster) throws IOException {
    List<Node> lost = LocalCluster.open(dir).nodes(Role.INPUT).subList(0, 2);
    Processes.kill(lost);
    for (int i = 0; i < lost.size(); i++) {
      PathUtils.cleanDirectory(Path.of(lost.get(i).data()));
      TestCluster.forgetNote(ClusterFile.read(dir.resolve(Deployment.FILE)).inputs().get(i));
    }
    assertThat(cluster.cli("up").err()).contains("have lost their data", "left running");
    cluster.cli("members", "trust-disk", "input-0", "--force").ok();
    cluster.cli("up").ok();
    cluster.client().get("/v1/switches?limit=1");
    return cluster.client().get("/v1/status").path("committed").asLong();
  }

  /** The last input controller keeps the old cluster file while the others restart. */
  @Test
  void lateInAResizeTheStatusKnowsThatTheNewTierInstallsChanges() throws InterruptedException {
    try (var cluster = TestCluster.start(dir, 2);
        var last = new TernClient(cluster.client().access().only(2), Duration.ofSeconds(60))) {
      var resize =
          CompletableFuture.supplyAsync(() -> cluster.cli("resize", "--logical=3", "--chassis=2"));
      List<JsonNode> seen = new ArrayList<>();
      while (!resize.isDone()) {
        seen.add(last.get("/v1/status"));
        Thread.sleep(50);
      }
      resize.join().ok();
      assertThat(seen)
          .filteredOn(
              status -> status.get("advice").toString().contains("Another tier has taken over"))
          .isNotEmpty()
          .allMatch(status -> status.get("installing").asBoolean())
          .noneMatch(status -> status.get("advice").toString().contains("Start logical"));
    }
  }

  @Test
  void onlyItsOwnInstallationResizesAClusterAndNoOtherNodeRestarts() {
    try (var cluster = TestCluster.start(dir, 2)) {
      var before = (Properties) System.getProperties().clone();
      System.setProperty("tern.classpath", "another");
      try {
        assertThat(cluster.cli("resize", "--logical=2", "--chassis=3").err())
            .contains("tern upgrade");
      } finally {
        System.setProperties(before);
      }
      assertThat(LocalCluster.open(dir).nodes(Role.CHASSIS))
          .map(Node::name)
          .containsExactly("chassis-0", "chassis-1");

      cluster.cli("resize", "--logical=2", "--chassis=1").ok();
      assertThat(
              cluster
                  .cli("node", "add", "--role=chassis", "-o", "json")
                  .json()
                  .findValues("shards"))
          .hasSize(4)
          .allMatch(shards -> shards.size() == 2);
      assertThat(LocalCluster.open(dir).controllers())
          .containsAll(cluster.local().controllers().subList(0, 6));

      // As if 'tern node add' had been killed just after its call.
      Node last = LocalCluster.open(dir).controllers().getLast();
      try (var api = new TernClient(cluster.local().access())) {
        new NodeCalls(api, _ -> {})
            .add(
                new Member("logical-2", last.host(), last.port() + Member.PORTS, null),
                Role.LOGICAL);
      }
      cluster.cli("node", "add", "logical-2").ok();
      assertThat(cluster.cli("node", "list").out()).contains("logical-2").doesNotContain("silent");
    }
  }
}
