package dev.tern.system.stacks;

import dev.tern.openflow.Action;
import dev.tern.openflow.MatchField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What a new connection costs, and how evenly they spread. Copy it beside BalancerTest to run it. */
@RealStacks
class BalancerCost extends AtAGateway {
  private static final int CONNECTIONS = 3000;
  private static final String SERVER =
      """
      import socket, sys
      s = socket.create_server(("", 80))
      while True:
          with s.accept()[0] as c:
              c.send(sys.argv[1].encode())
      """;
  private static final String CLIENT =
      """
      import collections, socket, sys, time
      seen, began = collections.Counter(), time.monotonic()
      for n in range(%d):
          with socket.create_connection((sys.argv[1 + n %% (len(sys.argv) - 1)], 80), 10) as c:
              seen[c.recv(9)] += 1
      print(f"{1e6 * (time.monotonic() - began) / seen.total():.0f} us each, shares {sorted(seen.values())}", end="")
      """
          .formatted(CONNECTIONS);

  @Test
  void cost() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", Rules.ALL_OUT);
    site.port("red", "vip", "10.0.2.100");
    List<String> direct = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int n = 0; n < 10; n++) {
      Vm vm = site.vm("red", "m" + n, "10.0.2.1" + n, "hv-2", Rules.in("tcp", 80));
      site.rack().call("start_program", vm.device(), List.of("python3", "-c", SERVER, "" + n));
      direct.add(vm.port().ip());
      names.add("'m" + n + "'");
    }
    site.install(
        "{'op':'put','kind':'load_balancer','tenant':'red','name':'lb','port':'vip','members':%s,'listeners':[{'protocol':'tcp','port':80}]}"
            .formatted(names));
    Site.await("they listen", () -> site.shell("tap10", "ss -lt").contains("http"));
    for (int round = 0; round < 5; round++) {
      for (List<String> targets : List.of(direct, List.of("10.0.2.100"))) {
        forget("hv-0", "hv-2");
        site.forgetCachedVerdicts();
        long[] before = readings();
        var words = new ArrayList<>(List.of("python3", "-c", CLIENT));
        words.addAll(targets);
        String said = site.rack().run(client.device(), words);
        long[] after = readings();
        System.out.printf(
            "RESULT %s: misses %d + %d, switch CPU %d + %d us, %s%n",
            targets == direct ? "direct" : "balanced",
            after[0] - before[0],
            after[1] - before[1],
            (after[2] - before[2]) / 1000 / CONNECTIONS,
            (after[3] - before[3]) / 1000 / CONNECTIONS,
            said);
      }
    }
  }

  private static long[] readings() {
    return new long[] {misses("hv-0"), misses("hv-2"), nanos("hv-0"), nanos("hv-2")};
  }

  private static long misses(String name) {
    return Long.parseLong(
        site.rack().appctl(name, "dpctl/show").replaceAll("(?s).*missed:(\\d+).*", "$1"));
  }

  private static long nanos(String name) {
    return site.shell(name, "cut -d' ' -f1 /proc/$(cat $OVS_RUNDIR/ovs-vswitchd.pid)/task/*/schedstat")
        .lines()
        .mapToLong(Long::parseLong)
        .sum();
  }

  /** By the switch's hash, for 200 random sets of clients that use all their ports alike. */
  @Test
  void evenness() {
    var random = new Random(1);
    for (int members : new int[] {2, 10, 64}) {
      for (int clients : new int[] {1, 10, 100}) {
        double[] busiest = new double[200];
        for (int trial = 0; trial < busiest.length; trial++) {
          int[] shares = new int[members];
          long first = 0x0a00_0000 + random.nextInt(1 << 23);
          for (long flow = 0; flow < 256L * clients; flow++) {
            shares[draw(flow % 256 << 32 | first + flow / 256, members)]++;
          }
          busiest[trial] = Arrays.stream(shares).max().orElseThrow() * members / (256.0 * clients);
        }
        Arrays.sort(busiest);
        System.out.printf(
            "RESULT %d members, %d clients: the busiest has %.2f of the mean, at worst %.2f%n",
            members, clients, busiest[100], busiest[199]);
      }
    }
  }

  private static int draw(long client, int members) {
    for (long each = 0; each < 256; each++) {
      int slot =
          new Action.HashSource((int) each % 16, MatchField.REG0.slice(0, 6))
              .of(each / 16 << 40 | client);
      if (slot < members) {
        return slot;
      }
    }
    return 0;
  }
}
