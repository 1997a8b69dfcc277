package dev.tern.logical;

import dev.tern.config.command.Group;
import dev.tern.load.BenchGroups;
import dev.tern.node.*;
import dev.tern.stream.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.IntStream;

/** What it costs to compile a change and pick each chassis node's prompt records. Arguments: counts of nodes. */
public final class FeedCost {
  public static void main(String[] counts) {
    var groups = new BenchGroups(15);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (String count : counts) {
      int nodes = Integer.parseInt(count);
      var placement = Placement.chassis(IntStream.range(0, nodes).mapToObj(i -> new Member("n" + i, "h", 1)).toList());
      var feeds = IntStream.range(0, nodes).mapToObj(node -> new Feed(0, new Shard(0, 1), Shards.where(placement.shards(), shard -> placement.holds(node, shard)))).toList();
      for (int run = 0; run < 6; run++) {
        var compiler = new IncrementalCompiler(new Shard(0, 1), placement.shards(), 2048);
        groups.population.forEach(group -> compiler.apply(group.records()));
        long cpu = threads.getCurrentThreadCpuTime(), allocated = threads.getCurrentThreadAllocatedBytes();
        double records = 0, kept = 0, held = 0, n = groups.changes.size();
        for (Group group : groups.changes) {
          var output = compiler.apply(group.records());
          for (var feed : feeds) {
            records += output.prompt().recordsFor(feed).size();
          }
          kept += output.prompt().bytes();
          held += output.held() == null ? 0 : 1;
        }
        System.out.printf("%d nodes: %.1f us, %.1f KB allocated, %.1f records, %.0f bytes of history, %.0f of %.0f held%n", nodes,
            (threads.getCurrentThreadCpuTime() - cpu) / n / 1e3, (threads.getCurrentThreadAllocatedBytes() - allocated) / n / 1e3,
            records / n, kept / n, held, n);
      }
    }
  }
}
