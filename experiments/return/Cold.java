package dev.tern.consensus;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.tern.config.ConfigMachine;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.node.Member;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Opens input-0's data folder, loads its snapshot and replays its log, in a fresh JVM. The checksum
 * of the image at the end shows whether two builds agree. -Drehearse=true tries {@code Rehearsal}.
 */
public final class Cold {
  private static long nanos = System.nanoTime();
  private static long cpu;
  private static long bytes;

  public static void main(String[] args) throws Exception {
    lap("start");
    var folder = new DataFolder(Path.of(args[0]), new Member("input-0", "cold", 1100), false, 8 << 20);
    lap("open");
    var machine = new ConfigMachine();
    var loading = new java.util.concurrent.atomic.AtomicBoolean(true);
    if (Boolean.getBoolean("rehearse")) {
      Thread.ofPlatform().start(() -> System.out.print(new dev.tern.config.Rehearsal().run(loading::get) + " rehearsed; "));
    }
    machine.load(folder.snapshotAtStart().openImage());
    loading.set(false);
    lap("load");
    String name = folder.snapshotAtStart().path().getParent().getFileName().toString();
    long changes = 0;
    for (long index = Long.parseLong(name.split("_")[1]) + 1; index <= folder.promises().log().index(); index++) {
      var data = folder.entry(index).getData();
      if (data != null && data.hasRemaining()) {
        Batch batch = Batch.decode(data);
        changes += batch.commands().size();
        machine.apply(batch.timeMillis(), batch.commands().stream().map(ProposedCommand::bytes).toList());
      }
    }
    lap("replay " + changes);
    var image = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    for (int round = 0; round < 3; round++) {
      machine.capture().writeTo(image);
      lap("write");
    }
    System.out.printf("%x%n", image.getChecksum().getValue());
    folder.close();
  }

  private static void lap(String what) {
    long nowCpu = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    long nowBytes = ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes();
    System.out.printf(
        "%s: %d ms, CPU %d, %d MB; ",
        what, (System.nanoTime() - nanos) / 1_000_000, (nowCpu - cpu) / 1_000_000, nowBytes - bytes >> 20);
    nanos = System.nanoTime();
    cpu = nowCpu;
    bytes = nowBytes;
  }
}
