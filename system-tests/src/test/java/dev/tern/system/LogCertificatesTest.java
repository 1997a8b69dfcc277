package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import dev.tern.launcher.Authority;
import dev.tern.launcher.Ports;
import dev.tern.node.ClusterFile;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import dev.tern.node.Tuning;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whose certificates open a link to the log of input-0, whose file also lists input-1. */
class LogCertificatesTest {
  @TempDir Path tls;

  /** Certificates of version 0.1.0 do not say whether they are an input controller's. */
  @ParameterizedTest
  @CsvSource({
    "input-1,   input-1,   false, true",
    "input-new, input-new, true,  true",
    "input-1,   logical-0, false, false",
    "logical-9, logical-9, false, false",
    "input-1,   input-new, true,  false"
  })
  void onlyAnInputControllersOwn(String name, String holder, boolean marked, boolean admitted)
      throws Exception {
    try (Ports ports = Ports.reserve(2 * Member.PORTS)) {
      var first = new Member("input-0", "127.0.0.1", ports.base());
      var second = new Member(name, "127.0.0.1", ports.base() + Member.PORTS);
      var authority = Authority.open(tls);
      authority.issueIfMissing(first, true);
      authority.issueIfMissing(new Member(holder, "127.0.0.1", 1), marked);
      ClusterFile running = cluster(first, new Member("input-1", "127.0.0.1", second.port()));
      try (var firstHost = new NettyHost(running, first.name());
          var secondHost = new NettyHost(running, holder)) {
        start(firstHost, running, first);
        assertThat(start(secondHost, cluster(first, second), second).get(60, TimeUnit.SECONDS))
            .isEqualTo(admitted);
      }
    }
  }

  private ClusterFile cluster(Member... inputs) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        "00".repeat(32),
        tls.toString(),
        false,
        List.of(inputs),
        List.of(new Member("logical-0", "127.0.0.1", 100)),
        List.of(new Member("chassis-0", "127.0.0.1", 200)),
        Tuning.DEFAULTS);
  }

  /** Tells whether the peer pings this member, or keeps hanging up on it. */
  private static CompletableFuture<Boolean> start(
      NettyHost host, ClusterFile cluster, Member self) {
    var admitted = new CompletableFuture<Boolean>();
    Loop loop = host.newLoop(self.name());
    var peers =
        new Peers(
            loop,
            self,
            self.port(),
            () -> 0,
            new Peers.Listener() {
              private int changes;

              @Override
              public void pinged(String peer) {
                admitted.complete(true);
              }

              @Override
              public void relinked(String peer) {
                if (++changes > 4) {
                  admitted.complete(false);
                }
              }

              @Override
              public void called(PeerLink from, Message request, Consumer<Message> reply) {}

              @Override
              public void frame(PeerLink from, FrameType type, ByteBuf body) {}

              @Override
              public void receiving(PeerLink from) {}
            });
    loop.execute(
        () -> {
          peers.start(cluster);
          loop.every(10_000_000, () -> peers.tick(100));
        });
    return admitted;
  }
}
