package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class DescriptorShareTest {
  private final EmbeddedChannel listener = new EmbeddedChannel(new DescriptorShare(2));

  private EmbeddedChannel accept() {
    var connection = new EmbeddedChannel();
    listener.writeInbound(connection);
    return connection;
  }

  @Test
  void pastItsShareAListenerClosesNewConnectionsUntilOneEnds() {
    EmbeddedChannel first = accept();
    assertThat(accept().isOpen()).isTrue();
    assertThat(accept().isOpen()).isFalse();
    first.close();
    assertThat(accept().isOpen()).isTrue();
    assertThat(accept().isOpen()).isFalse();
    assertThat(listener.inboundMessages()).hasSize(3);
  }
}
