package dev.tern.system.stacks;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Rack;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Metadata and names, for real clients. hv-0 and hv-1 have mocks behind them, and hv-2 nothing. */
@RealStacks
class ServicesTest {
  private static final String SERVICE = "192.0.2.254";
  private static final String MOCKS =
      System.getProperty("tern.root") + "/testing/hypervisor/mocks.py";

  @RegisterExtension static final Site site = new Site();

  @BeforeAll
  static void attach() {
    for (String host : List.of("hv-0", "hv-1")) {
      String secret =
          site.shell(host, "cd $OVS_RUNDIR; echo sesame >secret; realpath secret").strip();
      site.rack()
          .call(
              "start_program",
              host,
              List.of("python3", MOCKS, "127.0.0.1", "8775", "5353", secret));
      if (Rack.KERNEL) {
        startUnderEmulation(host, secret);
      }
      site.rack()
          .attachWith(
              host,
              "--limits-only",
              "--metadata",
              "http://127.0.0.1:8775/",
              "--metadata-secret",
              secret,
              "--resolvers",
              "127.0.0.1:5353");
      Site.await("the mocks listen", () -> site.shell(host, "ss -Hltn").contains(":8775"));
    }
  }

  /** That takes longer than tern-attach waits. */
  private static void startUnderEmulation(String host, String secret) {
    site.shell(
        host,
        "ovs-vsctl add bridge br-int external_ids tern-metadata='\"http://127.0.0.1:8775/\"'"
            + " tern-resolvers='\"127.0.0.1:5353\"' tern-metadata-secret="
            + secret);
    Waiting.until(
        Duration.ofMinutes(10),
        () -> site.shell(host, "sleep 3; ovs-vsctl list-ports br-int").contains("tern-services"));
  }

  @BeforeEach
  void makeTenants() {
    for (String tenant : List.of("red", "blue")) {
      site.tenant(tenant);
      patchSubnet(
          tenant,
          "a",
          "'metadata':true,'dns_domain':'Shop.Internal.','service_ip':'" + SERVICE + "'");
    }
  }

  @Test
  void eachMemberOfABalancerIsJudgedByItsOwnAnswersToAHealthCheck() {
    patchSubnet("blue", "a", "'router':null,'metadata':false,'dns_domain':null");
    Vm red = site.vm("red", "web", "10.0.1.2", "hv-0");
    Vm blue = site.vm("blue", "web", "10.0.1.2", "hv-0");
    for (String tenant : List.of("red", "blue")) {
      site.install(
          """
          {'op':'put','kind':'port','tenant':'%1$s','name':'vip','subnet':'a'},
          {'op':'put','kind':'load_balancer','tenant':'%1$s','name':'tcp','port':'vip',
           'members':['web'],'health_check':{'port':8080}},
          {'op':'put','kind':'load_balancer','tenant':'%1$s','name':'http','port':'vip',
           'members':['web'],'health_check':{'path':'/%1$s'},
           'listeners':[{'protocol':'tcp','port':80,'target_port':8080}]}"""
              .formatted(tenant));
    }

    String serve = "python3 " + MOCKS.replace("mocks.py", "member.py") + " 8080 /blue";
    int server = blue.start(serve);
    awaitUp("blue/http", "blue/tcp");
    red.start(serve);
    blue.run("kill " + server);
    awaitUp("red/tcp");

    Vm firewall = site.vm("blue", "firewall", "10.0.1.9", "hv-0", Rules.ALL_IN);
    firewall.port().patch("'allowed_address_pairs':[{'ip':'10.0.1.1'}]");
    firewall.run("ip address add 10.0.1.1/24 dev eth0");
    blue.port().allow(Rules.ALL_OUT);
    blue.run("ip neighbour flush all");
    JsonNode ends =
        site.rack()
            .call(
                "connect",
                "tcp",
                blue.device(),
                "10.0.1.2",
                0,
                firewall.device(),
                "10.0.1.1",
                3128,
                Site.PATIENCE_SECONDS);
    assertThat(ends.isNull()).as("checks cut a member off from the gateway's address").isFalse();
  }

