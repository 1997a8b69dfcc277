package dev.tern.agent.services;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.universal.CheckResults;
import dev.tern.universal.MemberCheck;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the guest on the same thread, and ends each round itself. */
@Timeout(120)
class MemberProbeTest {
  private static final byte[] GOOD = "HTTP/1.1 200 OK\r\n\r\n".getBytes(ISO_8859_1);
  private static final byte[] BAD = "HTTP/1.1 503 Busy\r\n\r\n".getBytes(ISO_8859_1);
  private static final int PASSES = CheckResults.of(1, true);
  private static final int FAILS = CheckResults.of(1, false);

  private final ByteBuffer scratch = ByteBuffer.allocate(4096);

  @AutoClose
  private final ServerSocket guest = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));

  @AutoClose private final Selector selector = Selector.open();

  MemberProbeTest() throws IOException {}

  private MemberProbe probe(String path) {
    return new MemberProbe(
        new MemberCheck(1, 1, 0, 0x0a000005, guest.getLocalPort(), path), guest.getInetAddress());
  }

  private void proceed(MemberProbe probe) throws IOException {
    while (selector.select(key -> probe.proceed(key, scratch)) == 0) {
      assertThat(Thread.interrupted()).isFalse();
    }
  }

  private void untilClosed(MemberProbe probe) throws IOException {
    while (selector.keys().stream().anyMatch(SelectionKey::isValid)) {
      proceed(probe);
    }
  }

  /** Returns the request. */
  private List<String> round(MemberProbe probe, byte[] answer) throws IOException {
    probe.begin(selector);
    try (Socket socket = guest.accept()) {
      proceed(probe);
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      List<String> request = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
      socket.getOutputStream().write(answer);
      socket.shutdownOutput();
      untilClosed(probe);
      return request;
    }
  }

  @Test
  void twoRoundsInARowChangeTheResult() throws IOException {
    MemberProbe probe = probe("/up");
    assertThat(round(probe, GOOD))
        .startsWith("GET /up HTTP/1.1", "Host: 10.0.0.5:" + guest.getLocalPort());

    List<Integer> results = new ArrayList<>();
    for (byte[] answer : List.of(BAD, GOOD, BAD, BAD, GOOD, BAD, GOOD, GOOD)) {
      round(probe, answer);
      probe.result().forEach(results::add);
    }
    assertThat(results).containsExactly(PASSES, PASSES, PASSES, FAILS, FAILS, FAILS, FAILS, PASSES);
  }

  @Test
  void aConnectionIsEnoughWithoutAPathAndSilenceFailsWithOne() throws IOException {
    MemberProbe plain = probe("");
    assertThat(round(plain, BAD)).isEmpty();
    assertThat(plain.result()).containsExactly(PASSES);

    MemberProbe probe = probe("/");
    for (int i = 0; i <= MemberProbe.ROUNDS; i++) {
      probe.begin(selector);
      proceed(probe);
      assertThat(probe.result()).isEmpty();
    }
    probe.end();
    assertThat(probe.result()).containsExactly(FAILS);
  }

  @Test
  void aTenantWithTooManyChecksCrowdsOutNoOther() {
    List<MemberCheck> checks =
        IntStream.rangeClosed(0, CheckResults.MOST)
            .mapToObj(id -> new MemberCheck(id, id / CheckResults.MOST, 0, 0, 80, ""))
            .toList();

    assertThat(MemberProbes.chosenAmong(checks))
        .hasSize(CheckResults.MOST)
        .contains(checks.getLast());
  }

  /** A user-space switch's socket holds about 250 frames, and each check makes several. */
  @Test
  void aHypervisorsChecksBeginAFewDozenAtATime() throws IOException {
    try (var probes = new MemberProbes();
        var members = ServerSocketChannel.open()) {
      members.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
      members.configureBlocking(false);
      int port = members.socket().getLocalPort();
      probes.replace(
          IntStream.range(0, CheckResults.MOST)
              .mapToObj(id -> new MemberCheck(id, 1, 0x7f00_0001, 0, port, ""))
              .toList());
      probes.step(Duration.ofMillis(100));
      int begun = 0;
      for (var call = members.accept(); call != null; call = members.accept()) {
        call.close();
        begun++;
      }
      assertThat(begun).isBetween(1, 50);
    }
  }

  @Test
  void anEndlessAnswerIsCutOff() throws IOException {
    MemberProbe probe = probe("/");
    probe.begin(selector);
    try (Socket socket = guest.accept()) {
      proceed(probe);
      socket.setSendBufferSize(1 << 17);
      socket.getOutputStream().write(Arrays.copyOf(GOOD, 20_000));
      untilClosed(probe);
    }
    assertThat(probe.result()).containsExactly(PASSES);
  }

  @Test
  void aSpoiledAnswerPassesOnlyIfItStillSaysSuccess() throws IOException {
    var random = new Random(1);
    Set<String> starts = new HashSet<>();
    for (int status = 200; status < 400; status++) {
      for (String end : List.of(" ", "\r", "\n")) {
        starts.addAll(List.of("HTTP/1.0 " + status + end, "HTTP/1.1 " + status + end));
      }
    }
    for (int i = 0; i < Integer.getInteger("answers", 1000); i++) {
      byte[] answer = Mutations.of(random.nextBoolean() ? GOOD : BAD, random);
      MemberProbe probe = probe("/");
      round(probe, answer);
      String start = new String(answer, 0, Math.min(13, answer.length), ISO_8859_1);
      assertThat(probe.result().anyMatch(each -> each == PASSES))
          .as(start)
          .isEqualTo(starts.contains(start));
    }
  }

  @Test
  void interimAnswersArePassedOver() throws IOException {
    String hints = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n";
    MemberProbe probe = probe("/");
    round(probe, (hints + "HTTP/1.1 503 Busy\r\n\r\n").getBytes(ISO_8859_1));
    assertThat(probe.result()).isEmpty();
    round(probe, (hints + "HTTP/1.1 200 OK\r\n\r\n").getBytes(ISO_8859_1));
    assertThat(probe.result()).containsExactly(PASSES);
  }
}
