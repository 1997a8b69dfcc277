package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.client.TernClient;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Full disks as users meet them: each input controller has a default ext4, and none of root's
 * rights to it, as under its unit. It keeps root's id only to reach this build's files.
 */
class Ext4DiskTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final int NETWORKS = 2000;

  @TempDir Path dir;
  private TestCluster cluster;
  private TernClient client;
  private final List<Process> started = new ArrayList<>();
  private int deleted;

  @BeforeEach
  void start() throws Exception {
    assumeTrue(
        succeeds(
            "mkdir $0 && truncate -s 8m $0.img && mkfs.ext4 -q $0.img && mount -o loop $0.img $0 && umount $0",
            dir.resolve("probe")),
        "needs root and a loop device");
    cluster =
        TestCluster.start(
            dir.resolve("cluster"),
            1,
            "--logical=1",
            "--chassis=1",
            "--set=log_segment_bytes=131072",
            "--set=snapshot_after_bytes=16384");
    client = new TernClient(cluster.local().access(), LIMIT);
    cluster.chaos().inflict(Fault.KILL, inputs());
    onEachDisk(
        "mv $0 $0.old && mkdir $0 && truncate -s 512m $0.img && mkfs.ext4 -q -N 2000 $0.img"
            + " && mount -o loop,resuid=1 $0.img $0 && rmdir $0/lost+found && cp -a $0.old/. $0");
    startInputs();
    client.change(List.of(Ledger.create("acme")));
    client.change(IntStream.range(0, NETWORKS).mapToObj(n -> network("put", n)).toList());
    for (Node node : inputs()) {
      assertThat(Waiting.until(LIMIT, new File(node.data(), "blanks/inode-127")::exists)).isTrue();
    }
  }

  @AfterEach
  void stop() throws Exception {
    if (cluster != null) {
      killInputs();
      client.close();
      cluster.close();
      for (Node node : inputs()) {
        var _ = succeeds("umount -l $0", Path.of(node.data()));
      }
    }
  }

  private static boolean succeeds(String script, Path folder) throws Exception {
    var shell =
        new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin; " + script, folder.toString());
    return shell.start().waitFor() == 0;
  }

  private void onEachDisk(String script) throws Exception {
    for (Node node : inputs()) {
      assertThat(succeeds(script, Path.of(node.data()))).as(script).isTrue();
    }
  }

  private List<Node> inputs() {
    return cluster.local().nodes(Role.INPUT);
  }

  private void startInputs() throws Exception {
    for (Node node : inputs()) {
      List<String> command =
          Stream.concat(
                  Stream.of("setpriv", "--bounding-set=-sys_resource"), node.command().stream())
              .toList();
      var log = ProcessBuilder.Redirect.appendTo(new File(node.output()));
      started.add(
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log).start());
    }
  }

  private void killInputs() throws InterruptedException {
    for (Process process : started) {
      process.destroyForcibly().waitFor();
    }
    started.clear();
  }

  private static Map<String, String> network(String verb, int number) {
    return Map.of("op", verb, "kind", "network", "tenant", "acme", "name", "n".repeat(60) + number);
  }

  private void revoke(int networks) {
    var ops = IntStream.range(0, networks).mapToObj(_ -> network("delete", deleted++)).toList();
    assertThat(client.changeAndWait(ops).path("installed").asBoolean()).isTrue();
  }

  private void awaitFull(String words) {
    for (Node node : inputs()) {
      String advice = node.name() + ": its disk is full; " + words;
      assertThat(Waiting.until(LIMIT, () -> client.get("/v1/status").toString().contains(advice)))
          .as(() -> client.get("/v1/status").toString())
          .isTrue();
    }
    try (var brief = new TernClient(cluster.local().access(), Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> brief.change(List.of(Ledger.create("t" + UUID.randomUUID()))))
          .hasMessageContaining("only revocations");
    }
  }

  private void resumes() throws Exception {
    onEachDisk("rm -r $0/filler");
    client.change(List.of(Ledger.create("later")));
    assertThat(client.get("/v1/tenants/acme/networks?limit=10000").path("items"))
        .hasSize(NETWORKS - deleted);
  }

  @Test
  void revocationsAndRestartsGoOnThoughRootHasTakenEveryBlock() throws Exception {
    onEachDisk(
        "touch $0/filler && chown 1 $0/filler && for step in 16m 1m 4k; do while"
            + " setpriv --reuid=1 fallocate -o $(stat -c %s $0/filler) -l $step /dev/fd/3 3<>$0/filler"
            + " 2>/dev/null; do :; done; done; true");
    awaitFull("free");
    for (int restart = 0; restart < 3; restart++) {
      killInputs();
      startInputs();
      IntStream.range(0, 5).forEach(_ -> revoke(100));
    }
    resumes();
  }

  @Test
  void soTheyDoWithNoInodesLeft() throws Exception {
    onEachDisk("mkdir $0/filler; n=0; while true 2>/dev/null >$0/filler/$n; do n=$((n + 1)); done");
    awaitFull("it lacks inodes");
    IntStream.range(0, 10).forEach(_ -> revoke(100));
    killInputs();
    startInputs();
    IntStream.range(0, 9).forEach(_ -> revoke(100));
    resumes();
  }
}
