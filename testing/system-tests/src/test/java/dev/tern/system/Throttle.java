package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tern.launcher.Node;
import dev.tern.launcher.Processes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets nodes run for only a part of every 100 ms, until it is closed. That begins as a tenth, like
 * the fault {@code slow}, and can be made far shorter than it takes to start a shell.
 */
final class Throttle implements AutoCloseable {
  private static final long ROUND_NANOS = 100_000_000;

  private final Process shell;
  private volatile long awakeNanos = ROUND_NANOS / 10;
  private volatile boolean closed;

  Throttle(List<Node> nodes) {
    String pids = Processes.running(nodes).stream().map(n -> " " + n.pid()).collect(joining());
    // It ends with its input, so nothing stays paused if this process dies.
    String script =
        "while read signal; do kill -s $signal%1$s; done; kill -s CONT%1$s".formatted(pids);
    try {
      shell = new ProcessBuilder("sh", "-c", script).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().name("throttle").start(this::signal);
  }

  private void signal() {
    try (var signals = new PrintWriter(shell.getOutputStream(), true, UTF_8)) {
      while (!closed) {
        signals.println("STOP");
        LockSupport.parkNanos(ROUND_NANOS - awakeNanos);
        signals.println("CONT");
        LockSupport.parkNanos(awakeNanos);
      }
    }
  }

  /** For how long the nodes run in each round. */
  Duration awake() {
    return Duration.ofNanos(awakeNanos);
  }

  void halve() {
    awakeNanos = awake().toNanos() / 2;
  }

  @Override
  public void close() {
    closed = true;
    shell.onExit().join();
  }
}
