package dev.tern.agent.services;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;

/**
 * Sends each answer from a socket of its own. One that waits in a limited port's queue counts
 * against its socket, so on a shared one it would hold up every guest's.
 *
 * <p>Make it in the services' namespace, which its thread inherits. That thread shares no lock with
 * virtual threads: waking one could start a carrier in the namespace.
 */
final class DatagramSender {
  private record Answer(ByteBuffer bytes, SocketAddress to, Runnable sent) {}

  private final InetSocketAddress source;
  private final BlockingQueue<Answer> answers = new LinkedTransferQueue<>();

  /** Nothing may listen at the source, or these sockets would take its datagrams. */
  DatagramSender(InetSocketAddress source) {
    this.source = source;
    ServiceProcess.repeat("answers", this::sendNext);
  }

  /** The caller bounds how many are waiting. */
  void send(byte[] bytes, SocketAddress to, Runnable sent) {
    answers.add(new Answer(ByteBuffer.wrap(bytes), to, sent));
  }

  private void sendNext() throws IOException {
    Answer answer;
    try {
      answer = answers.take();
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
    try (var socket = DatagramChannel.open(StandardProtocolFamily.INET)) {
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      socket.bind(source).send(answer.bytes, answer.to);
    } catch (IOException _) {
      // The guest asks again.
    }
    answer.sent.run();
  }
}
