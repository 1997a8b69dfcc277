package dev.tern.pipeline;

import static dev.tern.model.SecurityGroup.Direction.EGRESS;
import static dev.tern.model.SecurityGroup.Direction.INGRESS;
import static dev.tern.model.SecurityGroup.Protocol.ANY;
import static dev.tern.model.SecurityGroup.Protocol.ICMP;
import static dev.tern.model.SecurityGroup.Protocol.UDP;

import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.openflow.EncodedRule;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * With no argument, prints the comparison. With a way's name and a number of groups for each port,
 * prints the rules of 30 ports on one switch.
 */
final class Measure {
  private static final int ALL = 1;
  private static final int WEB = 2;
  private static final int APP = 3;
  private static final int DB = 4;
  private static final int BASE_IP = 10 << 24;
  private static final Subnet SUBNET = new Subnet(1, 1, "s", 1, 1, new Cidr(BASE_IP, 16), 1, 0);

  /** Three tiers, and a group of all ports that refers to itself. */
  private static final List<SecurityGroup> GROUPS =
      List.of(
          group(ALL, rule(EGRESS, ANY, 0, 65535, 0), rule(INGRESS, ICMP, 0, 65535, ALL)),
          group(WEB, rule(INGRESS, UDP, 443, 443, 0)),
          group(APP, rule(INGRESS, UDP, 8000, 8010, WEB)),
          group(DB, rule(INGRESS, UDP, 5432, 5432, APP), rule(INGRESS, UDP, 7000, 7000, DB)));

  public static void main(String[] args) {
    if (args.length > 0) {
      printRules(RemoteGroups.valueOf(args[0]), Integer.parseInt(args[1]));
      return;
    }
    System.out.println(
        "| ports / switches | way | installed rules | MB | compile, ms | new port | migration"
            + " | port changes tier | new rule with a remote group |");
    for (int[] size : new int[][] {{20, 15}, {200, 160}, {1000, 800}, {5000, 1000}}) {
      for (RemoteGroups way : RemoteGroups.values()) {
        measure(way, size[0], size[1]);
      }
    }
  }

  private static void printRules(RemoteGroups way, int groupsPerPort) {
    Pipeline.BASE.forEach(rule -> System.out.println(rule.on(1)));
    List<Port> ports = new ArrayList<>();
    for (Port port : ports(30, 1)) {
      var groups = new ArrayList<>(port.securityGroups());
      IntStream.range(groups.size(), groupsPerPort).forEach(i -> groups.add(100 + i));
      ports.add(inGroups(port, groups));
    }
    way.compile(SUBNET, GROUPS, ports).entrySet().stream()
        .filter(each -> each.getValue().get(1))
        .forEach(each -> System.out.println(each.getKey()));
  }

  private static void measure(RemoteGroups way, int count, int switches) {
    List<Port> ports = ports(count, switches);
    var before = way.compile(SUBNET, GROUPS, ports);
    long rules = before.values().stream().mapToLong(BitSet::cardinality).sum();
    long bytes =
        before.entrySet().stream()
            .mapToLong(each -> (long) each.getKey().bytes().length * each.getValue().cardinality())
            .sum();

    var added = new ArrayList<>(ports);
    added.add(port(count, 1, WEB));
    var migrated = new ArrayList<>(ports);
    Port vm = ports.get(0);
    migrated.set(
        0,
        new Port(
            vm.tenant(), vm.key(), vm.name(), 2, vm.subnet(), vm.ip(), vm.mac(),
            new Port.Binding(2, 2, 60_000), vm.securityGroups(), vm.filtered(), vm.enabled()));
    var retiered = new ArrayList<>(ports);
    retiered.set(0, inGroups(ports.get(0), List.of(ALL, APP)));
    var edited = new ArrayList<>(GROUPS);
    var more = new ArrayList<>(GROUPS.getLast().rules());
    more.add(rule(INGRESS, UDP, 9100, 9100, WEB));
    edited.set(DB - 1, new SecurityGroup(1, DB, "g", 2, more));

    System.out.printf(
        "| %,d / %,d | %s | %,d | %.1f | %.2f | %s | %s | %s | %s |%n",
        count,
        switches,
        way,
        rules,
        bytes / 1e6,
        cpuMillis(() -> way.compile(SUBNET, GROUPS, ports), Math.max(21, 40_000 / count)),
        difference(before, way.compile(SUBNET, GROUPS, added)),
        difference(before, way.compile(SUBNET, GROUPS, migrated)),
        difference(before, way.compile(SUBNET, GROUPS, retiered)),
        difference(before, way.compile(SUBNET, edited, ports)));
  }

  /** The median of this thread's CPU time, which other work on the machine disturbs least. */
  private static double cpuMillis(Runnable work, int runs) {
    var threads = ManagementFactory.getThreadMXBean();
    long[] nanos = new long[runs];
    for (int i = 0; i < runs; i++) {
      long began = threads.getCurrentThreadCpuTime();
      work.run();
      nanos[i] = threads.getCurrentThreadCpuTime() - began;
    }
    Arrays.sort(nanos);
    return nanos[runs / 2] / 1e6;
  }

  /** Rules removed plus rules added, on how many switches. */
  private static String difference(Map<EncodedRule, BitSet> old, Map<EncodedRule, BitSet> now) {
    var rules = new HashSet<>(old.keySet());
    rules.addAll(now.keySet());
    BitSet touched = new BitSet();
    long writes = 0;
    for (EncodedRule rule : rules) {
      BitSet differing = (BitSet) old.getOrDefault(rule, new BitSet()).clone();
      differing.xor(now.getOrDefault(rule, new BitSet()));
      writes += differing.cardinality();
      touched.or(differing);
    }
    return "%,d on %,d".formatted(writes, touched.cardinality());
  }

  /** Half are web, 40% app and 10% db, dealt over the switches in turn. */
  private static List<Port> ports(int count, int switches) {
    return IntStream.range(0, count)
        .mapToObj(i -> port(i, 1 + i % switches, i < count / 2 ? WEB : i < count * 0.9 ? APP : DB))
        .toList();
  }

  private static Port port(int i, int switchKey, int tier) {
    var at = new Port.Binding(switchKey, switchKey, i + 1);
    long mac = 0x5254_0000_0000L + i + 1;
    return new Port(1, i + 1, "p", 1, 1, BASE_IP + i + 1, mac, at, List.of(ALL, tier), true, true);
  }

  static Port inGroups(Port p, List<Integer> groups) {
    return new Port(1, p.key(), "p", 1, 1, p.ip(), p.mac(), p.binding(), groups, true, true);
  }

  private static SecurityGroup group(int key, SecurityGroup.Rule... rules) {
    return new SecurityGroup(1, key, "g", 1, List.of(rules));
  }

  private static SecurityGroup.Rule rule(
      SecurityGroup.Direction direction, SecurityGroup.Protocol protocol, int min, int max, int remote) {
    return new SecurityGroup.Rule(direction, protocol, min, max, null, remote);
  }
}
