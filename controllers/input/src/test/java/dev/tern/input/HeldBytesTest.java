package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.api.CheckedApi.Reply;
import dev.tern.input.http.Call;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a tenant with large security groups can make an input controller hold. */
@Timeout(120)
class HeldBytesTest {
  private static final String GROUPS = "/v1/tenants/big/security-groups";
  private static final int COUNT = 30;
  private static final long MIB = 1 << 20;

  private static Inputs inputs;
  private static CheckedApi api;
  private static CheckedApi big;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 1, Map.of("tenant_rate", 1_000_000L, "tenant_burst", 1_000_000L));
    api = inputs.api(0);
    api.addTenant("big");
    api.change(
            "",
            put(
                "switch",
                "hv-0",
                "'address': 'tcp:127.0.0.1:2', 'datapath_id': '00000000000000bb', 'tunnel_ip': '192.168.0.2'"),
            put("port", "big/p", "'subnet': 'web', 'switch': 'hv-0'"))
        .ok();
    big = api.as(api.issueToken("big"));
    String rule = "{'direction': 'ingress', 'protocol': 'udp', 'remote_cidr': '10.100.100.100/32'}";
    String rules = "'rules': [" + String.join(",", Collections.nCopies(1000, rule)) + "]";
    for (int i = 0; i < COUNT; i++) {
      api.change("", put("security_group", "big/g" + i, rules)).ok();
    }
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  @AfterEach
  void leave() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    assertThat(Waiting.until(Duration.ofSeconds(20), () -> held() == 0)).isTrue();
  }

  private static long held() {
    return held(api);
  }

  static long held(CheckedApi api) {
    String text = api.get("/metrics").text();
    String line = text.lines().filter(it -> it.startsWith("tern_http_held")).findFirst().get();
    return (long) Double.parseDouble(line.substring(line.indexOf(' ')));
  }

  private void sendAndReadNothing(String request, String body) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(api.base().getHost(), api.base().getPort()));
    String text =
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(request, big.token(), body.length(), body);
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  @Test
  void aPageEndsAtItsSizeAndTheNextGoesOn() {
    List<String> names = new ArrayList<>();
    for (String after = ""; after != null; ) {
      Reply reply = big.get(GROUPS + "?after=" + after);
      assertThat((long) reply.text().length()).isLessThan(MIB + 100_000);
      JsonNode page = reply.ok();
      names.addAll(CheckedApi.strings(page.get("items"), "/name"));
      after = page.path("next").stringValue(null);
    }
    assertThat(names).hasSize(COUNT).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void operatorsListOneKindAcrossTenants() {
    api.addTenant("big-2");
    api.addTenant("a");
    api.change("", put("security_group", "a/z", ""), put("security_group", "big-2/a", "")).ok();
    List<String> names = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page = api.get("/v1/resources?kind=security_group&limit=7&after=" + after).ok();
      page.get("items")
          .forEach(it -> names.add(it.get("tenant").asString() + "/" + it.get("name").asString()));
      after = page.path("next").stringValue(null);
    }
    assertThat(names).hasSize(COUNT + 2).startsWith("a/z", "big/g0").endsWith("big/g9", "big-2/a");
    big.get("/v1/resources?kind=port").expect(403);
    api.get("/v1/resources?kind=switch").expect(400);
  }

  @Test
  void unreadAnswersStopOnlyTheirOwnTenant() throws IOException {
    for (int i = 0; i < 100; i++) {
      sendAndReadNothing("GET " + GROUPS, "");
    }
    assertThat(Waiting.until(Duration.ofSeconds(20), () -> held() >= 32 * MIB)).isTrue();
    assertThat(big.get(GROUPS + "/g0").expect(429).get("detail").asString()).contains("unread");
    assertThat(held()).isBetween(32 * MIB, 34 * MIB);
    api.get(GROUPS).ok();
    api.addTenant("small");
    api.as(api.issueToken("small")).get("/v1/tenants/small/subnets").ok();
    leave();
    big.get(GROUPS).ok();
  }

  @Test
  void aLongAnswerIsCountedWhileItWaitsAndDroppedWhenItsClientLeaves() throws IOException {
    String body =
        CheckedApi.body(
            IntStream.range(0, COUNT)
                .mapToObj(i -> put("security_group", "big/g" + i, "").replace("put", "patch"))
                .toArray(String[]::new));
    sendAndReadNothing("POST /v1/changes?wait=installed&timeout=10m", body.replace('\'', '"'));
    assertThat(Waiting.until(Duration.ofSeconds(20), () -> held() > 2 * MIB)).isTrue();
    JsonNode timedOut = api.send("POST", "/v1/changes?wait=installed&timeout=10ms", body).ok();
    assertThat(timedOut.get("installed").asBoolean()).isFalse();
    assertThat(timedOut.get("resources")).hasSize(COUNT);
  }

  @Test
  void answersThatWaitToBePrintedAreCountedAndDroppedWhenTheirClientsLeave() throws IOException {
    String body =
        CheckedApi.body(
            IntStream.range(0, COUNT)
                .mapToObj(i -> put("security_group", "big/g" + i, "").replace("put", "patch"))
                .toArray(String[]::new));
    var access = inputs.controller(0).configuration().accessOf(Caller.Token.of(big.token()));
    var busy = new CompletableFuture<Void>();
    inputs
        .controller(0)
        .workers()
        .bulk(new Call(null, null, access, Map.of(), null))
        .execute(busy::join);
    try {
      for (int i = 0; i < 5; i++) {
        sendAndReadNothing("POST /v1/changes", body.replace('\'', '"'));
      }
      assertThat(Waiting.until(Duration.ofSeconds(20), () -> held() > 4 * MIB)).isTrue();
      leave();
    } finally {
      busy.complete(null);
    }
  }

  @Test
  void aBackupIsSentAsItIsWritten() throws IOException {
    for (int i = 0; i < 5; i++) {
      var link =
          (HttpURLConnection)
              api.base().resolve("/v1/backup").toURL().openConnection(Proxy.NO_PROXY);
      link.setRequestProperty("Authorization", "Bearer " + api.token());
      assertThat(link.getHeaderField("Transfer-Encoding")).isEqualTo("chunked");
      try (var in = link.getInputStream()) {
        assertThat(in.readAllBytes()).hasSizeGreaterThan(COUNT * 1000);
      }
    }
  }
}
