package dev.tern.agent;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Shows whoever started the agent that it works. It locks a pid file, and under systemd it also
 * feeds the watchdog. Otherwise the agent ends when that file is deleted.
 */
final class Supervisor {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  private final Path pidFile;
  private final FileChannel lock;
  private final @Nullable Object fileKey;
  private final @Nullable MethodHandle notify =
      System.getenv("NOTIFY_SOCKET") == null ? null : notifier();
  private long dueAt = System.nanoTime();

  Supervisor(Path pidFile) throws IOException {
    this.pidFile = pidFile;
    this.lock = FileChannel.open(pidFile, CREATE, WRITE);
    if (lock.tryLock() == null) {
      throw new IOException("another agent holds " + pidFile);
    }
    lock.truncate(0);
    this.fileKey = identity();
  }

  private @Nullable Object identity() {
    try {
      return Files.readAttributes(pidFile, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return null;
    }
  }

  /** Java has no Unix datagram sockets. */
  private static MethodHandle notifier() {
    MethodHandle call =
        Linker.nativeLinker()
            .downcallHandle(
                SymbolLookup.libraryLookup("libsystemd.so.0", Arena.global())
                    .findOrThrow("sd_notify"),
                FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
    return MethodHandles.insertArguments(
        call, 0, 0, Arena.global().allocateFrom("READY=1\nWATCHDOG=1"));
  }

  /** Called by the thread that keeps the map, at least every two seconds. */
  void alive() {
    if (System.nanoTime() - dueAt < 0) {
      return;
    }
    dueAt = System.nanoTime() + PERIOD_NANOS;
    try {
      if (lock.size() == 0) {
        lock.write(UTF_8.encode(ProcessHandle.current().pid() + "\n"));
      }
      if (notify != null) {
        notify.invokeExact();
      } else if (!Objects.equals(identity(), fileKey)) {
        System.exit(0);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot show that the agent is alive", e);
    }
  }
}