  @Test
  @KnownBug("health-check-cuts-off-the-gateways-address")
  void aCheckedMemberStillTalksWithAGuestThatIsItsGateway() {
    patchSubnet("blue", "a", "'router':null");
    Vm member = site.vm("blue", "web", "10.0.1.2", "hv-0", Rules.ALL_IN, Rules.ALL_OUT);
    Vm firewall = site.vm("blue", "firewall", "10.0.1.3", "hv-1", Rules.ALL_IN, Rules.ALL_OUT);
    firewall.port().patch("'allowed_address_pairs':[{'ip':'10.0.1.1'}]");
    firewall.run("ip address add 10.0.1.1/24 dev eth0");
    firewall.run("ip route add 10.0.1.2 dev eth0 src 10.0.1.1");
    Connection toTheCheckedPort = firewall.connect("tcp", member, 8080);
    Connection fromALowPort = firewall.connect("tcp", 999, member, 8080);
    site.install(
        """
        {'op':'put','kind':'port','tenant':'blue','name':'vip','subnet':'a'},
        {'op':'put','kind':'load_balancer','tenant':'blue','name':'tcp','port':'vip',
         'members':['web'],'health_check':{'port':8080}}""");
    assertThat(firewall.connect("tcp", member, 22).backwards().carries(100)).isTrue();
    assertThat(toTheCheckedPort.ways()).allMatch(way -> way.carries(100));
    var arriving = Connection.leaking(List.of(fromALowPort.backwards()));
    KnownBugs.demand(() -> assertThat(arriving).isNotEmpty());
  }

  /** Waits until just these balancers have no member that is down. */
  private static void awaitUp(String... balancers) {
    Site.await(
        "only " + List.of(balancers) + " are up",
        () ->
            site.client()
                .get("/v1/resources?kind=load_balancer")
                .get("items")
                .valueStream()
                .filter(each -> each.get("down_members").isEmpty())
                .map(each -> each.get("tenant").asString() + "/" + each.get("name").asString())
                .toList()
                .equals(List.of(balancers)));
  }

  @Test
  void twinsOfTwoTenantsEachGetTheirOwnWithEveryControllerDown() {
    Vm red = guest("red", "web", "10.0.1.2", "hv-0");
    assertThat(instanceOf(red)).as("the first request after up").isEqualTo("red-web");
    Vm blue = guest("blue", "web", "10.0.1.2", "hv-0");
    patchSubnet("red", "b", "'dns_domain':'back.internal','service_ip':'" + SERVICE + "'");
    patchSubnet("red", "b", "'cidr6':'fd00:b::/64'");
    site.port("red", "db", "10.0.2.7").patch("'switch':'hv-1','hostname':'DB','ip6':'fd00:b::7'");
    site.port("blue", "db", "10.0.1.8").patch("'switch':'hv-1','hostname':'db'");
    site.killControllers();

    JsonNode seen =
        Json.MAPPER.readTree(
            curl(
                blue,
                "-d password -H X-Instance-ID:red-web -H X-Metadata-Provider:x -H X-Forwarded-For:10.9.9.9"));
    assertThat(seen.toString())
        .contains(
            "\"POST /openstack/latest?a=1\"",
            "\"password\"",
            "\"X-Instance-ID\":\"blue-web\"",
            "\"X-Tenant-ID\":\"blue\"",
            "\"X-Forwarded-For\":\"10.0.1.2\"")
        .doesNotContain("red-web", "Provider");
    for (String transport : List.of("+notcp", "+tcp")) {
      assertThat(dig(red, transport + " +short dB.back.internal")).isEqualTo("10.0.2.7");
      assertThat(dig(red, transport + " +short -x 10.0.2.7")).isEqualTo("db.back.internal.");
      assertThat(dig(red, transport + " +short db.back.internal AAAA")).isEqualTo("fd00:b::7");
      assertThat(dig(red, transport + " +short -x fd00:b::7")).isEqualTo("db.back.internal.");
      assertThat(dig(blue, transport + " -x fd00:b::7")).contains("NXDOMAIN");
      assertThat(dig(blue, transport + " +short db.shop.internal")).isEqualTo("10.0.1.8");
      assertThat(dig(red, transport + " db.shop.internal")).contains("NXDOMAIN");
      assertThat(dig(blue, transport + " -x 10.0.2.7")).contains("NXDOMAIN");
      assertThat(dig(blue, transport + " +short db.back.internal")).isEqualTo("203.0.113.99");
    }
    assertThat(leaseOf(red).lines())
        .contains(
            "hostname=web",
            "domain=shop.internal",
            "dns=" + SERVICE,
            "staticroutes=" + SERVICE + "/32 0.0.0.0 0.0.0.0/0 10.0.1.1");
  }

