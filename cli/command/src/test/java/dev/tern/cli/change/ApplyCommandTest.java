package dev.tern.cli.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tern.cli.StandIn;
import dev.tern.cli.Tern;
import dev.tern.config.schema.Operation;
import dev.tern.daemon.ExitCode;
import dev.tern.node.Json;
import dev.tern.node.http.Response;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Model.OptionSpec;
import tools.jackson.databind.JsonNode;

/** What {@code apply} sends, to a stand-in that remembers the answers to keys as a cluster does. */
class ApplyCommandTest {
  private record Reply(int status, String detail) {}

  private static final Reply SAVED = new Reply(200, "");
  private static final Reply LOST = new Reply(504, "no answer");

  @TempDir Path dir;
  private HttpServer server;
  private final List<JsonNode> saved = new ArrayList<>();
  private final List<String> read = new ArrayList<>();
  private final Map<String, Reply> answers = new HashMap<>();
  private Function<JsonNode, Reply> judge = _ -> SAVED;
  private boolean losing = true;
  private Map<String, String> variables = Map.of();
  private String err;

  /** The tenant whose changes are not installed. No port that is read is up. */
  private String lagging = "none";

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void whatFitsInOneChangeGoesAsOne() throws IOException {
    assertThat(apply(ports(15_000), "--in-parts")).isZero();
    assertThat(saved).hasSize(1);
  }

  @Test
  void aBlankFileBesideOthersIsNoReasonToPrune() throws IOException {
    for (String blank : List.of("", "tenant: t\nresources:\n")) {
      Files.writeString(dir.resolve("rendered.yaml"), blank);
      assertThat(apply(ports(1), "--prune=owner=git")).isEqualTo(2);
      assertThat(err).contains("rendered.yaml has no resources");
    }
    assertThat(saved).isEmpty();
    Files.writeString(dir.resolve("rendered.yaml"), "[]");
    assertThat(apply(ports(1), "--prune=owner=git")).isZero();
  }

  @Test
  void partsKeepEachNamesOrderAndPassNoCascade() throws IOException {
    String file =
        """
        - {kind: port, tenant: t, name: early, subnet: s}
        - {op: delete, kind: tenant, name: t, cascade: true}
        - {op: delete, kind: port, tenant: u, name: again}
        %s- {op: put, kind: port, tenant: u, name: again, subnet: s}
        - {op: delete, kind: port, tenant: t, name: p0}
        - {kind: tenant, name: t}
        """
            .formatted(ports(30_000));
    assertThat(apply(file, "--in-parts")).isZero();
    assertThat(saved).hasSizeGreaterThan(1);
    assertThat(steps())
        .hasSize(30_006)
        .startsWith("put early", "delete t", "put t")
        .containsSequence("delete again", "put again")
        .endsWith("put p0", "delete p0");
  }

  @Test
  void noPartIsGivenAnAddressThatALaterOneNames() throws IOException {
    String named = "- {kind: port, tenant: t, name: dns, subnet: s, ip: 10.0.0.53}\n";
    assertThat(apply(ports(30_000) + named, "--in-parts")).isZero();
    assertThat(steps()).hasSize(30_001).startsWith("put dns", "put p0");
  }

  @Test
  void aPartKeepsClearOfTheValuesThatALaterOneNames() throws IOException {
    judge = ops -> ops.size() > 2 ? new Reply(413, "too many rules; split it") : SAVED;
    String file =
        """
        - {kind: router, tenant: a, name: r, external_network: x}
        - {kind: floating_ip, tenant: a, name: f, external_network: x, ip: 192.0.2.1}
        - {kind: router, tenant: b, name: r, external_network: x}
        - {kind: floating_ip, tenant: b, name: f, external_network: x, ip: 192.0.2.2}
        """;
    assertThat(apply(file, "--in-parts")).isZero();
    assertThat(saved.getFirst().findValues("avoid")).hasToString("[[\"192.0.2.2\"]]");
    assertThat(saved.getLast().findValues("avoid")).isEmpty();
    assertThat(steps()).hasSize(4);
  }

  @Test
  void aMistakeInTheLastPartIsFoundBeforeTheFirstIsSent() throws IOException {
    assertThat(apply(ports(30_000) + "- {kind: port, tenant: t, name: x}", "--in-parts"))
        .isEqualTo(ExitCode.USAGE);
    assertThat(err).contains("in.yaml:30001", "subnet");
    assertThat(saved).isEmpty();
  }

