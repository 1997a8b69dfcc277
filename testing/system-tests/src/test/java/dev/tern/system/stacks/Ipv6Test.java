package dev.tern.system.stacks;

import static dev.tern.system.stacks.Frames6.ICMP;
import static dev.tern.system.stacks.Frames6.UDP;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.six;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** Guests that configure themselves for IPv6, by Linux's own SLAAC and by dhclient. */
@RealStacks
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class Ipv6Test extends AtAGateway {
  private static final String A = "2001:db8:100:a:";
  private static final String B = "2001:db8:100:b:";
  private static final String UPSTREAM = "2001:db8:ff::1";

  /** A host beyond the physical router, behind a link with an MTU of 1,280. */
  private static final String FAR_HOST = "far";

  private static final String FAR6 = "2001:db8:fa::2";
  private static final String IN6 = six(ALL_IN);
  private static final String OUT6 = six(ALL_OUT);

  /** The physical router drops what is sent to it, and says nothing. */
  private static final String CLIENT6 = "2001:db8:fb::2";

  private static final String SIGN = "600d600d";
  private static final String TOO_BIG = "0200SSSS00000500";
  private static final String NO_ROUTE = "0100SSSS00000000";

  /** With these, a guest takes its addresses at once. */
  private static final String HASTY = "accept_dad=0 router_solicitation_delay=0";

  /** Linux would give a neighbour up after 3 s, which a busy machine may need. */
  private static final String PATIENT = "net.ipv6.neigh.eth0.mcast_solicit=60";

  @BeforeAll
  static void giveTheOutsideIpv6() {
    site.rack().call("add_outside", FAR_HOST, "", List.of());
    int far = site.rack().call("start_program", FAR_HOST, List.of("sleep", "infinity")).asInt();
    String enabling =
        "sysctl -qw net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.default.accept_dad=0\n";
    site.shell(
        Outside.MACHINE,
        enabling
            + """
            sysctl -qw net.ipv6.conf.all.forwarding=1 net.ipv6.icmp.ratelimit=0
            ip address add %s/64 dev eth0 nodad
            ip route add 2001:db8:100::/48 dev eth0
            ip link add narrow up mtu 1280 type veth peer narrow mtu 1500 netns %d
            ip route add 2001:db8:fb::/64 via fe80::9 dev narrow
            ip neighbour add fe80::9 lladdr 02:00:00:00:00:09 dev narrow
            ip address add 2001:db8:fa::1/64 dev narrow"""
                .formatted(UPSTREAM, far));
    site.shell(
        FAR_HOST,
        enabling
            + """
            ip link set narrow up
            ip address add %s/64 dev narrow
            ip route add default via 2001:db8:fa::1 mtu 1280 advmss 1440"""
                .formatted(FAR6));
    outside.run("sysctl -qw " + PATIENT);
    for (String host : List.of(Outside.MACHINE, FAR_HOST)) {
      Site.await(
          host + " has its addresses",
          () -> site.shell(host, "ip -6 address show tentative").isEmpty());
    }
  }

  @BeforeEach
  void giveTheTenantIpv6() {
    patchOutside("'cidr6':'2001:db8:ff::/64','pool6':'2001:db8:100::/48'");
    patchSubnet("a", "'cidr6':'%s:/64'".formatted(A));
    patchSubnet("b", "'cidr6':'%s:/64'".formatted(B));
    outside.run("ip -6 neighbour flush dev eth0");
  }

  @Test
  void guestsWithNoGroupAndNoControllerGetTheirAddressesAndNeighboursAndNothingElse() {
    Vm plain = site.vm("red", "plain", "10.0.1.2", "hv-0");
    Vm secretive = site.vm("red", "secretive", "10.0.1.3", "hv-0", OUT6);
    Vm numbered =
        site.boot(
            site.port("red", "numbered", "10.0.1.4", IN6, OUT6)
                .patch("'ip6':'%s:4','switch':'hv-2'".formatted(A)));
    plain.port().patch("'security_groups':[]");
    site.killControllers();
    start(plain, "accept_dad=1");
    start(secretive, HASTY + " addr_gen_mode=3 accept_ra=0");
    awaitAddress(secretive, "fe80::");
    start(secretive, "accept_dad=1 dad_transmits=60 use_tempaddr=2 accept_ra=1");
    solicitRouter(secretive, "::");
    start(numbered, HASTY);

    awaitAddress(plain);
    assertThat(plain.run("ip -6 route show default")).contains("via fe80::1 ");
    assertThat(plain.run("ip -6 address")).doesNotContain("dadfailed");

    assertThat(numbered.run("ip -6 address show scope global")).isEmpty();
    assertThat(dhclient(numbered)).contains("BOUND6 " + A + ":4");
    Site.await(
        "its release is answered with success",
        () -> numbered.overheard().stream().anyMatch(frame -> frame.endsWith("000d00020000")));
    dhclient(secretive);
    Site.await(
        "it has given up drawing addresses",
        () ->
            secretive.run("ip -6 address show tentative -dadfailed").isEmpty()
                && secretive.run("sysctl net.ipv6.conf.eth0.use_tempaddr").contains("-1"));
    assertThat(secretive.pings(ip(numbered), 56)).as("from its port's address").isTrue();

    assertThat(plain.pingIntrudes(ip(numbered))).isFalse();
    assertThat(numbered.pingIntrudes(ip(plain))).isFalse();
    Site.await(
        "it knows its neighbour",
        () -> plain.run("ip -6 neighbour show " + ip(numbered)).contains(numbered.port().mac()));

    for (String from : List.of("::", "fe80::bad:c0de")) {
      String to = Frames6.hex(from.equals("::") ? "ff02::1" : from);
      plain.overheard();
      solicitRouter(plain, from);
      Site.await(
          "a router answers",
          () -> plain.overheard().stream().anyMatch(frame -> frame.contains(to + "8600")));
    }
  }

  @Test
  void aRunningGuestFollowsItsSubnet() {
    Vm vm = guest("vm", "10.0.1.2", "hv-0", OUT6);
    Vm other = guest("other", "10.0.2.2", "hv-2", IN6);
    assertThat(List.of(A + ":", A + ":1", B + ":")).allMatch(gateway -> vm.pings(gateway, 56));
    patchSubnet("a", "'cidr6':'fd00:1::/64'");
    site.install("{'op':'patch','kind':'network','tenant':'red','name':'a','mtu':1300}");
    awaitAddress(vm, "fd00:1::");
    Site.await("it has the MTU", () -> vm.run("ip -6 route show default").contains("mtu 1300"));
    assertThat(vm.run("ip -6 route")).doesNotContain(A + ":/64");
    assertThat(vm.pings(ip(other), 56)).isTrue();

    patchSubnet("a", "'router':null");
    patchSubnet("b", "'cidr6':null");
    for (Vm each : List.of(vm, other)) {
      Site.await(each + " has no router", () -> each.run("ip -6 route show default").isEmpty());
    }
  }

  @Test
  void aMigratingGuestFindsItsAddressFreeAndKeepsItsConnection() {
    Vm client = guest("client", "10.0.2.2", "hv-1", OUT6);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", six(in("tcp", 22))).bind("hv-0"));
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    start(vm, "accept_dad=1 router_solicitation_delay=0");
    awaitAddress(vm);
    Connection open = connect(client.device(), vm.device(), ip(vm), 22);
    vm.switchOver();
    assertThat(open.ways()).allMatch(way -> way.carries(10_000));
    vm.port().bind("hv-2");
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(10_000));
    site.withoutAgent("hv-2", () -> assertThat(open.ways()).allMatch(way -> way.carries(100)));
    assertThat(vm.run("ip -6 address")).doesNotContain("dadfailed", "deprecated");
  }

  @Test
  void aRevokedClientSendsNoPacketTooBig() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", OUT6);
    String another = "{'direction':'ingress','family':'ipv6','protocol':'udp','port_min':9}";
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-0", IN6);
    var way = new Frames6(client.port().mac(), ip(client), server.port().mac(), ip(server));
    client.inject(way.plain(UDP, "13880050000aSSSS600d"));
    heardUntil(server, "600d");
    site.install(
        "{'op':'put','kind':'security_group','tenant':'red','name':'narrow','rules':[%s]}"
            .formatted(another));
    server.port().patch("'security_groups':['narrow']");
    String quote = "60000000000c1140" + Frames6.hex(ip(server)) + Frames6.hex(ip(client));
    client.inject(way.plain(ICMP, "0200SSSS00000500" + quote + "00501388000c00010badc0de"));
    client.inject(way.plain(UDP, "13880009000aSSSS600e"));
    List<String> heard = heardUntil(server, "600e");
    client.inject(way.plain(ICMP, "0200SSSS00000500" + quote + "00091388000c0001" + SIGN));
    heard.addAll(heardUntil(server, SIGN));
    assertThat(heard).noneMatch(frame -> frame.endsWith("0badc0de"));
  }

  /** Runs last, since the lost fragments stay in the switch for a while. */
  @Test
  @Order(Integer.MAX_VALUE)
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("options-behind-fragment-header-are-lost")
  void fragmentsPassWhereverTheirOptionsStand() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", OUT6);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-0", IN6);
    var way = new Frames6(client.port().mac(), ip(client), server.port().mac(), ip(server));
    client.inject(way.fragmentsWithOptions(true, 1, SIGN));
    client.inject(way.fragmentsWithOptions(false, 2, "600e600e"));
    List<String> heard = heardUntil(server, "600e600e");

    List.of(client, server).forEach(vm -> vm.port().patch("'filtered':false"));
    client.inject(way.fragmentsWithOptions(true, 3, "600f600f"));
    heardUntil(server, "600f600f");
    KnownBugs.demand(() -> assertThat(heard).anyMatch(frame -> frame.endsWith(SIGN)));
  }

  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("atomic-fragment-is-lost-at-a-balancer")
  void anAtomicFragmentPassesABalancer() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", OUT6);
    Vm member = site.vm("red", "member", "10.0.2.3", "hv-0", IN6);
    site.port("red", "vip", "10.0.2.9").patch("'ip6':'%s:9'".formatted(B));
    site.install(
        """
        {'op':'put','kind':'load_balancer','tenant':'red','name':'lb','port':'vip',
         'members':['member'],'listeners':[{'protocol':'udp','port':5000}]}""");
    var way = new Frames6(client.port().mac(), ip(client), GATEWAY_MAC, B + ":9");
    client.inject(way.atomicFragment(Frames6.UDP, "13891388000cSSSS" + SIGN));
    client.inject(way.plain(Frames6.UDP, "13891388000cSSSS600e600e"));
    List<String> heard = heardUntil(member, "600e600e");
    KnownBugs.demand(() -> assertThat(heard).anyMatch(frame -> frame.endsWith(SIGN)));
  }

  private static List<String> heardUntil(Vm vm, String end) {
    List<String> heard = new ArrayList<>();
    Site.await(
        "an honest packet passes",
        () ->
            heard.addAll(vm.overheard()) && heard.stream().anyMatch(frame -> frame.endsWith(end)));
    return heard;
  }

  @Test
  void aGuestForgesNoAddressAndPosesAsNoRouterOrNeighbourInAnyDisguise() {
    Vm rogue = site.vm("red", "rogue", "10.0.1.2", "hv-0", IN6, OUT6, ALL_IN, ALL_OUT);
    List<Vm> others =
        List.of(
            guest("near", "10.0.1.3", "hv-0", IN6, OUT6),
            guest("away", "10.0.1.4", "hv-2", IN6, OUT6));
    String sign = "0badc0de0bad";
    String datagram = "13881388000eSSSS";
    String mac = rogue.port().mac();
    String own = ip(rogue);
    // An unknown option carries the sign, since receivers pass over such.
    List<String> poses =
        List.of(
            "8600SSSS4008232800000000000000000304"
                + "40c0"
                + "00002328".repeat(2)
                + "00000000"
                + Frames6.hex("fd00:bad::"),
            "8700SSSS00000000" + Frames6.hex(ip(others.getFirst())),
            "8800SSSSa0000000" + Frames6.hex("fe80::1"),
            "8800SSSS20000000" + Frames6.hex(ip(others.getLast())),
            "8900SSSS00000000" + Frames6.hex(own) + Frames6.hex(FAR6));
    for (String sender :
        List.of("'filtered':true", "'filtered':false", "'allowed_address_pairs':[{'ip':'::/0'}]")) {
      if (sender.contains("false")) {
        sender += ",'security_groups':[]";
        for (Vm other : others) {
          other.port().patch(sender);
        }
      }
      rogue.port().patch(sender);
      for (Vm other : others) {
        String to = ip(other);
        for (String from : List.of(own, "fe80::1", "::", A + ":9")) {
          for (Frames6 way :
              List.of(
                  new Frames6(mac, from, other.port().mac(), to),
                  new Frames6(mac, from, GATEWAY_MAC, to),
                  Frames6.toGroup(mac, from, "ff02::1"))) {
            List<byte[]> frames = new ArrayList<>();
            poses.forEach(pose -> frames.addAll(way.disguised(ICMP, pose + "6301" + sign)));
            boolean itsOwn = from.equals(own) || (from.startsWith(A) && sender.contains("pairs"));
            if (!itsOwn) {
              frames.addAll(way.disguised(UDP, datagram + sign));
            }
            rogue.inject(frames.toArray(byte[][]::new));
          }
        }
        rogue.inject(
            new Frames6(mac, own, other.port().mac(), to).plain(UDP, datagram + "600d600d600d"));
        List<String> heard = heardUntil(other, "600d600d");
        assertThat(
                heard.stream()
                    .filter(frame -> frame.contains(sign) && !Frames6.isLaterFragment(frame))
                    .map(frame -> frame.replaceAll("0{64,}", "...")))
            .as("what %s heard from a port with %s", other, sender)
            .isEmpty();
        assertThat(other.run("ip -6 route")).doesNotContain("fd00:bad");
      }
    }
  }

  @Test
  void theOutsideReachesAGuestOverNarrowLinksAndThroughAFailover() {
    patchOutside("'switches':['hv-1','hv-2']");
    Vm server =
        guest(
            "server", "10.0.1.2", "hv-0", six(in("tcp", 443)), six(Rules.PINGS_IN), in("tcp", 22));
    Vm client = guest("client", "10.0.2.2", "hv-0", OUT6);
    Connection download = connect(FAR_HOST, server.device(), ip(server), 443);
    assertThat(download.backwards().carries(300_000)).isTrue();
    assertThat(server.run("ip route get " + FAR6)).contains("mtu 1280");
    assertThat(attempt(FAR_HOST, server.device(), ip(server), 22, Site.UNTIL_OVERTAKEN))
        .as("a rule with no family")
        .isEmpty();

    patchOutside("'mtu':1400");
    Connection upload = connect(client.device(), Outside.MACHINE, UPSTREAM, 80);
    assertThat(upload.ways()).allMatch(way -> way.carries(100_000));
    assertThat(client.run("ip route get " + UPSTREAM)).contains("mtu 1400");

    String first = outside.gateway();
    site.shell(first, "ip link set out down");
    try {
      Site.await("the router has moved", () -> !outside.gateway().equals(first));
      Site.await(
          "it is found, though it is silent",
          () -> outside.pings(ip(server), 56, Site.RETRY_SECONDS));
      assertThat(download.ways()).allMatch(way -> way.carries(100_000));
      assertThat(upload.ways()).allMatch(way -> way.carries(100_000));
    } finally {
      site.shell(first, "ip link set out up");
    }
    Site.await("the link is back", () -> !site.troubles().contains("has no link"));
  }

  @Test
  void noErrorPassesForARevokedConnection() {
    Vm server = answering();
    awaitPassing(outside::inject, server.device(), errorFor(server, CLIENT6, TOO_BIG));
    String allowed = "2001:db8:fb::3";
    server.port().allow(ofRange(allowed + "/128"));
    Frames6 way = inward(server, allowed);
    awaitPassing(outside::inject, server.device(), way.plain(UDP, "00090035000cSSSS" + SIGN));
    for (String from : List.of(CLIENT6, UPSTREAM, allowed)) {
      outside.inject(errorFor(server, from, TOO_BIG));
      outside.inject(errorFor(server, from, NO_ROUTE));
    }
    String quote = "6000000000143c40" + Frames6.hex(ip(server)) + Frames6.hex(allowed);
    String option = "1100010400000000";
    outside.inject(way.plain(ICMP, TOO_BIG + quote + option + "00350009000c0001600e600e"));
    assertThat(heardUntil(server, "600e")).noneMatch(frame -> frame.endsWith(SIGN));
  }

  @Test
  void aPortThatGetsAnAddressInheritsNoFlowWithTheOutside() {
    Vm former = answering();
    former.port().delete();
    Vm heir = site.vm("red", "heir", "10.0.1.3", "hv-0", IN6);
    heir.port().patch("'ip6':'%s'".formatted(ip(former)));
    heir.inject(answerOf(heir));
    assertThat(hasHeardTheSign(Outside.MACHINE)).as("it leaves with no egress rule").isFalse();

    heir.port().allow(OUT6);
    awaitPassing(heir::inject, Outside.MACHINE, answerOf(heir));
    forget("hv-0");
    awaitPassing(
        outside::inject,
        heir.device(),
        inward(heir, CLIENT6).plain(UDP, "00090035000cSSSS" + SIGN));
  }

  @Test
  void aGatewayThatHasForgottenLearnsFromFragmentsWhichTenantsGuestIsTheOpener() {
    site.tenant("blue");
    outside.connect("blue", "203.0.113.21");
    site.install(
        "{'op':'patch','kind':'subnet','tenant':'blue','name':'a','cidr6':'2001:db8:100:c::/64'}");
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", OUT6);
    Vm server = site.vm("blue", "server", "10.0.1.2", "hv-2", IN6);
    var forth = new Frames6(client.port().mac(), ip(client), GATEWAY_MAC, ip(server));
    byte[] answer =
        new Frames6(server.port().mac(), ip(server), GATEWAY_MAC, ip(client))
            .plain(UDP, "00350009000cSSSS" + SIGN);
    awaitPassing(client::inject, server.device(), forth.plain(UDP, "00090035000cSSSS" + SIGN));
    awaitPassing(server::inject, client.device(), answer);

    forget(outside.gateway());
    awaitPassing(server::inject, client.device(), answer);
    client.inject(forth.twoFragments(UDP, "00090035057cSSSS" + "00".repeat(1392) + "600e600e"));
    heardUntil(server, "600e600e");
    forget("hv-0");
    awaitPassing(server::inject, client.device(), answer);

    client.port().allow(IN6);
    server.inject(answer);
    assertThat(hasHeardTheSign(client.device())).as("with the egress rule revoked").isFalse();
  }

  @Test
  void theOutsideFollowsAStaticRouteToARangeOfThePrefix() {
    Vm box = guest("box", "10.0.1.2", "hv-0", IN6, OUT6);
    String range = A + "aaaa::/80";
    String behind = A + "aaaa::5";
    box.port().patch("'allowed_address_pairs':[{'ip':'%s'}]".formatted(range));
    site.install(
        "{'op':'patch','kind':'router','tenant':'red','name':'r','routes':[{'destination':'%s','nexthop':'%s'}]}"
            .formatted(range, ip(box)));
    box.run("ip address add %s dev eth0 nodad".formatted(behind));
    box.run("ip route add %s via fe80::1 dev eth0 src %s".formatted(FAR6, behind));
    assertThat(box.pings(FAR6, 56)).isTrue();
    assertThat(outside.pings(behind, 56, Site.PATIENCE_SECONDS)).isTrue();
  }

  @Test
  void aRoutersErrorPassesForAnAllowedConnection() {
    Vm server = answering();
    for (String from : List.of(CLIENT6, UPSTREAM)) {
      awaitPassing(outside::inject, server.device(), errorFor(server, from, NO_ROUTE));
    }
  }

  /** A server with no stack, which lets in only its client's range and has answered it. */
  private static Vm answering() {
    Vm server = site.vm("red", "server", "10.0.1.2", "hv-0", ofRange(CLIENT6 + "/128"));
    // It reaches both gateways, wherever the outside's bridge has last seen the router.
    byte[] question =
        new Frames6(Outside.MAC, CLIENT6, "ff:ff:ff:ff:ff:ff", ip(server))
            .plain(UDP, "00090035000cSSSS" + SIGN);
    awaitPassing(outside::inject, server.device(), question);
    awaitPassing(server::inject, Outside.MACHINE, answerOf(server));
    return server;
  }

  private static String ofRange(String range) {
    return IN6.replace("{", "{'remote_cidr':'%s',".formatted(range));
  }

  private static Frames6 inward(Vm server, String from) {
    return new Frames6(Outside.as(from, 0).mac(), from, Outside.router(0).mac(), ip(server));
  }

  private static byte[] answerOf(Vm server) {
    return new Frames6(server.port().mac(), ip(server), GATEWAY_MAC, CLIENT6)
        .plain(UDP, "00350009000cSSSS" + SIGN);
  }

  private static byte[] errorFor(Vm server, String from, String header) {
    return inward(server, from).plain(ICMP, header + hex(answerOf(server)).substring(2 * 14));
  }

  private static void awaitPassing(Consumer<byte[]> in, String machine, byte[] frame) {
    in.accept(frame);
    Site.await("it passes", () -> hasHeardTheSign(machine));
  }

  private static boolean hasHeardTheSign(String machine) {
    return site.rack()
        .call("overheard", machine)
        .valueStream()
        .anyMatch(frame -> frame.asString().endsWith(SIGN));
  }

  @Test
  void aPublicPrefixHasExactCountsOfItsOwn() {
    site.rack().attachWith("hv-1", "--limits-only", "--metrics", "127.0.0.1:9472");
    Vm vm = guest("vm", "10.0.1.2", "hv-1", OUT6);
    awaitCounts(A + ":/64", 0, 0);
    assertThat(List.of(UPSTREAM, FAR6)).allMatch(host -> vm.pings(host, 56));
    assertThat(outside.pings(ip(vm), 56, Site.UNTIL_OVERTAKEN)).isFalse();
    awaitCounts(A + ":/64", 2, 3);
    awaitCounts(B + ":/64", 0, 0);
    awaitCounts(Outside.ROUTER, 0, 0);
    site.rack().attachWith("hv-1", "--limits-only", "--metrics", "none");
    Site.await(
        "nothing counts any more",
        () ->
            site.rack()
                .appctl("hv-1", "bridge/dump-flows", "br-int")
                .lines()
                .noneMatch(rule -> rule.matches("table_id=245,.*note:.*")));
  }

  private static void awaitCounts(String ip, int sent, int received) {
    String line =
        "tern_outside_%s_packets_total{external_network=\"public\",ip=\"" + ip + "\"} %d.0";
    var lines = List.of(line.formatted("sent", sent), line.formatted("received", received));
    Site.await(lines.toString(), () -> metricsPage().lines().toList().containsAll(lines));
  }

  private static void solicitRouter(Vm vm, String from) {
    vm.inject(Frames6.toGroup(vm.port().mac(), from, "ff02::2").plain(ICMP, "8500SSSS00000000"));
  }

  private static void patchOutside(String fields) {
    site.install("{'op':'patch','kind':'external_network','name':'public',%s}".formatted(fields));
  }

  private static void patchSubnet(String name, String fields) {
    site.install(
        "{'op':'patch','kind':'subnet','tenant':'red','name':'%s',%s}".formatted(name, fields));
  }

  private static String ip(Vm vm) {
    return vm.port().ip6();
  }

  private static Vm guest(String name, String ip, String switchName, String... rules) {
    Vm vm = site.vm("red", name, ip, switchName, rules);
    start(vm, HASTY);
    awaitAddress(vm);
    return vm;
  }

  private static void start(Vm vm, String settings) {
    vm.run(
        "sysctl -qw "
            + PATIENT
            + (" " + settings + " disable_ipv6=0").replace(" ", " net.ipv6.conf.eth0."));
  }

  private static void awaitAddress(Vm vm) {
    awaitAddress(vm, vm.port().ip6());
  }

  private static void awaitAddress(Vm vm, String ip) {
    Site.await(vm + " has " + ip, () -> vm.run("ip -6 address show -tentative").contains(ip));
  }

  /** Takes a lease, and releases it but keeps the address. Gives what the client printed. */
  private static String dhclient(Vm vm) {
    awaitAddress(vm, "fe80::");
    return site.shell(
        vm.device(),
        """
        cd $(mktemp -d)
        touch leases log
        cat >script <<END
        #!/bin/sh
        [ \\$reason != BOUND6 ] || ip address replace \\$new_ip6_address/128 dev eth0 nodad
        echo \\$reason \\$new_ip6_address >>$PWD/log
        END
        chmod +x script
        client="dhclient -6 -d -v --no-pid -cf /dev/null -sf $PWD/script -lf $PWD/leases eth0"
        timeout 60 $client >>log 2>&1 &
        until grep -q BOUND6 log; do kill -0 $!; sleep 0.05; done
        kill $!
        wait
        timeout 60 $client -r >>log 2>&1
        cat log
        rm -r $PWD""");
  }

  private static Connection connect(String client, String server, String ip, int service) {
    return attempt(client, server, ip, service, Site.PATIENCE_SECONDS).orElseThrow();
  }

  private static Optional<Connection> attempt(
      String client, String server, String ip, int service, double seconds) {
    return outside.connection("tcp", client, "", 0, server, ip, service, seconds);
  }
}
