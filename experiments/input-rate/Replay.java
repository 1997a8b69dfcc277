package dev.tern.config;

import com.sun.management.ThreadMXBean;
import dev.tern.config.command.Result;
import dev.tern.input.history.GroupHistory;
import dev.tern.node.Digests;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;

/** Applies a log to the state machine and the history, and times its second half: FILE. */
public final class Replay {
  static final ConfigMachine MACHINE = new ConfigMachine();
  static final GroupHistory HISTORY = new GroupHistory(64 << 20, System::nanoTime);
  /** Releases up to 0.7.0 also give it the time. */
  static final java.lang.reflect.Method ADD =
      java.util.Arrays.stream(GroupHistory.class.getMethods()).filter(it -> it.getName().equals("add")).findAny().get();

  static long refused, told;

  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final ArrayDeque<LogFile.Entry> ENTRIES = new ArrayDeque<>();
  static long half, nanos, bytes, changes;

  public static void main(String[] args) throws Exception {
    open(args[0]);
    // Processes with different JVM options take turns by a lock on the file that -Dturns names.
    var lock = System.getProperty("turns") == null ? null : new RandomAccessFile(System.getProperty("turns"), "rw").getChannel();
    for (boolean more = true; more; Thread.sleep(2)) {
      try (var _ = lock == null ? null : lock.lock()) {
        more = turn();
      }
    }
    report();
  }

  public static void open(String file) throws Exception {
    MACHINE.found(1L << 40);
    try (var log = LogFile.open(file)) {
      for (LogFile.Entry entry; (entry = LogFile.read(log)) != null; ) {
        ENTRIES.add(entry);
      }
    }
    half = ENTRIES.getLast().timeMillis() / 2;
  }

  /** Applies some 20,000 changes, and says whether there are more. */
  public static boolean turn() {
    boolean counts = ENTRIES.getFirst().timeMillis() > half;
    long cpu = THREADS.getCurrentThreadCpuTime(), allocated = THREADS.getCurrentThreadAllocatedBytes(), done = 0;
    while (done < 20_000 && !ENTRIES.isEmpty()) {
      done += ENTRIES.getFirst().commands().size();
      if (counts) {
        timed(ENTRIES.remove());
      } else {
        apply(ENTRIES.remove());
      }
    }
    if (counts) {
      changes += done;
      nanos += THREADS.getCurrentThreadCpuTime() - cpu;
      bytes += THREADS.getCurrentThreadAllocatedBytes() - allocated;
    }
    return !ENTRIES.isEmpty();
  }

  public static void report() {
    long answers = 0;
    for (var page : ((dev.tern.config.state.State) field("state")).answers.capture().pages()) {
      answers = Digests.chain(answers, page.entries());
    }
    System.out.printf(
        "%.2f us and %d bytes a change; %d refused; chain %x, history %x, answers %x%n",
        nanos / 1e3 / changes, bytes / changes, refused, MACHINE.position().chain(), told, answers);
  }

  private static Object field(String name) {
    try {
      var field = ConfigMachine.class.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(MACHINE);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A frame of its own, for profiles. */
  private static void timed(LogFile.Entry entry) {
    apply(entry);
  }

  private static void apply(LogFile.Entry entry) {
    var applied = MACHINE.apply(entry.timeMillis(), entry.commands());
    if (applied.group() != null) {
      try {
        ADD.invoke(HISTORY, java.util.Arrays.copyOf(new Object[] {applied.group(), entry.timeMillis()}, ADD.getParameterCount()));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
      told = Digests.chain(told, HISTORY.find(HISTORY.newest()).encoded());
    }
    for (Result result : applied.results()) {
      refused += result instanceof Result.Refused ? 1 : 0;
    }
  }
}
