package dev.tern.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tern.cli.Tern;
import dev.tern.cli.common.ResourceTables;
import dev.tern.client.ApiAccess;
import dev.tern.daemon.ExitCode;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** What commands make of their arguments, and of a stand-in's answers. */
class CommandLineTest {
  private record Result(int exitCode, String out, String err) {}

  @Test
  void aServerThatIsNotTheApiHasNoEmptyList() throws IOException {
    Result result = against(404, "{\"detail\": \"there is nothing here\"}", "get", "switches");
    assertThat(result.exitCode).isEqualTo(ExitCode.FAILED);
    assertThat(result.err).contains("there is nothing here");
  }

  @Test
  void statusSaysWhyANodeWaits() throws IOException {
    String status =
        """
        {"node": "input-0", "lagging_switches": [],
         "nodes": [{"name": "input-0", "state": "waiting", "detail": "its folder is empty"}]}""";
    assertThat(against(200, status, "status").out)
        .containsPattern("input-0 .* its folder is empty");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          down --dir=                         | '' is not the name of a file or folder
          get ports --tenant=                 | it, or TERN_TENANT, is empty
          get ports --api=                    | --api is blank
          apply -f x --dry-run=               | --dry-run is blank
          apply -f x --wait=                  | --wait is blank
          drain hv-0 --to=,                   | --to is blank
          get ports --switch=                 | --switch is blank
          get ports --ca=                     | --ca is blank
          get ports --api=127.0.0.1:8400      | is not an API address such as https://HOST:8400
          get ports --patience=0              | --patience must be more than 0
          apply -f x --idempotency-key=caf\u00e9 | is not ASCII
          """)
  void namesAMistakenArgument(String line, String message) {
    Result result = run(line.split(" "));
    assertThat(result.exitCode).isEqualTo(ExitCode.USAGE);
    assertThat(result.err).contains(message);
  }

  @Test
  void aListMayHaveSpacesAfterItsCommas() throws IOException {
    assertThat(against(200, "{}", "drain", "hv-1", "--to", "hv-0, hv-1").err)
        .contains("hv-1 cannot both be drained and take ports");
  }

  @Test
  void helpIsWhereANewcomerLooks() {
    assertThat(run().err).contains("Commands:", "apply");
    assertThat(run("help")).isEqualTo(run("--help"));
    assertThat(run("help", "apply")).isEqualTo(run("apply", "--help"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"ctl1,ctl2 | --inputs must be odd", "ctl_1 | is not an API address"})
  void aRefusedInitWritesNothing(String inputs, String message, @TempDir Path dir) {
    assertThat(run("init", "--dir=" + dir, "--inputs=" + inputs, "--logical=a", "--chassis=a").err)
        .contains(message);
    assertThat(dir).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "east=a | west | --zone takes NAME=HOST",
        "east=a | west=a,b | a is in both east and west",
        "east=a | east=a | no --zone names b",
        "east=a | west=b,c | which runs no node",
        "east=a | East=b | differ only in case",
        "east=a | far west=b | must be letters"
      })
  void initRefusesZonesThatAreUnclear(String one, String other, String message, @TempDir Path dir) {
    assertThat(init(dir, one, other).err).contains(message);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void initGivesEachNodeTheZoneOfItsHost(@TempDir Path dir) {
    assertThat(init(dir, "east = A,", "west=b").err).isEmpty();
    assertThat(ClusterFile.read(dir.resolve(ClusterFile.USUAL_NAME)).members())
        .extracting(Member::zone)
        .containsExactly("east", "east", "west", "west");
  }

  private static Result init(Path dir, String zone, String other) {
    return run(
        "init",
        "--dir=" + dir,
        "--plaintext",
        "--inputs=a",
        "--logical=a,b",
        "--chassis=b",
        "--zone=" + zone,
        "--zone=" + other);
  }

  @Test
  void aWrongOrDamagedFileIsNamed(@TempDir Path dir) throws IOException {
    run("init", "--dir=" + dir, "--inputs=a", "--logical=a", "--chassis=a", "--plaintext");
    assertThat(run("down", "--dir=" + dir).err).contains("is from 'tern init'");
    assertThat(run("certs", "--cluster=" + dir).err).contains("is not a file", "deployment.json");
    Path file = Files.writeString(dir.resolve("cluster.json"), "{\"api\": [");
    assertThat(run("status", "--dir=" + dir).err).contains("cannot read " + file);
    assertThat(run("down", "--dir=" + dir).err).contains("cannot read " + file);
  }

  /** Runs a command against a server that has one answer to everything. */
  private static Result against(int status, String body, String... args) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      String api = "--api=http://127.0.0.1:" + server.getAddress().getPort();
      return run(
          Stream.concat(Stream.of(args), Stream.of(api, "--token=t")).toArray(String[]::new));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void outputThatCannotBeWrittenIsAFailureAndRotateThenRevokesNothing() throws IOException {
    List<String> methods = new CopyOnWriteArrayList<>();
    byte[] body =
        "{\"token\": \"new\", \"id\": \"2\", \"items\": [{\"id\": \"1\"}]}".getBytes(UTF_8);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      for (String verb : List.of("list", "rotate")) {
        var full = new PrintWriter(new StringWriter());
        full.close();
        String api = "--api=http://127.0.0.1:" + server.getAddress().getPort();
        assertThat(
                Tern.commandLine()
                    .setOut(full)
                    .setErr(new PrintWriter(new StringWriter()))
                    .execute("token", verb, "shop", api, "--token=t"))
            .isEqualTo(ExitCode.FAILED);
      }
      assertThat(methods).containsExactly("GET", "GET", "POST");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aTypedFolderOutranksVariablesThatNameAnotherCluster(@TempDir Path dir) throws IOException {
    Files.writeString(
        dir.resolve("cluster.json"), "{\"api\": [\"http://127.0.0.1:1\"], \"token\": \"folder\"}");
    Function<String, ApiAccess> withVariables =
        api -> {
          var status = new StatusCommand();
          new CommandLine(status)
              .setDefaultValueProvider(
                  option ->
                      option instanceof OptionSpec it
                          ? Map.of("--api", api, "--token", "variable").get(it.longestName())
                          : null)
              .parseArgs("--dir=" + dir);
          return status.client.access();
        };
    assertThat(withVariables.apply("http://127.0.0.1:2"))
        .isEqualTo(ApiAccess.read(dir.resolve("cluster.json")));
    assertThat(withVariables.apply("http://127.0.0.1:1").token()).isEqualTo("variable");
    assertThat(withVariables.apply("http://localhost:1").token()).isEqualTo("variable");
  }

  @Test
  void aRuleShowsItsIcmpTypeAndCode() {
    String rule =
        "{\"direction\": \"ingress\", \"protocol\": \"icmp\", \"icmp_type\": 3, \"icmp_code\": 4}";
    assertThat(ResourceTables.cell("rules", Json.MAPPER.readTree(rule)))
        .isEqualTo("ingress icmp type 3 code 4");
  }

  private static Result run(String... args) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode =
        Tern.commandLine(args)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(args);
    return new Result(exitCode, out.toString(), err.toString());
  }
}
