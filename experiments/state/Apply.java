package dev.tern.config;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.tern.config.LogFile;
import java.io.BufferedOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.management.ObjectName;

/**
 * Times the state machine alone on a log: FILE LEVEL [IMAGE]. It prints the median, over the turns
 * of the second half, of the thread's CPU time and garbage for a change. With IMAGE it also times a
 * snapshot, and loading it.
 */
public final class Apply {
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final OperatingSystemMXBean OS =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  public static void main(String[] args) throws Exception {
    var machine = new ConfigMachine();
    if (args[0].equals("load")) {
      long start = System.nanoTime();
      long cpu = OS.getProcessCpuTime();
      machine.load(Files.newInputStream(Path.of(args[1])));
      System.out.printf("load %.2f s, CPU %.2f s%n", since(start), (OS.getProcessCpuTime() - cpu) / 1e9);
      live(machine);
      return;
    }
    machine.takeId(1);
    machine.begin(Integer.parseInt(args[1]));
    List<double[]> turns = new ArrayList<>();
    List<LogFile.Entry> turn = new ArrayList<>();
    int changes = 0;
    long refused = 0;
    try (var log = LogFile.open(args[0])) {
      for (LogFile.Entry entry = LogFile.read(log), next; entry != null; entry = next) {
        turn.add(entry);
        changes += entry.commands().size();
        next = LogFile.read(log);
        if (changes < 5_000 && next != null) {
          continue;
        }
        long cpu = THREAD.getCurrentThreadCpuTime();
        long made = THREAD.getCurrentThreadAllocatedBytes();
        refused += turn.getFirst().timeMillis() > 0 ? steady(machine, turn) : apply(machine, turn);
        if (turn.getFirst().timeMillis() > 0) {
          turns.add(
              new double[] {
                (THREAD.getCurrentThreadCpuTime() - cpu) / 1e3 / changes,
                (THREAD.getCurrentThreadAllocatedBytes() - made) / (double) changes
              });
        }
        turn.clear();
        changes = 0;
      }
    }
    List<double[]> late = turns.subList(turns.size() / 2, turns.size());
    System.out.printf(
        "%.2f us (mean %.2f) and %.0f B a change; %d refused; group %d, chain %x; answers %d MB%n",
        late.stream().mapToDouble(each -> each[0]).sorted().toArray()[late.size() / 2],
        late.stream().mapToDouble(each -> each[0]).average().orElseThrow(),
        late.stream().mapToDouble(each -> each[1]).sorted().toArray()[late.size() / 2],
        refused,
        machine.position().group(),
        machine.position().chain(),
        machine.rememberedBytes() >> 20);
    if (args.length > 2) {
      for (int round = 0; round < 2; round++) {
        long start = System.nanoTime();
        Image image = machine.capture();
        double captured = since(start);
        long made = THREAD.getCurrentThreadAllocatedBytes();
        try (var out = new BufferedOutputStream(Files.newOutputStream(Path.of(args[2])), 1 << 16)) {
          image.writeTo(out);
        }
        System.out.printf(
            "capture %.1f ms, write %.2f s with %d MB of garbage%n",
            captured * 1e3, since(start), THREAD.getCurrentThreadAllocatedBytes() - made >> 20);
      }
      live(machine);
    }
  }

  /** A frame of its own, by which a profile can leave out the making of the tenants. */
  private static long steady(ConfigMachine machine, List<LogFile.Entry> turn) {
    return apply(machine, turn);
  }

  private static long apply(ConfigMachine machine, List<LogFile.Entry> turn) {
    long refused = 0;
    for (var each : turn) {
      for (Result result : machine.apply(each.timeMillis(), each.commands()).results()) {
        refused += result instanceof Result.Refused ? 1 : 0;
      }
    }
    return refused;
  }

  private static void live(ConfigMachine machine) throws Exception {
    List<String> lines =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()})
            .toString()
            .strip()
            .lines()
            .toList();
    lines.stream().skip(2).limit(Integer.getInteger("classes", 0)).forEach(System.out::println);
    System.out.println("live objects and bytes: " + lines.getLast());
    java.lang.ref.Reference.reachabilityFence(machine);
  }

  private static double since(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
