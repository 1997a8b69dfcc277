package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.six;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ports with no anti-spoofing, networks with broadcast, and the addresses that guests announce. */
@RealStacks
class EthernetTest {
  private static final String OPEN = "'filtered':false,'anti_spoofing':false";
  private static final String SPARE = "10.0.1.100";
  private static final String SPARE6 = "fd00:1::100";
  private static final String OTHER_MAC = "02:42:00:00:00:07";
  private static final String[] ALL = {ALL_IN, ALL_OUT, six(ALL_IN), six(ALL_OUT)};
  private static final String[] CLIENT = {ALL_OUT, six(ALL_OUT)};

  @RegisterExtension static final Site site = new Site();

  private static final Outside outside = new Outside(site);

  @TempDir static Path files;

  @BeforeAll
  static void addTheOutside() {
    outside.build();
  }

  @BeforeEach
  void addTenant() {
    tenant("red");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-0", "hv-1"})
  void aGuestWithItsOwnBridgeServesAnotherMacAndAddress(String host) {
    outside.open("['hv-2']");
    Vm open = open("open", "10.0.1.2", "hv-0");
    open("bystander", "10.0.1.4", "hv-2");
    Vm neighbour = dual(site.vm("red", "neighbour", "10.0.1.3", host, CLIENT));
    Vm routed = dual(site.vm("red", "routed", "10.0.2.2", host, ALL));
    site.killControllers();
    // The bridge has a MAC of its own, as each guest behind it would.
    site.shell(
        open.device(),
        """
        ip link add br0 address %s mtu 1450 type bridge mcast_snooping 0
        ip address flush dev eth0
        ip link set eth0 master br0
        sysctl -qw net.ipv6.conf.br0.accept_dad=0 net.ipv6.conf.br0.disable_ipv6=0 net.ipv6.conf.eth0.disable_ipv6=1
        ip link set br0 up
        ip address add %s/24 dev br0
        ip address add %s/64 dev br0 nodad
        ip route replace default via 10.0.1.1
        ip -6 route replace default via fe80::1 dev br0"""
            .formatted(OTHER_MAC, SPARE, SPARE6));

    for (Vm client : List.of(neighbour, routed)) {
      assertCarries(client.device(), client.port().ip(), open.device(), SPARE);
      assertCarries(client.device(), client.port().ip6(), open.device(), SPARE6);
      assertThat(client.pings(SPARE, 3000)).isTrue();
    }
    assertThat(neighbour.run("ip neighbour show " + SPARE)).contains(OTHER_MAC);
    assertCarries(open.device(), SPARE, routed.device(), "10.0.2.2");
    assertCarries(open.device(), SPARE6, routed.device(), routed.port().ip6());
    assertCarries(open.device(), Outside.ROUTER, Outside.MACHINE, Outside.FAR);
    assertThat(open.pingIntrudes("10.0.1.3")).as("its neighbours' groups apply").isFalse();
  }

  @Test
  @KnownBug("open-port-with-a-new-mac-gets-no-answers")
  void anOpenPortsGuestIsAnsweredAfterItHasChangedItsMac() {
    Vm guest = open("guest", "10.0.1.3", "hv-0");
    site.vm("red", "peer", "10.0.1.5", "hv-1", ALL);
    assertThat(guest.pings("10.0.1.5", 56)).isTrue();
    guest.run("ip link set eth0 address " + OTHER_MAC);
    KnownBugs.demand(() -> assertThat(guest.pings("10.0.1.5", 56)).isTrue());
  }

  @Test
  void unknownMacsReachOnlyTheOpenPortsOfTheirNetwork() {
    tenant("blue");
    Vm sender = site.vm("red", "sender", "10.0.1.2", "hv-0", Rules.out("udp", 53));
    List<Vm> open = List.of(open("near", "10.0.1.3", "hv-0"), open("far", "10.0.1.4", "hv-1"));
    Vm guarded = site.vm("red", "guarded", "10.0.1.5", "hv-1", ALL);
    Vm elsewhere = open("elsewhere", "10.0.2.2", "hv-1");
    Vm stranger = site.vm("blue", "stranger", "10.0.1.4", "hv-1");
    stranger.port().patch(OPEN);
    Vm[] all = {sender, open.getFirst(), open.getLast(), guarded, elsewhere, stranger};
    End from = sender.port().end(4000);

    assertThat(hearers(sender, udp(from, new End(OTHER_MAC, SPARE, 53)), all)).isEqualTo(open);
    assertThat(hearers(sender, udp(from, new End(OTHER_MAC, SPARE, 54)), all)).isEmpty();
    for (String own : List.of("02:74:72:08:00:00", "02:74:72:08:00:01", "0e:74:0a:00:01:64")) {
      assertThat(hearers(sender, udp(from, new End(own, SPARE, 53)), all)).as(own).isEmpty();
    }

    Vm posing = open.getFirst();
    End target = guarded.port().end(53);
    assertThat(hearers(posing, udp(new End(OTHER_MAC, "192.0.2.9", 1), target), all))
        .containsExactly(guarded);
    for (String note :
        List.of(
            "03:42:00:00:00:07", "02:74:72:00:00:01", "0e:8e:80:00:00:00", "0e:74:0a:00:01:64")) {
      assertThat(hearers(posing, udp(new End(note, SPARE, 1), target), all)).as(note).isEmpty();
    }
    posing.port().patch("'anti_spoofing':true");
    assertThat(hearers(posing, udp(new End(OTHER_MAC, SPARE, 2), target), all)).isEmpty();
    assertThat(hearers(sender, udp(from, new End(OTHER_MAC, SPARE, 53)), all))
        .containsExactly(open.getLast());
  }

  @Test
  void floodsReachTheirNetworkWithinItsGroups() {
    tenant("blue");
    String members = "{'direction':'ingress','remote_group':'sender'}";
    Vm sender =
        dual(
            site.vm(
                "red",
                "sender",
                "10.0.1.2",
                "hv-0",
                ALL_IN,
                Rules.out("udp", 53),
                Rules.out("udp", 68),
                six(Rules.out("udp", 53))));
    Vm near = site.vm("red", "near", "10.0.1.3", "hv-0", in("udp", 53), six(in("udp", 53)));
    Vm far = site.vm("red", "far", "10.0.1.4", "hv-1", members, six(members));
    Vm closed =
        site.vm(
            "red", "closed", "10.0.1.5", "hv-1", in("udp", 54), Rules.allInFrom("10.0.1.64/26"));
    Vm elsewhere = site.vm("red", "elsewhere", "10.0.2.2", "hv-1", ALL);
    Vm stranger = site.vm("blue", "stranger", "10.0.1.4", "hv-1", ALL);
    Vm[] all = {sender, near, far, closed, elsewhere, stranger};
    End from = sender.port().end(4000);
    List<byte[]> floods =
        List.of(
            udp(from, new End(Datagram.BROADCAST, "255.255.255.255", 53)),
            udp(from, new End(Datagram.BROADCAST, "10.0.1.255", 53)),
            udp(from, new End("01:00:5e:01:02:03", "239.1.2.3", 53)),
            udp6(from.mac(), sender.port().ip6()),
            udp6(from.mac(), linkLocal(sender)));
    floods.forEach(frame -> assertThat(hearers(sender, frame, all)).isEmpty());

    Stream.of("red", "blue").forEach(tenant -> broadcast(tenant, true));
    site.install("{'op':'patch','kind':'network','tenant':'red','name':'b','broadcast':true}");
    floods.forEach(frame -> assertThat(hearers(sender, frame, all)).containsExactly(near, far));
    Stream.of(
            udp(from, new End(Datagram.BROADCAST, "255.255.255.255", 54)),
            udp(from, new End(Datagram.BROADCAST, "255.255.255.255", 68)),
            udp(from, new End(Datagram.BROADCAST, "10.0.1.3", 53)),
            udp(new End(from.mac(), SPARE, 4000), new End(Datagram.BROADCAST, "10.0.1.255", 53)),
            udp6(from.mac(), "fe80::99"))
        .forEach(frame -> assertThat(hearers(sender, frame, all)).isEmpty());

    broadcast("red", false);
    floods.forEach(frame -> assertThat(hearers(sender, frame, all)).isEmpty());
  }

  @Test
  void linkLocalAddressesAreFilteredAsOthersAre() {
    broadcast("red", true);
    Vm client = dual(site.vm("red", "client", "10.0.1.2", "hv-0", CLIENT));
    Vm server =
        dual(
            site.vm(
                "red",
                "server",
                "10.0.1.3",
                "hv-1",
                six("{'direction':'ingress','remote_group':'client'}")));

    assertThat(
            site.shell(
                client.device(),
                "ping -6 -c 1 -W %d %s%%eth0 >/dev/null && echo answered || true"
                    .formatted((int) Site.PATIENCE_SECONDS, linkLocal(server))))
        .contains("answered");
    End to = server.port().end(0);
    byte[] unasked =
        new Frames6(to.mac(), linkLocal(server), client.port().mac(), linkLocal(client))
            .plain(Frames6.UDP, "0fa00035000aSSSS7e7e");
    assertThat(hearers(server, unasked, client)).isEmpty();
  }

  @Test
  void aGuestServesDhcpOnlyFromAnOpenPort() {
    broadcast("red", true);
    site.install("{'op':'patch','kind':'subnet','tenant':'red','name':'a','dhcp':false}");
    Vm server = open("server", "10.0.1.2", "hv-0");
    Vm client = site.vm("red", "client", "10.0.1.3", "hv-1", ALL);
    End all = new End(Datagram.BROADCAST, "255.255.255.255", 67);

    assertThat(hearers(client, udp(new End(client.port().mac(), "0.0.0.0", 68), all), server))
        .containsExactly(server);
    End clients = new End(all.mac(), all.ip(), 68);
    assertThat(hearers(server, udp(server.port().end(67), clients), client))
        .containsExactly(client);
    assertThat(hearers(client, udp(client.port().end(67), clients), server)).isEmpty();
    assertThat(hearers(client, udp(client.port().end(67), server.port().end(68)), server))
        .isEmpty();
  }

  @Test
  void norDoesAnotherPortAnswerAnOpenPortsRequestWhereTheAgentLeases() {
    broadcast("red", true);
    Vm asker = open("asker", "10.0.1.2", "hv-0");
    Vm rogue = site.vm("red", "rogue", "10.0.1.3", "hv-1", ALL);

    assertThat(hearers(rogue, udp(rogue.port().end(67), asker.port().end(69)), asker))
        .containsExactly(asker);
    assertThat(hearers(rogue, udp(rogue.port().end(67), asker.port().end(68)), asker)).isEmpty();
    for (int service : List.of(68, 69)) {
      var datagram =
          new Datagram(Kind.UDP, rogue.port().end(67), asker.port().end(service), Datagram.TTL);
      rogue.inject(Frames.as(17, datagram, 600, 2));
      assertThat(asker.overheard().stream().anyMatch(Frames::hasUdpHeader))
          .as("a first fragment for port %d arrives", service)
          .isEqualTo(service == 69);
    }
  }

  @Test
  void anOpenPortsIpv6ReachesASwitchOnWhichNoTenantHasAny() {
    site.deleteTenant("red");
    site.tenant("red");
    broadcast("red", true);
    Vm sender = open("sender", "10.0.1.2", "hv-0");
    Vm far = site.boot(site.port("red", "far", "10.0.1.3").patch("'filtered':false").bind("hv-1"));
    byte[] frame =
        Frames6.toGroup(sender.port().mac(), "fe80::77", "ff02::fb")
            .plain(Frames6.UDP, "14e914e90008SSSS");
    assertThat(hearers(sender, frame, far)).containsExactly(far);
  }

  /** In the first case the pairs are ranges, and in the second the addresses themselves. */
  @ParameterizedTest
  @ValueSource(strings = {"10.0.1.96/28 fd00:1::/112", SPARE + " " + SPARE6})
  void anAnnouncedAddressMovesWithinTwoSecondsWithNoController(String pairs) {
    broadcast("red", true);
    outside.open("['hv-2']");
    site.port("red", "reserved", SPARE);
    outside.floatTo("reserved");
    List<Vm> holders =
        List.of(holder("one", "10.0.1.2", "hv-0", pairs), holder("two", "10.0.1.3", "hv-1", pairs));
    Vm neighbour = dual(site.vm("red", "neighbour", "10.0.1.4", "hv-1", CLIENT));
    Vm routed = dual(site.vm("red", "routed", "10.0.2.2", "hv-2", CLIENT));
    site.killControllers();

    for (Vm holder : holders) {
      site.shell(
          holder.device(),
          "ip address add %s/32 dev eth0; ip address add %s/128 dev eth0 nodad"
              .formatted(SPARE, SPARE6));
      if (holder != holders.getFirst()) { // The first is found by asking.
        announce(holder);
      }
      double seconds = Rack.KERNEL ? Site.PATIENCE_SECONDS : 2;
      for (Vm client : List.of(neighbour, routed)) {
        for (String ip : List.of(SPARE, SPARE6)) {
          assertThat(site.rack().call("ping", client.device(), ip, 56, seconds).asBoolean())
              .as("%s pings %s at %s", client, ip, holder)
              .isTrue();
        }
        assertCarries(client.device(), client.port().ip(), holder.device(), SPARE);
        assertCarries(client.device(), client.port().ip6(), holder.device(), SPARE6);
      }
      assertCarries(Outside.MACHINE, Outside.UPSTREAM, holder.device(), Outside.FLOATING);
      site.shell(
          holder.device(),
          "ip address delete %s/32 dev eth0; ip address delete %s/128 dev eth0"
              .formatted(SPARE, SPARE6));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'r'", "null"})
  void aSharedAddressOutlivesTheComingOfBroadcast(String router) {
    site.install(
        "{'op':'patch','kind':'subnet','tenant':'red','name':'a','router':%s}".formatted(router));
    Vm holder = holder("holder", "10.0.1.2", "hv-0", SPARE);
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.4", "hv-1", CLIENT);
    holder.run("ip address add %s/32 dev eth0".formatted(SPARE));
    neighbour.run("ip neighbour replace %s lladdr 0e:74:0a:00:01:64 dev eth0".formatted(SPARE));
    assertThat(neighbour.pings(SPARE, 56)).isTrue();
    broadcast("red", true);
    assertCarries(neighbour.device(), "10.0.1.4", holder.device(), SPARE);
  }

  /** A guest may be the router of such a subnet. */
  @Test
  void withNoRouterNoQuestionClaimsTheGatewaysAddress() {
    site.install("{'op':'patch','kind':'subnet','tenant':'red','name':'a','router':null}");
    broadcast("red", true);
    Vm holder = holder("holder", "10.0.1.2", "hv-0", SPARE);
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.4", "hv-1", CLIENT);
    holder.run("ip address add %s/32 dev eth0".formatted(SPARE));
    holder.run("ip neighbour replace 10.0.1.1 lladdr %s dev eth0 nud stale".formatted(OTHER_MAC));
    neighbour.run("ip neighbour replace %s lladdr 0e:74:0a:00:01:64 dev eth0".formatted(SPARE));

    assertThat(neighbour.pings(SPARE, 56)).isTrue();
    assertThat(holder.run("ip neighbour show 10.0.1.1")).contains(OTHER_MAC);
  }

  @Test
  void aPortAnswersForNoAddressOutsideItsPairs() {
    broadcast("red", true);
    Vm holder = holder("holder", "10.0.1.2", "hv-0", "10.0.1.64/28 fd00:1::200/120");
    Vm neighbour = dual(site.vm("red", "neighbour", "10.0.1.4", "hv-1", CLIENT));
    Vm routed = dual(site.vm("red", "routed", "10.0.2.2", "hv-2", CLIENT));
    site.shell(
        holder.device(),
        "ip address add %s/32 dev eth0; ip address add %s/128 dev eth0 nodad"
            .formatted(SPARE, SPARE6));
    neighbour.overheard();
    announce(holder);

    assertThat(neighbour.overheard())
        .noneMatch(frame -> frame.contains("0a000164") || frame.contains(Frames6.hex(SPARE6)));
    for (Vm client : List.of(neighbour, routed)) {
      assertThat(Stream.of(SPARE, SPARE6)).noneMatch(client::pingIntrudes);
    }
  }

  @Test
  void aRangeLetsNoPortSpeakForARouterOrAnotherPort() {
    broadcast("red", true);
    Vm appliance = holder("appliance", "10.0.1.2", "hv-0", "0.0.0.0/0 ::/0");
    Vm victim = dual(site.vm("red", "victim", "10.0.1.3", "hv-1", ALL));
    Vm hearer = site.vm("red", "hearer", "10.0.1.4", "hv-2", ALL);
    Vm open = open("open", "10.0.1.5", "hv-0");
    List<String> taken =
        List.of(
            "10.0.1.1", "10.0.1.3", "fe80::1", "fd00:1::1", victim.port().ip6(), linkLocal(victim));

    for (String ip : taken) {
      assertThat(claims(appliance, ip, hearer))
          .as(ip)
          .allMatch(frame -> hearers(appliance, frame, hearer).isEmpty());
      assertThat(claims(open, ip, hearer))
          .as(ip)
          .noneMatch(frame -> hearers(open, frame, hearer).isEmpty());
    }
    for (String ip : List.of(SPARE, SPARE6, "10.0.1.2", appliance.port().ip6())) {
      assertThat(claims(appliance, ip, hearer))
          .as(ip)
          .noneMatch(frame -> hearers(appliance, frame, hearer).isEmpty());
    }
  }

  /** Each kind of frame by which the hearer would learn that the guest has the address. */
  private static List<byte[]> claims(Vm vm, String ip, Vm hearer) {
    String mac = vm.port().mac();
    if (!ip.contains(":")) {
      var from = new End(mac, ip, 0);
      var nobody = new End(Datagram.BROADCAST, "10.0.1.222", 0);
      return List.of(
          new Datagram(Kind.ARP_REQUEST, from, nobody, 0).bytes(),
          new Datagram(Kind.ARP_REPLY, from, nobody, 0).bytes(),
          new Datagram(Kind.ARP_REPLY, from, hearer.port().end(0), 0).bytes());
    }
    String option = "01" + mac.replace(":", "");
    return List.of(
        Frames6.toGroup(mac, vm.port().ip6(), "ff02::1")
            .plain(Frames6.ICMP, "8800SSSS20000000" + Frames6.hex(ip) + "02" + option),
        Frames6.toGroup(mac, ip, "ff02::1:ff00:222")
            .plain(Frames6.ICMP, "8700SSSS00000000" + Frames6.hex("fd00:1::222") + "01" + option));
  }

  /** The other ports have no guests. They fill hv-0, and are all offered each question. */
  @Test
  void anAddressMovesAmongTheMostPortsThatASwitchMayHave() {
    broadcast("red", true);
    List<Vm> holders =
        List.of(holder("one", "10.0.1.2", "hv-0", SPARE), holder("two", "10.0.1.3", "hv-1", SPARE));
    Vm routed = site.vm("red", "routed", "10.0.2.2", "hv-2", CLIENT);
    crowd(
        254,
        "'security_groups':['one','two'],'allowed_address_pairs':[{'ip':'%s'}]".formatted(SPARE));
    Vm last = site.vm("red", "last", "10.0.1.4", "hv-0", in("udp", 53));

    for (Vm holder : holders) {
      holder.run("ip address add %s/32 dev eth0".formatted(SPARE));
      announce(holder);
      assertThat(
              site.rack()
                  .call("ping", routed.device(), SPARE, 56, Rack.KERNEL ? Site.PATIENCE_SECONDS : 2)
                  .asBoolean())
          .isTrue();
      holder.run("ip address delete %s/32 dev eth0".formatted(SPARE));
      byte[] frame = udp(holder.port().end(4000), new End(Datagram.BROADCAST, "10.0.1.255", 53));
      assertThat(hearers(holder, frame, last)).containsExactly(last);
    }
  }

  @Test
  void aFloodIsShutOutAndStopsNoOtherTenant() {
    tenant("blue");
    Stream.of("red", "blue").forEach(tenant -> broadcast(tenant, true));
    Vm bully = site.vm("red", "bully", "10.0.1.2", "hv-0", ALL);
    Vm near = site.vm("red", "near", "10.0.1.3", "hv-1", ALL);
    crowd(200, "'filtered':false");
    Vm client = site.vm("blue", "client", "10.0.1.2", "hv-0", ALL);
    Vm server = site.vm("blue", "server", "10.0.1.3", "hv-1", ALL);
    var all = new End(Datagram.BROADCAST, "10.0.1.255", 53);
    byte[] frame = udp(bully.port().end(4000), all);

    bully.floodDuring(
        List.of(frame),
        () -> {
          Site.await(
              "it is shut out",
              () ->
                  site.shell("hv-0", "ovs-ofctl -O OpenFlow15 dump-flows br-int table=245")
                      .contains("reg9=0x500/0xf00"));
          assertThat(client.connect("tcp", server, 22).ways())
              .allMatch(way -> way.carries(1_000_000));
          assertThat(hearers(client, udp(client.port().end(4000), all), server))
              .containsExactly(server);
        });
    Site.await(
        "it may send again",
        () -> !hearers(bully, udp(bully.port().end(4001), all), near).isEmpty());
  }

  /**
   * The user-space tracker hands them to the next visit, here that for the port beside the sender.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherTenantsLeftOverFragmentsFollowNoCopy(boolean flood) {
    tenant("blue");
    broadcast("red", flood);
    Vm stranger = site.vm("blue", "stranger", "10.0.2.2", "hv-0");
    site.port("blue", "target", "10.0.2.3").bind("hv-2");
    Vm sender = site.vm("red", "sender", "10.0.1.4", "hv-0", ALL);
    holder("near", "10.0.1.2", "hv-0", SPARE);
    Vm far = holder("far", "10.0.1.3", "hv-1", SPARE);
    far.port().patch("'filtered':false");
    End to =
        flood
            ? new End(Datagram.BROADCAST, "10.0.1.255", 53)
            : new End("0e:74:0a:00:01:64", SPARE, 53);
    var refused =
        new Datagram(
            Kind.UDP,
            stranger.port().end(9),
            new End("52:54:00:00:02:03", "10.0.2.3", 53),
            Datagram.TTL);
    far.overheard();

    stranger.inject(Frames.fragments(refused, 160, 400));
    sender.inject(udp(sender.port().end(4000), to));

    assertThat(far.overheard()).filteredOn(Frames::isIp).hasSize(1);
  }

  /** Adds ports on hv-0, in a further subnet of the first network. */
  private static void crowd(int ports, String fields) {
    site.install(
        "{'op':'put','kind':'subnet','tenant':'red','name':'crowd','network':'a','cidr':'10.0.8.0/22'}"
            + IntStream.range(0, ports)
                .mapToObj(
                    i ->
                        ",{'op':'put','kind':'port','tenant':'red','name':'p%d','subnet':'crowd','switch':'hv-0',%s}"
                            .formatted(i, fields))
                .collect(Collectors.joining()));
  }

  @Test
  void aKeepalivedPairMovesItsAddressesInBothFamilies() throws IOException {
    broadcast("red", true);
    Vm master = holder("master", "10.0.1.2", "hv-0", SPARE + " " + SPARE6);
    Vm backup = holder("backup", "10.0.1.3", "hv-1", SPARE + " " + SPARE6);
    Vm routed = dual(site.vm("red", "routed", "10.0.2.2", "hv-2", CLIENT));
    site.killControllers();
    int process = keepalived(master, 200);
    Site.await("the master has them", () -> Stream.of(SPARE, SPARE6).allMatch(routed::pingsAtOnce));
    backup.overheard();
    keepalived(backup, 100);
    var heard = new StringBuilder();
    Site.await(
        "the backup has outlasted its own timer",
        () -> {
          backup.overheard().stream()
              .filter(frame -> frame.startsWith("333300000012"))
              .forEach(_ -> heard.append('.'));
          return heard.length() > 6;
        });
    assertThat(backup.run("ip address")).doesNotContain(SPARE, SPARE6);

    master.run("kill " + process);
    Site.await(
        "the backup has them",
        () -> Stream.of(SPARE, SPARE6).allMatch(backup.run("ip address")::contains));
    assertCarries(routed.device(), "10.0.2.2", backup.device(), SPARE);
    assertCarries(routed.device(), routed.port().ip6(), backup.device(), SPARE6);
  }

  private static int keepalived(Vm vm, int priority) throws IOException {
    String instance =
        "vrrp_instance %s {\n interface eth0\n virtual_router_id 7\n priority %d\n advert_int 1\n virtual_ipaddress {\n %s\n }\n}\n";
    String name = files.resolve("keepalived-" + priority).toString();
    Files.writeString(
        Path.of(name),
        "global_defs {\n vrrp_version 3\n}\n"
            + instance.formatted("four", priority, SPARE + "/32")
            + instance.formatted("six", priority, SPARE6 + "/128"));
    return vm.start("keepalived -nP -f %1$s -p %1$s.pid -r %1$s.vrrp".formatted(name));
  }

  private static void tenant(String name) {
    site.tenant(name);
    site.install(
        """
        {'op':'patch','kind':'subnet','tenant':'%1$s','name':'a','cidr6':'fd00:1::/64'},
        {'op':'patch','kind':'subnet','tenant':'%1$s','name':'b','cidr6':'fd00:2::/64'}"""
            .formatted(name));
  }

  private static void broadcast(String tenant, boolean on) {
    site.install(
        "{'op':'patch','kind':'network','tenant':'%s','name':'a','broadcast':%s}"
            .formatted(tenant, on));
  }

  private static Vm open(String name, String ip, String host) {
    return site.boot(site.port("red", name, ip).patch(OPEN).bind(host));
  }

  private static Vm holder(String name, String ip, String host, String pairs) {
    Port port =
        site.port("red", name, ip, ALL)
            .patch(
                "'allowed_address_pairs':[{'ip':'%s'}]"
                    .formatted(pairs.replace(" ", "'},{'ip':'")));
    return dual(site.boot(port.bind(host)));
  }

  private static Vm dual(Vm vm) {
    site.shell(
        vm.device(),
        "cd /proc/sys/net/ipv6/conf/eth0; echo 0 | tee accept_dad router_solicitation_delay disable_ipv6");
    Site.await(
        vm + " has its address",
        () -> vm.run("ip -6 address show -tentative").contains(vm.port().ip6()));
    return vm;
  }

  private static String linkLocal(Vm vm) {
    return vm.port().ip6().replaceFirst("^fd00:1:0?:", "fe80::");
  }

  private static void announce(Vm holder) {
    String mac = holder.port().mac();
    var all = new End(Datagram.BROADCAST, SPARE, 0);
    holder.inject(
        new Datagram(Kind.ARP_REQUEST, all.withMac(mac), all, 0).bytes(),
        Frames6.toGroup(mac, SPARE6, "ff02::1")
            .plain(
                Frames6.ICMP,
                "8800SSSS20000000" + Frames6.hex(SPARE6) + "0201" + mac.replace(":", "")));
  }

  private static void assertCarries(String client, String from, String server, String to) {
    assertThat(outside.connection("tcp", client, from, 0, server, to, 443, Site.PATIENCE_SECONDS))
        .as("%s calls %s", from, to)
        .hasValueSatisfying(open -> assertThat(open.ways()).allMatch(way -> way.carries(100_000)));
  }

  private static byte[] udp(End from, End to) {
    return new Datagram(Kind.UDP, from, to, Datagram.TTL).bytes();
  }

  private static byte[] udp6(String mac, String from) {
    return Frames6.toGroup(mac, from, "ff02::fb").plain(Frames6.UDP, "0fa00035000aSSSS7e7e");
  }

  /** Those that get the frame just as it was sent, once for each copy. */
  private static List<Vm> hearers(Vm sender, byte[] frame, Vm... among) {
    Stream.of(among).forEach(Vm::overheard);
    sender.inject(frame);
    String sent = HexFormat.of().formatHex(frame);
    return Stream.of(among)
        .flatMap(vm -> vm.overheard().stream().filter(sent::equals).map(_ -> vm))
        .toList();
  }
}
