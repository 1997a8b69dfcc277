package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that are run again after their wait ran out, and then find nothing left to send. */
class RepeatedCommandsTest {
  @TempDir Path dir;

  @Test
  void aRepeatSucceedsOnlyOnceTheFirstRunsChangeIsInstalled() throws IOException {
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 2)) {
      for (String name : List.of("a", "b", "c", "d", "f", "g")) {
        cluster.cli("apply", "-f", tenant(name, "hv-0"), "--wait", "--timeout=60s").ok();
      }
      cluster.cli("apply", "-f", tenant("e", "hv-1"), "--wait", "--timeout=60s").ok();
      String port = file("port", "{kind: port, name: vm}");
      String nothing = file("nothing", "{tenant: b, resources: []}");
      String beside = file("beside", "{tenant: f, resources: []}");
      String spare = file("spare", "{kind: network, tenant: e, name: spare}");
      List<List<String>> commands =
          List.of(
              List.of("delete", "-t", "a", "-f", port),
              List.of("apply", "--prune", "by=git", "-f", nothing),
              List.of("apply", "--prune", "by=git", "-f", beside, tenant("e", "hv-1")),
              List.of("delete", "-t", "g", "-f", port),
              List.of("delete", "-f", tenant("c", "hv-0")),
              List.of("drain", "hv-0", "--to", "hv-1"));

      cluster.cli("chaos", "pause", "hv-0").ok();
      for (List<String> command : commands) {
        assertThat(run(cluster, command, "500ms")).as("%s", command).isEqualTo(5);
        assertThat(run(cluster, command, "500ms")).as("%s again", command).isEqualTo(5);
      }
      cluster.cli("apply", "-f", spare).ok();
      assertThat(run(cluster, List.of("delete", "-t", "g", "-f", port, "-f", spare), "500ms"))
          .as("a file of which only a part is gone")
          .isEqualTo(5);
      String more = file("more", "{kind: network, tenant: f, name: more}");
      assertThat(run(cluster, List.of("apply", "--prune", "by=git", "-f", more), "500ms"))
          .as("a prune that has only something harmless left to do")
          .isEqualTo(5);
      for (String edited : List.of("network, name: web", "port, name: vm")) {
        String edit = file("edit", "{op: patch, tenant: d, kind: " + edited + ", description: x}");
        cluster.cli("apply", "-f", edit).ok();
        assertThat(run(cluster, List.of("apply", "-f", tenant("d", "hv-1")), "500ms"))
            .as("a file that repeats a move, and undoes an edit of %s", edited)
            .isEqualTo(5);
      }
      String guest = file("guest", "{kind: port, tenant: d, name: new, subnet: web, switch: hv-1}");
      assertThat(run(cluster, List.of("apply", "-f", guest), "60s")).as("a new guest").isZero();
      List<String> elsewhere = List.of("delete", "-t", "e", "-f", port);
      assertThat(run(cluster, elsewhere, "60s")).isZero();
      assertThat(run(cluster, elsewhere, "60s")).as("a tenant on a sound switch").isZero();

      cluster.cli("chaos", "mend").ok();
      commands.forEach(command -> assertThat(run(cluster, command, "60s")).isZero());
      cluster.cli("apply", "-f", tenant("c", "hv-0")).ok();
      assertThat(run(cluster, List.of("delete", "-f", tenant("c", "hv-0")), "60s")).isZero();
      assertThat(cluster.cli("drain", "hv-0", "--wait-up", "--timeout=2s").exitCode())
          .as("no guest has plugged the drained ports in")
          .isEqualTo(5);
    }
  }

  private static int run(TestCluster cluster, List<String> command, String timeout) {
    return cluster
        .cli(
            Stream.concat(command.stream(), Stream.of("--force", "--wait", "--timeout", timeout))
                .toArray(String[]::new))
        .exitCode();
  }

  private String tenant(String name, String host) throws IOException {
    return file(
        name,
        """
        tenant: %s
        resources:
          - {kind: tenant, name: %1$s}
          - {kind: network, name: web}
          - {kind: subnet, name: web, network: web, cidr: 10.0.1.0/24}
          - {kind: port, name: vm, subnet: web, switch: %s, labels: {by: git}}
        """
            .formatted(name, host));
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name + ".yaml"), text).toString();
  }
}
