package dev.tern.daemon;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption.Origin;
import dev.tern.node.Pause;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Keeps a controller's heap in proportion to its state and its work. Left alone, ZGC fills whatever
 * heap it may have before it collects. This moves its soft limit, which only says when to collect:
 * a burst still takes memory up to the hard limit, and never waits because of this class.
 */
public final class HeapTarget {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** The weight of the newest period in the allocation rate, which so spans about ten seconds. */
  private static final double SMOOTHING = 0.05;

  /**
   * A start loads everything at once. ZGC would collect without a break in a heap sized for less.
   */
  private static final double FIRST_BYTES_PER_SECOND = 400e6;

  private static final long LEAST_BYTES = 320 << 20;
  private static final double LEAST_SECONDS_BETWEEN_COLLECTIONS = 2;
  private static final double MOST_SHARE_COLLECTING = 0.1;

  /** On starved cores collections are slow however much room they get, so the room has a bound. */
  private static final double MOST_GARBAGE_PER_LIVE_BYTE = 2;

  private static final double GARBAGE_ALWAYS_ALLOWED = 700e6;

  private HeapTarget() {}

  /** Steers until the process ends, unless the operator has chosen a soft limit or a collector. */
  public static void start() {
    Thread.ofPlatform().daemon().name("heap-target").start(HeapTarget::steer);
  }

  /** Room for the state to grow by half, and for the garbage made between two collections. */
  private static long bytes(
      long liveBytes, double allocatedPerSecond, double secondsPerCollection) {
    double seconds =
        Math.max(LEAST_SECONDS_BETWEEN_COLLECTIONS, secondsPerCollection / MOST_SHARE_COLLECTING);
    double mostGarbage = Math.max(GARBAGE_ALWAYS_ALLOWED, MOST_GARBAGE_PER_LIVE_BYTE * liveBytes);
    return Math.round(1.5 * liveBytes + Math.min(mostGarbage, seconds * allocatedPerSecond));
  }

  private static void steer() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    GaugeWithCallback.builder()
        .name("tern_heap_target_bytes")
        .help("The size within which the collector tries to keep the heap.")
        .callback(gauge -> gauge.call(Double.parseDouble(jvm.getVMOption(SOFT_LIMIT).getValue())))
        .register();
    Map<String, GarbageCollectorMXBean> collectors =
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
            .collect(Collectors.toMap(GarbageCollectorMXBean::getName, collector -> collector));
    GarbageCollectorMXBean major = collectors.get("ZGC Major Cycles");
    GarbageCollectorMXBean minor = collectors.get("ZGC Minor Cycles");
    Origin origin = jvm.getVMOption(SOFT_LIMIT).getOrigin();
    if (major == null || minor == null || origin != Origin.ERGONOMIC) {
      return;
    }
    long most = Long.parseLong(jvm.getVMOption(SOFT_LIMIT).getValue());
    long least =
        Math.min(
            most, Math.max(LEAST_BYTES, Long.parseLong(jvm.getVMOption("MinHeapSize").getValue())));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = 0;
    double perSecond = FIRST_BYTES_PER_SECOND;
    double secondsPerCollection = 0;
    while (true) {
      long before = allocated;
      allocated = threads.getTotalThreadAllocatedBytes();
      double justNow = (allocated - before) * 1e3 / PERIOD.toMillis();
      perSecond += SMOOTHING * (justNow - perSecond);
      GcInfo whole = major.getLastGcInfo();
      GcInfo young = minor.getLastGcInfo();
      // Fresh memory slows a collection down, so one slow collection must not call for more of it.
      secondsPerCollection +=
          young == null ? 0 : SMOOTHING * (young.getDuration() / 1e3 - secondsPerCollection);
      long target =
          bytes(whole == null ? 0 : liveAfter(whole, perSecond), perSecond, secondsPerCollection);
      jvm.setVMOption(SOFT_LIMIT, Long.toString(Math.clamp(target, least, most)));
      Pause.sleep(PERIOD);
    }
  }

  /** What a collection left, less what was allocated while it ran. */
  private static long liveAfter(GcInfo collection, double allocatedPerSecond) {
    long meanwhile = Math.round(allocatedPerSecond * collection.getDuration() / 1e3);
    return usedAfter(collection, "ZGC Old Generation")
        + Math.max(0, usedAfter(collection, "ZGC Young Generation") - meanwhile);
  }

  private static long usedAfter(GcInfo collection, String pool) {
    return Objects.requireNonNull(collection.getMemoryUsageAfterGc().get(pool)).getUsed();
  }
}
