package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.http.Call;
import dev.tern.input.http.Deadlines;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Admission in real input controllers. No layer is below them, so nothing is ever installed. */
class QueuesTest {
  @TempDir Path dir;

  @Test
  void largeChangesSentToAllControllersAtOnceAreAllSaved() throws Exception {
    try (var inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L));
        var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      CheckedApi operator = inputs.api(0);
      List<Future<CheckedApi.Reply>> moves = new ArrayList<>();
      List<String> tokens = new ArrayList<>();
      for (int t = 0; t < 6; t++) {
        String tenant = "t" + t;
        operator.addTenant(tenant);
        tokens.add(operator.issueToken(tenant));
        String[] ports =
            IntStream.range(0, 2000)
                .mapToObj(i -> put("port", tenant + "/p" + i, "'subnet': 'web'"))
                .toArray(String[]::new);
        operator.change("", ports).ok();
      }
      for (int i = 0; i < 18; i++) {
        CheckedApi tenant = inputs.api(i / 6).as(tokens.get(i % 6));
        String path = "/v1/tenants/t" + i % 6 + "/subnets/web";
        String body = "{'cidr': '10." + (i + 1) + ".0.0/16'}";
        moves.add(clients.submit(() -> tenant.send("PATCH", path, body)));
      }
      for (Future<CheckedApi.Reply> move : moves) {
        move.get().ok();
      }
    }
  }

  @Test
  void theWaitToBeParsedCountsTowardAChangesDeadline() throws Exception {
    try (var inputs = new Inputs(dir, 1, Map.of());
        var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      CheckedApi operator = inputs.api(0);
      operator.addTenant("busy");
      CheckedApi tenant = operator.as(operator.issueToken("busy"));
      var access = inputs.controller(0).configuration().accessOf(Caller.Token.of(tenant.token()));
      var busy = new CompletableFuture<Void>();
      var other = new Call(null, null, access, Map.of(), null);
      inputs.controller(0).workers().bulk(other).execute(busy::join);
      String path = "/v1/tenants/busy/security-groups/g";
      var late = clients.submit(() -> tenant.send("PUT", path, "{}" + " ".repeat(100_000)));
      try {
        assertThat(
                Waiting.until(
                    Duration.ofSeconds(60), () -> HeldBytesTest.held(operator) >= 100_000))
            .isTrue();
        Thread.sleep(Duration.ofNanos(Deadlines.DEADLINE));
      } finally {
        busy.complete(null);
      }
      assertThat(late.get().expect(429).get("detail").asString()).contains("waited too long");
      tenant.get(path).expect(404);
    }
  }

  @Test
  void aTenantsQueueIsFullOnlyWhileItsClientsStay() throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of("tenant_open_requests", 3L))) {
      CheckedApi operator = inputs.api(0);
      operator.addTenant("busy");
      operator.addTenant("calm");
      // Its waits last, since this switch confirms nothing.
      String node =
          "'address': 'tcp:127.0.0.1:2', 'datapath_id': '00000000000000bb', 'tunnel_ip': '192.168.0.2'";
      operator
          .change(
              "",
              put("switch", "hv", node),
              put("port", "busy/p", "'subnet': 'web', 'switch': 'hv'"))
          .ok();
      CheckedApi busy = operator.as(operator.issueToken("busy"));
      List<Socket> clients = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        clients.add(new Socket(busy.base().getHost(), busy.base().getPort()));
        String request =
            "PUT /v1/tenants/busy/networks/n%d?wait=installed&timeout=10m HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(i, busy.token());
        clients.getLast().getOutputStream().write(request.getBytes(UTF_8));
        String path = "/v1/tenants/busy/networks/n" + i;
        assertThat(Waiting.until(Duration.ofSeconds(30), () -> operator.get(path).status() == 200))
            .isTrue();
      }
      assertThat(busy.get("/v1/tenants/busy").expect(429).get("detail").asString())
          .contains("unanswered");
      operator.as(operator.issueToken("calm")).get("/v1/tenants/calm").ok();

      for (Socket client : clients) {
        client.close();
      }
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(10), () -> busy.get("/v1/tenants/busy").status() == 200))
          .isTrue();
    }
  }
}
