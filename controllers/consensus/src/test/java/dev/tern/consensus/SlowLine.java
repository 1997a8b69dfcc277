package dev.tern.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Passes connections on to another port of the same host, at a limited rate each way. */
final class SlowLine implements AutoCloseable {
  /** As quick as the machine is. */
  static final long QUICK = Long.MAX_VALUE;

  private final ServerSocket listener;
  private final LongSupplier bitsPerSecond;

  /** The two conditions hold up the bytes from the dialer, and those to it. */
  SlowLine(
      String host,
      int from,
      int to,
      LongSupplier bitsPerSecond,
      BooleanSupplier out,
      BooleanSupplier back)
      throws IOException {
    this.bitsPerSecond = bitsPerSecond;
    listener = new ServerSocket(from, 50, InetAddress.getByName(host));
    Thread.startVirtualThread(
        () -> {
          while (!listener.isClosed()) {
            try {
              Socket near = listener.accept();
              Thread.startVirtualThread(() -> connect(near, to, out, back));
            } catch (IOException _) {
              // It was closed.
            }
          }
        });
  }

  private void connect(Socket near, int port, BooleanSupplier out, BooleanSupplier back) {
    try (near;
        var far = new Socket(listener.getInetAddress(), port)) {
      Thread.startVirtualThread(() -> carry(far, near, back));
      carry(near, far, out);
    } catch (IOException _) {
      // The member is not running.
    }
  }

  private void carry(Socket from, Socket to, BooleanSupplier held) {
    byte[] buffer = new byte[256 << 10];
    try (to) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(buffer, 0, piece(buffer))) > 0; ) {
        // The line may have narrowed during the read, and must not pay for a burst with silence.
        int sent = 0;
        while (sent < count) {
          while (held.getAsBoolean() && !listener.isClosed()) {
            LockSupport.parkNanos(1_000_000);
          }
          int bytes = Math.min(count - sent, piece(buffer));
          to.getOutputStream().write(buffer, sent, bytes);
          LockSupport.parkNanos(bytes * 8_000_000_000L / bitsPerSecond.getAsLong());
          sent += bytes;
        }
      }
    } catch (IOException _) {
      // One end has closed.
    }
  }

  private int piece(byte[] buffer) {
    return bitsPerSecond.getAsLong() == QUICK ? buffer.length : 2048;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
