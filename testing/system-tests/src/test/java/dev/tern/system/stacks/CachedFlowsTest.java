package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.six;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.Rack;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What new connections add to the switches' caches. Every install has a switch translate all its
 * cached flows again, so flows for each client let one tenant's changes delay another's packets.
 */
@RealStacks
class CachedFlowsTest extends AtAGateway {
  private static final int CONNECTIONS = 200;
  private static final String A6 = "2001:db8:100:a::";
  private static final String B6 = "2001:db8:100:b::";

  private static final String SERVE =
      """
      import socket
      server = socket.socket(socket.AF_INET6)
      server.setsockopt(socket.SOL_IP, 19, 1)  # IP_TRANSPARENT
      server.bind(('::', 80))
      server.listen()
      while True:
          with server.accept()[0] as client:
              client.recv(1)
      """;

  private static final String CALL =
      """
      import socket, sys
      for pair in sys.argv[1:]:
          source, target = pair.split('>')
          with socket.socket(socket.AF_INET6 if ':' in target else socket.AF_INET) as client:
              client.settimeout(30)
              client.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
              client.bind((source, 0))
              client.connect((target, 80))
              client.send(b'x')
              client.recv(1)
      """;

  /** On all switches together, for each connection. Fractions are dropped. */
  private record Cost(int flows, int upcalls) {}

  private static final Cost NOTHING = new Cost(0, 0);

  private Vm client;
  private Vm server;

  @BeforeAll
  static void giveTheOutsideManyAddresses() {
    outside.run("sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.all.disable_ipv6=0");
    outside.run("ip address add 2001:db8:ff::1/64 dev eth0 nodad");
    outside.run("ip route add 2001:db8:100::/48 dev eth0");
    outside.run("ip link set lo up");
    outside.run("ip route add local 198.19.0.0/16 dev lo");
    outside.run("ip route add local 2001:db8:f0::/48 dev lo");
    serve(Outside.MACHINE);
  }

  @BeforeEach
  void makeGuests() {
    site.install(
        """
        {'op':'patch','kind':'external_network','name':'public','cidr6':'2001:db8:ff::/64',
         'pool6':'2001:db8:100::/48'},
        {'op':'patch','kind':'subnet','tenant':'red','name':'a','cidr6':'%s/64'},
        {'op':'patch','kind':'subnet','tenant':'red','name':'b','cidr6':'%s/64'}"""
            .formatted(A6, B6));
    client = guest("client", "10.0.1.2", A6, "hv-0");
    server = guest("server", "10.0.2.2", B6, "hv-2");
    outside.floatTo("server");
  }

  @Test
  void anotherSourcePortCostsNothing() {
    guest("neighbour", "10.0.1.3", A6, "hv-2");
    for (String target : List.of("10.0.1.3", A6 + 3, "10.0.2.2", B6 + 2, far4(0), far6(0))) {
      assertThat(cost(client.device(), _ -> ">" + target)).as(target).isEqualTo(NOTHING);
    }
    for (String pair : List.of(far4(0) + ">" + FLOATING, far6(0) + ">" + B6 + 2)) {
      assertThat(cost(Outside.MACHINE, _ -> pair)).as(pair).isEqualTo(NOTHING);
    }
  }

  @Test
  void anotherServerOutsideCostsNothing() {
    assertThat(cost(client.device(), n -> ">" + far4(n))).isEqualTo(NOTHING);
  }

  @Test
  void anotherClientOutsideCostsNothing() {
    assertThat(costOfFloatingIp()).isEqualTo(NOTHING);
  }

  @Test
  void aRemoteCidrCostsByItsPrefix() {
    server.port().allow(ALL_OUT, Rules.allInFrom("198.19.0.0/16"));
    assertThat(costOfFloatingIp()).isEqualTo(NOTHING);
  }

  @Test
  void aPrefixForOneServiceCostsTheClientsOfAnotherNothing() {
    String ssh = in("tcp", 22).replace("}", ",'remote_cidr':'198.19.7.8/32'}");
    server.port().allow(ALL_OUT, in("tcp", 80), ssh);
    assertThat(costOfFloatingIp()).isEqualTo(NOTHING);
  }

  /** Open vSwitch keeps all bits of any IPv6 prefix that a table compares with. */
  @Test
  void anotherIpv6AddressOutsideCostsBoundedFlows() {
    assertThat(cost(client.device(), n -> ">" + far6(n)).flows).isLessThanOrEqualTo(13);
    assertThat(cost(Outside.MACHINE, n -> far6(n) + ">" + B6 + 2).flows).isLessThanOrEqualTo(13);
  }

  private static String far4(int n) {
    return "198.19.%d.%d".formatted(n, n + 1);
  }

  private static String far6(int n) {
    return "2001:db8:f0:%x::%<x".formatted(n + 1);
  }

  private static Cost costOfFloatingIp() {
    return cost(Outside.MACHINE, n -> far4(n) + ">" + FLOATING);
  }

  private static Vm guest(String name, String ip, String prefix, String switchName) {
    String[] rules = {ALL_OUT, six(ALL_OUT), in("tcp", 80), six(in("tcp", 80))};
    String ip6 = prefix + ip.substring(ip.lastIndexOf('.') + 1);
    Port port = site.port("red", name, ip, rules).patch("'ip6':'%s'".formatted(ip6));
    Vm vm = site.boot(port.bind(switchName));
    vm.run("sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.all.disable_ipv6=0");
    vm.run("ip address replace " + ip6 + "/64 dev eth0 nodad");
    vm.run("ip -6 route replace default via " + prefix + "1 dev eth0 onlink");
    serve(vm.device());
    return vm;
  }

  private static void serve(String machine) {
    site.rack().call("start_program", machine, List.of("python3", "-c", SERVE));
    Site.await(
        machine + " listens",
        () -> site.rack().run(machine, List.of("cat", "/proc/net/tcp6")).contains(":0050 "));
  }

  /** The first connection finds the neighbours. A pair is a source, if any, and a target. */
  private static Cost cost(String machine, IntFunction<String> pair) {
    call(machine, Stream.of(pair.apply(0)));
    site.forgetCachedVerdicts();
    int before = upcalls();
    call(machine, IntStream.range(0, CONNECTIONS).mapToObj(pair));
    return new Cost(flows() / CONNECTIONS, (upcalls() - before) / CONNECTIONS);
  }

  private static void call(String machine, Stream<String> pairs) {
    var words = new ArrayList<>(List.of("python3", "-c", CALL));
    pairs.forEach(words::add);
    site.rack().run(machine, words);
  }

  private static int flows() {
    return Rack.SWITCHES.stream()
        .mapToInt(name -> (int) site.rack().appctl(name, "dpctl/dump-flows").lines().count())
        .sum();
  }

  private static int upcalls() {
    return Rack.SWITCHES.stream()
        .map(name -> site.rack().appctl(name, "dpctl/show"))
        .mapToInt(text -> Integer.parseInt(text.replaceAll("(?s).*missed:(\\d+).*", "$1")))
        .sum();
  }
}
