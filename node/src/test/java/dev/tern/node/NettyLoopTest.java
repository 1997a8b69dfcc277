package dev.tern.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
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
