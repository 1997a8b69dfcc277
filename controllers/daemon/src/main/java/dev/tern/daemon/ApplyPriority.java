package dev.tern.daemon;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Lets the thread that applies the log go before others, as far as the process's limits allow.
 * Every change passes through it, so the time that it waits for a core is lost to the whole
 * cluster. The kernel refuses this without {@code LimitNICE}, and the thread then stays as it is.
 */
final class ApplyPriority {
  /** With fewer, a long replay would starve the thread that sends heartbeats. */
  private static final int FEWEST_CORES = 4;

  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_RESET_ON_FORK = 0x40000000;

  private ApplyPriority() {}

  /**
   * Lowers its niceness by {@code tern.apply.priority}. Threads that it starts do not inherit it.
   */
  static void raise() throws IOException {
    int steps = Integer.getInteger("tern.apply.priority", 0);
    if (steps == 0 || Runtime.getRuntime().availableProcessors() < FEWEST_CORES) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"));
        Arena arena = Arena.ofConfined()) {
      for (Path thread : threads) {
        if (applies(thread)) {
          int id = Integer.parseInt(thread.getFileName().toString());
          int policy = call("sched_getscheduler", id) | SCHED_RESET_ON_FORK;
          call("sched_setscheduler", id, policy, arena.allocate(JAVA_INT));
          call("setpriority", PRIO_PROCESS, id, call("getpriority", PRIO_PROCESS, id) - steps);
        }
      }
    }
  }

  private static boolean applies(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("JRaft-FSMCaller");
    } catch (IOException ended) {
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static int call(String function, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] types =
        Stream.of(arguments)
            .map(each -> each instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    try {
      return (Integer)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(function),
                  FunctionDescriptor.of(JAVA_INT, types))
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }
}
