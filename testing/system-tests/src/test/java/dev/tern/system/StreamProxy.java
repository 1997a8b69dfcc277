package dev.tern.system;

import dev.tern.node.Endpoint;
import dev.tern.node.map.MapLinks;
import dev.tern.stream.Message;
import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands between group streams' senders and receivers, and can hold groups in flight. Heartbeats
 * and requests always pass.
 */
final class StreamProxy implements AutoCloseable {
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<Line> lines = new CopyOnWriteArrayList<>();
  private final AtomicLong newestPassed = new AtomicLong();
  private volatile boolean holding;

  /** One connection from a sender to a receiver. */
  final class Line {
    final String sender;
    private final Socket toSender;
    private final Socket toReceiver;
    private final List<Message> held = new ArrayList<>();
    private final CompletableFuture<Void> receiverHungUp = new CompletableFuture<>();
    private boolean ended;

    private Line(String sender, Socket toSender, Socket toReceiver) {
      this.sender = sender;
      this.toSender = toSender;
      this.toReceiver = toReceiver;
    }

    /** What is held, each group once: a receiver that hears nothing asks for the same again. */
    synchronized List<Message> held() {
      var once = new ArrayList<Message>();
      long closed = 0;
      for (Message message : held) {
        if (group(message) > closed) {
          once.add(message);
          closed = message instanceof Marker ? group(message) : closed;
        }
      }
      return once;
    }

    /** Delivers these in place of all that is held, and returns once the receiver has read them. */
    void endWith(List<Message> last) {
      synchronized (this) {
        held.clear();
        held.addAll(last);
        try {
          flush();
          toReceiver.shutdownOutput();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        ended = true;
      }
      receiverHungUp.join();
    }

    private synchronized void flush() throws IOException {
      for (Message message : held) {
        newestPassed.accumulateAndGet(group(message), Math::max);
        toReceiver
            .getOutputStream()
            .write(ByteBufUtil.getBytes(message.writeTo(Unpooled.buffer())));
      }
      held.clear();
    }

    private synchronized void pass(byte[] body) throws IOException {
      if (ended) {
        return;
      }
      if (body.length == 0 || body[0] == MapLinks.TYPE) {
        int length = Integer.BYTES + body.length;
        toReceiver
            .getOutputStream()
            .write(ByteBuffer.allocate(length).putInt(length).put(body).array());
        return;
      }
      held.add(Message.read(Unpooled.wrappedBuffer(body)));
      if (!holding) {
        flush();
      }
    }

    private void downstream() throws IOException {
      var in = new DataInputStream(new BufferedInputStream(toSender.getInputStream()));
      while (true) {
        byte[] body = new byte[in.readInt() - Integer.BYTES];
        in.readFully(body);
        pass(body);
      }
    }

    private void upstream() throws IOException {
      try {
        toReceiver.getInputStream().transferTo(toSender.getOutputStream());
      } finally {
        receiverHungUp.complete(null);
      }
    }

    private void close() {
      lines.remove(this);
      quietly(toSender::close);
      quietly(toReceiver::close);
    }
  }

  /** Forwards a loopback port to one of a sender's. */
  void forward(int port, String sender, Endpoint to) throws IOException {
    var listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    background(
        () -> {
          while (true) {
            connect(listener.accept(), sender, to);
          }
        },
        () -> {});
  }

  private void connect(Socket toReceiver, String sender, Endpoint to) throws IOException {
    try {
      var line = new Line(sender, new Socket(to.host(), to.port()), toReceiver);
      toReceiver.setTcpNoDelay(true);
      lines.add(line);
      background(line::downstream, line::close);
      background(line::upstream, line::close);
    } catch (IOException _) {
      toReceiver.close();
    }
  }

  List<Line> lines() {
    return lines;
  }

  void hold() {
    holding = true;
  }

  void release() {
    holding = false;
    lines.forEach(line -> quietly(line::flush));
  }

  /** How many of these messages close a group that has records, and that no receiver has seen. */
  long unseenGroups(List<Message> messages) {
    return messages.stream()
        .filter(
            m -> m instanceof Marker marker && marker.count() > 0 && group(m) > newestPassed.get())
        .count();
  }

  private static long group(Message message) {
    return switch (message) {
      case Records records -> records.group();
      case Marker marker -> marker.position().group();
      default -> 0;
    };
  }

  /** The first half of some records. */
  static Records half(Records all) {
    List<byte[]> half = all.records().subList(0, all.records().size() / 2);
    return new Records(false, all.cluster(), all.group(), all.firstSequence(), half);
  }

  @Override
  public void close() {
    listeners.forEach(listener -> quietly(listener::close));
    lines.forEach(Line::close);
  }

  private interface Io {
    void run() throws IOException;
  }

  private static void background(Io work, Runnable after) {
    Thread.startVirtualThread(
        () -> {
          quietly(work);
          after.run();
        });
  }

  private static void quietly(Io work) {
    try {
      work.run();
    } catch (IOException _) {
      // An end has gone, which these tests bring about on purpose.
    }
  }
}
