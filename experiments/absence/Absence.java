package dev.tern.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Churns ports, networks and floating IPs while one switch in so many confirms nothing, a gateway
 * among them: ONE_IN CHANGES. With 0, all keep up. Ports are placed on the absent switches too.
 */
public final class Absence {
  private static final int SWITCHES = 600;
  private static final int TENANTS = 300;
  private static final int PORTS = 30;
  private static final ConfigMachine MACHINE = new ConfigMachine();

  public static void main(String[] args) throws Exception {
    int oneIn = Integer.parseInt(args[0]);
    int changes = Integer.parseInt(args[1]);
    var random = new SplittableRandom(1);
    MACHINE.found(1);
    for (int i = 0; i < SWITCHES; i++) {
      apply("'put','kind':'switch','name':'hv%d','address':'tcp:h:1','datapath_id':'%016x','tunnel_ip':'172.16.%d.%d'",
          i, i + 1, i / 250, 1 + i % 250);
    }
    apply("'put','kind':'external_network','name':'out','cidr':'198.18.0.0/20','switches':['hv0','hv1','hv2']");
    for (int t = 0; t < TENANTS; t++) {
      apply("'put','kind':'tenant','name':'t%d'", t);
      apply("'put','kind':'network','tenant':'t%d','name':'n'", t);
      apply("'put','kind':'router','tenant':'t%d','name':'r','external_network':'out'", t);
      apply("'put','kind':'subnet','tenant':'t%d','name':'s','network':'n','router':'r','cidr':'10.0.0.0/24'", t);
      for (int p = 0; p <= PORTS; p++) {
        apply(port(t, p, random));
      }
    }
    List<Integer> absent =
        IntStream.range(0, oneIn == 0 ? 0 : SWITCHES).filter(i -> i % oneIn == 0).mapToObj(i -> i + 1).toList();
    if (oneIn != 0) {
      apply("'patch','kind':'external_network','name':'out','down_switches':['hv0']");
    }
    Map<String, Integer> refused = new TreeMap<>();
    long nanos = 0;
    for (int done = 1000; done <= changes; done += 1000) {
      List<byte[]> entry = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        int t = random.nextInt(TENANTS);
        entry.add(
            switch (random.nextInt(20)) {
              case 0 -> replace("'kind':'network','tenant':'t%d','name':'spare'".formatted(t), "");
              case 1 -> replace("'kind':'floating_ip','tenant':'t%d','name':'f'".formatted(t), ",'external_network':'out','port':'p0'");
              default -> change(port(t, 1 + random.nextInt(PORTS), random));
            });
      }
      entry.add(new Command.Settle(MACHINE.position().group(), absent).encode());
      long start = java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      List<Result> results = MACHINE.apply(0, entry).results();
      nanos += java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
      for (Result result : results) {
        if (result instanceof Result.Refused(Problem problem)) {
          refused.merge(problem.status() + " " + problem.field(), 1, Integer::sum);
        }
      }
      if (done % (changes / 6) == 0) {
        System.gc();
        long heap = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        System.out.printf(
            "%,d changes: %.1f us of CPU each, heap %d MB, refused %s%n", done, nanos / 1e3 / (changes / 6), heap >> 20, refused);
        nanos = 0;
      }
    }
  }

  private static String port(int tenant, int port, SplittableRandom random) {
    return "'put','kind':'port','tenant':'t%d','name':'p%d','subnet':'s','switch':'hv%d'"
        .formatted(tenant, port, random.nextInt(SWITCHES));
  }

  private static byte[] replace(String what, String fields) {
    return change("'put'," + what + fields, "'delete'," + what, "'put'," + what + fields);
  }

  private static void apply(String op, Object... values) {
    var _ = (Result.Accepted) MACHINE.apply(0, List.of(change(op.formatted(values)))).results().getFirst();
  }

  private static byte[] change(String... ops) {
    String body = "{'ops':[{'op':" + String.join("},{'op':", ops) + "}]}";
    var change = new Change(OperationParser.change(body.replace('\'', '"').getBytes()), null);
    return new Command.Submit(Caller.OPERATOR, change).encode();
  }
}
