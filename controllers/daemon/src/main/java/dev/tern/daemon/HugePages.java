package dev.tern.daemon;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.node.Pause;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to put the heap on huge pages, as the heap grows. ZGC's heap is shared memory, for
 * which the JVM's own option does nothing on a host with the usual settings. A host that has turned
 * huge pages off is not asked.
 */
final class HugePages {
  private static final Path SETTING = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
  private static final int MADV_COLLAPSE = 25;
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Moving the heap touches as much fresh memory again, which a node's loading must not await. */
  private static final Duration AFTER_START = Duration.ofSeconds(15);

  /** A kernel before 6.1 always refuses, and one that is short of memory works hard before that. */
  private static final Duration AFTER_REFUSALS = Duration.ofMinutes(1);

  /** A page that is in use at that moment causes a refusal too. */
  private static final int TRIES = 5;

  private HugePages() {}

  static void start() {
    Thread.ofPlatform().daemon().name("huge-pages").start(HugePages::run);
  }

  private static void run() {
    Pause.sleep(AFTER_START);
    try {
      if (ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("ZGC")
          && !Files.readString(SETTING).contains("[never]")) {
        follow();
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(HugePages.class).info("the heap stays on small pages: {}", "" + e);
    }
  }

  @SuppressWarnings("restricted")
  private static void follow() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    long doneBytes = 0;
    int refusals = 0;
    while (true) {
      long bytes = Runtime.getRuntime().totalMemory();
      if (bytes != doneBytes || refusals > 0) {
        doneBytes = bytes;
        refusals = collapse(madvise) ? 0 : Math.min(refusals + 1, TRIES);
      }
      Pause.sleep(refusals < TRIES ? PERIOD : AFTER_REFUSALS);
    }
  }

  /** Returns whether the kernel did all of it. */
  private static boolean collapse(MethodHandle madvise) throws Throwable {
    boolean all = true;
    for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1)) {
      if (mapping.contains("/memfd:java_heap")) {
        String[] range = mapping.split("[- ]", 3);
        long from = Long.parseUnsignedLong(range[0], 16);
        long to = Long.parseUnsignedLong(range[1], 16);
        all &= (int) madvise.invokeExact(from, to - from, MADV_COLLAPSE) == 0;
      }
    }
    return all;
  }
}
