import dev.tern.confirm.AppliedLog;
import dev.tern.confirm.Change;
import dev.tern.confirm.InputLinks;
import dev.tern.confirm.Installs;
import dev.tern.confirm.Lack;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.Progress;
import dev.tern.confirm.SwitchRules;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.management.ManagementFactory;

/// The CPU that one input controller spends on waits and reports: 64 shards that report every 8 ms,
/// each with the last 50 changes in flight, and 25,000 changes a second that all wait.
///
///     java -cp 'target/tern/lib/*' experiments/ReportCost.java PORT DEAD_SWITCHES_PER_SHARD
static final long BEGAN = System.nanoTime();

static long head() {
  return 1000 + (System.nanoTime() - BEGAN) / 40_000;
}

static int tenantOf(long group) {
  return 1 + (int) (group * 7919 % 30_000);
}

record Fake(Int2ObjectMap<LaggingSwitch> lagging) implements InputLinks.Reporter {
  public Progress progress() {
    long head = head();
    var inFlight = new Int2LongOpenHashMap();
    for (long group = head - 49; group <= head; group++) {
      inFlight.putIfAbsent(tenantOf(group), group);
    }
    return new Progress(1, head, head, inFlight, 0);
  }

  public void rules(int key, Consumer<Optional<SwitchRules>> answer) {}
}

void main(String[] args) throws Exception {
  var input = new Endpoint("127.0.0.1", Integer.parseInt(args[0]), false);
  Function<String, List<Member>> one = name -> List.of(new Member(name, "127.0.0.1", 1));
  var file =
      new ClusterFile(
          1, "", null, true, one.apply("i"), one.apply("l"), one.apply("c"), Tuning.DEFAULTS);
  var host = new NettyHost(file, "i");
  Loop loop = host.newLoop("confirm");
  var installs = new Installs(loop, input, () -> new AppliedLog(1, Long.MAX_VALUE, List.of()), _ -> {});
  Loop shards = host.newLoop("shards");
  for (int index = 0; index < 64; index++) {
    var lagging = new Int2ObjectOpenHashMap<LaggingSwitch>();
    for (int dead = 0; dead < Integer.parseInt(args[1]); dead++) {
      int key = dead * 64 + index;
      var lacks = IntStream.range(0, 15).mapToObj(i -> new Lack(key * 15 + i + 1, 1, Lack.OPEN));
      lagging.put(key, new LaggingSwitch(key, "hv", "dead", lacks.toList(), 0, false, true));
    }
    var links = new InputLinks(shards, "c", new Shard(index, 64), new Fake(lagging));
    shards.execute(() -> links.start(List.of(input)));
    long offset = index * 125_000L;
    shards.execute(() -> shards.schedule(offset, () -> shards.every(8_000_000, links::report)));
  }
  var installed = new LongAdder();
  long group = head();
  for (int round = 0; round < 4; round++) {
    long cpu = cpuOf(loop);
    for (long end = group + 125_000; group < end; LockSupport.parkNanos(200_000)) {
      for (; group < head(); group++) {
        var change = new Change(group, tenantOf(group));
        installs.await(change, 10_000_000_000L, done -> installed.add(done.installed() ? 1 : 0));
      }
    }
    IO.println(
        "%.2f cores, %d installed a second"
            .formatted((cpuOf(loop) - cpu) / 5e9, installed.sumThenReset() / 5));
  }
  System.exit(0);
}

static long cpuOf(Loop loop) {
  return CompletableFuture.supplyAsync(
          () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), loop)
      .join();
}
