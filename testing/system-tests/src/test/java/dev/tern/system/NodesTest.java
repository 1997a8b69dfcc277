package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.NodeEntries;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.ClusterFile;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Shards move between controllers, with TLS and under load, and the checker judges. */
class NodesTest {
  @TempDir Path dir;
  private final List<Node> byHand = new ArrayList<>();

  @AfterEach
  void stop() {
    Processes.kill(byHand);
  }

  @Test
  void aDeadPairIsHealedAndThenReplacedWhileNothingElseRestarts() throws IOException {
    try (var run = new LoadedCluster(dir, "--tls", "--inputs=1", "--logical=3")) {
      TestCluster cluster = run.cluster;
      Path file = dir.resolve("operators.json");
      Files.writeString(file, "// Ours.\n" + Files.readString(dir.resolve(Deployment.FILE)));
      Path lostKey = dir.resolve("tls/logical-0.key");
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      run.survive(
          () -> {
            cluster.chaos().inflict(Fault.KILL, cluster.select("logical-0", "logical-1"));
            run.awaitProgress();
            assertThat(run.metric(cluster.local().nodes(Role.CHASSIS), "tern_stream_reloads_total"))
                .isZero();

            add(cluster, file, Role.LOGICAL, "logical-2");
            add(cluster, file, Role.CHASSIS, "chassis-1");
            Path machines = copy(dir.resolve("tls"), dir.resolve("on-machines"));
            Deployment.edit(file, text -> new NodeEntries(text, Role.LOGICAL).without("logical-1"));
            cluster.cli("node", "remove", "logical-0,logical-1", "--cluster=" + file).ok();
            await(
                cluster,
                status ->
                    status.path("shards").findValues("serving").stream()
                            .filter(JsonNode::asBoolean)
                            .count()
                        == 2 * (3 + 2));
            cluster.cli("node", "drain", "logical-2").ok();
            cluster.chaos().inflict(Fault.KILL, cluster.select("logical-2"));
            run.awaitProgress();

            assertThat(cluster.cli("node", "drain", "logical-3").err()).contains("add one first");
            assertThat(cluster.cli("node", "drain", "logcal-3").err()).contains("logical-3");
            assertThat(cluster.client().send("DELETE", "/v1/nodes/logical-3", null, "k").status())
                .isEqualTo(409);
            assertThat(lostKey).doesNotExist();
            assertThat(dir.resolve("tls/logical-1.key")).as("struck out by hand").doesNotExist();
            copy(machines, dir.resolve("tls"));
            for (String node : List.of("input-0", "logical-3", "chassis-0")) {
              assertRefusesLogical0(ClusterFile.read(file).member(node));
            }
            cluster.local().start(cluster.local().controllers());
            for (Node removed : cluster.select("logical-0", "logical-1")) {
              assertThat(
                      Waiting.until(
                          LoadedCluster.EVENTUALLY,
                          () ->
                              cluster
                                  .local()
                                  .page(removed, "/status")
                                  .filter(it -> it.text().contains("tern node add"))
                                  .isPresent()))
                  .isTrue();
            }
            run.mend(cluster.select("logical-2"));
          });
      cluster.cli("node", "add", "logical-3", "--zone=east", "--cluster=" + file).ok();
      assertThat(ClusterFile.read(file).member("logical-3").zone()).isEqualTo("east");
      assertThat(cluster.cli("status").out()).containsPattern("logical-2 +logical +drained +- +- ");
      assertThat(file).content().startsWith("// Ours.");
      assertThat(ClusterFile.read(file).logical())
          .map(Member::name)
          .containsExactly("logical-2", "logical-3");
      assertThat(cluster.cli("node", "list").ok().out())
          .contains("drained")
          .doesNotContain("logical-0");

      String lost = Files.readString(lostKey);
      var added =
          cluster.cli("node", "add", "logical-0", "--host=127.0.0.9:2000", "--cluster=" + file);
      assertThat(added.ok().err()).contains("ca.revoking as ca.pem");
      assertThat(lostKey).content().isNotEqualTo(lost);
    }
  }

  /** Here the nodes share the operator's folder, where a deployment's have their own copies. */
  private static Path copy(Path from, Path to) {
    try {
      for (String file :
          List.of("logical-0.pem", "logical-0.key", "logical-1.pem", "logical-1.key")) {
        Files.copy(from.resolve(file), Files.createDirectories(to).resolve(file));
      }
      return to;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It only keeps its heartbeats going, for which a node of the cluster would be left alone. */
  private void assertRefusesLogical0(Member node) {
    ClusterFile old = ClusterFile.read(dir.resolve(Deployment.FILE));
    var closed = new CompletableFuture<Boolean>();
    var caller =
        new LinkHandler() {
          private boolean opened;

          @Override
          public void opened(Link link) {
            opened = true;
          }

          @Override
          public void frame(ByteBuf frame) {}

          @Override
          public void closed(String reason) {
            if (opened) {
              closed.complete(true);
            }
          }
        };
    try (var thief = new NettyHost(old, "logical-0")) {
      Loop loop = thief.newLoop("thief");
      loop.execute(
          () -> Links.dial(loop, old.endpoint(node, Member.Service.FIRST_REPLICA), () -> caller));
      assertThat(closed).as(node.name()).succeedsWithin(LoadedCluster.EVENTUALLY);
    }
  }

  private static void await(TestCluster cluster, Predicate<JsonNode> test) {
    assertThat(
            Waiting.until(
                LoadedCluster.EVENTUALLY, () -> test.test(cluster.client().get("/v1/status"))))
        .as(() -> cluster.client().get("/v1/nodes").toString())
        .isTrue();
  }

  /** As in a deployment, where the operator starts it, and it alone has the new file. */
  private void add(TestCluster cluster, Path file, Role role, String lastOfLayer) {
    int port = cluster.sparePort() + Member.PORTS * byHand.size();
    cluster
        .cli("node", "add", "--role=" + role, "--host=127.0.0.1:" + port, "--cluster=" + file)
        .ok();
    String name = role + "-" + cluster.local().nodes(role).size();
    var command = new ArrayList<>(cluster.local().node(lastOfLayer).command());
    command.set(command.indexOf("--cluster") + 1, file.toString());
    command.set(command.indexOf("--name") + 1, name);
    String log = dir.resolve("logs").resolve(name + ".log").toString();
    byHand.addAll(
        Processes.start(
            List.of(
                new Node(
                    name, role, null, 0, "127.0.0.1", port, dir.toString(), log, null, command))));
  }
}
