package dev.tern.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One tenant's size and how busy it is. Both follow Zipf laws, and the ranks are correlated. A
 * larger cloud than one site repeats a site's population, so rules grow linearly and fan-out stays
 * the same.
 *
 * @param homes how many switches always carry it
 * @param activity its share of all changes
 * @param movesSubnet whether it is one of the tenants that move a subnet
 */
record TenantShape(String name, int ports, int homes, double activity, boolean movesSubnet) {
  static final String PREFIX = "load-";

  private static final double SIZE_EXPONENT = 0.5;
  private static final double ACTIVITY_EXPONENT = 0.8;
  private static final double PORTS_PER_HOME = 5;
  private static final double WIDEST_SHARE_OF_SWITCHES = 0.2;
  private static final double WIDE_TENANT_ACTIVITY = 0.01;

  /** All tenants, the widest first. They do not depend on the seed, so runs can be compared. */
  static List<TenantShape> all(LoadOptions options, int switches) {
    double sites = options.scale * ((double) options.shape.tenants / Shape.SITE.tenants);
    int copies = (int) Math.max(1, Math.round(sites));
    double size = sites / copies;
    int tenants = (int) Math.max(3, Math.round(Shape.SITE.tenants * size));
    double[] sizes = zipf(tenants, SIZE_EXPONENT);
    double[] activity = activityBySizeRank(tenants);
    var shapes = new ArrayList<TenantShape>();
    double ordinary = 1;
    if (options.wideTenant) {
      int homes = Math.min(switches, options.wideSwitches);
      shapes.add(
          new TenantShape(PREFIX + "wide", options.widePorts, homes, WIDE_TENANT_ACTIVITY, false));
      ordinary -= WIDE_TENANT_ACTIVITY;
    }
    for (int rank = 0; rank < tenants; rank++) {
      int ports = (int) Math.round(sizes[rank] * tenants * 20);
      int homes = (int) Math.ceil(ports / PORTS_PER_HOME);
      if (rank == 0) {
        homes =
            Math.max(homes, (int) Math.ceil(Shape.SITE.switches * size * WIDEST_SHARE_OF_SWITCHES));
        ports = Math.max(ports, homes + homes / 16);
      }
      for (int copy = 0; copy < copies; copy++) {
        shapes.add(
            new TenantShape(
                PREFIX + (rank * copies + copy),
                ports,
                Math.min(switches, homes),
                ordinary * activity[rank] / copies,
                rank == 0));
      }
    }
    return shapes;
  }

  /** Ranks by activity are the ranks by size, each blurred by a factor of up to two either way. */
  private static double[] activityBySizeRank(int tenants) {
    var random = new SplittableRandom(0);
    double[] blurred =
        IntStream.range(0, tenants)
            .mapToDouble(rank -> (rank + 1) * Math.pow(2, random.nextDouble(-1, 1)))
            .toArray();
    List<Integer> busiestFirst =
        IntStream.range(0, tenants)
            .boxed()
            .sorted(Comparator.comparingDouble(i -> blurred[i]))
            .toList();
    double[] shares = zipf(tenants, ACTIVITY_EXPONENT);
    double[] activity = new double[tenants];
    for (int i = 0; i < tenants; i++) {
      activity[busiestFirst.get(i)] = shares[i];
    }
    return activity;
  }

  private static double[] zipf(int count, double exponent) {
    double sum = IntStream.rangeClosed(1, count).mapToDouble(k -> Math.pow(k, -exponent)).sum();
    return IntStream.rangeClosed(1, count).mapToDouble(k -> Math.pow(k, -exponent) / sum).toArray();
  }
}
