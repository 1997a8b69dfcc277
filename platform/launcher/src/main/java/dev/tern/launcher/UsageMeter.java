package dev.tern.launcher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;

/**
 * Measures each layer's CPU and memory from {@code /proc}, between its creation and {@link #stop}.
 * Controllers are read twice a second, so one that is killed still counts. Switches are many, and
 * are read only at both ends.
 */
public final class UsageMeter {
  /**
   * One layer's use.
   *
   * @param cores the mean
   * @param memoryMb for controllers the peak of their summed resident sets; for switches, which
   *     share their program, the summed proportional sets at the end
   */
  public record Usage(int processes, double cores, long memoryMb) {}

  private static final Pattern PROPORTIONAL_SET = Pattern.compile("Pss: +(\\d+) kB");

  private final LocalCluster cluster;
  private final long startNanos = System.nanoTime();
  private final Map<Long, Double> cpuByPid = new HashMap<>();
  private final Map<Role, Double> cpuSeconds = new EnumMap<>(Role.class);
  private final Map<Role, Long> peakBytes = new EnumMap<>(Role.class);
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  public UsageMeter(LocalCluster cluster) {
    this.cluster = cluster;
    sample(List.of(Role.values()));
    cpuSeconds.clear();
    sampler.scheduleAtFixedRate(() -> sample(Role.CONTROLLERS), 500, 500, MILLISECONDS);
  }

  private synchronized void sample(List<Role> layers) {
    for (Role role : layers) {
      long bytes = 0;
      for (Node node : cluster.nodes(role)) {
        Processes.Stat stat = Processes.stat(node.pid()).orElse(null);
        if (stat != null) {
          double before = cpuByPid.getOrDefault(node.pid(), 0.0);
          cpuByPid.put(node.pid(), stat.cpuSeconds());
          cpuSeconds.merge(role, Math.max(0, stat.cpuSeconds() - before), Double::sum);
          bytes += stat.residentBytes();
        }
      }
      peakBytes.merge(role, bytes, Math::max);
    }
  }

  public synchronized Map<Role, Usage> stop() {
    sampler.shutdown();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    sample(List.of(Role.values()));
    peakBytes.put(
        Role.SWITCH, cluster.nodes(Role.SWITCH).stream().mapToLong(UsageMeter::sharedBytes).sum());
    var usage = new EnumMap<Role, Usage>(Role.class);
    peakBytes.forEach(
        (role, bytes) -> {
          double cores = Math.round(100 * cpuSeconds.getOrDefault(role, 0.0) / seconds) / 100.0;
          usage.put(role, new Usage(cluster.nodes(role).size(), cores, bytes / 1_000_000));
        });
    return usage;
  }

  private static long sharedBytes(Node node) {
    var found = PROPORTIONAL_SET.matcher(Processes.read(node.pid(), "smaps_rollup"));
    return found.find() ? 1024 * Long.parseLong(found.group(1)) : 0;
  }
}
