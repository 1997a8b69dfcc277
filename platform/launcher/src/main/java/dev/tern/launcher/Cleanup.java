package dev.tern.launcher;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Work that runs once: on leaving a try block, or at Ctrl-C or SIGTERM if that comes first. Then
 * too the newest runs first, so that processes are stopped before their folders are deleted.
 */
public final class Cleanup implements AutoCloseable {
  private static final Deque<Cleanup> DUE = new ConcurrentLinkedDeque<>();
  private static volatile boolean exiting;

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(Cleanup::runAll, "cleanup"));
  }

  private final Runnable work;

  public Cleanup(Runnable work) {
    this.work = work;
    DUE.push(this);
  }

  /** Whether the JVM is on its way out, so that failures are only the echo of that. */
  public static boolean exiting() {
    return exiting;
  }

  private static void runAll() {
    exiting = true;
    for (Cleanup newest = DUE.peek(); newest != null; newest = DUE.peek()) {
      try {
        newest.close();
      } catch (RuntimeException e) {
        System.err.println("tern: while cleaning up: " + e.getMessage());
      }
    }
  }

  /** Runs a step that the work must not overtake, unless the JVM is exiting. */
  public synchronized void holdOff(Runnable step) {
    if (!exiting) {
      step.run();
    }
  }

  public synchronized void cancel() {
    DUE.remove(this);
  }

  @Override
  public synchronized void close() {
    if (DUE.contains(this)) {
      try {
        work.run();
      } finally {
        DUE.remove(this);
      }
    }
  }
}
