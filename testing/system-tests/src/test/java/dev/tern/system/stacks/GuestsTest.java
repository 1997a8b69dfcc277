package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Pause;
import dev.tern.system.OnRequest;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A guest's addresses: from DHCP, of appliances, and those that move. */
@RealStacks
class GuestsTest {
  private static final String SHARED = "10.0.1.100";
  private static final String SHARED_MAC = "0e:74:0a:00:01:64";

  @RegisterExtension static final Site site = new Site();

  /** It lies in the source tree's target folder, which a kernel's guest can read. */
  private static Path files;

  @BeforeAll
  static void prepare() throws IOException {
    files = Files.createDirectories(Path.of("target/guests").toAbsolutePath());
  }

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
  }

  @Test
  void twoDhcpClientsGetAllThatTheirSubnetSays() throws IOException {
    site.install(
        """
        {'op':'patch','kind':'network','tenant':'red','name':'a','mtu':1400},
        {'op':'patch','kind':'subnet','tenant':'red','name':'a','dns_servers':['9.9.9.9','1.1.1.1'],
         'host_routes':[{'destination':'172.16.0.0/12','nexthop':'10.0.1.9'}]}""");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0");
    vm.run("ip address flush dev eth0");
    assertThat(vm.run("udhcpc -i eth0 -fnq -O mtu -O staticroutes -s " + script()))
        .contains(
            "\nip=10.0.1.2\n",
            "\nmask=24\n",
            "\nrouter=10.0.1.1\n",
            "\nmtu=1400\n",
            "\ndns=9.9.9.9 1.1.1.1\n",
            "\nstaticroutes=172.16.0.0/12 10.0.1.9 0.0.0.0/0 10.0.1.1\n");
    assertThat(dhclient(vm))
        .contains(
            "new_ip_address=10.0.1.2\n",
            "new_routers=10.0.1.1\n",
            "new_interface_mtu=1400\n",
            "new_domain_name_servers=9.9.9.9 1.1.1.1\n",
            "new_dhcp_renewal_time=10\n");
  }

  @Test
  void aGuestWhoseSubnetHasMovedIsRefusedItsOldAddress() throws IOException {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0");
    dhclient(vm);
    site.install("{'op':'patch','kind':'subnet','tenant':'red','name':'a','cidr':'10.0.7.0/24'}");
    assertThat(dhclient(vm))
        .containsSubsequence("DHCPREQUEST for 10.0.1.2", "DHCPNAK", "bound to 10.0.7.2");
  }

  @Test
  void aFloodOfRequestsStaysInTheDatapathAndKeepsNobodyFromAnAddress() throws IOException {
    Vm noisy = site.vm("red", "noisy", "10.0.1.2", "hv-0");
    Vm quiet = site.vm("red", "quiet", "10.0.1.3", "hv-0");
    String mac = noisy.port().mac().replace(":", "");
    byte[] discover =
        HexFormat.of()
            .parseHex(
                "ffffffffffff"
                    + mac
                    + "0800"
                    + "45000110000000004011"
                    + "79de"
                    + "00000000ffffffff"
                    + "0044004300fc0000"
                    + "01010600"
                    + "00".repeat(24)
                    + mac
                    + "00".repeat(202)
                    + "63825363350101ff");
    String script = script();
    noisy.floodDuring(
        List.of(discover),
        () -> {
          Site.await(
              "it is shut out",
              () ->
                  site.rack()
                      .appctl("hv-0", "bridge/dump-flows", "br-int")
                      .contains("table_id=245"));
          assertThat(quiet.run("udhcpc -i eth0 -fnq -t 20 -T 1 -s " + script))
              .contains("\nip=10.0.1.3\n");
        });
    assertThat(noisy.overheard()).isNotEmpty().hasSizeLessThan(500);
  }

  @Test
  void anApplianceCarriesAStaticRouteBothWays() {
    site.install(
        "{'op':'patch','kind':'router','tenant':'red','name':'r','routes':[{'destination':'192.168.5.0/24','nexthop':'10.0.1.9'}]}");
    Vm client = site.vm("red", "client", "10.0.2.2", "hv-0", ALL_OUT);
    Vm appliance = site.vm("red", "appliance", "10.0.1.9", "hv-1", ALL_IN);
    appliance.run("ip address add 192.168.5.5/32 dev eth0");
    assertThat(client.pingIntrudes("192.168.5.5")).isFalse();
    appliance.port().patch("'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    assertThat(client.pings("192.168.5.5", 56)).isTrue();
  }

  @ParameterizedTest(name = "to {0}")
  @ValueSource(strings = {"10.0.1.3", "10.0.2.3"})
  void repliesComeBackThroughAnAppliance(String serverIp) {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = site.vm("red", "server", serverIp, "hv-2", in("tcp", 22), ALL_OUT);
    Vm appliance =
        site.vm("red", "appliance", "10.0.1.9", "hv-1", in("tcp", 22), Rules.out("tcp", 22));
    appliance.port().patch("'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    appliance.run(
        "sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.eth0.send_redirects=0"
            + " net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth0.rp_filter=0");
    client.run("ip route add " + serverIp + " via 10.0.1.9");
    if (serverIp.startsWith("10.0.1.")) {
      server.run("ip route add 10.0.1.2 via 10.0.1.9");
    } else {
      site.install(
          "{'op':'patch','kind':'router','tenant':'red','name':'r','routes':[{'destination':'10.0.1.2/32','nexthop':'10.0.1.9'}]}");
    }
    Connection open = client.connect("tcp", server, 22);
    assertThat(open.ways()).allMatch(way -> way.carries(10_000));
    for (Vm end : List.of(client, server)) {
      end.migrate("hv-1");
      assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    }
    server.port().allow(ALL_OUT);
    assertThat(Connection.leaking(open.ways())).isEmpty();

    server.port().allow(in("tcp", 22));
    open = client.connect("tcp", server, 22);
    appliance.port().allow(Rules.out("tcp", 22));
    assertThat(Connection.leaking(open.ways())).isEmpty();
  }

  @Test
  void anApplianceFindsItsOwnAddressFree() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0");
    vm.port().patch("'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    Port port = vm.port();
    vm.overheard();
    vm.inject(
        new Datagram(
                Kind.ARP_REQUEST,
                new End(port.mac(), "0.0.0.0", 0),
                port.end(0).withMac(Datagram.BROADCAST),
                0)
            .bytes());
    assertThat(vm.overheard()).isEmpty();
  }

  @Test
  void aSharedAddressGoesToWhoeverAnnouncedItLast() {
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.2", "hv-0", ALL_OUT);
    List<Vm> sharers =
        List.of(sharer("one", "10.0.1.3", "hv-0"), sharer("two", "10.0.1.4", "hv-1"));
    sharers.forEach(each -> each.run("ip address add " + SHARED + "/24 dev eth0"));
    for (List<Vm> order : List.of(sharers, sharers.reversed())) {
      Vm owner = order.getFirst();
      Vm other = order.getLast();
      String mac = owner.port().mac().replace(":", "");
      owner.inject(
          HexFormat.of()
              .parseHex(
                  "ffffffffffff"
                      + mac
                      + "08060001080006040001"
                      + mac
                      + "0a000164"
                      + "0000000000000a000164"));
      Site.await(
          "only " + owner + " gets its packets",
          () -> {
            other.overheard();
            return neighbour.pingsAtOnce(SHARED) && other.overheard().isEmpty();
          });
    }
  }

  @Test
  void aPortThatAlsoListsASharedAddressKeepsItsConnectionToIt() {
    Vm client = site.vm("red", "client", "10.0.1.3", "hv-0", in("udp", 53), ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.4", "hv-1", in("udp", 53));
    for (Vm each : List.of(client, server)) {
      each.port().patch("'allowed_address_pairs':[{'ip':'" + SHARED + "'}]");
      each.run("ip address flush dev eth0"); // So that it answers nothing.
    }
    var ask =
        new Datagram(Kind.UDP, client.port().end(9), new End(SHARED_MAC, SHARED, 53), Datagram.TTL);
    var answer =
        new Datagram(Kind.UDP, ask.to().withMac(server.port().mac()), ask.from(), Datagram.TTL);
    client.inject(ask.bytes());
    server.inject(answer.bytes());
    client.inject(ask.bytes());
    site.rack().appctl("hv-1", "dpctl/flush-conntrack");
    client.overheard();
    server.inject(answer.bytes());
    assertThat(client.overheard()).anyMatch(Frames::isIp);
  }

  @Test
  @OnRequest
  void keepalivedMovesItsAddressAndDhcpIsAnsweredWithNoController() throws IOException {
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.2", "hv-0", ALL_OUT);
    Vm routed = site.vm("red", "routed", "10.0.2.2", "hv-2", ALL_OUT);
    Vm master = sharer("master", "10.0.1.3", "hv-1");
    Vm backup = sharer("backup", "10.0.1.4", "hv-2");
    site.killControllers();
    assertThat(dhclient(neighbour)).contains("bound to 10.0.1.2");
    int process = keepalived(master, 200);
    Site.await("the master has it", () -> neighbour.pingsAtOnce(SHARED));
    keepalived(backup, 100);
    Pause.sleep(
        Duration.ofMillis(
            Rack.KERNEL ? 10_000 : 1000)); // Unless it hears the master, it takes over.
    assertThat(backup.run("ip address")).doesNotContain(SHARED);
    backup.overheard();
    assertThat(routed.pings(SHARED, 56)).isTrue();
    assertThat(backup.overheard()).noneMatch(frame -> frame.startsWith("01", 46));

    JsonNode pings =
        neighbour.pingDuring(
            SHARED,
            0,
            () -> {
              Site.await("it is answered", () -> routed.pingsAtOnce(SHARED));
              master.run("kill " + process);
              Site.await(
                  "the backup has it",
                  () -> backup.run("ip address").contains(SHARED) && routed.pingsAtOnce(SHARED));
              Site.await("the neighbour reaches it", () -> neighbour.pingsAtOnce(SHARED));
            });
    System.out.println("the shared address was out of reach for " + pings.get("gap") + " s");
  }

  /** A device with a virtual MAC would hear no other. */
  @Test
  void vrrpArrivesAsAMulticast() {
    Vm master = sharer("master", "10.0.1.3", "hv-1");
    Vm backup = sharer("backup", "10.0.1.4", "hv-2");
    End routers = new End("01:00:5e:00:00:12", "224.0.0.18", 1);
    master.inject(
        Frames.as(112, new Datagram(Kind.UDP, master.port().end(1), routers, Datagram.TTL), 20, 1));
    assertThat(backup.overheard())
        .filteredOn(frame -> Frames.hasProtocol(frame, 112))
        .singleElement()
        .asString()
        .startsWith("01005e000012");
  }

  @Test
  void aNeighbourReachesAnAddressThatHasPassedToAnotherPort() {
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.2", "hv-0", ALL_OUT);
    Vm old = site.vm("red", "old", "10.0.1.3", "hv-1", ALL_IN);
    assertThat(neighbour.pings(old)).isTrue();
    neighbour.run("ip neighbour replace 10.0.1.3 dev eth0 lladdr " + old.port().mac());
    old.port().patch("'ip':'10.0.1.30'");
    Vm heir =
        site.boot(
            site.port("red", "heir", "10.0.1.4", ALL_IN).patch("'ip':'10.0.1.3'").bind("hv-2"));
    old.overheard();
    assertThat(neighbour.pings(heir)).isTrue();
    assertThat(old.overheard()).isEmpty();
  }

  @Test
  void aNeighbourReachesAnAddressThatStopsOrStartsBeingShared() {
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.2", "hv-0", ALL_OUT);
    Vm one = sharer("one", "10.0.1.3", "hv-1");
    Vm two = site.vm("red", "two", "10.0.1.4", "hv-2", PINGS_IN);
    List.of(one, two).forEach(each -> each.run("ip address add " + SHARED + "/24 dev eth0"));
    String pin = "ip neighbour replace " + SHARED + " dev eth0 lladdr ";
    neighbour.run(pin + SHARED_MAC);
    one.port().patch("'ip':'" + SHARED + "','allowed_address_pairs':[]");
    one.poseAs(one.port());
    assertThat(neighbour.pings(SHARED, 56)).isTrue();

    neighbour.run(pin + one.port().mac());
    one.port().patch("'ip':'10.0.1.3'");
    two.port().patch("'allowed_address_pairs':[{'ip':'" + SHARED + "'}]");
    one.overheard();
    assertThat(neighbour.pings(SHARED, 56)).isTrue();
    assertThat(one.overheard()).noneMatch(Frames::isIp);
  }

  @ParameterizedTest(name = "from {0}")
  @ValueSource(strings = {"192.168.0.1", "10.0.1.2"})
  void theMacDecidesForASharedNextHopAndForALoadBalancer(String source) {
    Vm balancer = site.vm("red", "balancer", "10.0.1.2", "hv-0", ALL_OUT);
    balancer.port().patch("'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    Vm one = sharer("one", "10.0.1.3", "hv-1");
    Vm two = sharer("two", "10.0.1.4", "hv-2");
    End client = new End(balancer.port().mac(), source, 1);
    List.of(one, two).forEach(Vm::overheard);
    balancer.inject(
        new Datagram(Kind.PING, client, new End(two.port().mac(), SHARED, 1), Datagram.TTL)
            .bytes());
    assertThat(two.overheard()).anyMatch(Frames::isIp);
    assertThat(one.overheard()).noneMatch(Frames::isIp);

    Vm far = site.vm("red", "far", "10.0.1.5", "hv-0", ALL_IN);
    End viaShared = far.port().end(2).withMac(SHARED_MAC);
    balancer.inject(
        new Datagram(Kind.PING, balancer.port().end(2), viaShared, Datagram.TTL).bytes());
    assertThat(one.overheard()).anyMatch(Frames::isIp);
    assertThat(far.overheard()).noneMatch(Frames::isIp);
  }

  @Test
  void aRuleNamesAnIcmpType() {
    String echo = "{'direction':'%s','protocol':1,'icmp_type':%d,'icmp_code':0}";
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", echo.formatted("egress", 8));
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", echo.formatted("ingress", 13));
    assertThat(client.pingIntrudes(server.port().ip())).isFalse();
    assertThat(client.pings("10.0.1.1", 56)).isTrue();
    assertThat(client.pings("10.0.1.1", 3000)).isTrue();
    server.port().allow(echo.formatted("ingress", 8));
    assertThat(client.pings(server)).isTrue();
    assertThat(client.pings(server.port().ip(), 3000)).isTrue();
  }

  private static Vm sharer(String name, String ip, String switchName) {
    String vrrp = "{'direction':'%s','protocol':'vrrp'}";
    Vm vm =
        site.vm(
            "red",
            name,
            ip,
            switchName,
            PINGS_IN,
            vrrp.formatted("ingress"),
            vrrp.formatted("egress"));
    vm.port().patch("'allowed_address_pairs':[{'ip':'" + SHARED + "'}]");
    return vm;
  }

  private static int keepalived(Vm vm, int priority) throws IOException {
    Path settings =
        Files.writeString(
            files.resolve("keepalived-" + priority),
            """
        global_defs {
          vrrp_version 3
        }
        vrrp_instance shared {
          interface eth0
          virtual_router_id 7
          priority %d
          advert_int %s
          virtual_ipaddress {
            %s/24
          }
        }
        """
                .formatted(priority, Rack.KERNEL ? "1" : "0.2", SHARED));
    return vm.start(
        "keepalived -nP -f %s -p %s -r %s"
            .formatted(settings, scratch(vm, "pid"), scratch(vm, "vrrp")));
  }

  /** Runs it until it is bound. It starts from the lease that it had, if any. */
  private static String dhclient(Vm vm) throws IOException {
    String run =
        "dhclient -d -v -1 -sf %s -lf %s -pf /dev/null eth0"
            .formatted(script(), scratch(vm, "leases"));
    String shell =
        "touch %s; { %s 2>&1 & echo $!; wait; } | { read -r pid; sed '/^bound to/q'; kill $pid; }"
            .formatted(scratch(vm, "leases"), run);
    return site.rack().run(vm.device(), List.of("sh", "-c", shell));
  }

  /** A file that lasts as long as the rack. */
  private static String scratch(Vm vm, String ending) {
    return site.rack().run("hv-0", List.of("printenv", "OVS_RUNDIR")).strip()
        + "/"
        + vm.device()
        + "."
        + ending;
  }

  /** For a DHCP client to call. It prints what the client has learned. */
  private static String script() throws IOException {
    Path script = Files.writeString(files.resolve("print"), "#!/bin/sh\nenv >&2\n");
    return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"))
        .toString();
  }
}
