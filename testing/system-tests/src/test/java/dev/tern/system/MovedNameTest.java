package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedNameTest {
  @TempDir Path dir;

  @Test
  void aControllerEndsWhenItsNameMovesAndIsFoundAtOnceWhereItReturns() throws Exception {
    place("127.0.0.1");
    Path folder = dir.resolve("cluster");
    String names = "--jvm=-Djdk.net.hosts.file=" + dir.resolve("hosts");
    try (var cluster = TestCluster.start(folder, 1, names, "--logical=1", "--chassis=1")) {
      Path file = folder.resolve(Deployment.FILE);
      Files.writeString(
          file,
          Files.readString(file).replaceFirst("(?s)(\"input-1\".*?)127.0.0.1", "$1moving.test"));
      cluster.chaos().inflict(Fault.KILL, cluster.local().controllers());
      Node input = cluster.local().node("input-1");
      var command = new ProcessBuilder(input.command()).redirectErrorStream(true);
      command.redirectOutput(dir.resolve("output").toFile());
      Process process = command.start();
      try {
        cluster.chaos().mend(cluster.select("input-0", "input-2", "logical-0", "chassis-0"));
        install(cluster, "127.0.0.1");

        place("127.0.0.2");
        assertThat(process.waitFor(Duration.ofSeconds(10))).isTrue();
        assertThat(dir.resolve("output")).content().contains("moving.test has moved to 127.0.0.2");
        process = command.start();
        assertThat(install(cluster, "127.0.0.2")).isLessThan(Duration.ofSeconds(10));
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private void place(String address) throws IOException {
    Files.writeString(dir.resolve("hosts"), "127.0.0.1 localhost\n" + address + " moving.test\n");
  }

  /** How long a change takes at input-1, once that answers reads. */
  private static Duration install(TestCluster cluster, String address) {
    URI api = URI.create("http://" + address + ":" + cluster.local().node("input-1").port());
    var access = new ApiAccess(List.of(api), cluster.local().access().token(), null);
    try (var client = new TernClient(access, Duration.ofSeconds(60))) {
      client.get("/v1/tenants");
      long sent = System.nanoTime();
      var answer = client.changeAndWait(List.of(Ledger.create("at-" + address)));
      assertThat(answer.path("installed").asBoolean()).isTrue();
      return Duration.ofNanos(System.nanoTime() - sent);
    }
  }
}
