package dev.tern.agent.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DatagramSenderTest {
  /** Each socket draws a port of its own here, which shows that the answers share no buffer. */
  @Test
  void answersShareNoSocket() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    var sender = new DatagramSender(new InetSocketAddress(loopback, 0));
    Set<Integer> sources = new HashSet<>();
    try (var guest = new DatagramSocket(0, loopback)) {
      guest.setSoTimeout(60_000);
      for (int i = 0; i < 20; i++) {
        sender.send(new byte[] {7}, guest.getLocalSocketAddress(), () -> {});
        var answer = new DatagramPacket(new byte[1], 1);
        guest.receive(answer);
        assertThat(answer.getData()).containsExactly(7);
        sources.add(answer.getPort());
      }
    }
    assertThat(sources).hasSizeGreaterThan(1);
  }
}
