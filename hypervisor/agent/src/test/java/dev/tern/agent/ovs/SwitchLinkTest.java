package dev.tern.agent.ovs;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwitchLinkTest {
  /** A switch that dies with messages unread resets the connection. */
  @Test
  void aConnectionThatWasResetCanBeReadAgain(@TempDir Path folder) throws IOException {
    Path socket = folder.resolve("mgmt");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      try (var link = new SwitchLink(socket)) {
        link.flush();
        server.accept().close();
        assertThatIOException().isThrownBy(() -> link.receive(60_000));
        assertThatIOException().isThrownBy(() -> link.receive(60_000));
      }
    }
  }
}
