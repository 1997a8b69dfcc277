package dev.tern.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Stands between a process and its standard error, so that no thread waits for whoever reads that.
 * When it is full, the oldest lines go, and a line in their place counts them. The logging library
 * has no queue, and one here also serves whatever else prints.
 */
public final class LogQueue extends OutputStream {
  static final int MOST_BYTES = 1 << 20;

  /** What a pipe takes at once. A slow reader then gets the last words, and not the backlog. */
  private static final int LAST_BYTES = 64 << 10;

  private static final long LAST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final LogQueue STANDARD_ERROR =
      new LogQueue(new FileOutputStream(FileDescriptor.err));

  private final OutputStream reader;
  private final Queue<byte[]> pieces = new ArrayDeque<>();
  private int bytes;
  private boolean writing;
  private long dropped;
  private long reported;

  LogQueue(OutputStream reader) {
    this.reader = reader;
  }

  /** Call once, before anything is logged. */
  public static void install() {
    System.setErr(new PrintStream(STANDARD_ERROR.start(), false, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(LogQueue::lastWords, "last-words"));
  }

  /** Waits, for a second at most, until all is written. Halting runs no hook, so call it first. */
  public static void lastWords() {
    STANDARD_ERROR.drain();
  }

  public static long droppedLines() {
    return STANDARD_ERROR.dropped();
  }

  LogQueue start() {
    Thread.ofPlatform().name("log").daemon().start(this::pass);
    return this;
  }

  synchronized long dropped() {
    return dropped;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] piece, int from, int length) {
    pieces.add(Arrays.copyOfRange(piece, from, from + length));
    bytes += length;
    keep(MOST_BYTES);
    notifyAll();
  }

  private void keep(int most) {
    while (bytes > most) {
      drop(remove());
    }
  }

  private byte[] remove() {
    bytes -= pieces.element().length;
    return pieces.remove();
  }

  private synchronized void drop(byte[] piece) {
    for (byte each : piece) {
      dropped += each == '\n' ? 1 : 0;
    }
  }

  private void pass() {
    while (true) {
      byte[] piece;
      long missing;
      synchronized (this) {
        writing = false;
        notifyAll();
        while (pieces.isEmpty()) {
          await(Long.MAX_VALUE);
        }
        writing = true;
        piece = remove();
        missing = dropped - reported;
      }
      try {
        if (missing > 0) {
          reader.write(
              ("WARN " + missing + " lines were dropped: the log did not take them\n")
                  .getBytes(UTF_8));
          reported += missing;
        }
        reader.write(piece);
      } catch (IOException _) {
        drop(piece);
      }
    }
  }

  synchronized void drain() {
    keep(LAST_BYTES);
    long end = System.nanoTime() + LAST_NANOS;
    while ((writing || !pieces.isEmpty()) && end - System.nanoTime() > 0) {
      await(end - System.nanoTime());
    }
  }

  private synchronized void await(long nanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException _) {
      // The writer never ends, and the process is about to.
    }
  }
}
