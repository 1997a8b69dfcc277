package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tern.config.command.Caller;
import dev.tern.daemon.ExitCode;
import dev.tern.node.http.Response;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands against a stand-in whose answers do not settle what became of a change. */
class DoubtfulAnswersTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"--wait", "--prune=by=me"})
  void aRepeatThatIsNotServedLeavesTheOutcomeUnknown(String option) throws IOException {
    HttpHandler down = exchange -> answer(exchange, 503, "{}");
    assertThat(
            run(
                down,
                "apply",
                "-f",
                file(),
                option,
                "--timeout=1ms",
                "--patience=1s",
                "--idempotency-key=earlier"))
        .isEqualTo(ExitCode.OUTCOME_UNKNOWN);
    assertThat(err.toString()).contains("key earlier").doesNotContain("was not applied");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<html>Not found</html>", "{\"message\":\"no route\"}"})
  void aProxys404DoesNotMeanThatAResourceIsGone(String page) throws IOException {
    assertThat(run(exchange -> answer(exchange, 404, page), "delete", "-f", file()))
        .isEqualTo(ExitCode.FAILED);
    assertThat(err.toString()).contains("HTTP status 404").doesNotContain("gone already");
  }

  @ParameterizedTest
  @CsvSource({
    "4, apply -f FILE",
    "1, apply -f FILE --dry-run",
    "4, delete network t/n",
    "4, token issue shop",
    "4, token revoke shop 0123456789abcdef",
    "1, token list shop",
    "4, members set a b c",
    "1, members trust-disk a --force",
    "4, forget hv",
    "1, get tenants",
    "1, get network t/n",
    "1, status",
    "1, rules hv",
    "1, node list",
    "1, backup FILE.backup"
  })
  void aStrangersJsonIsNoSuccess(int exit, String words) throws IOException {
    HttpHandler gateway = exchange -> answer(exchange, 200, "{\"message\":\"sign in\"}");
    assertThat(run(gateway, (words.replace("FILE", file()) + " --patience=500ms").split(" ")))
        .as(err::toString)
        .isEqualTo(exit);
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void aWaitThatFailsAfterTheSavingGivesNoKeyOfItsOwn() throws IOException {
    var saved = new AtomicBoolean();
    HttpHandler api =
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            answer(exchange, 200, "{\"items\":[],\"cursor\":\"c\"}");
          } else if (saved.getAndSet(true)) {
            answer(exchange, 503, "reset");
          } else {
            answer(exchange, 200, "{\"group\":7,\"installed\":true,\"resources\":[]}");
          }
        };
    assertThat(run(api, "apply", "-f", file(), "--wait", "--prune=by=me", "--patience=2s"))
        .isEqualTo(ExitCode.NOT_INSTALLED);
    assertThat(out.toString()).contains("Saved in group 7");
    assertThat(err.toString()).doesNotContain("key");
  }

  @Test
  void aProxys503MayFollowTheSaving() throws IOException {
    assertThat(
            run(exchange -> answer(exchange, 503, "reset"), "apply", "-f", file(), "--patience=1s"))
        .isEqualTo(ExitCode.OUTCOME_UNKNOWN);
  }

  @Test
  void soMayTernsOwnAtAChangeOfMembers() throws IOException {
    String own = new String(Response.problem(503, "the leader changed").body(), UTF_8);
    assertThat(
            run(exchange -> answer(exchange, 503, own), "members", "set", "a,b,c", "--patience=1s"))
        .isEqualTo(ExitCode.OUTCOME_UNKNOWN);
    assertThat(err.toString()).contains("safe to ask again");
  }

  @Test
  void aNamedSwitchIsNotAdoptedFromAClusterThatItDoesNotReport() throws IOException {
    String status =
        """
        {"node": "n", "nodes": [], "items": [], "cursor": "c", "group": 7, "resources": [], "dry_run": {},
         "lagging_switches": [{"name": "hv", "foreign_cluster": "00000000000000aa"}]}""";
    var saved = new AtomicBoolean();
    HttpHandler api =
        exchange -> {
          boolean dry = exchange.getRequestURI().toString().contains("dry_run=true");
          saved.compareAndSet(false, exchange.getRequestMethod().equals("POST") && !dry);
          answer(exchange, 200, status);
        };
    assertThat(run(api, "adopt", "hv", "--from=00000000000000ab"))
        .isEqualTo(ExitCode.NOT_INSTALLED);
    assertThat(saved).isFalse();
    assertThat(run(api, "adopt", "hv", "--from=00000000000000aa")).isZero();
    assertThat(saved).isTrue();
  }

  @Test
  void norDoesARepeatWithARevokedTokenSettleIt() throws IOException {
    assertThat(
            run(
                exchange -> answer(exchange, 401, "{}"),
                "apply",
                "-f",
                file(),
                "--idempotency-key=earlier"))
        .isEqualTo(ExitCode.OUTCOME_UNKNOWN);
  }

  @Test
  void norDoesARefusalAsRunningWhileAnEarlierTryMayYetArrive() throws IOException {
    String cut = "{\"cuts_off\":[{\"tenant\":\"t\",\"name\":\"vm\",\"reason\":\"why\"}]}";
    var tried = new AtomicBoolean();
    int exit =
        run(
            exchange -> answer(exchange, tried.getAndSet(true) ? 409 : 504, cut),
            "apply",
            "-f",
            file());
    assertThat(err.toString()).contains("t/vm");
    assertThat(exit).isEqualTo(ExitCode.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 503})
  void norDoesAFailureOfTheForcedRequestThatFollowsSuchARefusal(int status) throws IOException {
    String cut = "{\"cuts_off\":[{\"tenant\":\"t\",\"name\":\"vm\",\"reason\":\"why\"}]}";
    var tried = new AtomicBoolean();
    HttpHandler api =
        exchange -> {
          boolean spares = exchange.getRequestURI().toString().contains("spare_running");
          answer(exchange, !spares ? status : tried.getAndSet(true) ? 409 : 504, cut);
        };
    assertThat(run(api, "apply", "-f", file(), "--force", "--patience=1s"))
        .isEqualTo(ExitCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aRotationOfTheCallersOwnTokenOutlastsALostAnswer() throws IOException {
    String listed =
        "{\"items\":[{\"id\":\"%s\",\"role\":\"operator\",\"name\":\"ann\"}]}"
            .formatted(Caller.Token.of("old").id());
    var revoked = new AtomicBoolean();
    HttpHandler api =
        exchange -> {
          if (revoked.get()
              && "Bearer old".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            answer(exchange, 401, "{}");
          } else if (exchange.getRequestMethod().equals("DELETE")) {
            answer(exchange, revoked.getAndSet(true) ? 200 : 504, "{\"id\":\"1\"}");
          } else {
            boolean lists = exchange.getRequestMethod().equals("GET");
            answer(exchange, 200, lists ? listed : "{\"id\":\"1\",\"token\":\"new\"}");
          }
        };
    assertThat(run(api, "token", "rotate", "--operator", "ann")).isZero();
    assertThat(revoked).isTrue();
  }

  @Test
  void aTypedNameIsReadAsTheClusterReadsIt() throws IOException {
    String listed =
        "{\"items\":[{\"id\":\"1\",\"role\":\"operator\",\"name\":\"ann\"}],\"id\":\"2\",\"token\":\"new\"}";
    HttpHandler api = exchange -> answer(exchange, 200, listed);
    assertThat(run(api, "token", "rotate", "--operator", "ann ")).isZero();
    assertThat(run(api, "drain", "caf\u00e9", "--to", "cafe\u0301 ")).isEqualTo(ExitCode.USAGE);
    assertThat(err.toString()).contains("cannot both be drained");
  }

  @Test
  @Timeout(40)
  void aPatienceThatIsGivenHoldsForLongWorkToo() throws IOException {
    HttpHandler down = exchange -> answer(exchange, 503, "{}");
    assertThat(run(down, "backup", dir.resolve("b").toString(), "--patience=100ms")).isNotZero();
    assertThat(run(down, "members", "set", "a", "b", "c", "--patience=100ms")).isNotZero();
    assertThat(err.toString()).contains("could serve the request");
  }

  @Test
  void aNameThatFitsNoCertificateIsRefusedWithTheReason() {
    var line = Tern.commandLine().setErr(new PrintWriter(err));
    assertThat(
            line.execute(
                "certs", "--cluster", dir.resolve("none").toString(), "--switch", "a".repeat(65)))
        .isEqualTo(ExitCode.USAGE);
    assertThat(err.toString()).contains("at most 64 characters");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeThatIsNotHeardIsSilentWithOrWithoutAMap(int map) throws IOException {
    String nodes =
        "{'map':%d,'items':[{'name':'n','role':'logical','host':'h','port':1,'zone':'z','heard':false,'draining':false}]}"
            .formatted(map)
            .replace('\'', '"');
    assertThat(run(exchange -> answer(exchange, 200, nodes), "node", "list")).isZero();
    assertThat(out.toString()).contains("silent");
  }

  @Test
  void applyListsWhatItSentThoughTheAnswerDoesNot() throws IOException {
    HttpHandler full = exchange -> answer(exchange, 200, "{\"group\":7,\"resources\":[]}");
    assertThat(run(full, "delete", "network", "t/n")).isZero();
    assertThat(err.toString()).isEmpty();
    assertThat(run(full, "apply", "-f", file())).isZero();
    assertThat(out.toString()).containsPattern("write +network.*n");
    assertThat(err.toString()).contains("group 7 has no resources");
  }

  private String file() throws IOException {
    String network = "{kind: network, tenant: t, name: n, labels: {by: me}}";
    return Files.writeString(dir.resolve("in.yaml"), network).toString();
  }

  private int run(HttpHandler api, String... words) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", api);
    server.start();
    try {
      var args = new ArrayList<>(List.of(words));
      args.addAll(
          List.of("--token=old", "--api=http://127.0.0.1:" + server.getAddress().getPort()));
      return Tern.commandLine()
          .setOut(new PrintWriter(out))
          .setErr(new PrintWriter(err))
          .execute(args.toArray(String[]::new));
    } finally {
      server.stop(0);
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
