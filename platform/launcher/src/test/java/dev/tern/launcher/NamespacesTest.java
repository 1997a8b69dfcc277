package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamespacesTest {
  @Test
  void aCutDropsOnlyItsOwnPacketsUntilItIsHealed() throws IOException {
    assumeTrue(Namespaces.permitted(), "needs root");
    try (Ports ports = Ports.reserve(10)) {
      var network = new Namespaces(ports.base(), 2);
      Node cut = node(network, "cut", 0);
      Node spared = node(network, "spared", 1);
      try {
        network.create(List.of(cut, spared));
        try (var sink = new DatagramSocket(new InetSocketAddress(network.switchAddress(1), 0))) {
          sink.setSoTimeout(30_000);
          send(network, cut, "before", sink);
          assertThat(receive(sink)).isEqualTo("before");

          network.drop(List.of(cut.host()), List.of("all"));
          network.drop(List.of(cut.host()), List.of("all"));
          send(network, cut, "lost", sink);
          send(network, spared, "spared", sink);
          assertThat(receive(sink)).isEqualTo("spared");

          network.heal(List.of(cut.host()));
          send(network, cut, "after", sink);
          assertThat(receive(sink)).isEqualTo("after");
        }
      } finally {
        network.remove(List.of(cut, spared));
        network.removeRouter();
      }
      assertThat(NetworkInterface.getByName("tern" + ports.base())).isNull();
    }
  }

  private static Node node(Namespaces network, String name, int slot) {
    String host = network.address(Namespaces.FIRST_CONTROLLER + slot);
    return new Node(name, Role.CHASSIS, null, 0, host, slot, "", "", null, List.of());
  }

  private static void send(Namespaces network, Node from, String word, DatagramSocket to) {
    String send =
        "printf %s >/dev/udp/%s/%d".formatted(word, network.switchAddress(1), to.getLocalPort());
    Shell.run(Shell.quote(network.enter(from.name())) + " bash -c " + Shell.quote(send));
  }

  private static String receive(DatagramSocket sink) throws IOException {
    var packet = new DatagramPacket(new byte[64], 64);
    sink.receive(packet);
    return new String(packet.getData(), 0, packet.getLength(), StandardCharsets.UTF_8);
  }
}
