package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tern.daemon.ExitCode;
import dev.tern.node.Json;
import dev.tern.node.http.Response;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A drain of three switches with one port each, against a stand-in that balks at hv-1's. */
class PartialWorkTest {
  private final Set<String> moved = ConcurrentHashMap.newKeySet();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  private String retryAfter = "1";
  private int groupOfStatus;

  @ParameterizedTest
  @CsvSource({"409, 1", "429, 1", "503, 1", "504, 4"})
  void aDrainThatStopsSaysWhatItDid(int status, int exitCode) throws IOException {
    // Until the others are done, hv-1 is only told to come back.
    IntSupplier balk = () -> moved.size() < 2 ? 503 : status;

    assertThat(drain(balk, "--patience=3s", "--output=json")).isEqualTo(exitCode);
    JsonNode report = Json.MAPPER.readTree(out.toString());
    assertThat(report.path("switches").valueStream().map(each -> each.path("name").asString()))
        .containsExactly("hv-0", "hv-2");
    assertThat(report.path("unfinished").valueStream().map(JsonNode::asString))
        .containsExactly("hv-1");
    assertThat(err.toString()).contains("drained 2 of 3 switches", "ports: hv-1", "it balks");
  }

  @Test
  void aDrainWaitsWhileItIsToldToAndSaysSo() throws IOException {
    retryAfter = "5";
    var refusals = new ArrayList<>(List.of(429));

    assertThat(drain(() -> refusals.isEmpty() ? 200 : refusals.removeLast())).isZero();
    assertThat(moved).hasSize(3);
    assertThat(err.toString()).containsPattern("tern: waiting for [2-4] s: it balks");
  }

  @Test
  void aDrainThatSavedNothingIsUnavailable() throws IOException {
    moved.addAll(List.of("hv-0", "hv-2"));
    assertThat(drain(() -> 429, "--patience=2500ms")).isEqualTo(ExitCode.UNAVAILABLE);
  }

  @Test
  void aDrainListsItsPortsThoughTheAnswersDoNot() throws IOException {
    assertThat(drain(() -> 200)).isZero();
    assertThat(out.toString()).contains("t/hv-0", "t/hv-1", "t/hv-2");
    assertThat(err.toString()).contains("group 7 has no resources");
  }

  @ParameterizedTest
  @CsvSource({"5, " + ExitCode.NOT_INSTALLED, "9, 0"})
  void aRepeatWaitsForWhatIsSavedThoughTheStatusIsStale(int known, int exitCode)
      throws IOException {
    moved.addAll(List.of("hv-0", "hv-1", "hv-2"));
    groupOfStatus = known;
    assertThat(drain(() -> 200, "--wait", "--timeout=200ms")).isEqualTo(exitCode);
  }

  private int drain(IntSupplier balk, String... options) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> serve(exchange, balk));
    server.start();
    try {
      var args = new ArrayList<>(List.of("drain", "hv-0,hv-1,hv-2", "--unbind", "--token=t"));
      args.add("--api=http://127.0.0.1:" + server.getAddress().getPort());
      args.addAll(List.of(options));
      return Tern.commandLine()
          .setOut(new PrintWriter(out))
          .setErr(new PrintWriter(err))
          .execute(args.toArray(String[]::new));
    } finally {
      server.stop(0);
    }
  }

  private void serve(HttpExchange exchange, IntSupplier balk) throws IOException {
    String path = exchange.getRequestURI().getPath();
    int status = 200;
    String body = "{}";
    if (path.endsWith("/ports") && !moved.contains(path.split("/", -1)[3])) {
      body =
          "{\"items\":[{\"kind\":\"port\",\"tenant\":\"t\",\"name\":\"%s\"}]}"
              .formatted(path.split("/", -1)[3]);
    } else if (path.equals("/v1/switches")) {
      body = "{\"items\":[],\"cursor\":\"1.0000000000000007.10-0~0\"}";
    } else if (path.equals("/v1/status")) {
      body = "{\"committed\":%d,\"installed\":%<d}".formatted(groupOfStatus);
    } else if (path.equals("/v1/changes")) {
      String port = Json.MAPPER.readTree(exchange.getRequestBody()).at("/ops/0/name").asString();
      status = port.equals("hv-1") ? balk.getAsInt() : 200;
      if (status == 200) {
        moved.add(port);
        body = "{\"group\":7,\"resources\":[]}";
      } else {
        body = new String(Response.problem(status, "it balks").body(), UTF_8);
        exchange.getResponseHeaders().add("Retry-After", retryAfter);
      }
    }
    StandIn.answer(exchange, status, body);
  }
}