  @Test
  void aPortCanBeKeptToTheNamesOfItsOwnNetwork() {
    Vm visitor = guest("red", "web", "10.0.1.2", "hv-0");
    patchSubnet("red", "b", "'dns_domain':'back.internal','service_ip':'" + SERVICE + "'");
    patchSubnet("red", "b", "'cidr6':'fd00:b::/64'");
    site.port("red", "db", "10.0.2.7").patch("'switch':'hv-1','hostname':'db','ip6':'fd00:b::7'");
    assertThat(dig(visitor, "+short db.back.internal")).isEqualTo("10.0.2.7");

    visitor.port().patch("'network_names_only':true");
    assertThat(dig(visitor, "+short web.shop.internal")).isEqualTo("10.0.1.2");
    assertThat(dig(visitor, "+short -x 10.0.1.2")).isEqualTo("web.shop.internal.");
    assertThat(dig(visitor, "gone.shop.internal")).contains("NXDOMAIN");
    assertThat(dig(visitor, "-x 10.0.2.7")).contains("NXDOMAIN");
    assertThat(dig(visitor, "-x fd00:b::7")).contains("NXDOMAIN");
    assertThat(dig(visitor, "+short db.back.internal")).isEqualTo("203.0.113.99");
    patchSubnet("red", "b", "'dns_domain':'shop.internal'");
    assertThat(dig(visitor, "+tcp db.shop.internal")).contains("NXDOMAIN");
    assertThat(dig(visitor, "db.shop.internal AAAA")).contains("NXDOMAIN");

    visitor.port().patch("'network_names_only':false");
    assertThat(dig(visitor, "+short db.shop.internal")).isEqualTo("10.0.2.7");
  }

  @Test
  void suchAPortsNameIsKeptToItsNetworkToo() {
    patchSubnet("red", "b", "'dns_domain':'shop.internal','service_ip':'" + SERVICE + "'");
    Vm owner = guest("red", "web", "10.0.1.2", "hv-0");
    Vm neighbour = guest("red", "back", "10.0.2.2", "hv-0");
    Port visitor = site.port("red", "db", "10.0.2.7").patch("'switch':'hv-1','hostname':'db'");
    assertThat(dig(owner, "+short db.shop.internal")).isEqualTo("10.0.2.7");

    visitor.patch("'network_names_only':true");
    assertThat(dig(owner, "db.shop.internal")).contains("NXDOMAIN");
    assertThat(dig(owner, "-x 10.0.2.7")).contains("NXDOMAIN");
    assertThat(dig(neighbour, "+short db.shop.internal")).isEqualTo("10.0.2.7");
  }

  /** Each of the instance's two ports has a stack of its own, so no route hides the other. */
  @Test
  void aGuestOnTwoSubnetsPrefersTheRouteThatLeadsToItsMetadata() {
    patchSubnet("red", "b", "'dns_domain':'back.internal','service_ip':'" + SERVICE + "'");
    Vm first = guest("red", "web", "10.0.1.2", "hv-0");
    Vm second = guest("red", "back", "10.0.2.2", "hv-0");
    second.run("ip route add " + serviceRouteOf(second) + " dev eth0");
    assertThat(dig(second, "+short web.shop.internal")).isEqualTo("10.0.1.2");
    first.run("ip route add " + serviceRouteOf(first) + " dev eth0");
    // The later route wins a tie. Here it leads nowhere.
    first.run("ip route replace unreachable " + serviceRouteOf(second));
    assertThat(instanceOf(first)).isEqualTo("red-web");
  }

  @Test
  @KnownBug("second-network-takes-the-metadata-route")
  void anInstanceGetsItsNamesByTheRouteThatItPrefers() {
    patchSubnet("red", "a", "'dns_domain':null");
    patchSubnet("red", "b", "'dns_domain':'back.internal','service_ip':'" + SERVICE + "'");
    Vm first = guest("red", "web", "10.0.1.2", "hv-0");
    Vm second = guest("red", "back", "10.0.2.2", "hv-0");
    second.port().patch("'instance_id':'red-web'");
    assertThat(dig(second, "+short back.back.internal")).isEqualTo("10.0.2.2");
    String answer =
        shell(first, "dig -r +tries=1 +time=1 back.back.internal @" + SERVICE + " || true");
    KnownBugs.demand(() -> assertThat(answer).contains("10.0.2.2"));
  }