  @Test
  void onlyARefusalOfTheWholeChangesSizeSplitsIt() throws IOException {
    judge = ops -> ops.size() > 2 ? new Reply(413, "the list has 11 entries") : SAVED;
    assertThat(apply(ports(7), "--in-parts")).isEqualTo(ExitCode.FAILED);
    assertThat(saved).isEmpty();

    judge = ops -> ops.size() > 2 ? new Reply(413, "too many rules; split it") : SAVED;
    assertThat(apply(ports(7), "--in-parts")).isZero();
    assertThat(steps()).hasSize(7);
  }

  @Test
  void theKeyInTheMessageGoesOnAfterALostAnswerAndAfterARefusal() throws IOException {
    String file = ports(50_000);
    judge = _ -> saved.size() == 1 ? LOST : SAVED;
    assertThat(apply(file, "--in-parts", "--patience=2s")).isEqualTo(ExitCode.OUTCOME_UNKNOWN);
    String key = keyIn(err, "idempotency key");

    losing = false;
    judge = _ -> new Reply(413, "past the quota");
    assertThat(apply(file, "--in-parts", key)).isEqualTo(ExitCode.FAILED);
    key = keyIn(err, "--idempotency-key");

    judge = _ -> SAVED;
    assertThat(apply(file.replace("p0,", "other,"), "--in-parts", key)).isEqualTo(ExitCode.USAGE);
    assertThat(apply(file, "--in-parts", key)).isZero();
    assertThat(steps()).hasSize(50_000).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--wait", "--wait-up"})
  void aCommandThatGoesOnAlsoWaitsForThePartsBefore(String wait) throws IOException {
    judge =
        ops ->
            ops.size() > 2
                ? new Reply(413, "too many rules; split it")
                : saved.isEmpty() ? SAVED : new Reply(413, "past the quota");
    String file = ports(2).replace("tenant: t", "tenant: early") + ports(2);
    assertThat(apply(file, "--in-parts")).isEqualTo(ExitCode.FAILED);
    String key = keyIn(err, "--idempotency-key");

    judge = _ -> SAVED;
    lagging = wait.equals("--wait") ? "early" : "none";
    assertThat(apply(file, "--in-parts", key, wait, "--timeout=1ms"))
        .isEqualTo(ExitCode.NOT_INSTALLED);
    lagging = "none";
    assertThat(apply(file, "--in-parts", key, "--wait")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"if_revision: null", "revision: ~", "cascade: null", "if_revision: "})
  void aGuardWithNoValueIsRefused(String guard) throws IOException {
    assertThat(apply("kind: tenant\nname: t\n" + guard, "--overwrite")).isEqualTo(ExitCode.USAGE);
    assertThat(err).contains("in.yaml:3", "has no value").doesNotContain("write null");
    assertThat(saved).isEmpty();
  }

  @Test
  void aPortWithAReservedMacStaysSomethingThatWasRead() throws IOException {
    String port =
        "- {kind: port, tenant: t, name: %s, subnet: s, mac: '%<s:80:5b:1c:33:07', revision: 5}\n";
    assertThat(apply(port.formatted("0e") + port.formatted("02"), "--overwrite")).isZero();
    assertThat(saved.getFirst().findValuesAsString("revision"))
        .containsExactly("" + Operation.ANY_READ);
  }

  @Test
  void soDoesAPortWithLimits() throws IOException {
    assertThat(
            apply(
                "- {kind: port, tenant: t, name: p, subnet: s, limits: {egress_kbps: 8}, revision: 5}",
                "--overwrite"))
        .isZero();
    assertThat(saved.getFirst().findValuesAsString("revision"))
        .containsExactly("" + Operation.ANY_READ);
  }

  @Test
  void noPartNamesASecurityGroupThatALaterOneMakes() throws IOException {
    judge = ops -> ops.size() > 4 ? new Reply(413, "too many rules; split it") : SAVED;
    String groups =
        IntStream.of(9, 8, 7, 6, 5, 0, 1, 2, 3, 0)
            .boxed()
            .reduce(
                "",
                (text, named) ->
                    text
                        + "- {kind: security_group, tenant: t, name: g%d, revision: 1, rules: [{direction: egress, remote_group: g%d}]}\n"
                            .formatted(text.lines().count(), named),
                String::concat);
    assertThat(apply(groups)).isZero();
    Set<String> made = new HashSet<>();
    for (JsonNode part : saved) {
      made.addAll(part.findValuesAsString("name"));
      assertThat(made).containsAll(part.findValuesAsString("remote_group"));
    }
    assertThat(steps()).hasSize(10);
  }

  @Test
  void pruningCoversATenantWhoseFileListsNothing() throws IOException {
    assertThat(apply(ports(1) + "---\ntenant: blog\nresources: []", "--prune=by=git")).isZero();
    assertThat(read).contains("/v1/tenants/t/ports", "/v1/tenants/blog/ports");
  }

  @Test
  void pruningReadsATenantOnceHoweverItIsSpelt() throws IOException {
    String file = "tenant: cafe\u0301\nresources: [{kind: network, name: n}]";
    assertThat(apply(file, "--prune=by=git", "--tenant= cafe\u0301")).isZero();
    assertThat(read).filteredOn(path -> path.endsWith("/networks")).hasSize(1);
  }

  @Test
  void pruningSparesATenantThatOnlyTheVariableNames() throws IOException {
    variables = Map.of("--tenant", "prod");
    assertThat(apply(ports(1) + "---\nitems: []", "--prune=by=git")).isZero();
    assertThat(read).contains("/v1/tenants/t/ports").noneMatch(path -> path.contains("prod"));
  }

  @Test
  void pruningRefusesAFolderWithFilesThatItWouldNotRead() throws IOException {
    Path below = Files.createDirectory(dir.resolve("more"));
    Files.writeString(below.resolve("b.yaml"), "{kind: network, tenant: t, name: n}");
    assertThat(apply(ports(1), "--prune=by=git")).isEqualTo(ExitCode.USAGE);
    assertThat(saved).isEmpty();
    assertThat(apply(ports(1), "--prune=by=git", "--file=" + below)).isZero();
  }

  private static String keyIn(String message, String after) {
    var found = Pattern.compile(after + " ([^\\s;]+)").matcher(message);
    assertThat(found.find()).as(message).isTrue();
    return "--idempotency-key=" + found.group(1);
  }

  private List<String> steps() {
    return saved.stream()
        .flatMap(JsonNode::valueStream)
        .map(op -> op.path("op").asString() + " " + op.path("name").asString())
        .toList();
  }

  /** Some 330 bytes each, when sent. */
  private static String ports(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                "- {kind: port, tenant: t, name: p%d, subnet: s, description: %s}\n"
                    .formatted(i, "d".repeat(250)))
        .collect(Collectors.joining());
  }

