package dev.tern.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tern.client.ApiAccess;
import dev.tern.load.Exchange.Attempt;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three stand-in nodes answer by a script, which is given the number of the attempt. */
class CourierTest {
  private static final int HANG_UP = -1;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> keysSeen = new CopyOnWriteArrayList<>();
  private final List<Integer> portsSeen = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> decided = new CompletableFuture<>();

  @AfterEach
  void stop() {
    decided.complete(null);
    loops.shutdownGracefully(0, 1, SECONDS);
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aSilentNodesRequestGoesToAnotherAndBothAnswersAreRecorded() throws Exception {
    Exchange exchange =
        send(
            30,
            attempt -> {
              if (attempt == 0) {
                decided.join();
              }
              return 200;
            });
    assertThat(exchange.attempts()).hasSizeGreaterThan(1).allMatch(a -> a.status() == 200);
    assertThat(exchange.attempts()).extracting(Attempt::node).doesNotHaveDuplicates();
    assertThat(keysSeen).containsOnly("the-key");
  }

  @Test
  void failuresAndOverloadAreRetriedWithTheSameKey() throws Exception {
    int[] script = {HANG_UP, 503, 504, 429};
    Exchange exchange = send(30, attempt -> attempt < script.length ? script[attempt] : 200);
    assertThat(exchange.attempts()).extracting(Attempt::status).contains(0, 503, 504, 429, 200);
    assertThat(keysSeen).containsOnly("the-key");
  }

  @Test
  void aRefusalIsFinal() throws Exception {
    assertThat(send(30, _ -> 409).attempts()).extracting(Attempt::status).containsOnly(409);
  }

  @Test
  void withoutPatienceOverloadIsFinalToo() throws Exception {
    assertThat(send(0, _ -> 429).attempts()).extracting(Attempt::status).containsExactly(429);
  }

  @Test
  void aClientThatTakesRefusalsStillInsistsOnWhatTheLoadNeeds() throws Exception {
    URI node = node(attempt -> attempt == 0 ? 429 : 200, new AtomicInteger());
    var recorded = new CompletableFuture<Exchange>();
    var access = new ApiAccess(List.of(node), "token", null);
    var courier = new Courier(access, loops.next(), 1, recorded::complete);
    courier.takesRefusals = true;
    PendingRequest request = change("tenant", () -> {});
    request.needed = true;
    loops.execute(() -> courier.send(request));
    assertThat(recorded.get(30, SECONDS).attempts())
        .extracting(Attempt::status)
        .containsExactly(429, 200);
  }

  @Test
  void aRetryGoesBeforeChangesThatWereNeverSent() throws Exception {
    var retried = new CompletableFuture<Boolean>();
    var attempts = new AtomicInteger();
    URI node = node(attempt -> attempt == 0 ? 429 : 200, attempts);
    EventLoop loop = loops.next();
    var courier = new Courier(new ApiAccess(List.of(node), "token", null), loop, 1, _ -> {});
    // Each answer brings one more change, so the one connection is never left free.
    var others =
        new Runnable() {
          @Override
          public void run() {
            courier.send(change("other", () -> loop.execute(this)));
          }
        };
    loop.execute(
        () -> {
          courier.send(change("refused", () -> retried.complete(true)));
          IntStream.range(0, 3).forEach(_ -> others.run());
        });
    assertThat(retried.get(30, SECONDS)).isTrue();
    assertThat(keysSeen).filteredOn("refused"::equals).hasSize(2);
  }

  @Test
  void connectionsThatLayIdleAreDroppedWithOneThatFails() throws Exception {
    URI node = node(attempt -> attempt == 3 ? HANG_UP : 200, new AtomicInteger());
    var answered = new Semaphore(0);
    var courier =
        new Courier(new ApiAccess(List.of(node), "token", null), loops.next(), 3, _ -> {});
    loops.execute(
        () -> IntStream.range(0, 3).forEach(_ -> courier.send(change("early", answered::release))));
    assertThat(answered.tryAcquire(3, 30, SECONDS)).isTrue();
    Thread.sleep(1100);
    loops.execute(() -> courier.send(change("late", answered::release)));
    assertThat(answered.tryAcquire(30, SECONDS)).isTrue();
    assertThat(portsSeen.getLast()).isNotIn(portsSeen.subList(0, 4));
  }

  private static PendingRequest change(String key, Runnable afterwards) {
    long nowUs = WallClock.micros();
    return new PendingRequest(
        "/v1/changes", key, "{}", "t", nowUs, nowUs + 60_000_000, _ -> afterwards.run());
  }

  private Exchange send(long patienceSeconds, IntUnaryOperator script) throws Exception {
    var attempts = new AtomicInteger();
    var access =
        new ApiAccess(
            List.of(node(script, attempts), node(script, attempts), node(script, attempts)),
            "token",
            null);
    var recorded = new CompletableFuture<Exchange>();
    var courier = new Courier(access, loops.next(), 4, recorded::complete);
    long nowUs = WallClock.micros();
    long giveUpUs = nowUs + patienceSeconds * 1_000_000;
    loops.execute(
        () ->
            courier.send(
                new PendingRequest(
                    "/v1/changes",
                    "the-key",
                    "{}",
                    "t",
                    nowUs,
                    giveUpUs,
                    _ -> decided.complete(null))));
    return recorded.get(60, SECONDS);
  }

  private URI node(IntUnaryOperator script, AtomicInteger attempts) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        http -> {
          try (http) {
            keysSeen.add(http.getRequestHeaders().getFirst("Idempotency-Key"));
            portsSeen.add(http.getRemoteAddress().getPort());
            int status = script.applyAsInt(attempts.getAndIncrement());
            if (status != HANG_UP) {
              http.sendResponseHeaders(status, 2);
              http.getResponseBody().write("{}".getBytes(UTF_8));
            }
          }
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