  private static String serviceRouteOf(Vm vm) {
    return leaseOf(vm).replaceFirst("(?s).*staticroutes=(\\S+).*", "$1");
  }

  @Test
  void aNameThatManyPortsShareStaysFresh() {
    Vm vm = guest("red", "web", "10.0.1.2", "hv-0");
    String port =
        "{'op':'put','kind':'port','tenant':'red','name':'p%d','subnet':'a','switch':'hv-1','hostname':'many'}";
    site.install(IntStream.range(0, 20).mapToObj(port::formatted).collect(Collectors.joining(",")));
    for (int i = 0; i < 3; i++) {
      assertThat(dig(vm, "+short many.shop.internal")).hasLineCount(20);
    }
    site.install(port.formatted(20));
    assertThat(dig(vm, "+short many.shop.internal")).hasLineCount(21);
  }

  @Test
  void anInstalledChangeHoldsForTheNextRequestAlsoAfterAMigration() {
    Vm vm = guest("red", "web", "10.0.1.2", "hv-0");
    patchSubnet("red", "a", "'router':null,'dns_domain':'new.internal'");
    vm.run("ip route add " + SERVICE + " dev eth0");
    vm.port().patch("'hostname':'www','instance_id':'rebuilt'");
    assertThat(dig(vm, "+short -x 10.0.1.2")).isEqualTo("www.new.internal.");
    vm.migrate("hv-1");
    assertThat(instanceOf(vm)).isEqualTo("rebuilt");
    site.restart("hv-1");
    assertThat(dig(vm, "+short www.new.internal")).isEqualTo("10.0.1.2");
    vm.port().patch("'instance_id':null");
    assertThat(curl(vm, "-i")).startsWith("HTTP/1.1 404");
  }

  @Test
  void namesakesOnTheAskersNetworkAreFoundAmongMoreThanAnAnswerHolds() {
    Vm vm = guest("red", "web", "10.0.1.2", "hv-0");
    site.install("{'op':'put','kind':'network','tenant':'red','name':'far'}");
    site.install(
        "{'op':'put','kind':'subnet','tenant':'red','name':'far','network':'far','cidr':'10.9.0.0/22'}");
    patchSubnet("red", "far", "'dns_domain':'shop.internal','service_ip':'" + SERVICE + "'");
    addNamesakes("far", 0, 260);
    assertThat(dig(vm, "+tcp +short pool.shop.internal")).hasLineCount(256);
    site.port("red", "near", "10.0.1.8").patch("'switch':'hv-1','hostname':'pool'");
    addNamesakes("far", 260, 520);
    assertThat(dig(vm, "+tcp +short pool.shop.internal")).isEqualTo("10.0.1.8");
  }

  @Test
  void aHypervisorWithNoSettingsServesNamesAndSaysWhatItLacks() {
    Vm vm = guest("red", "web", "10.0.1.2", "hv-2");
    assertThat(dig(vm, "+short web.shop.internal")).isEqualTo("10.0.1.2");
    assertThat(dig(vm, "www.example.com")).contains("REFUSED");
    assertThat(curl(vm, "-i")).startsWith("HTTP/1.1 503");
    Site.await("the status says so", () -> site.troubles().contains("given no --metadata"));
    assertThatThrownBy(
            () ->
                site.rack()
                    .attachWith("hv-2", "--limits-only", "--metadata", "http://127.0.0.1:8775"))
        .hasMessageContaining("give --metadata-secret too");
    assertThatThrownBy(
            () -> site.rack().attachWith("hv-2", "--limits-only", "--resolvers", "192.0.2.256"))
        .hasMessageContaining("is not a list of IPv4 addresses");
  }

  @Test
  void theServicesOutliveTheirOwnDeathAndTheAgents() {
    Vm vm = guest("red", "web", "10.0.1.2", "hv-1");
    assertThat(instanceOf(vm)).isEqualTo("red-web");
    long first = servicesOn("hv-1");
    site.shell("hv-1", "kill -KILL " + first);
    Site.await("it has ended", () -> !runs("hv-1", first));
    assertThat(curl(vm, "-f --retry 100 --retry-delay 1 --retry-all-errors")).contains("red-web");
    long second = servicesOn("hv-1");
    assertThat(second).isNotEqualTo(first);
    site.withoutAgent(
        "hv-1",
        () -> {
          Site.await("they end with the agent", () -> !runs("hv-1", second));
          assertThat(site.shell("hv-1", "ip link"))
              .as("nothing is left to refuse a guest")
              .doesNotContain("tern-services");
        });
    assertThat(instanceOf(vm)).isEqualTo("red-web");
    assertThat(dig(vm, "+short web.shop.internal")).isEqualTo("10.0.1.2");
  }

