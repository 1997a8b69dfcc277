package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.six;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Fabric;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.universal.Seat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Physical segments with uplinks on hv-1 and hv-2. Each has one machine, which is also its router.
 * The machine flat sends frames to its uplink as they are. The machine lab is on VLAN 100, behind a
 * second bridge that stands for a physical switch. That one only tags, and the bridge between the
 * hosts learns: a test's guest, unlike a real one, still sends from its source just after it has
 * announced itself at its destination.
 */
@RealStacks
class ProviderNetworkTest {
  private static final List<String> HOSTS = List.of("hv-1", "hv-2");
  private static final String MAC = "5e:54:00:ff:00:01";
  private static final String NEAR = "10.0.1.1";
  private static final String FAR = "198.51.100.7";
  private static final String NEAR6 = "2001:db8:ff::1";
  private static final String FAR6 = "2001:db8:fa::2";

  @RegisterExtension static final Site site = new Site();

  @BeforeAll
  static void addSegments() {
    for (String machine : List.of("flat", "lab")) {
      site.rack().call("add_outside", machine, machine, HOSTS);
      site.rack().call("configure", machine, MAC, NEAR + "/24", "10.0.1.254");
      site.shell(
          machine,
          """
          ip link set eth0 mtu 1450
          ip address add %s/32 dev eth0
          sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.eth0.disable_ipv6=0 net.ipv6.conf.all.forwarding=1
          for each in fe80::1/64 %s/64 %s/128; do ip address add $each dev eth0 nodad; done"""
              .formatted(FAR, NEAR6, FAR6));
    }
    for (String host : HOSTS) {
      site.shell(
          host,
          """
          ip link add trunk up type veth peer trunk-end
          ip link set trunk-end up
          ovs-vsctl add-br br-rack -- set bridge br-rack datapath_type="$(ovs-vsctl get bridge br-int datapath_type)" \\
            flood_vlans=100 -- add-port br-rack trunk-end trunks=100 -- add-port br-rack lab tag=100
          ovs-vsctl add-port br-int flat -- set interface flat %s
          ovs-vsctl add-port br-int trunk -- set interface trunk %s"""
              .formatted(Fabric.labelled("uplink/flat"), Fabric.labelled("uplink/lab")));
      Site.await(
          host + " has its uplinks",
          () -> {
            String map =
                site.shell(
                    host,
                    "ovs-ofctl -O OpenFlow15 dump-flows br-int table=240 | sed -n /in_port=/p");
            return Stream.of("flat", "lab")
                .allMatch(name -> map.contains(Long.toHexString(Seat.mark("uplink/" + name))));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flat", "lab"})
  void guestsAndMachinesFindEachOtherWithNoControllerAndGroupsApply(String machine) {
    provide(machine, machine.equals("lab") ? 100 : null);
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", ALL_OUT, in("tcp", 22));
    Vm peer = site.vm("red", "peer", "10.0.1.3", "hv-2", ALL_IN);
    Vm closed = site.vm("red", "closed", "10.0.1.4", "hv-1");
    site.killControllers();

    assertThat(site.shell(vm.device(), "udhcpc -i eth0 -fnq -s /bin/true 2>&1"))
        .contains("lease of 10.0.1.2");
    assertThat(connect(machine, NEAR, vm.device(), "10.0.1.2", 22).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    assertThat(connect(vm.device(), "10.0.1.2", machine, FAR, 443).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    assertThat(vm.pings(NEAR, 3000)).isTrue();
    assertThat(vm.pings(peer)).isTrue();
    assertThat(pings(machine, "10.0.1.3", Site.PATIENCE_SECONDS)).isTrue();
    assertThat(pings(machine, "10.0.1.2", Site.UNTIL_OVERTAKEN)).isFalse();
    assertThat(closed.pingIntrudes(NEAR)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flat", "lab"})
  void aGuestConfiguresIpv6AndUsesThePhysicalRouter(String machine) {
    provide(machine, machine.equals("lab") ? 100 : null);
    site.install(ipv6("red"));
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", six(ALL_OUT), six(in("tcp", 22)));
    site.killControllers();
    String ip = awaitIpv6(vm);

    assertThat(connect(machine, NEAR6, vm.device(), ip, 22).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    assertThat(connect(vm.device(), ip, machine, FAR6, 443).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    assertThat(vm.run("ip -6 neighbour show fe80::1")).contains(MAC);
    assertThat(pings(machine, ip, Site.UNTIL_OVERTAKEN)).isFalse();
  }

  @Test
  void nothingPosesAsAPortOrANoteAndNoFrameChangesItsVlan() {
    provide("flat", 100);
    Vm vm =
        site.vm(
            "red",
            "vm",
            "10.0.1.2",
            "hv-1",
            ALL_OUT,
            in("udp", 53),
            "{'direction':'ingress','remote_group':'vm'}");
    Port member =
        site.port("red", "member", "10.0.1.3").patch("'security_groups':['vm'],'switch':'hv-2'");
    vm.run("ip address flush dev eth0");
    var machine = new End(MAC, NEAR, 4000);
    End open = vm.port().end(53);

    assertThat(reaches(vm, udp(machine, open), 100)).isTrue();
    assertThat(reaches(vm, udp(machine, open))).as("no tag").isFalse();
    for (int[] tags : List.of(new int[] {0}, new int[] {101}, new int[] {100, 100})) {
      assertThat(reaches(vm, udp(machine, open), tags)).isFalse();
    }
    assertThat(reaches(vm, udp(member.end(4000), open), 100)).as("as a port").isFalse();
    for (String note :
        List.of(member.mac(), "02:74:72:00:00:01", "0e:8e:80:00:00:00", "03:74:72:00:00:00")) {
      assertThat(reaches(vm, udp(machine.withMac(note), vm.port().end(54)), 100))
          .as(note)
          .isFalse();
    }

    String honest = udp(vm.port().end(5000), machine);
    assertThat(sent(vm, honest)).containsExactly(honest); // Linux hides the tag.
    assertThat(sent(vm, tagged(honest, 100))).isEmpty();
    assertThat(sent(vm, udp(new End(vm.port().mac(), "10.0.1.9", 5000), machine))).isEmpty();
    var toATunnel =
        new Datagram(Kind.UDP, vm.port().end(5000), new End(MAC, NEAR, 6081), Datagram.TTL);
    assertThat(sent(vm, HexFormat.of().formatHex(toATunnel.bytes()))).isEmpty();
    vm.inject(Frames.fragments(toATunnel, 2, 600));
    assertThat(heardFrom(vm))
        .as("first fragments")
        .noneMatch(frame -> frame.startsWith("2000", 40));
  }

  @Test
  void aGatewayServesAVlanInBothFamilies() {
    declare("lab", 100);
    site.install(
        """
        {'op':'put','kind':'router','tenant':'red','name':'r','external_network':'lab'},
        {'op':'put','kind':'network','tenant':'red','name':'b'},
        {'op':'put','kind':'subnet','tenant':'red','name':'b','network':'b','router':'r',
         'cidr':'10.0.2.0/24','cidr6':'2001:db8:100::/64'}""");
    Vm vm = site.vm("red", "vm", "10.0.2.2", "hv-0", ALL_OUT, ALL_IN, six(ALL_OUT), six(ALL_IN));
    assertThat(vm.pings(FAR, 56)).isTrue();

    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'red','name':'f','external_network':'lab','ip':'10.0.1.200','port':'vm'}");
    site.shell("lab", "ip neighbour flush dev eth0; ip route replace 2001:db8:100::/48 dev eth0");
    assertThat(connect("lab", NEAR, vm.device(), "10.0.1.200", 22).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    String ip = awaitIpv6(vm);
    site.shell("lab", "ip -6 neighbour flush dev eth0");
    assertThat(pings("lab", ip, Site.PATIENCE_SECONDS)).isTrue();
    Site.await(
        "its solicitation is answered, and not just overtaken by an announcement",
        () -> site.shell("lab", "ip -6 neighbour show " + ip).contains("REACHABLE"));
    assertThat(site.troubles()).doesNotContain("uplink");
  }

  @Test
  void aGuestUsesARouterOfWhichOnlyTheGlobalAddressIsKnown() {
    declare("lab", 100);
    site.shell("lab", "ip address replace 2001:db8:ff::7/64 dev eth0 nodad");
    site.install(
        "{'op':'patch','kind':'external_network','name':'lab','gateway_ip6':'2001:db8:ff::7','pool6':null}");
    site.install(join("red", "lab") + "," + ipv6("red"));
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", six(ALL_OUT));
    awaitIpv6(vm);

    assertThat(vm.pings(FAR6, 56)).isTrue();
    assertThat(vm.pings("2001:db8:ff::7", 56)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-1", "hv-2"})
  void tenantsShareASegmentAndAreTheOutsideToEachOther(String host) {
    provide("lab", 100);
    site.install(join("blue", "lab") + "," + ipv6("red") + "," + ipv6("blue"));
    String members = "{'direction':'ingress','remote_group':'vm'}";
    Vm red = site.vm("red", "vm", "10.0.1.2", "hv-1", ALL_OUT, six(ALL_OUT), members);
    Vm blue =
        site.vm(
            "blue", "vm", "10.0.1.3", host, ALL_OUT, members, in("tcp", 22), six(in("tcp", 22)));
    String red6 = awaitIpv6(red);
    String blue6 = awaitIpv6(blue);
    site.killControllers();

    assertThat(red.connect("tcp", blue, 22).ways()).allMatch(way -> way.carries(100_000));
    assertThat(connect(red.device(), red6, blue.device(), blue6, 22).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    assertThat(red.intrudes("tcp", blue, 23)).isFalse();
    assertThat(blue.intrudes("udp", red, 53)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-1", "hv-2"})
  void guestsShareASegmentWithAnotherTenantsGateway(String host) {
    provide("lab", 100);
    site.install(
        """
        {'op':'put','kind':'tenant','name':'blue'},
        {'op':'put','kind':'router','tenant':'blue','name':'r','external_network':'lab','external_ip':'10.0.1.201'},
        {'op':'put','kind':'network','tenant':'blue','name':'b'},
        {'op':'put','kind':'subnet','tenant':'blue','name':'b','network':'b','router':'r',
         'cidr':'10.0.2.0/24','cidr6':'2001:db8:100::/64'},"""
            + ipv6("red"));
    Vm red = site.vm("red", "vm", "10.0.1.2", host, ALL_OUT, ALL_IN, six(ALL_IN));
    Vm blue = site.vm("blue", "vm", "10.0.2.2", "hv-1", ALL_OUT, in("tcp", 22), six(ALL_OUT));
    assertThat(blue.connect("tcp", red, 22).ways()).allMatch(way -> way.carries(100_000));
    assertThat(blue.pings("10.0.1.2", 3000)).isTrue();

    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'blue','name':'f','external_network':'lab','ip':'10.0.1.200','port':'vm'}");
    assertThat(
            connect(red.device(), "10.0.1.2", blue.device(), "10.0.1.200", 22).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
    assertThat(red.pingIntrudes("10.0.1.200")).isFalse();

    site.shell("lab", "ip route replace 2001:db8:100::/48 dev eth0");
    awaitIpv6(blue);
    assertThat(blue.pings(awaitIpv6(red), 56)).isTrue();
  }

  /** The machine is on the segment with a second address, and the router has the first. */
  @ParameterizedTest
  @ValueSource(strings = {"hv-0", "hv-1"})
  void aRouterJoinsMachinesAndGuestsToItsOtherSubnets(String host) {
    declare("lab", 100);
    site.install(
        """
        {'op':'patch','kind':'external_network','name':'lab','gateway_ip':'10.0.1.254',
         'cidr6':'2001:db8:fe::/64','pool6':null},
        {'op':'put','kind':'router','tenant':'red','name':'r','routes':[
         {'destination':'198.51.100.0/24','nexthop':'10.0.1.1'},
         {'destination':'2001:db8:fa::/64','nexthop':'2001:db8:fe::9'}]},
        {'op':'put','kind':'network','tenant':'red','name':'a','external_network':'lab'},
        {'op':'put','kind':'subnet','tenant':'red','name':'a','network':'a','router':'r',
         'cidr':'10.0.1.0/24','cidr6':'2001:db8:fe::/64'},
        {'op':'put','kind':'network','tenant':'red','name':'b','mtu':1300},
        {'op':'put','kind':'subnet','tenant':'red','name':'b','network':'b','router':'r',
         'cidr':'10.0.2.0/24','cidr6':'fd00:2::/64'}""");
    site.shell(
        "lab",
        "ip address replace 2001:db8:fe::9/64 dev eth0 nodad; ip route replace fd00:2::/64 via 2001:db8:fe::1");
    Vm vm =
        site.vm(
            "red",
            "vm",
            "10.0.2.2",
            host,
            ALL_OUT,
            six(ALL_OUT),
            in("tcp", 22),
            six(in("tcp", 22)));
    Vm beside = site.vm("red", "beside", "10.0.1.3", "hv-2", ALL_IN);
    beside.run("ip route replace default via 10.0.1.254");
    String ip = awaitIpv6(vm);
    site.killControllers();

    assertThat(pings("lab", "10.0.1.254", Site.PATIENCE_SECONDS)).isTrue();
    assertThat(pings("lab", "2001:db8:fe::1", Site.PATIENCE_SECONDS)).isTrue();
    assertThat(
            List.of(
                connect("lab", NEAR, vm.device(), "10.0.2.2", 22),
                connect(vm.device(), "10.0.2.2", "lab", NEAR, 443),
                connect(vm.device(), "10.0.2.2", "lab", FAR, 443),
                connect("lab", "2001:db8:fe::9", vm.device(), ip, 22),
                connect(vm.device(), ip, "lab", FAR6, 443),
                connect(vm.device(), "10.0.2.2", beside.device(), "10.0.1.3", 443)))
        .allSatisfy(
            each -> assertThat(each.orElseThrow().ways()).allMatch(way -> way.carries(100_000)));
    assertThat(vm.pings(NEAR, 3000)).isTrue();
    assertThat(pings("lab", "10.0.2.2", Site.UNTIL_OVERTAKEN)).isFalse();
    assertThat(pings("lab", "10.0.1.3", Site.PATIENCE_SECONDS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.1.2", "10.0.2.2"})
  void aGuestsCallToAMachineOutlivesItsIngressRules(String ip) {
    provide("lab", 100);
    attachRouter();
    Vm vm = site.vm("red", "vm", ip, "hv-2", ALL_OUT, ALL_IN);
    Connection call = connect(vm.device(), ip, "lab", NEAR, 443).orElseThrow();
    assertThat(call.ways()).allMatch(way -> way.carries(10_000));

    vm.port().allow(ALL_OUT);
    assertThat(call.ways()).allMatch(way -> way.carries(10_000));
    vm.port().allow(ALL_IN);
    assertThat(Connection.leaking(call.ways())).isEmpty();
  }

  @Test
  void nothingPosesAsAPortThroughARouter() {
    provide("flat", null);
    attachRouter();
    Vm vm = site.vm("red", "vm", "10.0.2.2", "hv-0", ALL_IN);
    site.port("red", "member", "10.0.1.3").bind("hv-2");
    vm.run("ip address flush dev eth0");
    var routed = new End("0a:74:0a:00:01:fe", "10.0.2.2", 53);

    assertThat(reaches(vm, udp(new End(MAC, NEAR, 4000), routed))).isTrue();
    for (String source : List.of("10.0.1.3", "10.0.1.254", "10.0.2.9")) {
      assertThat(reaches(vm, udp(new End(MAC, source, 4000), routed))).as(source).isFalse();
    }
  }

  @Test
  void machinesLeaveByTheRoutersWayOut() {
    provide("lab", 100);
    site.shell("flat", "ip address replace 203.0.113.1/24 dev eth0");
    site.install(
        """
        {'op':'put','kind':'external_network','name':'flat','cidr':'203.0.113.0/24','mtu':1450,'switches':['hv-2'],
         'gateway_ip':'203.0.113.1','cidr6':null,'pool6':null,'gateway_ip6':null},
        {'op':'put','kind':'router','tenant':'red','name':'r','external_network':'flat'},
        {'op':'patch','kind':'subnet','tenant':'red','name':'a','router':'r','gateway_ip':'10.0.1.254'}""");

    assertThat(connect("lab", NEAR, "flat", "203.0.113.1", 443).orElseThrow().ways())
        .allMatch(way -> way.carries(100_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-1", "hv-2"})
  void machinesAndGuestsFollowASharedAddress(String host) {
    provide("lab", 100);
    String shared = "10.0.1.100";
    List<Vm> pair =
        List.of(
            site.vm("red", "one", "10.0.1.2", "hv-1", ALL_OUT, in("tcp", 22)),
            site.vm("red", "two", "10.0.1.3", host, ALL_OUT, in("tcp", 22)));
    Vm client = site.vm("red", "client", "10.0.1.4", "hv-2", ALL_OUT);
    pair.forEach(vm -> vm.port().patch("'allowed_address_pairs':[{'ip':'%s'}]".formatted(shared)));
    site.killControllers();

    for (Vm holder : pair) {
      holder.run("ip address add %s/32 dev eth0".formatted(shared));
      var all = new End(Datagram.BROADCAST, shared, 0);
      holder.inject(
          new Datagram(Kind.ARP_REQUEST, all.withMac(holder.port().mac()), all, 0).bytes());
      for (int asked = 0; asked < 2; asked++) {
        assertThat(connect("lab", NEAR, holder.device(), shared, 22).orElseThrow().ways())
            .allMatch(way -> way.carries(10_000));
        assertThat(connect(holder.device(), shared, "lab", FAR, 443)).isPresent();
        site.shell("lab", asked == 0 ? "ip neighbour flush dev eth0" : "true");
      }
      assertThat(connect(client.device(), "10.0.1.4", holder.device(), shared, 22)).isPresent();
      holder.run("ip address delete %s/32 dev eth0".formatted(shared));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void serversSpeakFirstOnIdleConnectionsWithMachinesAfterALiveMigration() {
    provide("flat", null);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", in("tcp", 22), ALL_OUT).bind("hv-1"));
    List<Connection> open =
        List.of(
            connect(vm.device(), "10.0.1.2", "flat", NEAR, 443).orElseThrow(),
            connect("flat", NEAR, vm.device(), "10.0.1.2", 22).orElseThrow());
    vm.port().allow(in("tcp", 22), Rules.out("tcp", 443));
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    vm.switchOver();
    Site.await(
        "the connections have come",
        () -> {
          String tracked = site.rack().appctl("hv-2", "dpctl/dump-conntrack");
          return tracked.contains("dport=22)") && tracked.contains("dport=443)");
        });
    vm.port().bind("hv-2");
    assertThat(open).allMatch(each -> each.backwards().carries(100));
  }

  @Test
  void aLiveMigrationLosesNoPingAndKeepsConnectionsToMachines() {
    provide("lab", 100);
    Vm vm =
        site.migrant(
            site.port("red", "vm", "10.0.1.2", Rules.PINGS_IN, in("tcp", 22), ALL_OUT)
                .bind("hv-1"));
    var open = new ArrayList<Connection>();
    open.add(connect(vm.device(), "10.0.1.2", "lab", NEAR, 443).orElseThrow());
    Runnable talk =
        () -> {
          open.add(connect("lab", NEAR, vm.device(), "10.0.1.2", 22).orElseThrow());
          open.forEach(each -> assertThat(each.ways()).allMatch(way -> way.carries(10_000)));
        };
    assertThat(pings("lab", "10.0.1.2", Site.PATIENCE_SECONDS)).isTrue();

    site.rack().call("start_pings", "lab", "10.0.1.2", 0.02);
    talk.run();
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    talk.run();
    vm.switchOver();
    talk.run();
    vm.port().bind("hv-2");
    Site.await("all know", () -> !vm.port().read().has("migrated_from"));
    talk.run();
    assertThat(site.rack().call("stop_pings", "lab", Site.PATIENCE_SECONDS).get("lost")).isEmpty();
  }

  @Test
  void aGuestThatHasJustMovedSendsNothingByItsIngressRules() {
    provide("flat", null);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", ALL_IN).bind("hv-1"));
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    vm.switchOver();

    assertThat(pings("flat", "10.0.1.2", Site.PATIENCE_SECONDS)).isTrue();
    heardFrom(vm);
    vm.run("bash -c echo>/dev/udp/10.0.1.1/4000");
    assertThat(pings("flat", "10.0.1.2", Site.PATIENCE_SECONDS)).isTrue();
    assertThat(heardFrom(vm))
        .as("the protocols of its IP packets")
        .filteredOn(frame -> frame.startsWith("0800", 24))
        .map(frame -> frame.substring(46, 48))
        .containsOnly("01");
  }

  @ParameterizedTest
  @CsvSource({"hv-0, hv-2", "hv-2, hv-1"})
  void aMachineCallsThroughARouterAGuestThatHasJustMoved(String source, String destination) {
    provide("flat", null);
    attachRouter();
    Vm vm = site.migrant(site.port("red", "vm", "10.0.2.2", ALL_IN).bind(source));
    site.shell("flat", "ip route replace 10.0.2.0/24 via 10.0.1.254");
    vm.port().patch("'migrating_to':'%s'".formatted(destination));
    vm.prepare(destination);
    vm.switchOver();

    assertThat(connect("flat", NEAR, vm.device(), "10.0.2.2", 22).orElseThrow().ways())
        .allMatch(way -> way.carries(10_000));
  }

  @Test
  void theRarpOfAMovedGuestReachesThePhysicalSwitches() {
    provide("flat", 100);
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1");
    String rarp = Fabric.announcement(vm.port().mac());
    assertThat(sent(vm, rarp)).isEmpty();

    vm.port().patch("'migrating_to':'hv-2'");
    assertThat(sent(vm, rarp)).containsExactly(rarp);
  }

  @Test
  void aSilentGuestIsAnnouncedWhereverItSettles() {
    provide("flat", 100);
    site.install(ipv6("red"));
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1");
    awaitAnnouncement(vm);
    vm.migrate("hv-2");
    awaitAnnouncement(vm);

    vm.port().patch("'migrating_to':'hv-1'");
    vm.moveTo("hv-1");
    Site.await("it is mapped", () -> vm.mappedAs(vm.port().label()));
    overheardFrom(vm);
    assertThat(Waiting.until(Duration.ofSeconds(1), () -> !overheardFrom(vm).isEmpty()))
        .as("while its guest may be at either end")
        .isFalse();
    vm.moveTo("hv-2");
    vm.port().patch("'migrating_to':null");
    awaitAnnouncement(vm);
  }

  /** Waits for all three rounds, in both families. */
  private static void awaitAnnouncement(Vm vm) {
    var heard = new ArrayList<String>();
    Site.await(
        vm + " is announced",
        () -> {
          heard.addAll(overheardFrom(vm));
          return heard.size() >= 6;
        });
    assertThat(heard).allMatch(ProviderNetworkTest::isAnnouncement);
    assertThat(heard).anyMatch(frame -> frame.contains(Frames6.hex(vm.port().ip6())));
  }

  @Test
  void aGuestsNeighbourDiscoveryNamesOnlyItsOwnMac() {
    provide("flat", null);
    site.install(ipv6("red"));
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1");
    String mac = vm.port().mac();
    String ip = vm.port().ip6();
    String foreign = "024200000007";
    for (byte[] frame :
        List.of(
            Frames6.toGroup(mac, ip, "ff02::1:ff00:1")
                .plain(Frames6.ICMP, "8700SSSS00000000" + Frames6.hex(NEAR6) + "0101" + foreign),
            new Frames6(mac, ip, MAC, NEAR6)
                .plain(Frames6.ICMP, "8800SSSS60000000" + Frames6.hex(ip) + "0201" + foreign))) {
      assertThat(sent(vm, HexFormat.of().formatHex(frame)))
          .singleElement()
          .matches(heard -> heard.endsWith(mac.replace(":", "")));
    }
  }

  @Test
  @KnownBug("neighbour-discovery-names-another-mac")
  void soDoesOneWithTheOtherKindOfOptionFirst() {
    provide("flat", null);
    site.install(ipv6("red"));
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1");
    String mac = vm.port().mac();
    String foreign = "024200000007";
    String options = "0201" + mac.replace(":", "") + "0101" + foreign;
    byte[] frame =
        Frames6.toGroup(mac, vm.port().ip6(), "ff02::1:ff00:1")
            .plain(Frames6.ICMP, "8700SSSS00000000" + Frames6.hex(NEAR6) + options);
    var heard = sent(vm, HexFormat.of().formatHex(frame));
    KnownBugs.demand(() -> assertThat(heard).noneMatch(each -> each.endsWith(foreign)));
  }

  @Test
  void aPortReachesAnothersPairOutsideTheSubnet() {
    provide("lab", 100);
    Vm holder = site.vm("red", "holder", "10.0.1.2", "hv-1", ALL_IN);
    Vm guest = site.vm("red", "guest", "10.0.1.3", "hv-2", ALL_OUT);
    holder.port().patch("'allowed_address_pairs':[{'ip':'198.18.5.4'}]");
    holder.run("ip address add 198.18.5.4/32 dev eth0");
    guest.run("ip route add 198.18.5.4 via 10.0.1.2");
    assertThat(guest.pings("198.18.5.4", 56)).isTrue();
  }

  @Test
  void aGuestOnACutOffGatewayReachesTheAddressesThatThatHasLost() {
    provide("lab", 100);
    site.install(
        """
        {'op':'put','kind':'tenant','name':'blue'},
        {'op':'put','kind':'router','tenant':'blue','name':'r','external_network':'lab','external_ip':'10.0.1.201'},
        {'op':'put','kind':'network','tenant':'blue','name':'b'},
        {'op':'put','kind':'subnet','tenant':'blue','name':'b','network':'b','router':'r','cidr':'10.0.2.0/24'}""");
    site.vm("blue", "vm", "10.0.2.2", "hv-2", ALL_IN);
    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'blue','name':'f','external_network':'lab','ip':'10.0.1.200','port':'vm'}");
    Vm guest = site.vm("red", "vm", "10.0.1.2", "hv-1", ALL_OUT);
    assertThat(guest.pings("10.0.1.200", 56)).isTrue();

    site.rack().call("hold_controllers", "hv-1", true);
    try {
      String heir =
          "{'op':'patch','kind':'external_network','name':'lab','switches':['hv-1','hv-2']}";
      site.client().change(List.of(Json.MAPPER.readTree(heir.replace('\'', '"'))));
      Site.await(
          "the former gateway yields",
          () -> site.shell("hv-1", "ovs-ofctl dump-flows br-int table=247").contains("reg1="));
      Site.await("the guest reaches the heir", () -> guest.pingsAtOnce("10.0.1.200"));
    } finally {
      site.rack().call("hold_controllers", "hv-1", false);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.1.2", "10.0.2.2"})
  void aGuestsPingOfAMachineOutlivesItsIngressRules(String ip) {
    provide("lab", 100);
    attachRouter();
    Vm vm = site.vm("red", "vm", ip, "hv-2", ALL_OUT, ALL_IN);
    BooleanSupplier answered =
        () ->
            site.rack().call("ping", vm.device(), NEAR, 56, Site.PATIENCE_SECONDS, 77).asBoolean();
    assertThat(answered.getAsBoolean()).isTrue();
    vm.port().allow(ALL_OUT);
    assertThat(answered.getAsBoolean()).isTrue();
  }

  @Test
  @KnownBug("provider-flow-dies-with-unrelated-rule")
  void soDoesItsUdpFlow() {
    provide("lab", 100);
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-2", ALL_OUT, ALL_IN);
    Connection flow =
        new Outside(site)
            .connection("udp", vm.device(), "10.0.1.2", 0, "lab", NEAR, 51820, 0)
            .orElseThrow();
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    vm.port().allow(ALL_OUT);
    KnownBugs.demand(() -> assertThat(Connection.leaking(flow.ways())).hasSize(2));
  }

  /** The machine flat plays the physical router between the two segments. */
  @Test
  @KnownBug("default-group-fails-between-vlans")
  void aMemberOnAnotherSegmentIsInItsGroup() {
    provide("flat", null);
    site.install(
        """
        {'op':'put','kind':'external_network','name':'second','physical_network':'flat','vlan':102,
         'mtu':1450,'cidr':'10.0.2.0/24','switches':['hv-1']},
        {'op':'put','kind':'network','tenant':'red','name':'b','external_network':'second'},
        {'op':'put','kind':'subnet','tenant':'red','name':'b','network':'b','cidr':'10.0.2.0/24'}""");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", Rules.allInFrom("10.0.2.2/32"));
    site.port("red", "member", "10.0.2.2").patch("'security_groups':['vm'],'switch':'hv-2'");
    var member = new End(MAC, "10.0.2.2", 4000);
    assertThat(reaches(vm, udp(member, vm.port().end(53)))).isTrue();
    vm.port().allow("{'direction':'ingress','remote_group':'vm'}");
    KnownBugs.demand(() -> assertThat(reaches(vm, udp(member, vm.port().end(54)))).isTrue());
  }

  @Test
  void aTagWithOnlyAPriorityNamesNoVlan() {
    provide("flat", null);
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", ALL_IN);
    String frame = udp(new End(MAC, NEAR, 4000), vm.port().end(53));
    assertThat(reaches(vm, frame, 0xa000)).isTrue();
    assertThat(reaches(vm, frame, 0xa000, 0xa000)).isFalse();
    declare("flat", 100);
    assertThat(reaches(vm, frame, 100)).isTrue();
    assertThat(reaches(vm, frame, 100, 0xa000)).as("before the VLAN's").isFalse();
    assertThat(reaches(vm, frame, 0xa000, 100)).as("behind it").isFalse();
  }

  @Test
  void aGatewayWhoseUplinkAddsATagLosesItsVlans() {
    String gateway = routerBehindTwoGateways();
    site.shell(gateway, "ovs-vsctl set interface trunk external_ids:tern-tagged=true");
    try {
      Site.await("it is replaced", () -> !gateway().equals(gateway));
    } finally {
      site.shell(gateway, "ovs-vsctl remove interface trunk external_ids tern-tagged");
    }
  }

  /** The test writes the pulse and the uplink's rule as the agent of 0.7.0 does. */
  @Test
  void aGatewayWithAnOldAgentIsNamedAndLosesItsVlans() {
    String gateway = routerBehindTwoGateways();
    site.withoutAgent(
        gateway,
        () -> {
          site.shell(
              gateway,
              """
              ovs-ofctl -O OpenFlow15 add-flow br-int table=242,priority=0,cookie=2,actions=note:00
              ovs-ofctl -O OpenFlow15 add-flow br-int table=241,priority=0,xreg6=0,xreg7=0x%x,actions="""
                  .formatted(Seat.mark("uplink/lab")));
          Site.await("it is named", () -> site.troubles().contains("of an earlier release"));
          Site.await("it is replaced", () -> !gateway().equals(gateway));
        });
    Site.await("the new agent is not", () -> !site.troubles().contains("agent"));
  }

  private static String routerBehindTwoGateways() {
    declare("lab", 100);
    site.install(
        """
        {'op':'patch','kind':'external_network','name':'lab','switches':['hv-1','hv-2'],'down_switches':[]},
        {'op':'put','kind':'router','tenant':'red','name':'r','external_network':'lab'}""");
    return gateway();
  }

  private static String gateway() {
    return new Outside(site).gateway();
  }

  @Test
  void aHypervisorWithoutTheUplinkSaysSo() {
    provide("lab", 100);
    Port port = site.port("red", "vm", "10.0.1.2").bind("hv-0");
    Site.await("it is missed", () -> site.troubles().contains("for which it has no uplink"));

    port.bind("hv-1");
    Site.await("it is not", () -> !site.troubles().contains("uplink"));
  }

  private static void declare(String machine, Integer vlan) {
    site.install(
        """
        {'op':'put','kind':'external_network','name':'%s','vlan':%s,'mtu':1450,'cidr':'10.0.1.0/24','switches':['hv-1'],
         'gateway_ip':'10.0.1.1','cidr6':'2001:db8:ff::/64','gateway_ip6':'fe80::1','pool6':'2001:db8:100::/48'},
        {'op':'put','kind':'tenant','name':'red'}"""
            .formatted(machine, vlan));
    site.shell(machine, "ip neighbour flush dev eth0");
    site.rack().call("forget_macs", machine); // An earlier test's guest had the same MAC elsewhere.
  }

  private static void provide(String machine, Integer vlan) {
    declare(machine, vlan);
    site.install(join("red", machine));
  }

  private static void attachRouter() {
    site.install(
        """
        {'op':'put','kind':'router','tenant':'red','name':'r'},
        {'op':'patch','kind':'subnet','tenant':'red','name':'a','router':'r','gateway_ip':'10.0.1.254'},
        {'op':'put','kind':'network','tenant':'red','name':'b'},
        {'op':'put','kind':'subnet','tenant':'red','name':'b','network':'b','router':'r','cidr':'10.0.2.0/24'}""");
  }

  private static String join(String tenant, String machine) {
    return """
        {'op':'put','kind':'tenant','name':'%1$s'},
        {'op':'put','kind':'network','tenant':'%1$s','name':'a','external_network':'%2$s'},
        {'op':'put','kind':'subnet','tenant':'%1$s','name':'a','network':'a','cidr':'10.0.1.0/24'}"""
        .formatted(tenant, machine);
  }

  private static String ipv6(String tenant) {
    return "{'op':'patch','kind':'subnet','tenant':'%s','name':'a','cidr6':'2001:db8:ff::/64'}"
        .formatted(tenant);
  }

  private static String awaitIpv6(Vm vm) {
    site.shell(
        vm.device(),
        "cd /proc/sys/net/ipv6/conf/eth0; echo 0 | tee accept_dad router_solicitation_delay disable_ipv6");
    String ip = vm.port().ip6();
    Site.await(vm + " has its address", () -> vm.run("ip -6 address show -tentative").contains(ip));
    return ip;
  }

  private static Optional<Connection> connect(
      String client, String from, String server, String to, int service) {
    return new Outside(site)
        .connection("tcp", client, from, 0, server, to, service, Site.PATIENCE_SECONDS);
  }

  private static boolean pings(String machine, String ip, double seconds) {
    return site.rack().call("ping", machine, ip, 56, seconds).asBoolean();
  }

  private static String udp(End from, End to) {
    return HexFormat.of().formatHex(new Datagram(Kind.UDP, from, to, Datagram.TTL).bytes());
  }

  private static String tagged(String frame, int... vlans) {
    var text = new StringBuilder(frame);
    for (int vlan : vlans) {
      text.insert(24, "8100%04x".formatted(vlan));
    }
    return text.toString();
  }

  private static boolean reaches(Vm vm, String frame, int... vlans) {
    vm.overheard();
    site.rack().call("inject", "flat", List.of(tagged(frame, vlans)));
    return vm.overheard().stream().anyMatch(heard -> heard.contains(frame.substring(52)));
  }

  /** What the machine flat hears of a guest's frame. */
  private static List<String> sent(Vm vm, String frame) {
    heardFrom(vm);
    vm.inject(HexFormat.of().parseHex(frame));
    return heardFrom(vm);
  }

  /** Its agent may still be announcing it. */
  private static List<String> heardFrom(Vm vm) {
    return overheardFrom(vm).stream().filter(frame -> !isAnnouncement(frame)).toList();
  }

  /** An ARP request for its sender's address, or an advertisement to all. */
  private static boolean isAnnouncement(String frame) {
    return frame.startsWith("0806", 24)
        ? frame.regionMatches(56, frame, 76, 8)
        : frame.startsWith("333300000001") && frame.startsWith("88", 108);
  }

  private static List<String> overheardFrom(Vm vm) {
    String mac = vm.port().mac().replace(":", "");
    return site.rack()
        .call("overheard", "flat")
        .valueStream()
        .map(JsonNode::asString)
        .filter(frame -> frame.startsWith(mac, 12))
        .toList();
  }
}
