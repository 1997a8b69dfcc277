package dev.tern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tern.daemon.ExitCode;
import dev.tern.node.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The operator's commands, against a stand-in that takes every change. */
class ProceduresTest {
  private static final String UNKNOWN = "{'name': '%s', 'reason': 'unknown', 'unknown': true}";
  private static final String FOREIGN = "{'name': '%s', 'lag': 9, 'foreign_cluster': 'aa'}";

  private final List<String> written = new CopyOnWriteArrayList<>();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void adoptingWaitsUntilTheSwitchesHaveBeenLookedAt() throws IOException {
    var asked = new AtomicInteger();
    UnaryOperator<String> reads =
        path ->
            !path.equals("/v1/status")
                ? "{}"
                : lagging((asked.incrementAndGet() < 3 ? UNKNOWN : FOREIGN).formatted("hv-0"));
    assertThat(run(reads, "adopt", "--all")).isZero();
    assertThat(written).containsExactly("hv-0");
  }

  @Test
  void adoptingNamesTheSwitchesThatItCouldNotJudge() throws IOException {
    String status = lagging(FOREIGN.formatted("hv-0") + "," + UNKNOWN.formatted("hv-1"));
    assertThat(run(_ -> status, "adopt", "--all", "--timeout=300ms"))
        .isEqualTo(ExitCode.NOT_INSTALLED);
    assertThat(written).containsExactly("hv-0");
    assertThat(err.toString()).contains("hv-1", "--from");
  }

  @Test
  void adoptingAllFromANamedClusterIncludesADeletedSwitchThatIsDown() throws IOException {
    UnaryOperator<String> reads =
        path ->
            path.equals("/v1/status")
                ? lagging("{'name': 'deleted', 'lag': 9}")
                : "{'items': [{'kind': 'switch', 'name': 'live'}]}";
    assertThat(run(reads, "adopt", "--all", "--from=aa")).isZero();
    assertThat(written).containsExactly("live", "deleted");
  }

  @Test
  void adoptingFromOneClusterNamesTheSwitchesOfAnother() throws IOException {
    String held = "{'name': '%s', 'lag': 1, 'foreign_cluster': '00000000000000%s'}";
    String status = lagging(held.formatted("hv-0", "aa") + "," + held.formatted("hv-1", "bb"));
    assertThat(run(_ -> status, "adopt", "--all", "--from=AA")).isEqualTo(ExitCode.NOT_INSTALLED);
    assertThat(written).containsExactly("hv-0");
    assertThat(err.toString()).contains("hv-1").doesNotContain("hv-0");
  }

  @Test
  void aMemberThatCannotCheckTheTokenYetIsListedAsWaiting() throws IOException {
    assertThat(run(_ -> "{'status': 503, 'detail': 'it cannot tell'}", "members", "list")).isZero();
    assertThat(out.toString()).contains("waiting", "it cannot tell");
  }

  @Test
  void aDrainLeavesAMigratingPortAndSaysSo() throws IOException {
    String port = "{'kind': 'port', 'tenant': 't', 'switch': 'hv-0', 'name': ";
    UnaryOperator<String> reads =
        _ ->
            "{'items': [%s'moving', 'migrating_to': 'hv-1'}%s]}"
                .formatted(port, written.isEmpty() ? "," + port + "'still'}" : "");
    assertThat(run(reads, "drain", "hv-0", "--to=hv-1")).isEqualTo(ExitCode.FAILED);
    assertThat(written).containsExactly("still");
    assertThat(err.toString()).contains("t/moving", "migrating");
  }

  @Test
  void aSwitchThatAPortIsMigratingToIsNotDrained() throws IOException {
    String arriving = "{'items': [{'tenant': 't', 'name': 'moving', 'migrating_to': 'hv-0'}]}";
    UnaryOperator<String> reads = path -> path.contains("migrating_to=hv-0") ? arriving : "{}";
    assertThat(run(reads, "drain", "hv-0", "--to=hv-1")).isEqualTo(ExitCode.FAILED);
    assertThat(err.toString()).contains("t/moving");
  }

  @Test
  void aSwitchIsDrainedOnlyOnceItRelaysForNoPort() throws IOException {
    String gone = "{'items': [{'tenant': 't', 'name': 'gone', 'migrated_from': 'hv-0'}]}";
    UnaryOperator<String> stuck = path -> path.contains("migrated_from=hv-0") ? gone : "{}";
    assertThat(run(stuck, "drain", "hv-0", "--to=hv-1", "--timeout=200ms"))
        .isEqualTo(ExitCode.FAILED);
    assertThat(err.toString()).contains("t/gone");
    assertThat(out.toString()).doesNotContain("no ports");

    var left = new AtomicInteger(3);
    UnaryOperator<String> ending =
        path -> path.contains("migrated_from=hv-0") && left.decrementAndGet() > 0 ? gone : "{}";
    assertThat(run(ending, "drain", "hv-0", "--to=hv-1")).isZero();
    assertThat(left).hasValue(0);
  }

  @Test
  void everythingWithALabelIncludesATenantThatHasIt() throws IOException {
    UnaryOperator<String> reads =
        path ->
            !path.startsWith("/v1/tenants?")
                ? "{}"
                : "{'items': [{'kind': 'tenant', 'name': 'with'}%s]}"
                    .formatted(
                        path.contains("label=") ? "" : ",{'kind': 'tenant', 'name': 'without'}");
    assertThat(run(reads, "get", "all", "--label=a=b", "--output=json")).isZero();
    assertThat(Json.MAPPER.readTree(out.toString()).findValuesAsString("name"))
        .containsExactly("with");
  }

  private static String lagging(String switches) {
    return "{'lagging_switches': [" + switches + "]}";
  }

  private int run(UnaryOperator<String> reads, String... words) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body = "{}";
          if (exchange.getRequestMethod().equals("GET")) {
            body = reads.apply(exchange.getRequestURI().toString()).replace('\'', '"');
          } else if (!exchange.getRequestURI().toString().contains("dry_run=true")) {
            written.addAll(
                Json.MAPPER.readTree(exchange.getRequestBody()).findValuesAsString("name"));
          }
          StandIn.answer(exchange, Json.MAPPER.readTree(body).path("status").asInt(200), body);
        });
    server.start();
    try {
      var args = new ArrayList<>(List.of(words));
      args.addAll(List.of("--token=t", "--api=http://127.0.0.1:" + server.getAddress().getPort()));
      return Tern.commandLine()
          .setOut(new PrintWriter(out))
          .setErr(new PrintWriter(err))
          .execute(args.toArray(String[]::new));
    } finally {
      server.stop(0);
    }
  }
}
