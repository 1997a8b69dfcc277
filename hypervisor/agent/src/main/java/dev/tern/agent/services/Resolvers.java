package dev.tern.agent.services;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;

/**
 * Asks the operator's resolvers in turn, on the caller's thread. It reads only an answer's header
 * and question. A guest chooses the rest by its name, and parsing that can take very long.
 */
final class Resolvers implements NameServer.Upstream {
  private static final int EACH_MILLIS = 2000;
  private static final int TRIES = 2;

  private final List<InetSocketAddress> addresses;
  private volatile int lastToAnswer;

  Resolvers(List<InetSocketAddress> addresses) {
    this.addresses = addresses;
  }

  @Override
  public byte[] send(Message query, boolean whole) throws IOException {
    int first = lastToAnswer;
    byte[] failure = null;
    for (int attempt = 0; ; attempt++) {
      if (failure != null && attempt >= addresses.size()) {
        return failure;
      }
      int turn = (first + attempt) % addresses.size();
      try {
        byte[] answer = byDatagram(addresses.get(turn), query);
        if (whole
            && (new Header(answer).getFlag(Flags.TC) || answer.length > NameServer.MOST_BYTES)) {
          answer = byStream(addresses.get(turn), query);
        }
        int code = new Header(answer).getRcode();
        if (code != Rcode.SERVFAIL && code != Rcode.REFUSED) {
          lastToAnswer = turn;
          return answer;
        }
        failure = answer;
      } catch (IOException e) {
        if (failure == null && attempt + 1 == TRIES * addresses.size()) {
          throw e;
        }
      }
    }
  }

  private static byte[] byDatagram(InetSocketAddress resolver, Message query) throws IOException {
    try (var socket = new DatagramSocket()) {
      byte[] bytes = query.toWire();
      socket.connect(resolver);
      socket.setSoTimeout(EACH_MILLIS);
      socket.send(new DatagramPacket(bytes, bytes.length));
      // With one byte more, an answer that was cut short is too long for any datagram to a guest.
      byte[] room = new byte[NameServer.MOST_BYTES + 1];
      var answer = new DatagramPacket(room, room.length);
      socket.receive(answer);
      return checked(Arrays.copyOf(room, answer.getLength()), query);
    }
  }

  private static byte[] byStream(InetSocketAddress resolver, Message query) throws IOException {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(resolver, EACH_MILLIS);
      socket.setSoTimeout(EACH_MILLIS);
      socket.getOutputStream().write(NameServer.framed(query.toWire()));
      var in = new DataInputStream(socket.getInputStream());
      byte[] answer = new byte[in.readUnsignedShort()];
      in.readFully(answer);
      return checked(answer, query);
    }
  }

  private static byte[] checked(byte[] answer, Message query) throws IOException {
    var header = new Header(answer);
    byte[] rest = Arrays.copyOfRange(answer, Header.LENGTH, answer.length);
    if (header.getID() != query.getHeader().getID()
        || !header.getFlag(Flags.QR)
        || !Record.fromWire(rest, Section.QUESTION).sameRRset(query.getQuestion())) {
      throw new IOException("a resolver answers another question");
    }
    return answer;
  }
}
