package dev.tern.daemon;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption.Origin;
import dev.tern.node.Pause;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Keeps a controller's heap in proportion to its state and its work. Left alone, G1 grows the heap
 * rather than collect its old generation. This begins those collections, and sets the size that
 * each leaves. A burst still takes memory up to the hard limit, and never waits for this class.
 */
public final class HeapTarget {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofMillis(200);

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private volatile long target = option(SOFT_LIMIT);

  private HeapTarget() {}

  /** Steers until the process ends, unless the operator has chosen another collector. */
  public static void start() {
    Thread.ofPlatform().daemon().name("heap-target").start(() -> new HeapTarget().run());
  }

  private void run() {
    GaugeWithCallback.builder()
        .name("tern_heap_target_bytes")
        .help("The size within which the collector tries to keep the heap.")
        .callback(gauge -> gauge.call((double) target))
        .register();
    // Without that option, System.gc() would stop the process for the whole collection.
    if (isOn("ExplicitGCInvokesConcurrent") && !isOn("DisableExplicitGC")) {
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("G1 Old Gen"))
          .findFirst()
          .ifPresent(this::steer);
    }
  }

  private void steer(MemoryPoolMXBean oldGeneration) {
    var plan = new HeapPlan(bounds());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    while (true) {
      long old = oldGeneration.getUsage().getUsed();
      plan.observe(uptime(), old, threads.getTotalThreadAllocatedBytes());
      target = plan.target();
      if (plan.isCollectionDue(Runtime.getRuntime().totalMemory())) {
        resizeAtNextCollection(old);
        System.gc();
        plan.collected(uptime(), oldGeneration.getUsage().getUsed());
      }
      Pause.sleep(PERIOD);
    }
  }

  private HeapPlan.Bounds bounds() {
    long mostAim = option(SOFT_LIMIT);
    boolean fixed = jvm.getVMOption(SOFT_LIMIT).getOrigin() != Origin.ERGONOMIC;
    long leastAim = fixed ? mostAim : option("MinHeapSize");
    return new HeapPlan.Bounds(leastAim, mostAim, option("MaxNewSize"), option("MaxHeapSize"));
  }

  private static Duration uptime() {
    return Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
  }

  /** G1 takes no size, but keeps the free share of the heap between two bounds. */
  private void resizeAtNextCollection(long usedBytes) {
    jvm.setVMOption("MinHeapFreeRatio", "0"); // It may never be above the other.
    jvm.setVMOption("MaxHeapFreeRatio", percentFree(usedBytes, target + target / 8));
    jvm.setVMOption("MinHeapFreeRatio", percentFree(usedBytes, target));
  }

  private static String percentFree(long usedBytes, long heapBytes) {
    return Integer.toString(Math.clamp(100 - 100 * usedBytes / heapBytes, 10, 95));
  }

  private long option(String name) {
    return Long.parseLong(jvm.getVMOption(name).getValue());
  }

  private boolean isOn(String name) {
    return Boolean.parseBoolean(jvm.getVMOption(name).getValue());
  }
}
