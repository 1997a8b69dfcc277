package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands against a stand-in for which every change cuts off port t/vm. */
class RunningGuestsTest {
  private static final String CUT =
      "{\"cuts_off\":[{\"tenant\":\"t\",\"name\":\"vm\",\"reason\":\"why\"}]}";

  private volatile boolean saved;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      drain hv --unbind           |                                            | 1 | false
      drain hv --unbind --dry-run |                                            | 0 | false
      drain hv --unbind --force   |                                            | 0 | true
      delete tenant t --cascade   |                                            | 1 | false
      delete port t/vm            |                                            | 1 | false
      delete port t/vm --force    |                                            | 0 | true
      delete -t t -f              | {kind: port, name: vm}                     | 1 | false
      apply -t t -f               | {kind: port, name: vm, switch: other}      | 1 | false
      apply -t t -f               | {kind: port, name: vm, enabled: false}     | 0 | true
      apply -t t -f               | {op: patch, kind: port, name: vm, ip: x}   | 1 | false
      apply -t t -f               | {op: patch, kind: port, name: vm, enabled: no} | 0 | true
      apply -t t -f               | [{kind: port, name: vm, enabled: no}, {kind: port, name: late}] | 1 | false
      apply -t t -f               | {op: patch, kind: subnet, name: vm}        | 1 | false
      """)
  void eachSaysSoAndGoesOnOnlyIfAsked(
      String command, String file, int exitCode, boolean saves, @TempDir Path dir)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
    try {
      var args = new ArrayList<>(List.of(command.split(" ", -1)));
      if (file != null) {
        args.add(Files.writeString(dir.resolve("in.yaml"), file).toString());
      }
      args.addAll(List.of("--token=t", "--api=http://127.0.0.1:" + server.getAddress().getPort()));
      var err = new StringWriter();
      assertThat(
              Tern.commandLine()
                  .setOut(new PrintWriter(new StringWriter()))
                  .setErr(new PrintWriter(err))
                  .execute(args.toArray(String[]::new)))
          .isEqualTo(exitCode);
      assertThat(saved).isEqualTo(saves);
      assertThat(err.toString()).contains("port t/vm is running, and why");
      assertThat(err.toString().contains("--force")).isEqualTo(!saves);
    } finally {
      server.stop(0);
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    String url = exchange.getRequestURI().toString();
    // A port named late comes up after the first request.
    boolean late = new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("late");
    boolean spares =
        !url.contains("dry_run")
            && (url.contains("spare_running") || (late && url.contains("spare_enabled")));
    String body = spares ? CUT : url.contains("dry_run") ? "{\"dry_run\":" + CUT + "}" : "{}";
    if (url.endsWith("/ports") && !saved) {
      body = "{\"items\":[{\"kind\":\"port\",\"tenant\":\"t\",\"name\":\"vm\"}]}";
    } else if (url.startsWith("/v1/changes") && body.equals("{}")) {
      saved = true;
    }
    StandIn.answer(exchange, spares ? 409 : 200, body);
  }
}
