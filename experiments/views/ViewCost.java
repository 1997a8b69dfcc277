package dev.tern.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.model.Addresses;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * What each way of giving other threads a view costs the apply thread, and what dry runs cost, at
 * 4,000 switches and 60,000 ports. The ways take turns on one machine, in thread CPU time.
 */
public final class ViewCost {
  static final int SWITCHES = 4_000, TENANTS = 3_000, PORTS = 60_000, TURN = 12_000;
  static final ConfigMachine machine = new ConfigMachine();
  static final SplittableRandom random = new SplittableRandom(1);
  static final Queue<Group> queue = new ConcurrentLinkedQueue<>();
  static Catalog catalog;
  static Object kept;
  static long now;
  static int keys;

  static void fill() {
    machine.found(1);
    for (int i = 0; i < SWITCHES; i++) {
      apply("{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:h:1','datapath_id':'%016x','tunnel_ip':'%s'}"
          .formatted(i, i, Addresses.ip(0xac100001 + i)));
    }
    for (int i = 0; i < TENANTS; i++) {
      apply("{'op':'put','kind':'tenant','name':'t" + i + "'}");
      apply(op("put", "network", i, "n", ""));
      apply(op("put", "subnet", i, "s", ",'network':'n','cidr':'10.0.0.0/16'"));
      apply(op("put", "security_group", i, "g", ",'rules':[{'direction':'ingress','remote_group':'g'}]"));
    }
    for (int i = 0; i < PORTS; i++) {
      apply(putPort(i));
    }
  }

  public static void main(String[] args) {
    fill();
    long heap = heap();
    long start = cpu();
    catalog = Catalog.of(machine.capture());
    System.out.printf("catalog from a snapshot: %d ms, %d MB%n", (cpu() - start) / 1_000_000, (heap() - heap) >> 20);

    String[] names = {"no view", "records queued", "catalog kept on the apply thread", "capture every 10 entries", "(catalog kept elsewhere)"};
    List<Consumer<Group>> ways =
        List.of(
            _ -> {},
            queue::add,
            group -> catalog = catalog.after(group.position(), group.records()),
            group -> kept = group.position().group() % 10 == 0 ? machine.capture() : kept);
    double[][] micros = new double[names.length][15];
    for (int round = -5; round < 15; round++) {
      for (int way = 0; way < ways.size(); way++) {
        List<Group> groups = new ArrayList<>();
        micros[way][Math.max(0, round)] = turn(ways.get(way).andThen(groups::add));
        queue.clear();
        if (way != 2) {
          start = cpu();
          groups.forEach(ways.get(2));
          micros[4][Math.max(0, round)] = (cpu() - start) / 1e3 / TURN;
        }
      }
    }
    for (int way = 0; way < names.length; way++) {
      Arrays.sort(micros[way]);
      System.out.printf("%-35s %5.1f us a change (%.1f to %.1f)%n", names[way], micros[way][7], micros[way][0], micros[way][14]);
    }

    List<Operation> ops = parse(putPort(PORTS + 1));
    for (int round = 0; round < 4; round++) {
      kept = null;
      heap = heap();
      start = System.nanoTime();
      Image image = machine.capture();
      long captured = System.nanoTime();
      var sandbox = new Sandbox(image);
      long built = System.nanoTime();
      for (int i = 0; i < 1000; i++) {
        sandbox.dryRun(Caller.OPERATOR, ops, null);
      }
      long ran = System.nanoTime();
      kept = sandbox;
      image = null;
      System.out.printf("sandbox: capture %.1f ms, build %d ms, %d MB; a dry run in it %d us%n",
          (captured - start) / 1e6, (built - captured) / 1_000_000, (heap() - heap) >> 20, (ran - built) / 1_000_000);
    }
  }

  /** Keyed one-operation changes, four to an entry. */
  static double turn(Consumer<Group> way) {
    List<byte[]> commands = new ArrayList<>();
    while (commands.size() < TURN) {
      int port = random.nextInt(PORTS);
      commands.add(command(op("patch", "port", port % TENANTS, "p" + port, ",'switch':'hv-" + random.nextInt(SWITCHES) + "'")));
      commands.add(command(op("delete", "port", port % TENANTS, "p" + port, "")));
      commands.add(command(putPort(port)));
    }
    long start = cpu();
    for (int i = 0; i < TURN; i += 4) {
      way.accept(machine.apply(now += 2, commands.subList(i, i + 4)).group());
      if (i % 500 == 0) {
        machine.apply(now, List.of(new Command.Settle(machine.position().group(), List.of()).encode()));
      }
    }
    return (cpu() - start) / 1e3 / TURN;
  }

  static String putPort(int port) {
    return op("put", "port", port % TENANTS, "p" + port,
        ",'subnet':'s','security_groups':['g'],'switch':'hv-" + random.nextInt(SWITCHES) + "'");
  }

  static String op(String verb, String kind, int tenant, String name, String fields) {
    return "{'op':'%s','kind':'%s','tenant':'t%d','name':'%s'%s}".formatted(verb, kind, tenant, name, fields);
  }

  static List<Operation> parse(String op) {
    return OperationParser.change(("{'ops':[" + op + "]}").replace('\'', '"').getBytes(UTF_8));
  }

  static byte[] command(String op) {
    return new Command.Submit(Caller.OPERATOR, new Change(parse(op), "k" + keys++)).encode();
  }

  static void apply(String op) {
    var _ = (Result.Accepted) machine.apply(now, List.of(command(op))).results().getFirst();
  }

  static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static long heap() {
    System.gc();
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
