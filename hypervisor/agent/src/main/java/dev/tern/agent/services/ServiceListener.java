package dev.tern.agent.services;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Pause;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes guests' connections and datagrams, within their {@link GuestLimits}. Each is served on a
 * virtual thread, so whatever goes wrong with one costs only its own answer.
 */
final class ServiceListener {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceListener.class);
  private static final int IDLE_MILLIS = 10_000;
  private static final int CONNECTION_SECONDS = 60;

  interface Work {
    void run() throws IOException;
  }

  private final GuestLimits requests = new GuestLimits(System::nanoTime, 50, 16, 256);
  private final GuestLimits queries = new GuestLimits(System::nanoTime, 200, 64, 512);
  private final ScheduledThreadPoolExecutor deadlines = new ScheduledThreadPoolExecutor(1);
  private final byte[] datagram = new byte[NameServer.MOST_BYTES];
  private final SwitchBook book;
  private final MetadataRelay relay;
  private final NameServer names;

  ServiceListener(SwitchBook book, MetadataRelay relay, NameServer names) {
    this.book = book;
    this.relay = relay;
    this.names = names;
    deadlines.setRemoveOnCancelPolicy(true);
  }

  void takeMetadata(Socket socket) throws IOException {
    int alias = alias(socket.getInetAddress());
    take(
        socket,
        requests,
        () -> {
          pace(requests, alias);
          relay.serve(socket.getInputStream(), socket.getOutputStream(), () -> book.behind(alias));
        });
  }

  void takeNames(Socket socket) throws IOException {
    int alias = alias(socket.getInetAddress());
    take(
        socket,
        queries,
        () -> {
          try {
            do {
              pace(queries, alias);
            } while (answerOn(socket, alias));
          } catch (EOFException _) {
            // The guest has asked all that it wants.
          }
        });
  }

  private boolean answerOn(Socket socket, int alias) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    int length = in.readUnsignedShort();
    byte[] reply =
        length > NameServer.MOST_BYTES
            ? null
            : resolve(alias, in.readNBytes(length), /* stream= */ true);
    if (reply != null) {
      socket.getOutputStream().write(NameServer.framed(reply));
    }
    return reply != null;
  }

  /** For one thread. */
  void takeDatagram(DatagramSocket socket, DatagramSender answers) throws IOException {
    var packet = new DatagramPacket(datagram, datagram.length);
    socket.receive(packet);
    int alias = alias(packet.getAddress());
    if (queries.debt(alias).isPositive() || !queries.enter(alias)) {
      refuse(queries, alias);
      return;
    }
    queries.spend(alias, 1);
    byte[] query = Arrays.copyOf(datagram, packet.getLength());
    start(
        () -> {
          byte[] reply = null;
          try {
            reply = resolve(alias, query, /* stream= */ false);
          } finally {
            if (reply == null) {
              queries.leave(alias);
            } else {
              answers.send(reply, packet.getSocketAddress(), () -> queries.leave(alias));
            }
          }
        });
  }

  void forgetIdle() {
    requests.forgetIdle();
    queries.forgetIdle();
  }

  private byte @Nullable [] resolve(int alias, byte[] query, boolean stream) throws IOException {
    var port = book.behind(alias);
    NameServer server = stream ? names : names.waitingAside(queries, alias);
    return server.answer(
        query, book.namesFor(port, extra -> queries.spend(alias, extra)), port.network(), stream);
  }

  /** Unless all went well it ends in a reset, so that no guest takes half an answer for a whole. */
  private void take(Socket socket, GuestLimits guestLimits, Work work) throws IOException {
    int alias = alias(socket.getInetAddress());
    socket.setSoLinger(true, 0);
    if (!guestLimits.enter(alias)) {
      socket.close();
      refuse(guestLimits, alias);
      return;
    }
    start(
        () -> {
          Future<?> deadline =
              deadlines.schedule(() -> start(socket::close), CONNECTION_SECONDS, SECONDS);
          try (socket) {
            socket.setSoTimeout(IDLE_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setSendBufferSize(32 << 10);
            work.run();
            // The place is held until the guest closes, or it could leave any number of unread
            // answers.
            socket.shutdownOutput();
            if (socket.getInputStream().skip(1 << 16) < 1 << 16) {
              socket.setSoLinger(false, 0);
            }
          } finally {
            deadline.cancel(false);
            guestLimits.leave(alias);
          }
        });
  }

  private static void pace(GuestLimits guestLimits, int alias) {
    Pause.sleep(guestLimits.debt(alias));
    guestLimits.spend(alias, 1);
  }

  /** A flood would fill the queues of the sockets that all guests share. */
  private void refuse(GuestLimits guestLimits, int alias) {
    if (guestLimits.floods(alias)) {
      start(() -> book.hush(book.behind(alias)));
    }
  }

  private static void start(Work work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException | RuntimeException e) {
            LOG.debug("a guest gets no answer", e);
          }
        });
  }

  private static int alias(InetAddress source) {
    return ByteBuffer.wrap(source.getAddress()).getInt();
  }
}
