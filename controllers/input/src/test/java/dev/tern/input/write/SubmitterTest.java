package dev.tern.input.write;

import static dev.tern.input.api.CheckedApi.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.parse.OperationParser;
import dev.tern.confirm.tier.Settled;
import dev.tern.consensus.Deflated;
import dev.tern.consensus.Outcome;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.health.Settler;
import dev.tern.input.http.Call;
import dev.tern.input.http.InputMetrics;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Tuning;
import dev.tern.node.http.Conditions;
import dev.tern.node.http.Request;
import dev.tern.node.http.Response;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries, with a real state machine behind a log that applies each command at once. */
class SubmitterTest {
  private final ConfigMachine machine = new ConfigMachine();
  private final Workers workers = new Workers(new Tuning(Map.of()), _ -> 1);
  private final Configuration configuration = new Configuration(machine, log());
  private Caller caller = Caller.OPERATOR;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private long timeMillis;
  private int logged;
  private boolean refuted;
  private boolean lineIsNarrow;
  private byte[] sent = {};
  private CompletableFuture<Void> stragglers = CompletableFuture.completedFuture(null);
  private List<Integer> lagging = List.of();
  private final Settler settler =
      new Settler(
          answer -> answer.accept(new Settled(machine.position().group(), lagging)),
          configuration,
          () -> false);
  private Duration age = Duration.ZERO;
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  @AfterEach
  void stop() {
    workers.close();
  }