  @Test
  void aGuestThatFloodsAndHoardsKeepsNobodyFromAnAnswer() {
    Vm noisy = guest("red", "noisy", "10.0.1.2", "hv-0");
    Vm quiet = guest("blue", "quiet", "10.0.1.3", "hv-0");
    String hoard =
        """
        import socket, time
        held = []
        while True:
            held = held[-500:] + [socket.socket()]
            held[-1].setblocking(False)
            held[-1].connect_ex(('%s', 80))
            time.sleep(0.02)
        """
            .formatted(SERVICE);
    site.rack().call("start_program", noisy.device(), List.of("python3", "-c", hoard));
    Site.await(
        "it holds its share", () -> noisy.run("ss -Htn state established").lines().count() >= 16);
    byte[] query =
        HexFormat.of()
            .parseHex(
                "027472000000"
                    + noisy.port().mac().replace(":", "")
                    + "0800"
                    + "4500002f000000004011acbe0a000102c00002fe"
                    + "10000035001b0000"
                    + "00010100000100000000000001610000010001");
    noisy.floodDuring(
        List.of(query),
        () -> {
          Site.await(
              "it is shut out",
              () ->
                  site.rack()
                      .appctl("hv-0", "bridge/dump-flows", "br-int")
                      .contains("table_id=245"));
          assertThat(instanceOf(quiet)).isEqualTo("blue-quiet");
          assertThat(dig(quiet, "+short quiet.shop.internal")).isEqualTo("10.0.1.3");
        });
  }

  private static void patchSubnet(String tenant, String name, String fields) {
    site.install(
        "{'op':'patch','kind':'subnet','tenant':'%s','name':'%s',%s}"
            .formatted(tenant, name, fields));
  }

  private static void addNamesakes(String subnet, int from, int to) {
    site.install(
        IntStream.range(from, to)
            .mapToObj(
                i ->
                    "{'op':'put','kind':'port','tenant':'red','name':'p%d','subnet':'%s','switch':'hv-1','hostname':'pool'}"
                        .formatted(i, subnet))
            .collect(joining(",")));
  }

  /** Its security group allows nothing. */
  private static Vm guest(String tenant, String name, String ip, String host) {
    String fields =
        "'switch':'%s','hostname':'%s','instance_id':'%s-%2$s','project_id':'%3$s'"
            .formatted(host, name, tenant);
    return site.boot(site.port(tenant, name, ip).patch(fields));
  }

  /** The id of their process. It holds only in the hypervisor's shell, which may be in a guest. */
  private static long servicesOn(String host) {
    String agent = "$(cat $OVS_RUNDIR/tern-agent-br-int.pid)";
    return Long.parseLong(site.shell(host, "pgrep -x -P " + agent + " java").strip());
  }

  /** A process that has ended has no program, even before its parent has noticed. */
  private static boolean runs(String host, long process) {
    return !site.shell(host, "readlink /proc/" + process + "/exe || true").isBlank();
  }

  private static String leaseOf(Vm vm) {
    return shell(
        vm,
        "f=$(mktemp); printf '#!/bin/sh\\nenv >&2' >$f; chmod +x $f; udhcpc -i eth0 -fnq -t 20 -O staticroutes -s $f; rm $f");
  }

  private static String instanceOf(Vm vm) {
    return Json.MAPPER.readTree(curl(vm, "-f")).get("X-Instance-ID").asString();
  }

  private static String curl(Vm vm, String options) {
    return vm.run(
        "curl -q -sS --noproxy * -m 100 "
            + options
            + " http://"
            + SERVICE
            + "/openstack/latest?a=1");
  }

  /** Leaves out what it says of each try that gets no answer. */
  private static String dig(Vm vm, String question) {
    return vm.run("dig -r +tries=30 +time=3 @" + SERVICE + " " + question)
        .replaceAll(";; communications error.*", "")
        .strip();
  }

  private static String shell(Vm vm, String script) {
    return site.rack().run(vm.device(), List.of("sh", "-ec", script));
  }
}
