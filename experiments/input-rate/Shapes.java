package dev.tern.config;

import dev.tern.config.command.*;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.Json;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.IntFunction;
import java.util.stream.*;

/** What a change costs the state machine in tenants of other shapes than the benchmark's. */
public final class Shapes {
  static final ConfigMachine MACHINE = new ConfigMachine();
  static final Map<String, IntFunction<String>> CASES = new LinkedHashMap<>();
  static long keys;

  public static void main(String[] args) {
    MACHINE.found(1L << 40);
    save(IntStream.range(0, 1000).mapToObj(i ->
        "{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:127.0.0.1:%d','datapath_id':'%016x','tunnel_ip':'172.16.%d.%d'}"
            .formatted(i, 1000 + i, i + 1, i / 250, 1 + i % 250)));
    tenant("plain", 100, 20, 0, false);
    tenant("neutron", 100, 20, 0, true);
    tenant("balancer-4", 100, 20, 4, false);
    tenant("balancer-64", 100, 20, 64, false);
    tenant("giant", 100_000, 1000, 0, false);
    CASES.keySet().removeIf(name -> args.length > 0 && !name.matches(args[0]));
    Map<String, Double> best = new LinkedHashMap<>();
    var threads = ManagementFactory.getThreadMXBean();
    int each = Integer.getInteger("each", 2000);
    for (int round = 0; round < 10; round++) {
      for (var one : CASES.entrySet()) {
        List<List<byte[]>> entries = IntStream.range(round * each, (round + 1) * each)
            .mapToObj(i -> command(one.getValue().apply(i))).gather(Gatherers.windowFixed(100)).toList();
        long before = threads.getCurrentThreadCpuTime();
        entries.forEach(Shapes::timed);
        best.merge(one.getKey(), (threads.getCurrentThreadCpuTime() - before) / 1e3 / each, Math::min);
        apply(List.of(new Command.Settle(Long.MAX_VALUE, List.of()).encode()));
      }
    }
    best.forEach((name, micros) -> System.out.printf("%s %.1f; ", name, micros));
    System.out.printf("chain %x%n", MACHINE.position().chain());
  }

  static void tenant(String tenant, int ports, int switches, int members, boolean neutron) {
    IntFunction<String> name = i -> neutron ? new UUID(i * 0x9e3779b97f4a7c15L, 7).toString() : "n" + i;
    String head = "{'tenant':'" + tenant + "',", net = name.apply(-1), group = name.apply(-2);
    IntFunction<String> port = i -> head + "'op':'put','kind':'port','name':'%s','subnet':'%s','switch':'hv-%d','security_groups':['%s']%s}"
        .formatted(name.apply(i), net, i % switches, group,
            neutron ? ",'iface_id':'" + name.apply(i) + "','labels':{'neutron':'3'},'mac':'fa:16:3e:00:%02x:%02x'".formatted(i >> 8 & 255, i & 255) : "");
    IntFunction<String> rules = i -> head + "'op':'put','kind':'security_group','name':'%s','rules':[{'direction':'egress'},{'direction':'ingress','protocol':'tcp','port_min':%d}]}".formatted(group, 1000 + i % 1000);
    save(Stream.of("{'op':'put','kind':'tenant','name':'" + tenant + "','quota':{'ports':128000}}",
        head + "'op':'put','kind':'network','name':'" + net + "'}",
        head + "'op':'put','kind':'subnet','name':'%s','network':'%1$s','cidr':'10.0.0.0/14'}".formatted(net), rules.apply(0)));
    IntStream.range(0, ports).mapToObj(port).gather(Gatherers.windowFixed(100)).forEach(some -> save(some.stream()));
    CASES.put(tenant + " create/delete", i -> i % 2 == 0 ? port.apply(ports + i) : head + "'op':'delete','kind':'port','name':'" + name.apply(ports + i - 1) + "'}");
    int moving = members == 0 ? ports : members;
    CASES.put(tenant + " move", i -> head + "'op':'patch','kind':'port','name':'%s','switch':'hv-%d'}".formatted(name.apply(i % moving), (i % moving + i / moving + 1) % switches));
    if (members == 0) {
      CASES.put(tenant + " group", i -> rules.apply(i + 1));
      return;
    }
    save(Stream.of(head + "'op':'put','kind':'port','name':'vip','subnet':'" + net + "'}",
        head + "'op':'put','kind':'load_balancer','name':'lb','port':'vip','listeners':[{'protocol':'tcp','port':80}],'members':[%s]}"
            .formatted(IntStream.range(0, members).mapToObj(i -> "'" + name.apply(i) + "'").collect(Collectors.joining(",")))));
    CASES.put(tenant + " member", i -> head + "'op':'patch','kind':'load_balancer','name':'lb','%s_members':['n0']}".formatted(i % 2 == 0 ? "remove" : "add"));
  }

  static void save(Stream<String> ops) {
    apply(List.of(command(ops.collect(Collectors.joining(",")))));
  }

  static byte[] command(String ops) {
    var parsed = OperationParser.operations(Json.MAPPER.readTree("[" + ops.replace('\'', '"') + "]"));
    return new Command.Submit(Caller.OPERATOR, new Change(parsed, "key-" + keys++)).encode();
  }

  /** A frame of its own, for profiles. */
  static void timed(List<byte[]> commands) {
    apply(commands);
  }

  static void apply(List<byte[]> commands) {
    for (Result result : MACHINE.apply(0, commands).results()) {
      if (result instanceof Result.Refused refused) {
        throw new IllegalStateException(refused.toString());
      }
    }
  }
}
