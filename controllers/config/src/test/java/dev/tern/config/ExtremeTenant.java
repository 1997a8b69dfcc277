package dev.tern.config;

import static java.util.stream.Collectors.joining;

import dev.tern.config.field.Limits;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.model.LoadBalancer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A seeded tenant named t with each dimension at one of its extremes, and requests to match. */
public final class ExtremeTenant {
  /** Operations as a {@link Driver} takes them, and what to call them. */
  public record Request(String kind, List<String> ops) {
    public List<Operation> parsed() {
      return OperationParser.change(Driver.body(ops.toArray(String[]::new)));
    }
  }

  private static final int SWITCHES = 300;

  private final SplittableRandom random;
  private final int ports;
  private final int switches;
  private final int subnets;
  private final int groups;
  private final int entries;
  private final int memberships;
  private final int routes;
  private final boolean ranges;
  private final String stem;
  private final boolean colliding;
  private final boolean chosenAddresses;

  public ExtremeTenant(long seed, int mostPorts) {
    random = new SplittableRandom(seed);
    ports = oneOf(1, 40, mostPorts);
    switches = oneOf(0, 1, 10, SWITCHES - 50);
    subnets = oneOf(1, 1, mostPorts / 4);
    groups = oneOf(1, 16);
    entries = oneOf(0, 3, switches > 10 ? 40 : 1000);
    memberships = oneOf(0, 1, groups);
    routes = oneOf(0, 1000);
    ranges = random.nextBoolean() && groups * entries < 5000;
    stem = random.nextBoolean() ? "" : "x".repeat(90);
    colliding = random.nextInt(3) == 0;
    chosenAddresses = random.nextBoolean();
  }

  public static Request switches() {
    return repeat("register switches", SWITCHES, i -> node(i, 16));
  }

  public Request create() {
    var ops = new ArrayList<>(List.of("put tenant t", router(0)));
    ops.addAll(each(3, i -> "put network t/n" + i));
    ops.addAll(each(subnets, i -> subnet(i, 10)));
    ops.addAll(each(groups, i -> group(i, 0)));
    ops.addAll(each(ports, i -> port(name(i), i, chosenAddresses)));
    return new Request("create", ops);
  }

  /** It may well be refused, at its first operation or its last. */
  public Request next() {
    int n = oneOf(1, 1, 30, 600);
    int few = Math.min(n, 30);
    int salt = random.nextInt(1, 100);
    Request request =
        switch (random.nextInt(30)) {
          case 0 ->
              repeat("create ports", n, i -> port(name(20_000 + 100 * salt + i), i + salt, false));
          case 1 -> repeat("delete ports", Math.min(n, ports), i -> "delete " + portName(i));
          case 2 -> patchPorts("migrate", n, i -> "switch: 'hv-" + (i + salt * 3) % SWITCHES + "'");
          case 3 -> patchPorts("unbind", n, _ -> "switch: null");
          case 4 -> patchPorts("toggle ports", n, _ -> "enabled: " + (salt % 2 == 0));
          case 5 ->
              patchPorts("regroup", n, _ -> "security_groups: " + firstGroups(salt % 2 * groups));
          case 6 -> patchPorts("change subnet", n, _ -> "subnet: 's" + salt % subnets + "'");
          case 7 -> repeat("move range", few, i -> subnet(0, 11 + (salt + i) % 100));
          case 8 ->
              repeat(
                  "move network",
                  few,
                  i -> "patch subnet t/s0 {network: 'n" + (salt + i) % 3 + "'}");
          case 9 -> repeat("rewrite groups", Math.min(n, groups), i -> group(i, salt));
          case 10 -> repeat("touch groups", n, i -> "patch security_group t/g" + i % groups);
          case 11 -> repeat("rewrite routes", 1, _ -> router(salt));
          case 12 -> repeat("touch router", n, _ -> "patch router t/r");
          case 13 -> replace("network t/n0", "put network t/n0");
          case 14 -> replace("security_group t/g0", group(0, salt));
          case 15 ->
              repeat(
                  "delete what is used",
                  1,
                  _ -> salt % 2 == 0 ? "delete subnet t/s0" : "delete tenant t");
          case 16 -> repeat("renumber switches", few, i -> node(i, 17 + salt % 10));
          case 17 -> repeat("delete missing", 1, _ -> "delete port t/" + stem + "q1");
          case 18 ->
              repeat(
                  "change leases",
                  few,
                  i -> "patch subnet t/s0 {dns_servers: ['9.9.9." + (salt + i) + "']}");
          case 19 ->
              patchPorts(
                  "begin migrations",
                  n,
                  _ -> "migrating_to: 'hv-" + (SWITCHES - 1 - salt % 40) + "'");
          case 20 ->
              patchPorts(
                  "share addresses",
                  n,
                  i ->
                      "allowed_address_pairs: "
                          + each(
                              10,
                              pair ->
                                  "{ip: '10.0.%d.%d', mac: '52:54:00:00:00:%02x'}"
                                      .formatted(200 + pair + i / 250 * 10, 1 + i % 250, salt)));
          case 21 ->
              repeat(
                  "change services",
                  few,
                  i ->
                      "patch subnet t/s0 {metadata: %s, dns_domain: 'd%d.test'}"
                          .formatted(salt % 2 == 0, salt + i));
          case 23 ->
              patchPorts(
                  "limit ports",
                  n,
                  i -> "limits: {egress_kpps: " + (1 + Math.floorMod(salt + i, 1000)) + "}");
          case 24, 25 ->
              repeat(
                  "change prefix",
                  1,
                  _ ->
                      "patch subnet t/s0 {cidr6: %s}"
                          .formatted(salt % 4 == 0 ? null : "'fd00:" + salt + "::/64'"));
          case 22 ->
              patchPorts(
                  "name guests", n, i -> "instance_id: 'i', hostname: 'h" + (salt + i) + "'");
          case 27, 28 -> balancers(2 * few, salt);
          case 29 ->
              repeat(
                  "drain a member",
                  few,
                  i ->
                      "patch load_balancer t/b%d {draining_members: ['%s']}"
                          .formatted(i, name(salt % Math.min(ports, LoadBalancer.SLOTS))));
          default -> replace("tenant t {cascade: true}", create().ops.toArray(String[]::new));
        };
    if (random.nextInt(5) > 0) {
      return request;
    }
    var failing = new ArrayList<>(request.ops);
    failing.add("put port t/last {subnet: 'missing'}");
    return new Request(request.kind + ", and fail", failing);
  }

