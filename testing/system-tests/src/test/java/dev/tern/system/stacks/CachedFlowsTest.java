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

  private static final String UDP = ">udp";

  private static final String SERVE =
      """
      import socket, threading
      def answer():
          udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
          udp.bind(('::', 80))
          udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
          udp.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
          while True:
              data, called, _, peer = udp.recvmsg(1, 100)
              udp.sendmsg([data], called, 0, peer)
      threading.Thread(target=answer).start()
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
          source, target, *udp = pair.split('>')
          source, _, port = source.partition('@')
          family = socket.AF_INET6 if ':' in target else socket.AF_INET
          with socket.socket(family, socket.SOCK_DGRAM if udp else socket.SOCK_STREAM) as client:
              client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
              client.settimeout(30)
              client.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
              client.bind((source, int(port or 0)))
              client.connect((target, 80))
              client.send(b'x')
              client.recv(1)
      """;

  /** On all switches together, for each connection. Fractions under a half are dropped. */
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

  @Test
  void aClientCostsByTheShortestPrefixThatLetsItIn() {
    String monitor = Rules.allInFrom("198.19.250.1/32");
    server.port().allow(ALL_OUT, monitor, in("udp", 53), Rules.allInFrom("198.19.0.0/16"));
    assertThat(costOfFloatingIp()).isEqualTo(NOTHING);
    server.port().allow(ALL_OUT, monitor, in("udp", 53), in("tcp", 80));
    assertThat(costOfFloatingIp()).isEqualTo(NOTHING);
  }

  @Test
  void anotherIpv6AddressOutsideCostsNothing() {
    assertThat(cost(client.device(), n -> ">" + far6(n))).isEqualTo(NOTHING);
    assertThat(cost(Outside.MACHINE, n -> far6(n) + ">" + B6 + 2)).isEqualTo(NOTHING);
    server
        .port()
        .allow(
            six(ALL_OUT),
            Rules.allInFrom("2001:db8:f0::/48"),
            Rules.allInFrom("2001:db8:1::1/128"));
    assertThat(cost(Outside.MACHINE, n -> far6(n) + ">" + B6 + 2)).isEqualTo(NOTHING);
  }

  @Test
  void anotherUdpSourcePortCostsNothingThoughTheSenderLetsInUdpByPort() {
    String[] rules = {ALL_OUT, six(ALL_OUT), in("udp", 80), in("udp", 53), six(in("udp", 80))};
    List.of(client, server).forEach(vm -> vm.port().allow(rules));
    for (String target : List.of("10.0.2.2", B6 + 2, far4(0), far6(0))) {
      assertThat(cost(client.device(), _ -> ">" + target + UDP)).as(target).isEqualTo(NOTHING);
    }
    assertThat(cost(Outside.MACHINE, n -> far4(n) + ">" + FLOATING + UDP)).isEqualTo(NOTHING);
  }

  /** One client's port is as good as another's, so there are only so many draws. */
  @Test
  void anotherClientOfABalancerCostsNothing() {
    guest("member", "10.0.2.3", B6, "hv-2");
    site.port("red", "vip", "10.0.2.100", in("tcp", 80));
    site.install(
        """
        {'op':'put','kind':'load_balancer','tenant':'red','name':'vip','port':'vip',
         'members':['server','member'],'listeners':[{'protocol':'tcp','port':80}]}""");
    outside.floatTo("vip");
    assertThat(cost(Outside.MACHINE, n -> far4(n) + "@" + (4000 + n % 4) + ">" + FLOATING))
        .isEqualTo(NOTHING);
    site.forgetCachedVerdicts();
    call(
        Outside.MACHINE,
        IntStream.range(0, 1024)
            .mapToObj(n -> far4(n % 4) + "@" + (5000 + n / 4 * 2) + ">" + FLOATING));
    assertThat(flows()).as("64 draws, and what two members need").isLessThan(128);
  }

  /** The kernel's tc, and so a network card, has no match for the tracker's addresses or ports. */
  @Test
  void noFlowOfAnOpenConnectionMatchesTheTrackersTuple() {
    for (String target : List.of("10.0.2.2", B6 + 2, far4(0), far6(0))) {
      call(client.device(), Stream.of(">" + target));
    }
    call(Outside.MACHINE, Stream.of(far4(0) + ">" + FLOATING, far6(0) + ">" + B6 + 2));
    assertThat(
            Rack.SWITCHES.stream()
                .flatMap(name -> site.rack().appctl(name, "dpctl/dump-flows").lines())
                .filter(flow -> flow.contains("+trk") && flow.contains("-new")))
        .isNotEmpty()
        .noneMatch(flow -> flow.contains("ct_tuple"));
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

  /**
   * The first connection finds the neighbours. A pair is a source, if any, with its port after '@',
   * and a target.
   */
  private static Cost cost(String machine, IntFunction<String> pair) {
    call(machine, Stream.of(pair.apply(CONNECTIONS)));
    site.forgetCachedVerdicts();
    int before = upcalls();
    call(machine, IntStream.range(0, CONNECTIONS).mapToObj(pair));
    return new Cost(each(flows()), each(upcalls() - before));
  }

  private static int each(int total) {
    return Math.round((float) total / CONNECTIONS);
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
