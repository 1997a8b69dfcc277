package dev.tern.agent.services;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tern.universal.ServedPort;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataRelayTest {
  /** The instance and the secret are RFC 4231's second example. */
  private static final ServedPort PORT =
      new ServedPort(1, 1, 1, 0x0a00_0102, "what do ya want for nothing?", "shop", false);

  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final List<HttpExchange> asked = new CopyOnWriteArrayList<>();
  private HttpServer compute;
  private Path secret;
  private MetadataRelay relay;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    compute = HttpServer.create(ANY_PORT, 0, "/", this::answer);
    compute.start();
    secret = Files.writeString(folder.resolve("secret"), "Jefe\n");
    relay =
        new MetadataRelay("http://127.0.0.1:" + compute.getAddress().getPort() + "/nova/", secret);
  }

  /** The path ends in the status. */
  private void answer(HttpExchange exchange) throws IOException {
    asked.add(exchange);
    exchange.getResponseHeaders().add("Location", "/nova/200");
    exchange.sendResponseHeaders(
        Integer.parseInt(exchange.getRequestURI().getPath().substring("/nova/".length())), 0);
    exchange.getResponseBody().write("x".repeat(100_000).getBytes(ISO_8859_1));
    exchange.close();
  }

  @AfterEach
  void stop() {
    compute.stop(0);
  }

  @Test
  void signsAsNovaExpectsAndPassesAnyAnswerBackWhole() throws IOException {
    for (int status : List.of(200, 302, 404, 500)) {
      assertThat(send("GET /" + status + " HTTP/1.0\r\n\r\n"))
          .startsWith("HTTP/1.1 " + status)
          .endsWith("\r\n\r\n" + "x".repeat(100_000))
          .doesNotContain("nova");
    }
    assertThat(asked).hasSize(4);
    assertThat(asked.getFirst().getRequestHeaders().get("X-Instance-ID-Signature"))
        .containsExactly("5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
  }

  @Test
  void itKeepsToHttp() throws IOException {
    assertThat(send("POST /401 HTTP/1.1\r\nContent-Length: 1\r\n\r\na")).endsWith("xxx");
    assertThat(send("GET /302 HTTP/1.1\r\n\r\n")).contains("\r\nLocation: /200\r\n");
    assertThat(send("POST /200 HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\na"))
        .startsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200");
    assertThat(send("HEAD /../200 HTTP/1.1\r\n\r\n")).endsWith("\r\n\r\n");
    assertThat(send("PUT /200 HTTP/1.1\r\n\r\n")).contains("Allow: GET, HEAD, POST");
  }

  @Test
  void whatCouldLeaveTheUrlOrIsTooLargeIsNotPassedOn() throws IOException {
    for (String target :
        List.of(
            "/../200",
            "/%2e%2e/200",
            "//a.invalid/",
            "@a.invalid/",
            "http://a.invalid/",
            "/200?%")) {
      assertThat(send("GET " + target + " HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    }
    assertThat(send("PUT /200 HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 405");
    assertThat(send("POST /200 HTTP/1.1\r\nContent-Length: 9000\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(send("\r\n".repeat(20_000))).startsWith("HTTP/1.1 4");
    assertThat(
            send(
                "POST /200 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                    + ("400\r\n" + "x".repeat(1024) + "\r\n").repeat(9)))
        .startsWith("HTTP/1.1 413");
    assertThat(asked).isEmpty();
    assertThat(relay.trouble()).isEmpty();
  }

  @Test
  void aFaultOfTheOperatorsIsA503AndAComplaintUntilItIsMended() throws IOException {
    Files.delete(secret);
    assertThat(send("GET /200 HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 503");
    relay.recheck();
    assertThat(relay.trouble()).contains(secret.toString());
    Files.writeString(secret, "another");
    relay.recheck();
    assertThat(relay.trouble()).isEmpty();
    try (var deaf = new Socket()) {
      deaf.bind(ANY_PORT);
      relay = new MetadataRelay("http://127.0.0.1:" + deaf.getLocalPort(), secret);
      assertThat(send("GET /200 HTTP/1.1\r\n\r\n"))
          .startsWith("HTTP/1.1 503")
          .doesNotContain("127.0.0.1");
      assertThat(relay.trouble()).contains("Connection refused");
    }
  }

  @Test
  void aNameThatIsNotFoundInTimeIsA503() throws IOException {
    var found = new CountDownLatch(1);
    var host = new HostLookup(() -> found.await(1, TimeUnit.MINUTES));
    relay =
        new MetadataRelay(
            "http://127.0.0.1:" + compute.getAddress().getPort() + "/nova", secret, host);
    assertThat(send("GET /200 HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 503");
    assertThat(relay.trouble()).contains("name servers do not answer");
    found.countDown();
    assertThat(send("GET /200 HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void anySpoiledRequestIsRefusedOrStaysBelowTheUrl() throws IOException {
    var random = new Random(Long.getLong("tern.seed", 1));
    var sound =
        List.of(
            "GET /openstack/latest/meta_data.json?a=%20 HTTP/1.1\r\nHost: a\r\nAccept: text/plain\r\n\r\n",
            "POST /a/./b HTTP/1.1\r\nExpect: 100-continue\r\nContent-Type: a\r\nContent-Length: 4\r\n\r\nbody",
            "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\nAccept: a\r\n\r\n");
    Set<Integer> outcomes = new TreeSet<>();
    for (int i = 0; i < 20_000 * Integer.getInteger("tern.seeds", 1); i++) {
      byte[] bytes = Mutations.of(sound.get(i % 3).getBytes(ISO_8859_1), random);
      try {
        GuestRequest request =
            GuestRequest.read(new ByteArrayInputStream(bytes), new ByteArrayOutputStream());
        assertThat(URI.create("http://a.invalid/nova" + request.target()).normalize().toString())
            .startsWith("http://a.invalid/nova/");
        assertThat(request.headers().toString()).doesNotContain("\r", "\n");
        outcomes.add(200);
      } catch (GuestRequest.Unfit unfit) {
        outcomes.add(unfit.status.code());
      } catch (EOFException _) {
        outcomes.add(0);
      }
    }
    assertThat(outcomes).containsExactly(0, 200, 400, 405, 413);
  }

  private String send(String request) throws IOException {
    var out = new ByteArrayOutputStream();
    relay.serve(new ByteArrayInputStream(request.getBytes(ISO_8859_1)), out, () -> PORT);
    return out.toString(ISO_8859_1);
  }
}
