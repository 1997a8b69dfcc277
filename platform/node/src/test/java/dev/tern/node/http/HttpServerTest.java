package dev.tern.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.tern.node.Endpoint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class HttpServerTest {
  private static final String LAST = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

  private final BlockingQueue<Consumer<Response>> parked = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private volatile Request latest;
  private volatile Response.Source source;
  private final RequestHandler handler =
      new RequestHandler() {
        @Override
        public void handle(Request request, Consumer<Response> respond) {
          latest = request;
          String caller = request.parameter("caller");
          if (caller != null) {
            request.lease().chargeTo(caller.length(), caller.equals("operator"));
          }
          switch (request.path()) {
            case "/park" -> parked.add(respond);
            case "/block" -> {
              parked.add(respond);
              unblocked.join();
            }
            case "/soon" ->
                request.thread().execute(() -> respond.accept(Response.text(200, "soon")));
            case "/long" -> respond.accept(Response.of("text/plain", new byte[1 << 20]));
            case "/download" -> respond.accept(Response.download(source));
            case "/throw" -> throw new IllegalStateException("a secret");
            default ->
                respond.accept(Response.text(200, request.path() + "=" + request.body().length));
          }
        }

        @Override
        public CompletableFuture<Optional<Response>> screen(Request head) {
          head.lease().chargeTo(head.path().length(), false);
          return CompletableFuture.supplyAsync(
              () ->
                  Optional.of(Response.problem(401, "no token"))
                      .filter(_ -> head.path().equals("/screened")));
        }
      };
  private HttpServer server = start(0, 100, Duration.ofMinutes(1));

  private HttpServer start(int port, int connections, Duration idle) {
    var limits = new HttpLimits(1, connections, 1000, 100_000, 150_000, idle);
    return HttpServer.start(new Endpoint("127.0.0.1", port, false), null, limits, handler);
  }

  @AfterEach
  void stop() {
    unblocked.complete(null);
    server.close();
  }

  private Socket send(String text) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String answers(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String post(String path, int bytes) {
    return "POST "
        + path
        + " HTTP/1.1\r\nContent-Length: "
        + bytes
        + "\r\n\r\n"
        + "x".repeat(bytes);
  }

  private static String chunked(int chunks) {
    return "POST /c HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
        + ("3e8\r\n" + "x".repeat(1000) + "\r\n").repeat(chunks)
        + "0\r\n\r\n";
  }

  @Test
  void answersPipelinedRequestsInOrderAndOnceEach() throws Exception {
    Socket socket = send(post("/park", 3) + post("/second", 50_000) + chunked(30) + LAST);
    Consumer<Response> first = parked.take();
    first.accept(Response.text(200, "first"));
    first.accept(Response.text(200, "again"));
    assertThat(answers(socket))
        .containsSubsequence("first", "/second=50000", "/c=30000", "/last=0")
        .doesNotContain("again");
  }

  @Test
  void aRequestTellsHowLongItLayUnread() throws Exception {
    try (Socket _ = send(post("/block", 0))) {
      parked.take();
      long sentNanos = System.nanoTime();
      Socket behind = send(LAST);
      Thread.sleep(500);
      unblocked.complete(null);
      assertThat(answers(behind)).contains("/last=0");
      long slackNanos = Duration.ofMillis(50).toNanos();
      assertThat(latest.unreadNanos())
          .isBetween(
              Duration.ofMillis(500).toNanos() - slackNanos,
              System.nanoTime() - sentNanos + slackNanos);
    }
  }

  @Test
  void answersAPipelineOfTheLongestLength() throws Exception {
    String pipeline = post("/soon", 0).repeat(127) + LAST;
    assertThat(answers(send(pipeline)).split("HTTP/1.1 200")).hasSize(1 + 128);
  }

  @Test
  void refusesLongBodiesAndKeepsTheConnection() throws Exception {
    assertThat(answers(send(post("/a", 100_001) + chunked(101) + post("/screened", 9000) + LAST)))
        .containsSubsequence("1.1 413", "100000 bytes", "1.1 413", "1.1 401", "/last=0");
  }

  /** Many clients read only once they have sent all, and some ask to close after each request. */
  @ParameterizedTest
  @CsvSource({"/a, 413", "/screened, 401", "/%zz, 400"})
  void aRefusalThatClosesReachesAClientThatIsStillSending(String path, int status)
      throws Exception {
    String request = post(path, 16 << 20).replaceFirst("\r\n", "\r\nConnection: close\r\n");
    assertThat(answers(send(request + LAST)))
        .startsWith("HTTP/1.1 " + status)
        .doesNotContain("last");
  }

  @Test
  void refusesBeforeTheBodyWhenTheClientAsksFirst() throws Exception {
    String head = "POST /a HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: ";
    assertThat(answers(send(head + "100001\r\n\r\n"))).startsWith("HTTP/1.1 413");
    assertThat(answers(send(head + "1\r\n\r\nx" + LAST))).containsSubsequence("1.1 100", "/a=1");
  }

  @Test
  void boundsTheBodiesHeldAtOnce() throws Exception {
    Socket holder = send(post("/park", 100_000) + LAST);
    Consumer<Response> first = parked.take();
    assertThat(answers(send(post("/a", 60_000) + LAST))).contains("1.1 429", "Retry-After");
    first.accept(Response.text(200, "done"));
    assertThat(answers(holder)).contains("done");
    assertThat(answers(send(post("/a", 60_000) + LAST))).contains("/a=60000");
  }

  @Test
  void anUnreadAnswerGivesWayToAnotherCaller() throws Exception {
    try (var stalled = new Socket()) {
      stalled.setReceiveBufferSize(4096);
      stalled.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      stalled.getOutputStream().write("GET /long HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(stalled.getInputStream().read()).isEqualTo('H');
      assertThat(answers(send(post("/a", 60_000) + LAST))).contains("/a=60000");
      assertThat(stalled.getInputStream().readAllBytes()).hasSizeLessThan(1 << 20);
    }
  }

  @Test
  void anUnfinishedBodyGivesWayToASmallerOne() throws Exception {
    Socket stalled =
        send("POST /long HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 100000\r\n\r\n");
    assertThat(stalled.getInputStream().read()).isEqualTo('H');
    assertThat(answers(send(post("/a", 60_000) + LAST))).contains("/a=60000");
    stalled.getOutputStream().write(("x".repeat(100_000) + LAST).getBytes(UTF_8));
    assertThat(answers(stalled)).containsSubsequence("1.1 429", "/last=0");
  }

  @Test
  void namesWhatIsWrongWithAHead() throws Exception {
    String filler = "x".repeat(1001);
    assertThat(answers(send("GET /" + filler + " HTTP/1.1\r\n\r\n"))).contains("1.1 414");
    assertThat(answers(send("GET / HTTP/1.1\r\nA: " + filler + "\r\n\r\n"))).contains("1.1 431");
    assertThat(answers(send("GET /%zz HTTP/1.1\r\n\r\n"))).contains("1.1 400", "percent");
    assertThat(answers(send("hello there\r\n\r\n"))).contains("1.1 400");
  }

  @Test
  void aFailingHandlerCostsOneRequest() throws Exception {
    assertThat(answers(send(post("/throw", 0) + LAST)))
        .containsSubsequence("1.1 500", "/last=0")
        .doesNotContain("secret");
  }

  @Test
  void refusesClientsPastTheLimitAndClosesOnlyIdleOnes() throws Exception {
    server.close();
    server = start(0, 1, Duration.ofMillis(500));
    Socket waiting = send(post("/park", 0));
    Consumer<Response> respond = parked.take();
    assertThat(answers(send(LAST))).contains("1.1 503", "limit of 1 clients");
    assertThat(answers(send("GET /unfinished"))).isEmpty();
    respond.accept(Response.text(200, "late"));
    assertThat(answers(waiting)).contains("late");
  }

  @Test
  void theCallerWithTheMostConnectionsLosesItsOldestRestingOneAndThenABusyOne() throws Exception {
    server.close();
    server = start(0, 4, Duration.ofMinutes(1));
    List<Socket> sockets = new ArrayList<>();
    List<Consumer<Response>> waits = new ArrayList<>();
    for (String caller : List.of("quiet", "hog", "hog", "hog", "ab", "a")) {
      sockets.add(send(post("/park?caller=" + caller, 0)));
      waits.add(parked.take());
      if (sockets.size() == 3) {
        waits.getLast().accept(Response.text(200, "rests"));
        assertThat(sockets.getLast().getInputStream().read()).isPositive();
      }
      if (sockets.size() == 5) {
        assertThat(answers(sockets.get(2))).endsWith("rests\n");
      }
    }
    assertThat(answers(sockets.get(1))).isEmpty();
    waits.getFirst().accept(Response.text(200, "kept"));
    assertThat(sockets.getFirst().getInputStream().read()).isPositive();
  }

  @Test
  void operatorsKeepTheirBusyConnectionsAndProbesAreStillAnswered() throws Exception {
    server.close();
    server = start(0, 2, Duration.ofMinutes(1));
    try (Socket _ = send(post("/park?caller=operator", 0));
        Socket _ = send(post("/park?caller=operator", 0))) {
      parked.take();
      parked.take();
      assertThat(answers(send(LAST))).contains("1.1 503");
      assertThat(answers(send("GET /healthz HTTP/1.1\r\n\r\n"))).contains("/healthz=0");
    }
  }

  @Test
  void screensAChunkedBodyOnlyOnceItIsLong() throws Exception {
    String both = (chunked(8) + chunked(20)).replace("/c", "/screened");
    assertThat(answers(send(both + LAST)))
        .containsSubsequence("/screened=8000", "1.1 401", "/last=0");
  }

  @Test
  void refusesABodyWithTwoLengths() throws Exception {
    String both = chunked(1).replace("\r\n\r\n3e8", "\r\nContent-Length: 4\r\n\r\n3e8");
    assertThat(answers(send(both + LAST))).contains("1.1 400").doesNotContain("/last");
  }

  @Test
  void tellsTheHandlerWhenItsClientLeaves() throws Exception {
    Socket socket = send(post("/park", 0));
    parked.take();
    assertThat(latest.over()).isNotDone();
    socket.close();
    assertThat(latest.over().get()).isFalse();
  }

  @Test
  void acceptsClientsWhileEveryServingThreadIsBusy() throws Exception {
    try (Socket _ = send(post("/block", 0))) {
      parked.take();
      Socket later = send(LAST);
      while (unacceptedClients() > 0) {
        Thread.sleep(10);
      }
      unblocked.complete(null);
      assertThat(answers(later)).contains("/last=0");
    }
  }

  /** The kernel shows a listener's accept queue as its receive queue. */
  private int unacceptedClients() throws IOException {
    String sockets = "";
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      sockets += Files.exists(table) ? Files.readString(table) : "";
    }
    var listener =
        Pattern.compile(":%04X 0+:0000 0A \\w+:(\\w+)".formatted(server.port())).matcher(sockets);
    assertThat(listener.find()).isTrue();
    return Integer.parseInt(listener.group(1), 16);
  }

  @Test
  void saysWhichAddressIsTaken() {
    assertThatThrownBy(() -> start(server.port(), 1, Duration.ofMinutes(1)))
        .hasMessageContaining("cannot listen on 127.0.0.1:" + server.port());
  }

  @ParameterizedTest
  @CsvSource({"99, 200", "100, 431"})
  void takesAHundredHeaders(int further, int status) throws Exception {
    String request = LAST.replace("close\r\n", "close\r\n" + "a:\r\n".repeat(further));
    assertThat(answers(send(request))).startsWith("HTTP/1.1 " + status);
  }

  /** Each of these is short, and takes ten thousands of bytes once it is parsed. */
  @Test
  void strangersHeadsFillOnlyTheirOwnShare() throws Exception {
    String headers = "a:\r\n".repeat(98);
    String awaitsBody = "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n";
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      sockets.add(send("POST /a HTTP/1.1\r\n" + headers + awaitsBody));
      assertThat(sockets.getLast().getInputStream().read()).isEqualTo('H');
    }
    for (String heavy :
        List.of(
            "POST /a HTTP/1.1\r\n" + headers,
            "POST /a?" + "a&".repeat(400) + " HTTP/1.1\r\n" + awaitsBody,
            "POST /a HTTP/1.1\r\nIf-Match: " + "\"a\",".repeat(200) + "\r\n" + awaitsBody)) {
      Socket refused = send(heavy);
      refused.shutdownOutput();
      assertThat(answers(refused)).contains("1.1 429");
    }
    assertThat(answers(send(post("/park", 0) + chunked(0).repeat(20)))).isEmpty();
    assertThat(answers(send(LAST.replace("/last", "/last?caller=a&" + "a&".repeat(400)))))
        .contains("/last=0");
    for (Socket socket : sockets) {
      socket.getOutputStream().write(("x" + LAST).getBytes(UTF_8));
      assertThat(answers(socket)).contains("/a=1");
    }
  }

  @Test
  void aChunkedBodyTakesItsOwnCallersRoom() throws Exception {
    server.close();
    var limits = new HttpLimits(1, 100, 1000, 100_000, 1_000_000, Duration.ofMinutes(1));
    server = HttpServer.start(new Endpoint("127.0.0.1", 0, false), null, limits, handler);
    String request = chunked(90).replace("/c", "/park");
    try (Socket _ = send(request);
        Socket _ = send(request)) {
      parked.take();
      parked.take();
      assertThat(answers(send(chunked(90) + LAST))).contains("/c=90000");
      assertThat(answers(send(request + LAST))).contains("1.1 429");
    }
  }

  @ParameterizedTest
  @CsvSource({"zürich, zürich", "z%C3%BCrich, zürich", "àÅ東京𐐀, àÅ東京𐐀", "a;b, a;b"})
  void readsAUrlAsUtf8WhetherOrNotItIsEscaped(String sent, String meant) throws Exception {
    assertThat(answers(send(LAST.replace("last", sent + "?q=" + sent)))).contains(meant + "=0");
    assertThat(latest.parameter("q")).isEqualTo(meant);
  }

  @Test
  void refusesAUrlThatIsNotUtf8() throws Exception {
    assertThat(answers(send(LAST.replace("last", "?q=z%FCrich")))).contains("1.1 400", "UTF-8");
  }

  @Test
  void aDownloadIsWrittenOnlyAsFastAsItIsReadAndEndsWhenItsClientLeaves() throws Exception {
    var written = new AtomicLong();
    var ended = new CompletableFuture<IOException>();
    source =
        out -> {
          try {
            while (written.addAndGet(1 << 16) < 1 << 30) {
              out.write(new byte[1 << 16]);
            }
          } catch (IOException e) {
            ended.complete(e);
            throw e;
          }
        };
    try (Socket socket = send("GET /download HTTP/1.1\r\n\r\n")) {
      assertThat(socket.getInputStream().readNBytes(1 << 20)).hasSize(1 << 20);
      Thread.sleep(300);
      assertThat(written).hasValueLessThan(64 << 20);
      assertThat(latest.over()).isNotDone();
    }
    assertThat(ended.get()).hasMessageContaining("left");
  }

  @Test
  void onlyAWholeDownloadHasItsLastChunk() throws Exception {
    source = out -> out.write("whole".getBytes(UTF_8));
    assertThat(answers(send("GET /download HTTP/1.1\r\n\r\n")))
        .endsWith("\r\n\r\n5\r\nwhole\r\n0\r\n\r\n");
    assertThat(answers(send("GET /download HTTP/1.0\r\n\r\n"))).endsWith("\r\n\r\nwhole");
    source =
        out -> {
          out.write(new byte[1 << 20]);
          throw new IOException("broken");
        };
    assertThat(answers(send("GET /download HTTP/1.1\r\n\r\n"))).doesNotEndWith("0\r\n\r\n");
  }

  @Test
  void aRequestBehindAWaitOfItsOwnClientWasNotReadLate() throws Exception {
    Socket socket = send(post("/park", 0) + post("/soon", 0) + LAST);
    Consumer<Response> first = parked.take();
    long parkedAfterNanos = latest.unreadNanos();
    Thread.sleep(1000);
    long freedNanos = System.nanoTime();
    first.accept(Response.text(200, "first"));
    assertThat(answers(socket)).contains("/last=0");
    assertThat(latest.unreadNanos() - parkedAfterNanos)
        .isLessThan(System.nanoTime() - freedNanos + Duration.ofMillis(50).toNanos())
        .isLessThan(Duration.ofMillis(500).toNanos());
  }

  @Test
  void aPipelinedRequestAgesWhileItWaitsThoughItsClientSendsMore() throws Exception {
    try (Socket socket = send(post("/park", 0) + post("/park", 0))) {
      Consumer<Response> first = parked.take();
      Thread.sleep(600);
      socket.getOutputStream().write(LAST.getBytes(UTF_8));
      first.accept(Response.text(200, "first"));
      parked.take();
      assertThat(latest.ageNanos()).isGreaterThan(Duration.ofMillis(300).toNanos());
    }
  }

  @Test
  void shorterStopsAddUp() throws Exception {
    server.close();
    server = start(0, 100, Duration.ofSeconds(2));
    try (Socket socket = send("")) {
      for (int i = 0; i < 2; i++) {
        socket.getOutputStream().write((post("/park", 0) + post("/park", 0)).getBytes(UTF_8));
        Consumer<Response> first = parked.take();
        Thread.sleep(1200);
        first.accept(Response.text(200, "first"));
        parked.take().accept(Response.text(200, "second"));
        if (readThrough(socket, "second").toLowerCase(Locale.ROOT).contains("connection: close")) {
          return;
        }
      }
    }
    fail("the connection was kept");
  }

  private static String readThrough(Socket socket, String end) throws IOException {
    var text = new StringBuilder();
    for (int next; text.indexOf(end) < 0 && (next = socket.getInputStream().read()) >= 0; ) {
      text.append((char) next);
    }
    return text.toString();
  }

  @Test
  void whatCameWhileReadingWasStoppedForLongIsNeverServed() throws Exception {
    server.close();
    server = start(0, 100, Duration.ofSeconds(2));
    try (Socket socket = send(post("/park", 0) + post("/held", 0))) {
      Consumer<Response> first = parked.take();
      socket.getOutputStream().write(post("/unread", 0).getBytes(UTF_8));
      Thread.sleep(3000);
      first.accept(Response.text(200, "first"));
      var heard = new ByteArrayOutputStream();
      try {
        socket.getInputStream().transferTo(heard);
      } catch (SocketException _) {
        // Closing on unread bytes resets the connection.
      }
      assertThat(latest.path()).isEqualTo("/held");
      assertThat(heard.toString(UTF_8)).containsIgnoringCase("connection: close");
    }
  }
}
