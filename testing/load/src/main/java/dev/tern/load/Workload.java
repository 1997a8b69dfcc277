package dev.tern.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The endless schedule of edits for a share of the tenants. It depends on the options and the
 * switches' names alone, never on what the cluster answers or when: the load is open-loop.
 */
final class Workload {
  private static final int BURST_SIZE = 20;
  private static final double SHARE_IN_BURSTS = 0.02;
  private static final int SHORT_LIVED_TENANTS = 20;

  /** Edits that are due together, so many seconds after the start. */
  record Due(double seconds, List<Edit> edits) {}

  private record Source(double due, double end, DoubleSupplier gap, Supplier<List<Edit>> edits) {
    Source(double due, DoubleSupplier gap, Supplier<List<Edit>> edits) {
      this(due, Double.POSITIVE_INFINITY, gap, edits);
    }
  }

  private final List<String> switches;
  private final SplittableRandom random;
  private final LoadOptions options;
  private final String shortLivedPrefix;
  private final List<TenantScript> tenants = new ArrayList<>();
  private final double[] cumulativeActivity;
  private final ArrayDeque<TenantScript> shortLived = new ArrayDeque<>();
  private final PriorityQueue<Source> sources =
      new PriorityQueue<>(Comparator.comparingDouble(Source::due));
  private int shortLivedMade;

  /** How many of its changes are unanswered. Only a {@link LoadOptions.Peak} depends on it. */
  int unanswered;

  /** Takes every {@code shares}-th tenant, from number {@code share}. */
  Workload(LoadOptions options, List<String> switches, int share, int shares) {
    this.switches = switches;
    this.options = options;
    random = new SplittableRandom(options.seed * 1_000_003 + share);
    shortLivedPrefix = TenantShape.PREFIX + "brief-" + share + "-";
    double more = options.peak.rate() / options.rate() - 1;
    List<TenantShape> shapes = TenantShape.all(options, switches.size());
    List<TenantShape> movers = shapes.stream().filter(TenantShape::movesSubnet).toList();
    for (int i = share; i < shapes.size(); i += shares) {
      var tenant = new TenantScript(shapes.get(i), switches, options, random.split());
      tenants.add(tenant);
      if (tenant.shape.movesSubnet()) {
        double first = 0.5 + movers.indexOf(tenant.shape);
        sources.add(new Source(first, movers::size, () -> List.of(tenant.moveSubnet())));
        if (options.peak.outage() && more > 0) {
          addToPeak(options, () -> movers.size() / more, () -> List.of(tenant.moveSubnet()));
        }
      }
      if (i == 0 && options.surges) {
        sources.add(new Source(1, () -> 2, () -> List.of(tenant.surge())));
      }
    }
    cumulativeActivity = tenants.stream().mapToDouble(t -> t.shape.activity()).toArray();
    Arrays.parallelPrefix(cumulativeActivity, Double::sum);
    double rate = tenants.isEmpty() ? 0 : options.rate() * cumulativeActivity[tenants.size() - 1];
    // Half a percent over, so that chance does not leave a run just under the rate asked for.
    arriveAtRandom(rate * (1.005 - SHARE_IN_BURSTS), this::single);
    arriveAtRandom(rate * SHARE_IN_BURSTS / BURST_SIZE, this::burst);
    if (more > 0 && rate > 0) {
      double most = options.peak.outage() ? Double.MAX_VALUE : rate * (more + 1);
      addToPeak(
          options,
          () -> random.nextExponential() / (rate * more * (1 - SHARE_IN_BURSTS)),
          () -> unanswered >= most ? List.of() : singleOrBurst());
    }
  }

  private void addToPeak(LoadOptions options, DoubleSupplier gap, Supplier<List<Edit>> edits) {
    double from = options.warmUpSeconds() + options.peak.after().toMillis() / 1e3;
    double to = from + options.peak.lasts().toMillis() / 1e3;
    sources.add(new Source(from + gap.getAsDouble(), to, gap, edits));
  }

  private List<Edit> singleOrBurst() {
    return random.nextDouble() < SHARE_IN_BURSTS / BURST_SIZE ? burst() : single();
  }

  /** Call once, before {@link #next}. */
  List<Edit> populate() {
    return tenants.stream().flatMap(tenant -> tenant.create(ChangeKind.POPULATE).stream()).toList();
  }

  /** The next edits, or none if they are due after {@code end}. */
  Due next(double end) {
    while (sources.element().due() < end) {
      Source source = sources.remove();
      double next = source.due() + source.gap().getAsDouble();
      if (next <= source.end()) {
        sources.add(new Source(next, source.end(), source.gap(), source.edits()));
      }
      List<Edit> edits = source.edits().get();
      if (!edits.isEmpty()) {
        return new Due(source.due(), edits);
      }
    }
    return new Due(end, List.of());
  }

  private void arriveAtRandom(double perSecond, Supplier<List<Edit>> edits) {
    DoubleSupplier gap = () -> random.nextExponential() / perSecond;
    sources.add(new Source(gap.getAsDouble(), gap, edits));
  }

  private List<Edit> single() {
    double choice = random.nextDouble();
    if (choice < 0.02) {
      return createOrDeleteTenant();
    }
    TenantScript tenant = busyTenant();
    if (choice < 0.15) {
      return List.of(tenant.editGroup());
    }
    return choice < 0.40 ? tenant.migratePort() : List.of(tenant.createOrDeletePort());
  }

  /** An autoscaler: many separate changes to one tenant at the same instant. */
  private List<Edit> burst() {
    TenantScript tenant = busyTenant();
    return Stream.generate(() -> tenant.createPort(ChangeKind.BURST)).limit(BURST_SIZE).toList();
  }

  private List<Edit> createOrDeleteTenant() {
    if (shortLived.size() > random.nextInt(SHORT_LIVED_TENANTS)) {
      return List.of(shortLived.remove().delete());
    }
    int homes = Math.min(3, switches.size());
    var shape = new TenantShape(shortLivedPrefix + shortLivedMade++, 6, homes, 0, false);
    var tenant = new TenantScript(shape, switches, options, random.split());
    shortLived.add(tenant);
    return tenant.create(ChangeKind.TENANT_CREATE);
  }

  private TenantScript busyTenant() {
    double point = random.nextDouble(cumulativeActivity[tenants.size() - 1]);
    int found = Arrays.binarySearch(cumulativeActivity, point);
    return tenants.get(found >= 0 ? found : -found - 1);
  }
}
