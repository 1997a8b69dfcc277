package dev.tern.logical;

import dev.tern.model.Cidr;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.node.Shard;
import dev.tern.pipeline.PlainCompiler;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * CPU time of both compilers and a snapshot, on 3,000 tenants of 20 ports. Builds take turns in one
 * process: give each one's class path, with this class compiled into it.
 */
public final class CompileCost {
  private static final int TENANTS = 3000;
  private static final int PORTS = 20;
  private static final int MOVES = 20_000;
  private static final int ROUNDS = 30;
  private static long digest;

  private final Random random = new Random(1);
  private final IncrementalCompiler compiler =
      new IncrementalCompiler(new Shard(0, 1), 4, LogicalController.PROMPT_RULES);
  private final List<List<Resource>> tenants = new ArrayList<>();

  public static void main(String[] paths) throws Exception {
    var builds = new Object[paths.length];
    var rounds = new long[paths.length][ROUNDS][];
    for (int b = 0; b < paths.length; b++) {
      var urls = new ArrayList<URL>();
      for (String entry : paths[b].split(":")) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      builds[b] = loader.loadClass(CompileCost.class.getName()).getConstructor().newInstance();
    }
    for (int round = 0; round < ROUNDS; round++) {
      for (int b = 0; b < paths.length; b++) {
        rounds[b][round] = (long[]) builds[b].getClass().getMethod("round").invoke(builds[b]);
      }
    }
    for (long[][] own : rounds) {
      System.out.printf(
          "move %.1f us, snapshot %.0f ms, plain %.0f ms, output %x%n",
          median(own, 0) / 1e3 / MOVES, median(own, 1) / 1e6, median(own, 2) / 1e6, own[ROUNDS - 1][3]);
    }
  }

  /** Of the later half of the rounds. */
  private static long median(long[][] rounds, int column) {
    return Arrays.stream(rounds).skip(ROUNDS / 2).mapToLong(r -> r[column]).sorted().toArray()[ROUNDS / 4];
  }

  public CompileCost() {
    for (int t = 1; t <= TENANTS; t++) {
      var rule =
          new SecurityGroup.Rule(
              SecurityGroup.Direction.INGRESS, SecurityGroup.Protocol.TCP, 80, 90, null, t);
      List<Resource> own = new ArrayList<>();
      own.add(new Subnet(t, t, "s", 1, t, new Cidr(10 << 24, 24), (10 << 24) + 1, t + TENANTS));
      own.add(new SecurityGroup(t, t, "g", 1, List.of(rule)));
      for (int p = 0; p < PORTS; p++) {
        own.add(port(t, p, random));
      }
      own.forEach(resource -> compiler.load(new ConfigRecord.Put(resource)));
      tenants.add(own);
    }
  }

  public long[] round() {
    var shard = new Shard(0, 4);
    long began = cpu();
    for (int i = 0; i < MOVES; i++) {
      var put = new ConfigRecord.Put(port(1 + random.nextInt(TENANTS), i % PORTS, random));
      compiler.apply(List.of(put)).prompt().recordsFor(shard).forEach(CompileCost::note);
    }
    long moved = cpu();
    compiler.snapshot(shard).forEachRemaining(CompileCost::note);
    long sent = cpu();
    tenants.forEach(own -> digest += PlainCompiler.compile(own).rules().size());
    return new long[] {moved - began, sent - moved, cpu() - sent, digest};
  }

  private static Port port(int t, int p, Random random) {
    int seat = Port.Binding.FIRST_SEAT + p;
    int on = 1 + random.nextInt(4000);
    var binding = new Port.Binding(on, on, 1 + p, seat, seat);
    return new Port(
        t, t * PORTS + p, "p", 1, t, (10 << 24) + 2 + p, 2 + p, binding, List.of(t), true, true, "i");
  }

  private static void note(byte[] record) {
    digest = 31 * digest + Arrays.hashCode(record);
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
