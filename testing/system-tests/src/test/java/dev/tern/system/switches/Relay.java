package dev.tern.system.switches;

import dev.tern.launcher.Node;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;

/** Stands between the controllers and a switch, and can stop a bundle at any of its messages. */
final class Relay implements AutoCloseable {
  private static final int ERROR = 1;
  private static final int BUNDLE_CONTROL = 33;
  private static final int BUNDLE_ADD = 34;
  private static final int COMMIT_REQUEST = 4;
  private static final int COMMIT_REPLY = 5;
  private static final int BUNDLE_TIMEOUT = 17 << 16 | 14;
  private static final int TABLE_AT = 40;
  private static final int NO_TABLE = -1;
  private static final byte READ_ONLY_TABLE = (byte) 254;

  interface Step {
    void run() throws IOException;
  }

  private record Halt(IntUnaryOperator place, Step meanwhile, CompletableFuture<Void> over) {}

  final AtomicInteger expiries = new AtomicInteger();
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final AtomicReference<Halt> halt = new AtomicReference<>();
  private final Node target;
  private final Step onCommit;
  private volatile int rejectedTable = NO_TABLE;

  /** Runs {@code onCommit} after each commit, before its controller hears of it. */
  Relay(Node target, Step onCommit) throws IOException {
    this.target = target;
    this.onCommit = onCommit;
    repeat(this::accept, listener);
  }

  String address() {
    return "tcp:127.0.0.1:" + listener.getLocalPort();
  }

  /**
   * Stops the next bundle that comes with its commit. Nothing else reaches the switch until the
   * rest of it has.
   *
   * @param place given the number of its adds, says how many pass before the stop
   */
  CompletableFuture<Void> halt(IntUnaryOperator place, Step meanwhile) {
    var next = new Halt(place, meanwhile, new CompletableFuture<>());
    halt.set(next);
    return next.over;
  }

  /** Ends all connections. On the next ones, the switch rejects each rule for this table. */
  void reconnectRejecting(int table) throws IOException {
    rejectedTable = table;
    for (Socket socket = sockets.poll(); socket != null; socket = sockets.poll()) {
      socket.close();
    }
  }

  void reconnect() throws IOException {
    reconnectRejecting(NO_TABLE);
  }

  private void accept() throws IOException {
    Socket controller = listener.accept();
    var real = new Socket(target.host(), target.port());
    for (Socket socket : List.of(controller, real)) {
      socket.setTcpNoDelay(true);
      sockets.add(socket);
    }
    int rejected = rejectedTable;
    repeat(() -> passRequests(controller, real.getOutputStream(), rejected), real);
    repeat(() -> passReply(real, controller.getOutputStream()), controller);
  }

  private void passRequests(Socket from, OutputStream to, int rejected) throws IOException {
    var adds = new ArrayList<ByteBuffer>();
    ByteBuffer last = read(from);
    for (; last.get(1) == BUNDLE_ADD; last = read(from)) {
      adds.add(last.get(TABLE_AT) == rejected ? last.put(TABLE_AT, READ_ONLY_TABLE) : last);
    }
    synchronized (this) {
      Halt due = !adds.isEmpty() && controls(last, COMMIT_REQUEST) ? halt.getAndSet(null) : null;
      int place = due == null ? -1 : due.place.applyAsInt(adds.size());
      adds.add(last);
      try {
        for (int i = 0; i < adds.size(); i++) {
          if (i == place) {
            due.meanwhile.run();
          }
          write(adds.get(i), to);
        }
      } finally {
        if (due != null) {
          due.over.complete(null);
        }
      }
    }
  }

  private void passReply(Socket from, OutputStream to) throws IOException {
    ByteBuffer reply = read(from);
    if (controls(reply, COMMIT_REPLY)) {
      onCommit.run();
    } else if (reply.get(1) == ERROR && reply.getInt(8) == BUNDLE_TIMEOUT) {
      expiries.incrementAndGet();
    }
    write(reply, to);
  }

  private static boolean controls(ByteBuffer message, int type) {
    return message.get(1) == BUNDLE_CONTROL && message.getShort(12) == type;
  }

  private static ByteBuffer read(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    int start = in.readInt();
    ByteBuffer message = ByteBuffer.allocate(start & 0xffff).putInt(start);
    in.readFully(message.array(), 4, message.remaining());
    return message;
  }

  private static void write(ByteBuffer message, OutputStream to) throws IOException {
    Channels.newChannel(to).write(message.rewind());
  }

  private static void repeat(Step step, AutoCloseable afterwards) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (afterwards) {
                while (true) {
                  step.run();
                }
              } catch (Exception _) {
                // One end has closed, and now so has the other.
              }
            });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    reconnect();
  }
}
