package dev.tern.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.http.AdminRoutes;
import dev.tern.node.http.HttpLimits;
import dev.tern.node.http.HttpServer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StuckLoopTest {
  private static HttpResponse<String> get(HttpServer server, String path) throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      var address = URI.create("http://127.0.0.1:" + server.port() + path);
      return client.send(
          HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void aNodeIsNotReadyWhileALoopIsStuckWhateverThatLastPublished() throws Exception {
    var freed = new CompletableFuture<Void>();
    try (var host = new NettyHost(null)) {
      host.newLoop("compute").execute(freed::join);
      long later = System.nanoTime() + SECONDS.toNanos(6);
      var routes =
          new AdminRoutes(() -> true, () -> Map.of("ready", true), () -> host.stuckLoop(later));
      try (var server =
          HttpServer.start(new Endpoint("127.0.0.1", 0, false), null, HttpLimits.ADMIN, routes)) {
        assertThat(get(server, "/readyz").statusCode()).isEqualTo(503);
        assertThat(get(server, "/status").body()).contains("\"ready\":false", "compute");
        freed.complete(null);
        while (host.stuckLoop(later).isPresent()) {
          Pause.sleep(Duration.ofMillis(20));
        }
        assertThat(get(server, "/readyz").statusCode()).isEqualTo(200);
      } finally {
        freed.complete(null);
      }
    }
  }
}
