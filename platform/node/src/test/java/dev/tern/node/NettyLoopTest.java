package dev.tern.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.http.HttpLimits;
import dev.tern.node.http.HttpServer;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
  private static final byte[] HELLO = {6, 0, 0, 8, 0, 0, 0, 0};

  @Test
  void aNameThatIsSlowToLookUpHoldsUpNoOtherLink() throws Exception {
    var nameServerGivesUp = new CompletableFuture<Void>();
    NettyLoop.Names names =
        host -> {
          if (host.equals("gone")) {
            nameServerGivesUp.join();
            throw new UnknownHostException("gone: no answer");
          }
          return InetAddress.getLoopbackAddress();
        };
    var loop = new NettyLoop("test", null, names);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var slow = dial(loop, new Endpoint("gone", server.getLocalPort(), false));
      var prompt = dial(loop, new Endpoint("here", server.getLocalPort(), false));
      assertThat(prompt.get(30, SECONDS)).isEqualTo("opened");
      assertThat(slow).isNotDone();
      nameServerGivesUp.complete(null);
      assertThat(slow.get(30, SECONDS)).isEqualTo("gone: no answer");
    } finally {
      nameServerGivesUp.complete(null);
      loop.stop();
    }
  }

  @Test
  void noNumberOfHangingNamesDelaysAnotherAndEachIsLookedUpOnce() throws Exception {
    var nameServerGivesUp = new CompletableFuture<Void>();
    var asked = new AtomicInteger();
    NettyLoop.Names names =
        host -> {
          if (host.startsWith("gone")) {
            asked.incrementAndGet();
            nameServerGivesUp.join();
            throw new UnknownHostException("no answer");
          }
          return InetAddress.getLoopbackAddress();
        };
    var loop = new NettyLoop("test", null, names);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = server.getLocalPort();
      var slow =
          IntStream.range(0, 600)
              .mapToObj(i -> dial(loop, new Endpoint("gone" + i % 300, port, false)))
              .toList();
      assertThat(dial(loop, new Endpoint("here", port, false)).get(30, SECONDS))
          .isEqualTo("opened");
      nameServerGivesUp.complete(null);
      for (var each : slow) {
        assertThat(each.get(30, SECONDS)).isEqualTo("no answer");
      }
      assertThat(asked).hasValue(300);
    } finally {
      nameServerGivesUp.complete(null);
      loop.stop();
    }
  }

  /** The loop closes a socket at once, and tells the link only after the others' input. */
  @Test
  void aSwitchThatHasJustHungUpCanStillBeSentTo() throws Exception {
    var loop = new NettyLoop("test", null, InetAddress::getByName);
    try (var server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      var remote = new Endpoint("127.0.0.1", server.getLocalPort(), false);
      Link toSwitch = open(loop, remote, () -> {});
      Socket hangingUp = server.accept();
      var sent = new CompletableFuture<Void>();
      open(loop, remote, () -> sent.completeAsync(() -> hello(toSwitch), Runnable::run));
      try (Socket speaking = server.accept()) {
        var held = new CompletableFuture<Void>();
        var bothArrived = new CompletableFuture<Void>();
        loop.execute(
            () -> {
              held.complete(null);
              bothArrived.join();
            });
        held.get(30, SECONDS);
        hangingUp.close();
        speaking.getOutputStream().write(HELLO);
        bothArrived.complete(null);
        assertThat(sent).succeedsWithin(30, SECONDS);
      }
    } finally {
      loop.stop();
    }
  }

  @Test
  @SuppressWarnings("deprecation") // Its successor needs another library.
  void aRefusedCertificateIsExplained() throws Exception {
    var own = new SelfSignedCertificate("own", "EC", 256);
    var stranger = new SelfSignedCertificate("stranger", "EC", 256);
    try (var host =
            new NettyHost(
                new Tls(
                    stranger.certificate().toPath(),
                    own.certificate().toPath(),
                    own.privateKey().toPath()));
        var server =
            HttpServer.start(
                new Endpoint("127.0.0.1", 0, true),
                host.httpTls(),
                HttpLimits.ADMIN,
                (_, _) -> {})) {
      var reason = dial(host.newLoop("test"), new Endpoint("127.0.0.1", server.port(), true));
      assertThat(reason.get(30, SECONDS)).startsWith("TLS failed").contains("certification path");
    } finally {
      own.delete();
      stranger.delete();
    }
  }

  private static @Nullable Void hello(Link link) {
    link.send(link.buffer(HELLO.length).writeBytes(HELLO));
    return null;
  }

  private static Link open(Loop loop, Endpoint remote, Runnable onFrame) throws Exception {
    var opened = new CompletableFuture<Link>();
    var handler =
        new LinkHandler() {
          @Override
          public void opened(Link link) {
            opened.complete(link);
          }

          @Override
          public void frame(ByteBuf frame) {
            onFrame.run();
          }

          @Override
          public void closed(String reason) {}
        };
    loop.execute(() -> loop.connect(remote, Framing.OPENFLOW, handler));
    return opened.get(30, SECONDS);
  }

  /** Gives "opened", or why the dial failed. */
  private static CompletableFuture<String> dial(Loop loop, Endpoint remote) {
    var result = new CompletableFuture<String>();
    var handler =
        new LinkHandler() {
          @Override
          public void opened(Link link) {
            result.complete("opened");
          }

          @Override
          public void frame(ByteBuf frame) {}

          @Override
          public void closed(String reason) {
            result.complete(reason);
          }
        };
    loop.execute(() -> loop.connect(remote, Framing.TERN, handler));
    return result;
  }
}
