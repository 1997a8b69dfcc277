package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.node.Member;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Times 2,000 appends of 300 bytes in a new data folder. Give -Dtern.notes a new folder too. */
public final class Appends {
  public static void main(String[] args) throws Exception {
    long[] nanos = new long[2000];
    try (var folder = new DataFolder(Path.of(args[0]), new Member("a", "a", 1000), true, 8 << 20)) {
      folder.saveVote(1, "a");
      long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < nanos.length; i++) {
        var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(i + 1, 1));
        entry.setData(ByteBuffer.allocate(300));
        long start = System.nanoTime();
        folder.append(List.of(entry));
        nanos[i] = System.nanoTime() - start;
      }
      cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu;
      Arrays.sort(nanos);
      System.out.printf("us: p10 %d, p50 %d, p99 %d, CPU %d%n",
          nanos[200] / 1000, nanos[1000] / 1000, nanos[1980] / 1000, cpu / 1000 / nanos.length);
    }
  }
}
