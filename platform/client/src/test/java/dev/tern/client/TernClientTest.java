package dev.tern.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tern.node.Pause;
import dev.tern.node.http.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TernClientTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration AMPLE = Duration.ofSeconds(60);
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration BRIEF = Duration.ofMillis(300);

  private static final String SAVED = "{\"group\":7,\"resources\":[]}";

  private final List<AutoCloseable> open = new ArrayList<>();
  private final List<String> keys = new CopyOnWriteArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : open) {
      each.close();
    }
  }

  @Test
  void triesEachControllerUnderOneKeyUntilOneAnswers() throws IOException {
    URI silent = serve(_ -> {});
    URI broken = serve(HttpExchange::close);
    var client = client(AMPLE, dead(), silent, broken, answering(504, "{}"), answering(200, SAVED));

    assertThat(client.change(List.of()).path("group").asInt()).isEqualTo(7);
    assertThat(keys).hasSizeGreaterThanOrEqualTo(3).containsOnly(keys.getFirst());
  }

  @Test
  void staysWithTheControllerThatAnswered() throws IOException {
    var client = client(AMPLE, answering(503, "{}"), answering(200, SAVED));
    client.change(List.of());
    keys.clear();

    client.change(List.of());
    client.change(List.of());
    assertThat(keys).hasSize(2).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "504, 9, false, true",
    "504, 11, false, false",
    "503, 11, false, true",
    "503, 11, true, false"
  })
  void aChangeInDoubtIsNotSentOnceItsKeyMayBeForgotten(
      int status, int minutes, boolean repeat, boolean again) throws IOException {
    var now = new AtomicReference<>(Instant.EPOCH);
    URI once =
        serve(
            exchange -> {
              Instant later = Instant.EPOCH.plus(Duration.ofMinutes(minutes));
              if (now.getAndSet(later).equals(later)) {
                answer(exchange, 200, SAVED);
              } else {
                answer(exchange, status, problem(status, "not now"));
              }
            });
    try (var client =
        new TernClient(
            new ApiAccess(List.of(once), "token", null), Patience.atMost(AMPLE), now::get)) {
      if (repeat) {
        client.repeats("earlier");
      }
      if (again) {
        client.change(List.of());
      } else {
        assertThatThrownBy(() -> client.change(List.of()))
            .isInstanceOfSatisfying(
                UnavailableException.class, e -> assertThat(e.outcomeUnknown()).isTrue())
            .hasMessageContaining("too long ago");
      }
    }
    assertThat(keys).hasSize(again ? 2 : 1);
  }

  @ParameterizedTest
  @CsvSource({"8, true", "11, false"})
  void norIsARepeatThatBeganLateInItsKeysLife(int minutes, boolean again) throws IOException {
    var now = new AtomicReference<>(Instant.EPOCH);
    URI lost =
        serve(exchange -> answer(exchange, now.get().equals(Instant.EPOCH) ? 504 : 200, SAVED));
    var access = new ApiAccess(List.of(lost), "token", null);
    String told;
    try (var first = new TernClient(access, Patience.atMost(BRIEF), now::get)) {
      told = catchThrowable(() -> first.send("POST", "/v1/changes", "{}", "earlier")).getMessage();
    }

    now.set(Instant.EPOCH.plus(Duration.ofMinutes(minutes)));
    try (var second = new TernClient(access, Patience.atMost(AMPLE), now::get)) {
      second.repeats(told.replaceFirst("(?s).*idempotency key (\\S+).*", "$1"));
      if (again) {
        assertThat(second.send("POST", "/v1/changes", "{}", "earlier").ok()).isTrue();
      } else {
        assertUnknown(true, () -> second.send("POST", "/v1/changes", "{}", "earlier"));
      }
    }
  }

  @Test
  void aTrySaysHowLongItIsGoodByTheClockOfAControllerThatCalledOneLate() throws IOException {
    var ends = new CopyOnWriteArrayList<String>();
    String late =
        """
        {"type": "urn:tern:problem:late", "title": "", "status": 408, "detail": "",
         "now": "1970-01-02T00:00:00Z"}""";
    URI ahead =
        serve(
            exchange -> {
              ends.add(exchange.getRequestHeaders().getFirst("Tern-Not-After"));
              answer(exchange, ends.size() == 1 ? 408 : 200, ends.size() == 1 ? late : SAVED);
            });
    var access = new ApiAccess(List.of(ahead), "token", null);
    try (var client = new TernClient(access, Patience.atMost(AMPLE), () -> Instant.EPOCH)) {
      client.change(List.of());
    }
    assertThat(ends).containsExactly("1970-01-01T00:09:00Z", "1970-01-02T00:09:00Z");
  }

  /** So it is when the client's machine was frozen, and its clock stood still. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDeadlineOfAChangeInDoubtIsNeverMoved(boolean byAnEarlierCommand) throws IOException {
    var ends = new CopyOnWriteArrayList<String>();
    String late =
        """
        {"type": "urn:tern:problem:late", "title": "", "status": 408, "detail": "",
         "now": "1970-01-01T00:11:00Z"}""";
    URI later =
        serve(
            exchange -> {
              ends.add(exchange.getRequestHeaders().getFirst("Tern-Not-After"));
              if (ends.size() == 1 && !byAnEarlierCommand) {
                answer(exchange, 504, problem(504, "lost"));
              } else if (ends.getLast().equals("1970-01-01T00:09:00Z")) {
                answer(exchange, 408, late);
              } else {
                answer(exchange, 200, SAVED);
              }
            });
    var access = new ApiAccess(List.of(later), "token", null);
    try (var client = new TernClient(access, Patience.atMost(AMPLE), () -> Instant.EPOCH)) {
      if (byAnEarlierCommand) {
        client.repeats("earlier/in-doubt-since-0");
      }
      assertThatThrownBy(() -> client.change(List.of()))
          .isInstanceOfSatisfying(
              UnavailableException.class, e -> assertThat(e.outcomeUnknown()).isTrue())
          .hasMessageContaining("too long ago");
    }
    assertThat(ends).containsOnly("1970-01-01T00:09:00Z");
  }

  @Test
  void aRefusalIsFinal() throws IOException {
    var client = client(AMPLE, answering(409, problem(409, "web is in use")));

    assertThatThrownBy(() -> client.change(List.of()))
        .isInstanceOf(RefusedException.class)
        .hasMessage("web is in use");
    assertThat(keys).hasSize(1);
  }

  @Test
  void aRevokedTokenSaysNothingOfAnEarlierTry() throws IOException {
    var refused = new CompletableFuture<Void>();
    URI revoked =
        serve(
            exchange -> {
              exchange.sendResponseHeaders(401, -1);
              exchange.close();
              refused.complete(null);
            });
    URI waiting =
        serve(
            exchange -> {
              refused.join();
              Pause.sleep(BRIEF);
              answer(exchange, 200, SAVED);
            });
    assertThat(client(AMPLE, waiting, revoked).send("POST", "/", "{}", "k").status())
        .isEqualTo(200);
    assertThatThrownBy(() -> client(AMPLE, answering(504, "{}"), revoked).change(List.of()))
        .isInstanceOfSatisfying(
            UnavailableException.class, e -> assertThat(e.outcomeUnknown()).isTrue());
    assertThat(client(AMPLE, dead(), revoked).send("POST", "/", "{}", "k").status()).isEqualTo(401);
  }

  /** These are the words of 0.5.0, for a way to wait and a field that came later. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        {"type": "about:blank", "title": "Bad Request", "status": 400,
         "detail": "wait: expected \\"installed\\" or \\"up\\", but got \\"reachable\\""}""",
        """
        {"type": "urn:tern:problem:invalid", "title": "Invalid", "status": 400,
         "detail": "ops[0] (tenant a): clear: is not a field here; use one of quota",
         "cause": "is not a field here; use one of quota"}"""
      })
  void norDoesAnOlderControllerThatCannotReadTheRequest(String problem) throws IOException {
    var refused = new CompletableFuture<Void>();
    URI older =
        serve(
            exchange -> {
              answer(exchange, 400, problem);
              refused.complete(null);
            });
    URI waiting =
        serve(
            exchange -> {
              refused.join();
              Pause.sleep(BRIEF);
              answer(exchange, 200, SAVED);
            });
    assertThat(client(AMPLE, waiting, older).send("POST", "/", "{}", "k").status()).isEqualTo(200);
    assertUnknown(true, () -> client(AMPLE, answering(504, "{}"), older).change(List.of()));
    assertThat(client(AMPLE, dead(), older).send("POST", "/", "{}", "k").status()).isEqualTo(400);
  }

  @Test
  void saysNothingWasAppliedOnlyWhenThatIsCertain() throws IOException {
    assertThatThrownBy(() -> client(Duration.ofSeconds(3), dead()).change(List.of()))
        .isInstanceOfSatisfying(
            UnavailableException.class, e -> assertThat(e.outcomeUnknown()).isFalse());
    for (URI doubtful : List.of(answering(504, "{}"), serve(_ -> {}), serve(HttpExchange::close))) {
      assertThatThrownBy(() -> client(BRIEF, doubtful, dead()).change(List.of()))
          .isInstanceOfSatisfying(
              UnavailableException.class, e -> assertThat(e.outcomeUnknown()).isTrue());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "503,upstream reset",
    "503,{}",
    "500,<html>",
    "200,<html>",
    "200,{}",
    "200,{\"message\":1}",
    "200,''",
    "204,''"
  })
  void aProxysOwnAnswerLeavesAWriteInDoubt(int status, String page) throws IOException {
    URI proxy = answering(status, page);
    assertUnknown(true, () -> client(SECOND, proxy).change(List.of()));
    assertThat(client(AMPLE, proxy, answering(200, SAVED)).change(List.of()).has("group")).isTrue();
  }

  @Test
  void soDoesAFaultThatTernDoesNotCallHarmless() throws IOException {
    URI faulty = answering(500, problem(500, "an internal error"));
    assertUnknown(true, () -> client(SECOND, faulty).change(List.of()));
  }

  @Test
  void aRefusalThatNoKeyKeepsSaysNothingOfAnEarlierTry() throws IOException {
    String internal = problem(500, "a fault").replace("about:blank", "urn:tern:problem:internal");
    for (URI refusing : List.of(answering(403, "<html>"), answering(500, internal))) {
      URI doubtful = answering(504, problem(504, "unknown"));
      assertUnknown(true, () -> client(AMPLE, doubtful, refusing).change(List.of()));
      assertThatThrownBy(() -> client(AMPLE, refusing).change(List.of()))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void aStepwiseWriteMayHaveBegunBeforeA503() throws IOException {
    URI leaderless = answering(503, problem(503, "no leader"));
    assertUnknown(true, () -> client(SECOND, leaderless).callStepwise("PUT", "/v1/members", "{}"));
    assertThat(CallEffect.ONCE.judge(new Answer(503, problem(503, "no leader").getBytes(UTF_8))))
        .isEqualTo(CallEffect.Verdict.TRY_AGAIN);
  }

  @Test
  void aDryRunIsNeverInDoubt() throws IOException {
    URI silent = serve(_ -> {});
    assertUnknown(
        false, () -> client(BRIEF, silent).call("POST", "/v1/changes?dry_run=true", "{}"));
  }

  @Test
  void aProxysEmptyPageIsNoEmptyList() throws IOException {
    URI proxy = answering(200, "");
    assertThatThrownBy(() -> client(AMPLE, proxy).get("/v1/tenants"))
        .hasMessageContaining("not Tern's");
  }

  @Test
  void aDownloadLeavesHungControllersWithinItsPatience() throws IOException {
    URI hung = serve(_ -> {});
    var client = client(Duration.ofSeconds(6), hung, answering(200, "all"), hung);
    assertThat(client.download("/v1/backup")).asString(UTF_8).isEqualTo("all");
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void anObedientClientOutwaitsItsPatienceUnderOneKey(int status) throws IOException {
    long openAt = System.nanoTime() + Duration.ofSeconds(3).toNanos();
    URI busy =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add("Retry-After", "1");
              answer(exchange, System.nanoTime() - openAt < 0 ? status : 200, SAVED);
            });
    assertThatThrownBy(() -> client(BRIEF, busy).change(List.of()))
        .isInstanceOf(UnavailableException.class);
    keys.clear();

    var told = new ArrayList<Integer>();
    var patience = new Patience(Duration.ofSeconds(1), true, wait -> told.add(wait.status()));
    try (var client = new TernClient(new ApiAccess(List.of(busy), "t", null), patience)) {
      assertThat(client.send("POST", "/v1/changes", "{}", "key").status()).isEqualTo(200);
    }
    assertThat(keys).hasSizeGreaterThan(1).containsOnly("key");
    assertThat(told).contains(status);
  }

  @Test
  void aRetryAfterThatIsADateIsNoAdvice() throws IOException {
    URI proxy =
        serve(
            exchange -> {
              exchange.getResponseHeaders().add("Retry-After", "Fri, 31 Dec 1999 23:59:59 GMT");
              exchange.sendResponseHeaders(429, -1);
              exchange.close();
            });
    var patience = new Patience(Duration.ofSeconds(1), true, _ -> {});
    try (var client = new TernClient(new ApiAccess(List.of(proxy), "t", null), patience)) {
      assertThatThrownBy(() -> client.change(List.of())).isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void beginsNoTryOfARefusedWriteThatItCouldNotAwait() throws IOException {
    var first = new CompletableFuture<Long>();
    URI refusing =
        serve(
            exchange -> {
              first.complete(System.nanoTime());
              if (System.nanoTime() - first.join() < Duration.ofMillis(2800).toNanos()) {
                answer(exchange, 503, problem(503, "no leader"));
              }
            });
    assertUnknown(false, () -> client(Duration.ofSeconds(3), refusing).change(List.of()));
  }

  @Test
  void givingUpCountsTheChangesThatWereSaved() throws IOException {
    URI failing =
        serve(
            exchange -> answer(exchange, keys.stream().distinct().count() <= 3 ? 200 : 503, SAVED));
    var client = client(Duration.ofSeconds(2), failing);
    client.send("POST", "/v1/changes?dry_run=true", "{}", "dry");
    client.change(List.of());
    client.change(List.of());

    assertThatThrownBy(() -> client.change(List.of()))
        .hasMessageContaining("earlier changes that were saved: 2")
        .isInstanceOfSatisfying(
            UnavailableException.class, e -> assertThat(e.savedEarlier()).isTrue());
  }

  @Test
  void anAnswerThatIsArrivingIsNeitherAskedForAgainNorGivenUp() throws IOException {
    HttpHandler slowly =
        exchange -> {
          exchange.sendResponseHeaders(200, 40);
          for (int i = 0; i < 40; i++) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            Pause.sleep(Duration.ofMillis(100));
          }
          exchange.close();
        };
    var access = new ApiAccess(List.of(serve(slowly), serve(slowly)), "token", null);
    try (var client = new TernClient(access, new Patience(Duration.ofSeconds(3), true, _ -> {}))) {
      assertThat(client.send("GET", "/v1/backup", null, "").body()).hasSize(40);
    }
    assertThat(keys).hasSize(1);
  }

  @Test
  void anAnswerThatBreaksOffEachTimeIsGivenUpButNotWhileItArrives() throws IOException {
    var unsent = new AtomicInteger();
    HttpHandler breaking =
        exchange -> {
          // A client that never gives up gets a whole answer in the end.
          exchange.sendResponseHeaders(200, keys.size() < 8 ? 100 : 45);
          for (unsent.set(45); unsent.get() > 0; unsent.decrementAndGet()) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            Pause.sleep(Duration.ofMillis(100));
          }
          exchange.close();
        };
    var access = new ApiAccess(List.of(serve(breaking)), "token", null);
    try (var client = new TernClient(access, new Patience(Duration.ofSeconds(3), true, _ -> {}))) {
      assertThatThrownBy(() -> client.send("GET", "/v1/backup", null, ""))
          .isInstanceOf(UnavailableException.class);
      assertThat(unsent).hasValue(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"/tern,/tern", "/a%20b/tern/,/a%20b/tern", "/tern/v1/,/tern", "/,''", "/v1,''"})
  void keepsThePathOfItsAddress(String typed, String prefix) throws IOException {
    var asked = new CopyOnWriteArrayList<String>();
    URI proxy =
        serve(
            exchange -> {
              asked.add(exchange.getRequestURI().toString());
              answer(exchange, 200, SAVED);
            });
    var client = client(AMPLE, URI.create(proxy + typed));
    client.changeAndWait(List.of());
    client.once("/metrics");
    assertThat(asked).containsOnly(prefix + "/v1/changes?wait=installed", prefix + "/metrics");
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://host/?tern", "https://host/#tern"})
  void refusesAnAddressThatNoRouteCanFollow(String address) {
    assertThatThrownBy(() -> new ApiAccess(List.of(URI.create(address)), "t", null))
        .hasMessageContaining("https://HOST:8400");
  }

  @Test
  void refusesAnAddressWithoutAScheme() {
    assertThatThrownBy(() -> new ApiAccess(List.of(URI.create("localhost:8400")), "t", null))
        .hasMessageContaining("https://HOST:8400");
  }

  private TernClient client(Duration patience, URI... api) {
    var client = new TernClient(new ApiAccess(List.of(api), "token\r\n", null), patience);
    open.add(client);
    return client;
  }

  /** A port that this test holds and does not listen on. */
  private URI dead() throws IOException {
    var socket = new Socket();
    socket.bind(new InetSocketAddress(LOOPBACK, 0));
    open.add(socket);
    return URI.create("http://127.0.0.1:" + socket.getLocalPort());
  }

  private URI answering(int status, String body) throws IOException {
    return serve(exchange -> answer(exchange, status, body));
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private static String problem(int status, String detail) {
    return new String(Response.problem(status, detail).body(), UTF_8);
  }

  private static void assertUnknown(boolean unknown, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            UnavailableException.class, e -> assertThat(e.outcomeUnknown()).isEqualTo(unknown));
  }

  private URI serve(HttpHandler handler) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          handler.handle(exchange);
        });
    server.start();
    open.add(() -> server.stop(0));
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
