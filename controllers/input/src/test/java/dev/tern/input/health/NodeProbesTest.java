package dev.tern.input.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tern.input.Inputs;
import dev.tern.launcher.Waiting;
import dev.tern.node.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProbesTest {
  @Test
  void aNodeDoesNotAnswerForAFormerOneAtItsAddress(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of());
        var probes = new NodeProbes(inputs.cluster(), null, Stream::empty)) {
      probes.start();
      Member present = inputs.cluster().inputs().getFirst();
      assertThat(
              Waiting.until(Duration.ofSeconds(60), () -> probes.ask(present).join().isPresent()))
          .isTrue();
      assertThat(probes.ask(new Member("former", present.host(), present.port())).join()).isEmpty();
    }
  }

  /**
   * The first answer of each connection comes late, as after the handshakes with a distant node.
   */
  @Test
  void aConnectionThatTookTooLongForOneProbeServesTheNext(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of());
        var probes = new NodeProbes(inputs.cluster(), null, Stream::empty)) {
      probes.start();
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      Set<InetSocketAddress> clients = ConcurrentHashMap.newKeySet();
      server.setExecutor(Thread::startVirtualThread);
      server.createContext(
          "/status",
          exchange -> {
            if (clients.add(exchange.getRemoteAddress())) {
              LockSupport.parkNanos(Duration.ofMillis(2200).toNanos());
            }
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write(new byte[] {'{', '}'});
            exchange.close();
          });
      server.start();
      try {
        var distant = new Member("distant", "127.0.0.1", server.getAddress().getPort());
        assertThat(
                Waiting.until(Duration.ofSeconds(30), () -> probes.ask(distant).join().isPresent()))
            .isTrue();
      } finally {
        server.stop(0);
      }
    }
  }
}
