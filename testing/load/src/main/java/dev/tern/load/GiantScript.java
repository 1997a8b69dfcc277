package dev.tern.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the giant's operations. Its ports are dealt to 25 routed subnets, and all are in one
 * security group that admits its own members. One port stays on each switch, so the span is level.
 */
final class GiantScript {
  private static final int SUBNETS = 25;

  /** A change of one port, which no other touches until {@code release} has run. */
  record PortChange(ObjectNode op, Runnable release) {}

  private final Ops ops = new Ops(GiantTenant.NAME);
  private final List<String> homes;
  private final String newcomer;
  private final Random random;
  private final int[] homeOf;
  private final ArrayDeque<Integer> idle;
  private final ArrayDeque<Integer> gone = new ArrayDeque<>();
  private int made;

  /** The last of the switches has no port until {@link #join}. */
  GiantScript(int ports, List<String> switches, long seed) {
    homes = switches.subList(0, switches.size() - 1);
    newcomer = switches.getLast();
    random = new Random(seed);
    homeOf = IntStream.range(0, ports).map(port -> port % homes.size()).toArray();
    var changing = new ArrayList<>(IntStream.range(homes.size(), ports).boxed().toList());
    Collections.shuffle(changing, random);
    idle = new ArrayDeque<>(changing);
  }

  /** All but the ports. */
  List<ObjectNode> founding() {
    var all = new ArrayList<ObjectNode>();
    all.add(ops.op("put", "tenant", ops.tenant()).without("tenant"));
    all.add(ops.op("put", "router", "router"));
    all.add(ops.op("put", "network", "spare"));
    for (int i = 0; i < SUBNETS; i++) {
      ObjectNode subnet = ops.op("put", "subnet", "net-" + i).put("network", "net-" + i);
      all.add(ops.op("put", "network", "net-" + i));
      all.add(subnet.put("cidr", "10." + i + ".0.0/16").put("router", "router"));
    }
    all.add(ops.op("put", "security_group", "all"));
    var rules = all.getLast().putArray("rules");
    rules.addObject().put("direction", "egress");
    rules.addObject().put("direction", "ingress").put("remote_group", "all");
    return all;
  }

  Stream<ObjectNode> newPorts(int count) {
    made += count;
    return IntStream.range(made - count, made)
        .mapToObj(port -> port(port, homes.get(port % homes.size())));
  }

  int ports() {
    return made - gone.size();
  }

  /** Half are migrations, and the rest deletions and creations. Null if every port is busy. */
  @Nullable PortChange changePort() {
    boolean migrates = random.nextBoolean();
    boolean creates = !migrates && !gone.isEmpty();
    Integer port = (creates ? gone : idle).poll();
    if (port == null) {
      return null;
    } else if (!migrates && !creates) {
      return new PortChange(ops.patchPort(port).put("op", "delete"), () -> gone.add(port));
    }
    homeOf[port] = (homeOf[port] + random.nextInt(1, homes.size())) % homes.size();
    String home = homes.get(homeOf[port]);
    return new PortChange(
        creates ? port(port, home) : ops.patchPort(port).put("switch", home), () -> idle.add(port));
  }

  ObjectNode join() {
    return port(made++, newcomer);
  }

  ObjectNode moveSubnet() {
    return ops.op("patch", "subnet", "net-1").put("network", "spare");
  }

  int portsInSubnet() {
    return made / SUBNETS;
  }

  ObjectNode delete() {
    return ops.op("delete", "tenant", ops.tenant()).put("cascade", true).without("tenant");
  }

  private ObjectNode port(int number, String onSwitch) {
    ObjectNode port = ops.port(number, onSwitch).put("subnet", "net-" + number % SUBNETS);
    port.putArray("security_groups").add("all");
    return port;
  }
}
