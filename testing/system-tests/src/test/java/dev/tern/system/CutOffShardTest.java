package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.client.ApiAccess;
import dev.tern.launcher.Namespaces;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Both controllers of a chassis shard lose the logical layer, and go on reporting. */
@Timeout(120)
class CutOffShardTest {
  /** Far more than may be saved while nothing is written. */
  private static final int CHANGES = 400;

  @Test
  void changesThatDoNotNeedItAreStillSaved(@TempDir Path dir) throws Exception {
    assumeTrue(Namespaces.permitted(), "needs root");
    try (var cluster = TestCluster.start(dir, 1, "--partitionable", "--logical=1", "--chassis=3")) {
      cluster
          .chaos()
          .cutBetween(cluster.select("chassis-0", "chassis-1"), cluster.select("logical:all"));
      assertThat(firstRefusal(cluster).map(HttpResponse::body)).isEmpty();
    }
  }

  @Test
  void soTheyAreIfItStillHearsALogicalControllerThatIsCutOffItself(@TempDir Path dir)
      throws Exception {
    assumeTrue(Namespaces.permitted(), "needs root");
    try (var cluster = TestCluster.start(dir, 1, "--partitionable", "--logical=2", "--chassis=3")) {
      cluster.chaos().cutBetween(cluster.select("logical-0"), cluster.select("input:all"));
      cluster
          .chaos()
          .cutBetween(cluster.select("chassis-0", "chassis-1"), cluster.select("logical-1"));
      assertThat(firstRefusal(cluster).map(HttpResponse::body)).isEmpty();
    }
  }

  private static Optional<HttpResponse<String>> firstRefusal(TestCluster cluster) throws Exception {
    ApiAccess access = cluster.local().access();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int i = 0; i < CHANGES; i++) {
        var request =
            HttpRequest.newBuilder(access.api().getFirst().resolve("/v1/tenants/t" + i))
                .header("Authorization", "Bearer " + access.token())
                .PUT(BodyPublishers.ofString("{}"));
        var answer = http.send(request.build(), BodyHandlers.ofString());
        if (answer.statusCode() != 200 && answer.statusCode() != 201) {
          return Optional.of(answer);
        }
      }
    }
    return Optional.empty();
  }
}
