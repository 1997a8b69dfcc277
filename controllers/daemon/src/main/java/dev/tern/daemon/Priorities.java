package dev.tern.daemon;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tern.node.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lets the threads for which all others wait go first, as far as the process's limits allow. The
 * kernel refuses this without {@code LimitNICE}, and the threads then stay as they are.
 */
final class Priorities {
  /** With fewer, a long replay would starve the thread that sends heartbeats. */
  private static final int FEWEST_CORES_TO_APPLY_FIRST = 4;

  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_RESET_ON_FORK = 0x40000000;

  private Priorities() {}

  static void raise() throws IOException {
    // The process stands still while these run. Workers that start later inherit from the first.
    raise("VM Thread|GC Thread.*", Integer.getInteger("tern.pause.priority", 0), 0);
    // Every change passes through this one, so its wait for a core is lost to the whole cluster.
    if (Runtime.getRuntime().availableProcessors() >= FEWEST_CORES_TO_APPLY_FIRST) {
      raise("JRaft-FSMCaller.*", Integer.getInteger("tern.apply.priority", 0), SCHED_RESET_ON_FORK);
    }
  }

  /** Makes the threads of these names so many steps less nice than the process. */
  private static void raise(String names, int steps, int policyFlags) throws IOException {
    if (steps == 0) {
      return;
    }
    int niceness = Libc.call("getpriority", PRIO_PROCESS, 0) - steps;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"));
        Arena arena = Arena.ofConfined()) {
      for (Path thread : threads) {
        if (nameOf(thread).matches(names)) {
          int id = Integer.parseInt(thread.getFileName().toString());
          int policy = Libc.call("sched_getscheduler", id) | policyFlags;
          Libc.call("sched_setscheduler", id, policy, arena.allocate(JAVA_INT));
          Libc.call("setpriority", PRIO_PROCESS, id, niceness);
        }
      }
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip();
    } catch (IOException ended) {
      return "";
    }
  }
}