  private Request balancers(int count, int salt) {
    var members = each(Math.min(ports, LoadBalancer.SLOTS), i -> "'" + name(i) + "'");
    var ops = new ArrayList<>(List.of("put port t/address {subnet: 's0'}"));
    for (int i = 0; i < count; i++) {
      int first = 200 * i + salt;
      ops.add(
          "put load_balancer t/b%d {port: 'address', health_check: {}, members: %s, listeners: %s}"
              .formatted(
                  i,
                  members,
                  each(
                      salt % 2 == 0 ? 1 : Limits.LISTENERS,
                      k -> "{protocol: 'tcp', port: " + (first + k) + "}")));
    }
    return new Request("balance", ops);
  }

  private static Request replace(String what, String... puts) {
    var ops = new ArrayList<>(List.of("delete " + what));
    ops.addAll(List.of(puts));
    return new Request("replace " + what, ops);
  }

  private Request patchPorts(String kind, int n, IntFunction<String> fields) {
    return repeat(
        kind, Math.min(n, ports), i -> "patch " + portName(i) + " {" + fields.apply(i) + "}");
  }

  private static Request repeat(String kind, int n, IntFunction<String> op) {
    return new Request(kind, each(n, op));
  }

  private String portName(int i) {
    return "port t/" + name(i);
  }

  /** "Aa" and "BB" have the same {@link String#hashCode}. */
  private String name(int i) {
    String bits = Integer.toBinaryString(1 << 15 | i).substring(1);
    return stem + (colliding ? bits.replace("0", "Aa").replace("1", "BB") : "p" + i);
  }

  /** Chosen addresses lie together, where allocation begins. */
  private String port(String name, int place, boolean chosen) {
    return "put port t/%s {subnet: 's0', %s security_groups: %s%s}"
        .formatted(
            name,
            chosen ? "ip: '10.0.%d.%d',".formatted((place + 2) / 256, (place + 2) % 256) : "",
            firstGroups(memberships),
            switches == 0 ? "" : ", switch: 'hv-" + place % switches + "'");
  }

  private static String firstGroups(int count) {
    return each(count, i -> "'g" + i + "'").toString();
  }

  private static String subnet(int i, int octet) {
    String cidr = i == 0 ? octet + ".0.0.0/16" : "9." + i / 250 + "." + i % 250 + ".0/24";
    return "put subnet t/s%d {network: 'n0', cidr: '%s', router: 'r'}".formatted(i, cidr);
  }

  private String group(int group, int salt) {
    return IntStream.range(0, entries)
        .mapToObj(
            i ->
                "{direction: 'ingress', protocol: 'tcp', port_min: %d, port_max: %d, remote_cidr: '8.%d.%d.%d/32'}"
                    .formatted(1 + i, ranges ? 65_534 - i : 1 + i, salt, i / 250, i % 250))
        .collect(joining(",", "put security_group t/g" + group + " {rules: [", "]}"));
  }

  private String router(int salt) {
    return IntStream.range(0, routes)
        .mapToObj(
            i ->
                "{destination: '7.%d.%d.%d/32', nexthop: '10.0.0.9'}"
                    .formatted(salt, i / 250, i % 250))
        .collect(joining(",", "put router t/r {routes: [", "]}"));
  }

  private static String node(int i, int octet) {
    return "put switch hv-%d {address: 'tcp:h:%d', datapath_id: '%016x', tunnel_ip: '172.%d.%d.%d'}"
        .formatted(i, i + 1, i + 1, octet, i / 250, 1 + i % 250);
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<String> each(int count, IntFunction<String> op) {
    return IntStream.range(0, count).mapToObj(op).toList();
  }

  @Override
  public String toString() {
    return "%d ports on %d switches, in %d of %d groups of %d %s; %d subnets, %d routes%s%s"
        .formatted(
            ports,
            switches,
            memberships,
            groups,
            entries,
            ranges ? "ranges" : "rules",
            subnets,
            routes,
            colliding ? ", colliding names" : "",
            chosenAddresses ? ", chosen addresses" : "");
  }
}