  private int apply(String file, String... options) throws IOException {
    Files.writeString(dir.resolve("in.yaml"), file);
    var args = new ArrayList<>(List.of("apply", "--file=" + dir, "--token=t"));
    args.add("--api=http://127.0.0.1:" + server.getAddress().getPort());
    args.addAll(List.of(options));
    var errors = new StringWriter();
    int code =
        Tern.commandLine()
            .setDefaultValueProvider(
                option -> option instanceof OptionSpec it ? variables.get(it.longestName()) : null)
            .setOut(new PrintWriter(new StringWriter()))
            .setErr(new PrintWriter(errors))
            .execute(args.toArray(String[]::new));
    err = errors.toString();
    return code;
  }

  private void serve(HttpExchange exchange) throws IOException {
    Reply reply = SAVED;
    boolean installed = true;
    if (exchange.getRequestMethod().equals("GET")) {
      read.add(exchange.getRequestURI().getPath());
    } else {
      JsonNode ops = Json.MAPPER.readTree(exchange.getRequestBody()).path("ops");
      installed = !ops.toString().contains(lagging);
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      reply = answers.computeIfAbsent(key, _ -> save(ops));
      reply = reply.equals(LOST) && !losing ? SAVED : reply;
    }
    byte[] body =
        Response.problem(
                reply.status,
                reply.detail,
                Map.of("installed", installed, "up", exchange.getRequestMethod().equals("POST")))
            .body();
    StandIn.answer(exchange, reply.status, new String(body, UTF_8));
  }

  private Reply save(JsonNode ops) {
    Reply reply = judge.apply(ops);
    if (reply.status != 413) {
      saved.add(ops);
    }
    return reply;
  }
}
