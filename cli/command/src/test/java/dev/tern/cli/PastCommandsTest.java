package dev.tern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands against two stand-ins, of which the first lacks the past. */
class PastCommandsTest {
  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final Set<String> moments = ConcurrentHashMap.newKeySet();

  @ParameterizedTest
  @CsvSource({
    "revert t --to 5m, 200, 0",
    "revert t --to 5m, 410, 1",
    "get all --at 5m, 200, 0",
    "get port t/p --at 12, 200, 0",
    "get ports -t t --at 12, 410, 1"
  })
  void eachAsksTheOthersForTheSameMoment(String command, int second, int exitCode)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/first", exchange -> serve(exchange, 410));
    server.createContext("/second", exchange -> serve(exchange, second));
    server.start();
    try {
      String base = "http://127.0.0.1:" + server.getAddress().getPort();
      var args = new ArrayList<>(List.of(command.split(" ", -1)));
      args.addAll(List.of("--token=t", "--api=" + base + "/first," + base + "/second"));
      var err = new StringWriter();
      int code =
          Tern.commandLine()
              .setOut(new PrintWriter(new StringWriter()))
              .setErr(new PrintWriter(err))
              .execute(args.toArray(String[]::new));

      assertThat(code).as(err.toString()).isEqualTo(exitCode);
      assertThat(moments).singleElement().asString().matches("12|20.*Z");
      assertThat(keys).hasSize(command.startsWith("revert") ? 1 : 0);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void anAuditWarnsOnceOfGapsThatOverlap() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String gap = "{\"from\":\"1970-01-01T00:00:00Z\",\"until\":\"2027-01-0%dT00:00:00Z\"}";
    String page = "{\"items\":[],\"gaps\":[" + gap.formatted(2) + "," + gap.formatted(1) + "]}";
    server.createContext("/", exchange -> StandIn.answer(exchange, 200, page));
    server.start();
    try {
      var err = new StringWriter();
      Tern.commandLine()
          .setOut(new PrintWriter(new StringWriter()))
          .setErr(new PrintWriter(err))
          .execute("audit", "--token=t", "--api=http://127.0.0.1:" + server.getAddress().getPort());

      assertThat(err.toString().lines()).singleElement().asString().contains("before 2027-01-02");
    } finally {
      server.stop(0);
    }
  }

  private void serve(HttpExchange exchange, int status) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    if (!query.equals("limit=1")) { // That only asks whether it is there.
      keys.addAll(exchange.getRequestHeaders().getOrDefault("Idempotency-Key", List.of()));
      moments.add(query.replaceFirst(".*\\b(at|to)=([^&]*).*", "$2"));
    }
    StandIn.answer(
        exchange,
        status,
        status == 200
            ? "{\"group\":7,\"resources\":[],\"items\":[],\"cursor\":\"\",\"kind\":\"port\",\"name\":\"p\"}"
            : "{\"type\":\"urn:tern:problem:gone\",\"title\":\"\",\"status\":410,\"detail\":\"away\"}");
  }
}
