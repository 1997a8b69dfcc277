package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.Member;
import dev.tern.node.Tls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
  @TempDir Path dir;
  private Authority authority;

  @BeforeEach
  void issue() {
    authority = Authority.open(dir);
    authority.issueIfMissing(new Member("by-name", "one.example", 8400), true);
    authority.issueIfMissing(new Member("by-address", "192.0.2.7", 8400), false);
    authority.issueToSwitchIfMissing("one.example");
  }

  @Test
  void controllersKnowEachOtherByHost() {
    assertThat(shakeHands(files("by-address").client(), "one.example", files("by-name"))).isTrue();
    assertThat(shakeHands(files("by-name").client(), "192.0.2.7", files("by-address"))).isTrue();
    assertThat(shakeHands(files("by-name").client(), "192.0.2.8", files("by-address"))).isFalse();
  }

  @Test
  void aSwitchCanBeDialedButCannotActAsAController() {
    Tls hypervisor = files("one.example");
    assertThat(shakeHands(files("by-name").switchClient(), "192.0.2.9", hypervisor)).isTrue();
    assertThat(shakeHands(hypervisor.client(), "one.example", files("by-name"))).isFalse();
    assertThat(shakeHands(files("by-address").client(), "one.example", hypervisor)).isFalse();
  }

  @Test
  void keysArePrivateAndNeverReplaced() throws IOException {
    String before =
        Files.readString(dir.resolve("ca.key")) + Files.readString(dir.resolve("by-name.key"));

    assertThat(Authority.open(dir).issueIfMissing(new Member("by-name", "other", 1), true))
        .isFalse();
    assertThat(
            Files.readString(dir.resolve("ca.key")) + Files.readString(dir.resolve("by-name.key")))
        .isEqualTo(before);
    assertThat(Files.getPosixFilePermissions(dir.resolve("ca.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> authority.issueToSwitchIfMissing("../up"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private Tls files(String name) {
    return new Tls(dir.resolve("ca.pem"), dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
  }

  /** A handshake in memory, with no socket. */
  private static boolean shakeHands(SslContext dialer, String host, Tls listener) {
    SslHandler accepting = listener.server(ClientAuth.REQUIRE).newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(accepting);
    var client = new EmbeddedChannel(dialer.newHandler(ByteBufAllocator.DEFAULT, host, 8400));
    try {
      for (int round = 0; round < 4; round++) {
        carry(client, server);
        carry(server, client);
      }
    } catch (DecoderException _) {
      return false;
    }
    return accepting.handshakeFuture().isSuccess();
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }
}
