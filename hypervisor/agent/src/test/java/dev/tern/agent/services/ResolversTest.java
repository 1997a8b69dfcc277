package dev.tern.agent.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

class ResolversTest {
  private final List<DatagramSocket> sockets = new ArrayList<>();

  @AfterEach
  void close() {
    sockets.forEach(DatagramSocket::close);
  }

  @Test
  void oneThatFailsOrRefusesIsLeftForTheNext() throws IOException {
    assertThat(codeFrom(Rcode.SERVFAIL, Rcode.REFUSED, Rcode.NOERROR)).isEqualTo(Rcode.NOERROR);
    assertThat(codeFrom(Rcode.NXDOMAIN, Rcode.NOERROR)).isEqualTo(Rcode.NXDOMAIN);
    assertThat(codeFrom(Rcode.SERVFAIL, Rcode.SERVFAIL)).isEqualTo(Rcode.SERVFAIL);
  }

  private int codeFrom(int... codes) throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int code : codes) {
      var socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
      sockets.add(socket);
      addresses.add((InetSocketAddress) socket.getLocalSocketAddress());
      Thread.startVirtualThread(() -> answer(socket, code));
    }
    Record question = Record.newRecord(Name.fromString("www.example."), Type.A, DClass.IN);
    return new Message(new Resolvers(addresses).send(Message.newQuery(question), false)).getRcode();
  }

  private static void answer(DatagramSocket socket, int code) {
    try {
      while (true) {
        var packet = new DatagramPacket(new byte[512], 512);
        socket.receive(packet);
        packet.getData()[2] |= (byte) 0x80;
        packet.getData()[3] = (byte) code;
        socket.send(packet);
      }
    } catch (IOException _) {
      // The test is over.
    }
  }
}
