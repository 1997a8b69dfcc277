package dev.tern.input;

import static java.util.stream.Collectors.groupingBy;

import com.sun.management.ThreadMXBean;
import dev.tern.config.ConfigMachine;
import dev.tern.config.Group;
import dev.tern.config.Image;
import dev.tern.config.LogFile;
import dev.tern.config.Result;
import dev.tern.config.RuleEstimate;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Loop;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * Times the apply path on a log, as fast as it goes: FILE SECONDS_PER_ROW. With -Dheap=true each row
 * ends with a full collection. With -Dpaced=true each entry waits for its time, and is timed from
 * then. Tasks for the loop that sends groups are dropped.
 */
public final class ApplyLog {
  /** A new apply path, for {@link SideBySide}. */
  public static BiConsumer<Long, List<byte[]>> path() {
    return founded(new ConfigMachine(), _ -> {})::apply;
  }

  private static AppliedState founded(ConfigMachine machine, Consumer<Group> observer) {
    var loop =
        (Loop)
            Proxy.newProxyInstance(
                Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (_, _, _) -> null);
    var publisher =
        new GroupPublisher(loop, null, Tuning.DEFAULTS, machine, null, null, () -> true);
    var state = new AppliedState(machine, publisher, new GroupHistory(128 << 20, System::nanoTime), observer);
    state.found(1);
    return state;
  }

  public static void main(String[] args) throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var machine = new ConfigMachine();
    long[] records = {0};
    var state = founded(machine, group -> records[0] += group.records().size());
    long row = 1000 * Long.parseLong(args[1]);
    long began = 0;
    long rowEnd = 0;
    long nanos = 0;
    long changes = 0;
    long refused = 0;
    long garbage = 0;
    var entries = new Histogram(2);
    try (var in = LogFile.open(args[0])) {
      for (LogFile.Entry entry; (entry = LogFile.read(in)) != null; ) {
        if (entry.timeMillis() > rowEnd) {
          System.out.printf(
              "to %4d s: %7.2f us, %6d B, %.2f records a change; entry p99 %5.2f ms, worst %6.1f;"
                  + " %d refused, %d ports",
              rowEnd / 1000,
              nanos / 1e3 / changes,
              garbage / changes,
              (double) records[0] / changes,
              entries.getValueAtPercentile(99) / 1e6,
              entries.getMaxValue() / 1e6,
              refused,
              machine.count(Kind.PORT));
          if (Boolean.getBoolean("heap")) {
            long captured = System.nanoTime();
            Image image = machine.capture();
            System.out.printf("; capture %.1f ms", (System.nanoTime() - captured) / 1e6);
            System.out.printf("; at most %d rules", rules(image));
            image = null;
            System.gc();
            System.out.printf(
                "; heap %d MB, answers %d MB",
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                machine.rememberedBytes() >> 20);
          }
          System.out.println();
          rowEnd += row;
          nanos = changes = refused = garbage = records[0] = 0;
          entries.reset();
        }
        long due = System.nanoTime();
        if (Boolean.getBoolean("paced") && entry.timeMillis() > 0) {
          began = began == 0 ? due : began;
          due = began + entry.timeMillis() * 1_000_000;
          while (System.nanoTime() < due) {
            LockSupport.parkNanos(due - System.nanoTime());
          }
        }
        long allocated = threads.getCurrentThreadAllocatedBytes();
        long start = System.nanoTime();
        List<Result> results = state.apply(entry.timeMillis(), entry.commands());
        long took = System.nanoTime() - start;
        garbage += threads.getCurrentThreadAllocatedBytes() - allocated;
        nanos += took;
        entries.recordValue(start + took - due);
        changes += results.size();
        refused += results.stream().filter(Result.Refused.class::isInstance).count();
      }
    }
    System.out.println(machine.position());
  }

  private static long rules(Image image) {
    return image.resources().stream().collect(groupingBy(Resource::tenant)).values().stream()
        .mapToLong(owned -> RuleEstimate.of(owned).inAll())
        .sum();
  }
}