  @SuppressWarnings("unchecked")
  private ReplicatedLog<Result> log() {
    return (ReplicatedLog<Result>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) -> {
              if (method.getName().equals("applyThread")) {
                return (Executor) Runnable::run;
              }
              if (method.getName().equals("stragglersArrived")) {
                return stragglers.copy();
              }
              if (refuted && method.getName().equals("witnessBarrier")) {
                return CompletableFuture.failedFuture(
                    new IllegalStateException("it lacks changes"));
              }
              if (method.getName().endsWith("Barrier")) {
                return CompletableFuture.completedFuture(null);
              }
              var done = (Consumer<Outcome<Result>>) arguments[2];
              sent = (byte[]) arguments[0];
              done.accept(
                  lineIsNarrow
                      ? new Outcome.Unknown<>("late")
                      : new Outcome.Applied<>(apply(sent)));
              return null;
            });
  }

  private Result apply(byte[] command) {
    logged++;
    return machine.apply(timeMillis, List.of(Deflated.plain(command))).results().getFirst();
  }

  private Change change(String key, String... ops) {
    var asked = OperationParser.change(CheckedApi.body(ops).replace('\'', '"').getBytes(UTF_8));
    return new Change(machine.levels().fit(asked), key);
  }

  private Call call() {
    var none = new Conditions(null, null);
    var request =
        new Request(
            "POST",
            "/",
            Map.of(),
            headers,
            none,
            null,
            null,
            System.nanoTime(),
            0,
            System.nanoTime() - age.toNanos(),
            null,
            over);
    return new Call(request, caller, machine.accessOf(caller), Map.of(), null);
  }

  private Result send(String key, String... ops) {
    return begin(key, ops).join();
  }

  private CompletableFuture<Result> begin(String key, String... ops) {
    return new Submitter(configuration, settler, workers, save -> save.apply(0))
        .submit(call(), change(key, ops), false);
  }

  private static String group(String verb, String more) {
    return put("security_group", "t/g", more).replace("'put'", "'" + verb + "'");
  }

  @ParameterizedTest
  @CsvSource({"4, 5, put", "4, 6, put", "4, 6, delete", "5, 6, delete"})
  void aRetryAfterTheLevelHasRisenGetsTheFirstAnswer(int from, int to, String verb) {
    machine.takeId(1);
    var _ = machine.begin(from);
    send(null, put("tenant", "t", ""), group("put", ""));
    var first = (Result.Accepted) send("key", group(verb, "'revision': 1"));
    apply(new Command.RaiseLevel(to).encode());
    send(null, group("put", "'rules': [{'direction': 'egress'}]"));

    var retried = (Result.Accepted) send("key", group(verb, "'revision': 1"));
    assertThat(retried.group()).isEqualTo(first.group());
    assertKeyReused(send("key", put("network", "t/other", "'revision': 1")));
  }

  private static String[] longChange() {
    return IntStream.range(0, 400)
        .mapToObj(i -> put("tenant", "t" + i, "'description': '" + "d".repeat(200) + "'"))
        .toArray(String[]::new);
  }

  @ParameterizedTest
  @CsvSource({"7", "8"})
  void aLongChangeIsDeflatedAtAnyLevel(int level) {
    machine.takeId(1);
    var _ = machine.begin(level);
    assertThat(((Result.Accepted) send(null, longChange())).resources()).hasSize(400);
    assertThat(sent.length).isLessThan(8000);
  }

  @Test
  void aRetryWaitsForAFirstTryThatIsStillOnItsWay() {
    machine.found(1);
    lineIsNarrow = true;
    assertThat(Responses.failure(catchThrowable(() -> send("key", longChange()))).status())
        .isEqualTo(504);
    stragglers = new CompletableFuture<>();
    var retry = begin("key", longChange());
    var first = (Result.Accepted) apply(sent);
    stragglers.complete(null);
    assertThat(((Result.Accepted) retry.join()).group()).isEqualTo(first.group());
  }

  @Test
  void theRetryOfALongChangeDoesNotCrossTheLogAgain() {
    machine.found(1);
    String[] ops = longChange();
    var first = (Result.Accepted) send("key", ops);
    var retried = (Result.Accepted) send("key", ops);
    assertThat(logged).isEqualTo(1);
    assertThat(retried.group()).isEqualTo(first.group());
    assertThat(retried.resources()).isEqualTo(first.resources());
    ops[0] = put("tenant", "other", "");
    assertKeyReused(send("key", ops));
  }

  @Test
  void aRefusalIsTriedAgainOnlyIfItsSwitchHasCaughtUp() {
    machine.found(1);
    String outside = "'external_network': 'out', 'external_ip': '203.0.113.9'";
    send(
        null,
        put(
            "switch",
            "hv",
            "'address': 'tcp:h:1', 'datapath_id': '0000000000000001', 'tunnel_ip': '172.16.0.1'"),
        put("external_network", "out", "'cidr': '203.0.113.0/24', 'switches': ['hv']"),
        put("tenant", "t", ""),
        put("tenant", "u", ""),
        put("router", "t/r", outside));
    send(null, put("router", "t/r", ""));
    lagging = machine.switches().map(Resource::key).toList();
    logged = 0;
    assertThat(send(null, put("router", "u/r", outside))).isInstanceOf(Result.Refused.class);
    assertThat(logged).isOne();
    lagging = List.of();
    assertThat(send(null, put("router", "u/r", outside))).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void atOneLevelAnAddedRevisionMakesAnotherRequest() {
    machine.found(1);
    send(null, put("tenant", "t", ""));
    send("key", group("put", ""));
    assertKeyReused(send("key", group("put", "'revision': 1")));
  }

  private static void assertKeyReused(Result result) {
    assertThat(((Result.Refused) result).problem().code()).isEqualTo(Problem.Code.KEY_REUSED);
  }

  @Test
  void aFullRoomSaysWhenItWillTakeANewKey() {
    machine.found(1);
    send(null, put("tenant", "t", ""));
    send(null, networks(0, "'description': '" + "d".repeat(250) + "'"));
    var token = Caller.Token.of("secret");
    apply(new Command.IssueToken("t", token).encode());
    caller = token;
    Throwable refusal = null;
    double counted = InputMetrics.KEPT_ANSWERS.get();
    for (int turn = 1; refusal == null && turn < 100; turn++) {
      timeMillis += 1000;
      String[] ops = networks(turn, "'mtu': " + (1000 + turn));
      String key = "key-" + turn;
      refusal = catchThrowable(() -> send(key, ops));
    }
    Response full = Responses.failure(refusal);
    assertThat(full.status()).isEqualTo(429);
    assertThat(InputMetrics.KEPT_ANSWERS.get()).isEqualTo(counted + 1);

    idle(Long.parseLong(full.headers().get("Retry-After")) - 2);
    assertThat(catchThrowable(() -> send("next", group("put", "")))).isNotNull();
    idle(2);
    assertThat(send("next", group("put", ""))).isInstanceOf(Result.Accepted.class);
  }

  private static String[] networks(int turn, String fields) {
    return IntStream.range(0, 4000)
        .mapToObj(i -> put("network", "t/n" + i, fields))
        .map(op -> turn == 0 ? op : op.replace("'put'", "'patch'"))
        .toArray(String[]::new);
  }

  private void idle(long seconds) {
    for (long i = 0; i < seconds; i++) {
      timeMillis += 1000;
      apply(new Command.RaiseLevel(FeatureLevel.TOP).encode());
    }
  }

  @Test
  void belowTheLevelAtWhichTheLogSparesGuestsAKeyIsLookedUpAndStaysUnused() {
    machine.takeId(1);
    var _ = machine.begin(FeatureLevel.GUESTS);
    var earlier = new EarlierAnswers(configuration, workers);
    Change change = change("key", put("tenant", "t", ""));
    assertThat(earlier.to(call(), change).join()).isEmpty();
    assertThat(machine.count(Kind.TENANT)).isZero();
    var first = (Result.Accepted) send("key", put("tenant", "t", ""));
    var found = (Result.Accepted) earlier.to(call(), change).join().orElseThrow();
    assertThat(found.group()).isEqualTo(first.group());
  }

  @ParameterizedTest
  @CsvSource({"660, false", "10, true"})
  void aChangeThatOutlastedItsKeyOrItsClientAtAPausedMemberIsNotSaved(int seconds, boolean left) {
    machine.takeId(1);
    var _ = machine.begin(FeatureLevel.GUESTS);
    age = Duration.ofSeconds(seconds);
    if (left) {
      over.complete(false);
    }
    Throwable refusal = catchThrowable(() -> send("key", put("tenant", "t", "")));
    assertThat(machine.count(Kind.TENANT)).isZero();
    assertThat(Responses.failure(refusal).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"Transfer-Encoding, chunked", "Content-Length, 8000000"})
  void aRequestAgesWhateverItsBody(String header, String value) {
    machine.found(1);
    idle(100);
    headers.add("Idempotency-Key", "key").add(header, value);
    age = Duration.ofSeconds(40);
    var submit = Submitter.command(call(), change("key", put("tenant", "t", "")));
    Result result = configuration.submit(configuration.dated(call(), submit)).join();
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Refused.class,
            it -> assertThat(it.problem().code()).isEqualTo(Problem.Code.LATE));
  }

  @Test
  void aRetryAfterTheLevelHasRisenGetsTheFirstRefusalToo() {
    machine.takeId(1);
    var _ = machine.begin(FeatureLevel.HISTORY);
    send(null, put("tenant", "t", ""), group("put", ""));
    String[] ops = {group("put", "'revision': 1"), put("tenant", "t", "'if_revision': 0")};
    Result first = send("key", ops);
    apply(new Command.RaiseLevel(FeatureLevel.TOP).encode());
    assertThat(send("key", ops)).isInstanceOf(Result.Refused.class).isEqualTo(first);
  }

  @Test
  void anEarlierAnswerAwaitsAWitnessToo() {
    machine.found(1);
    send("key", put("tenant", "t", ""));
    refuted = true;
    var answer =
        new EarlierAnswers(configuration, workers)
            .to(call(), change("key", put("tenant", "t", "")));
    assertThat(Responses.failure(catchThrowable(answer::join)).status()).isEqualTo(504);
  }

  @Test
  void soDoesTheKeptAnswerOfALongChange() {
    machine.found(1);
    String[] ops = longChange();
    send("key", ops);
    refuted = true;
    assertThat(Responses.failure(catchThrowable(() -> send("key", ops))).status()).isEqualTo(504);
  }
}
