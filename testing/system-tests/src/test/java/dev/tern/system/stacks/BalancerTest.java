package dev.tern.system.stacks;

import static dev.tern.system.stacks.Frames.ACK;
import static dev.tern.system.stacks.Frames.RST;
import static dev.tern.system.stacks.Frames.SYN;
import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Outside.MACHINE;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.out;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.pipeline.core.Table;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.stacks.Connection.Way;
import dev.tern.system.stacks.RawFlow.Wire;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import tools.jackson.databind.JsonNode;

/** A balancer on subnet b leads TCP and UDP from port 80 to port 8080 of two members. */
@RealStacks
class BalancerTest extends AtAGateway {
  private static final String ADDRESS = "10.0.2.100";
  private static final String ADDRESS6 = "2001:db8:100:b::100";
  private static final String UPSTREAM6 = "2001:db8:ff::1";
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final List<String> PROTOCOLS = List.of("tcp", "udp");
  private static final String[] SERVING = dual(in("tcp", 8080), in("udp", 8080));
  private static final String[] CALLING = dual(out("tcp", 80), out("udp", 80));

  /** The outside keeps its sockets from test to test. */
  private static int nextSource = 40_000;

  private final List<Vm> members = new ArrayList<>();
  private Vm client;

  /** Who calls which address, and as whom a member must see it. */
  private record Route(String machine, String address, String seenAs) {}

  private record Call(Connection connection, Vm member, String seenAs, int source) {}

  @BeforeAll
  static void giveTheOutsideIpv6() {
    outside.run("sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.all.disable_ipv6=0");
    outside.run("ip address add " + UPSTREAM6 + "/64 dev eth0 nodad");
    outside.run("ip route add 2001:db8:100::/48 dev eth0 mtu " + Vm.MTU);
  }

  @BeforeEach
  void makeTheBalancer() {
    site.install(
        """
        {'op':'patch','kind':'external_network','name':'public','cidr6':'2001:db8:ff::/64',
         'pool6':'2001:db8:100::/48'},
        {'op':'patch','kind':'subnet','tenant':'red','name':'a','cidr6':'2001:db8:100:a::/64'},
        {'op':'patch','kind':'subnet','tenant':'red','name':'b','cidr6':'2001:db8:100:b::/64'}""");
    outside.run("ip -6 route flush cache");
    site.port("red", "vip", ADDRESS).patch("'ip6':'%s'".formatted(ADDRESS6));
    client = guest("client", "10.0.1.2", "hv-0", CALLING);
    members.add(guest("m0", "10.0.2.10", "hv-2", SERVING));
    members.add(guest("m1", "10.0.2.11", "hv-2", SERVING));
    site.install(
        """
        {'op':'put','kind':'load_balancer','tenant':'red','name':'lb','port':'vip',
         'members':['m0','m1'],'listeners':[{'protocol':'tcp','port':80,'target_port':8080},
          {'protocol':'udp','port':80,'target_port':8080}]}""");
    outside.floatTo("vip");
  }

  @Test
  void everyClientReachesTheMemberThatATraceNamesAlsoInFragments() {
    members.getLast().migrate("hv-1");
    Vm neighbour = guest("neighbour", "10.0.2.2", "hv-1", CALLING);
    List<Route> routes = new ArrayList<>(routes());
    routes.addAll(from(neighbour));
    routes.add(new Route(client.device(), FLOATING, Outside.ROUTER));
    routes.add(new Route(neighbour.device(), FLOATING, Outside.ROUTER));
    for (Route route : routes) {
      List<Call> calls = toEachMember(route);
      assertThat(calls).extracting(Call::seenAs).containsOnly(route.seenAs);
      assertThat(ways(calls)).allMatch(way -> way.carries(100) && way.carries(3000));
    }

    for (Route route : from(client)) {
      for (int each = 0; each < 8; each++) {
        Call call = call("tcp", route);
        String query =
            "?protocol=tcp&dst_port=80&to=%s&src_port=%d".formatted(route.address, call.source);
        JsonNode trace =
            site.client().get("/v1/tenants/red/ports/client/trace" + query).get("trace");
        assertThat(trace.get("port").asString()).isEqualTo("m" + members.indexOf(call.member));
        assertThat(trace.at("/reply/port").asString()).isEqualTo("client");
      }
    }
  }

  @Test
  void aTraceFromOutsideDoesNotNeedTheAddresssPortToBeUp() {
    for (int port : List.of(80, 81)) {
      String query = "?dst_port=%d&from=%s".formatted(port, Outside.UPSTREAM);
      JsonNode answer = site.client().get("/v1/tenants/red/ports/vip/trace" + query);
      assertThat(answer.at("/trace/verdict").asString())
          .isEqualTo(port == 80 ? "delivered" : "dropped");
      assertThat(answer.get("not_up")).isEmpty();
    }
  }

  @Test
  void theOnlyMemberCallsItselfOnTheGatewayAndOffIt() {
    Vm member = members.getFirst();
    patch("'members':['m0']");
    for (String home : List.of("hv-2", "hv-1")) {
      member.migrate(home);
      member.port().allow(CALLING);
      for (String address : List.of(ADDRESS, ADDRESS6, FLOATING)) {
        boolean floating = address.equals(FLOATING);
        if (floating) {
          member.port().allow(ALL_OUT, Rules.allInFrom(Outside.ROUTER + "/32"));
        }
        for (String protocol : PROTOCOLS) {
          Call call = call(protocol, new Route(member.device(), address, ""));
          assertThat(call.seenAs).isEqualTo(floating ? Outside.ROUTER : address);
          assertThat(call.connection.ways().reversed())
              .allMatch(way -> way.carries(3000) && way.carries(100));
        }
      }
    }
  }

  @Test
  void aMemberAnswersItselfIfOnlyItsClientsEndIsRemembered() {
    Vm member = members.getFirst();
    patch("'members':['m0']");
    member.port().patch("'filtered':false,'security_groups':[]");
    List<Connection> open =
        from(member).stream().map(route -> call("tcp", route).connection).toList();
    for (String entries : List.of("ct_nw_src=" + ADDRESS, "ct_ipv6_src=" + ADDRESS6)) {
      site.rack().appctl("hv-2", "dpctl/flush-conntrack", entries);
    }
    assertThat(open).allMatch(each -> each.backwards().carries(100));
  }

  @Test
  void connectionsOutliveANewMemberAndEachSwitchsMemory() {
    patch("'members':['m0']");
    for (boolean open : List.of(false, true)) {
      members.getFirst().port().allow(open ? dual(ALL_IN, ALL_OUT) : SERVING);
      // A member that may open flows also sends a forgotten datagram directly, and is told off.
      List<String> protocols = open ? List.of("tcp") : PROTOCOLS;
      List<Call> calls = new ArrayList<>();
      for (int each = 0; each < 2; each++) {
        routes().forEach(route -> protocols.forEach(protocol -> calls.add(call(protocol, route))));
      }
      assertThat(ways(calls).reversed()).allMatch(way -> way.carries(100));

      patch("'add_members':['m1']");
      assertThat(ways(calls)).allMatch(way -> way.carries(100));
      for (String forgetful : List.of("hv-0", "hv-1", "hv-2")) {
        forget(forgetful);
        assertThat(ways(calls).reversed()).as(forgetful).allMatch(way -> way.carries(100));
      }

      patch("'remove_members':['m1']");
      for (String forgetful : List.of("hv-0", "hv-1", "hv-2")) {
        forget(forgetful);
        assertThat(ways(calls)).as(forgetful).allMatch(way -> way.carries(100));
      }
    }
  }

  @Test
  @KnownBug("lost-pin-is-drawn-again")
  void aConnectionStaysWithItsMemberIfTheClientSpeaksFirstAfterItsSwitchForgot() {
    patch("'members':['m0']");
    Connection open = call("tcp", from(client).getFirst()).connection;
    patch("'members':['m0','m1'],'draining_members':['m0']");
    assertThat(open.forwards().carries(100)).isTrue();
    forget("hv-0");
    KnownBugs.demand(() -> assertThat(Connection.leaking(List.of(open.forwards()))).isNotEmpty());
  }

  @Test
  void aRevocationOrARemovalStopsFlowsAndAnAddresssHeirGetsNothing() {
    List<Call> inside = from(client).stream().flatMap(each -> toEachMember(each).stream()).toList();
    List<Call> calls = routes().stream().flatMap(each -> toEachMember(each).stream()).toList();
    assertThat(ways(calls)).allMatch(way -> way.carries(100));

    client.port().allow(dual(ALL_IN, out("tcp", 8080), out("udp", 8080)));
    assertThat(Connection.leaking(ways(inside))).isEmpty();
    client.port().allow(dual(ALL_IN, ALL_OUT));

    members.getLast().port().allow(dual(ALL_OUT, in("tcp", 80), in("udp", 80)));
    patch("'remove_members':['m0']");
    assertThat(Connection.leaking(ways(calls))).isEmpty();

    members.getFirst().port().delete();
    Vm heir = guest("heir", "10.0.2.10", "hv-2", dual(ALL_IN));
    for (String step : List.of("'patch','members':[]", "'delete'")) {
      site.install("{'kind':'load_balancer','tenant':'red','name':'lb','op':%s}".formatted(step));
      assertThat(Connection.leaking(ways(calls))).isEmpty();
    }
    assertThat(heir.overheard()).noneMatch(frame -> frame.endsWith("00".repeat(100)));
  }

  @Test
  void aMembersFlowsDoNotResumeThroughAnotherListenerOfItsTargetPort() {
    patch("'members':['m0']");
    silenced(client).port().allow(ALL_OUT);
    Vm member = silenced(members.getFirst());
    List<Talk> talks = new ArrayList<>();
    for (int fragments : List.of(1, 3)) {
      Talk talk = udp(client, 5000 + fragments, 80, member);
      assertThat(talk.asks().arrives(fragments)).isTrue();
      talks.add(talk);
    }
    forget("hv-0");
    assertThat(talks).as("vouched for").allMatch(talk -> talk.answers().arrives(1));

    patch("'listeners':[{'protocol':'udp','port':80,'target_port':8080}]");
    assertThat(talks).as("another listener has gone").allMatch(talk -> talk.answers().arrives(3));

    patch("'listeners':[{'protocol':'udp','port':81,'target_port':8080}]");
    client.port().allow(ALL_IN, ALL_OUT);
    assertThat(talks).allMatch(talk -> talk.answers().fragmentsPassing() == 0);
    client.port().allow(ALL_OUT);
    assertThat(talks).allMatch(talk -> talk.answers().fragmentsPassing() == 0);
    assertThat(talks).noneMatch(talk -> talk.answers().passes());

    site.port("red", "other", "10.0.2.101");
    patch("'port':'other','listeners':[{'protocol':'udp','port':80,'target_port':8080}]");
    assertThat(talks).noneMatch(talk -> talk.answers().passes());
  }

  @Test
  void aClientsSwitchThatTakesNoUnprovenFragmentsStillGetsItsAnswers() {
    patch("'members':['m0']");
    Talk talk = udp(silenced(client), 5000, 80, silenced(members.getFirst()));
    assertThat(List.of(talk.asks(), talk.answers())).allMatch(way -> way.arrives(3));
    // The flow's mark is now out of date, like one that rules 6 made.
    patch("'listeners':[{'protocol':'udp','port':80,'target_port':8080}]");

    site.killControllers();
    String ofctl = "ovs-ofctl -O OpenFlow15 ";
    String added = "\"$OVS_RUNDIR/since-rules-6\"";
    site.shell(
        "hv-0",
        ofctl
            + "--no-stats dump-flows br-int | grep -oE 'table=(%d|%d), priority=5,.*dl_src=.*' > %s"
                .formatted(Table.ARRIVE.id(), Table.FILTER.id(), added));
    try {
      site.shell(
          "hv-0", "sed 's/ actions=.*//' " + added + " | " + ofctl + "--strict del-flows br-int -");
      site.forgetCachedVerdicts();
      assertThat(talk.answers().arrives(3)).isTrue();
    } finally {
      site.shell("hv-0", ofctl + "add-flows br-int " + added);
    }
  }

  @Test
  void aStalledMembersLateAnswerTakesNoFlowFromAnother() {
    Vm stalled = silenced(members.getLast());
    for (Kind kind : List.of(Kind.SYN, Kind.UDP)) {
      for (boolean inside : List.of(true, false)) {
        int source = nextSource += 2;
        End from = inside ? client.port().end(source) : Outside.as(Outside.UPSTREAM, source);
        End to = inside ? new End(GATEWAY_MAC, ADDRESS, 80) : Outside.floating(80);
        Wire wire = inside ? Wire.of(client) : Wire.of(outside);
        patch("'draining_members':['m0']");
        stalled.overheard();
        wire.in().accept(packet(kind, from, to).bytes());
        Site.await("it is called", () -> stalled.overheard().stream().anyMatch(Frames::isIp));

        patch("'draining_members':['m1']");
        forget("hv-0", "hv-1");
        var route = new Route(inside ? client.device() : MACHINE, to.ip(), "");
        Connection open =
            attempt(kind == Kind.SYN ? "tcp" : "udp", route, source, 80, 8080)
                .orElseThrow()
                .connection;
        assertThat(open.backwards().carries(100)).isTrue();
        patch("'draining_members':[]");

        stalled.inject(
            packet(kind, from.withMac(GATEWAY_MAC), stalled.port().end(8080)).reply().bytes());
        assertThat(open.forwards().carries(100)).as("%s", open).isTrue();
      }
    }
  }

  @Test
  void aMemberThatHasForgottenAndIsToldOffKeepsItsClient() {
    patch("'members':['m0']");
    Vm member = members.getFirst();
    member.port().allow(in("udp", 8080), ALL_OUT);
    Call call = call("udp", new Route(MACHINE, FLOATING, ""));
    silenced(member);
    forget("hv-2");
    End far = new End(GATEWAY_MAC, Outside.UPSTREAM, call.source);
    var answers =
        new RawFlow(
            UDP, packet(Kind.UDP, member.port().end(8080), far), Wire.of(member), Wire.of(outside));
    member.overheard();
    assertThat(answers.passes()).as("it goes both ways").isFalse();
    Site.await(
        "the direct one is refused",
        () -> member.overheard().stream().anyMatch(frame -> Frames.hasProtocol(frame, 1)));
    call.connection.forwards().say(10);
    Site.await(
        "the client is heard",
        () -> member.overheard().stream().anyMatch(frame -> Frames.hasProtocol(frame, UDP)));
    assertThat(answers.arrives(1)).isTrue();
  }

  @Test
  void aMemberCallsItsBalancerFromTheServicesOwnPort() {
    members.forEach(each -> silenced(each).port().allow(ALL_IN, ALL_OUT));
    Vm caller = members.getFirst();
    patch("'draining_members':['m1'],'listeners':[{'protocol':'udp','port':8080}]");
    RawFlow toItself = udp(caller, 8080, 8080, caller).asks();
    assertThat(List.of(1, 1, 3, 1, 1)).allMatch(toItself::arrives);

    patch("'draining_members':['m0']");
    udp(caller, 8080, 8080, members.getLast()).isOpen();
    forget("hv-2");
    assertThat(toItself.passes()).as("a request for another member comes back").isFalse();
  }

  @Test
  void anUnfilteredMembersOtherFragmentsAreNotTracked() {
    Vm member = members.getFirst();
    List.of(client, member)
        .forEach(each -> each.port().patch("'filtered':false,'security_groups':[]"));
    assertThat(client.pings(member.port().ip(), 60_000)).isTrue();
  }

  @Test
  void errorsReachTheSenderAndQuoteWhatItSent() {
    Vm member = members.getFirst();
    patch("'members':['m0']");
    member.port().allow(dual(in("tcp", 8080), in("udp", 8080), out("udp", 80)));
    for (Route route : Stream.concat(routes().stream(), from(member).stream()).toList()) {
      Connection toAClosedPort = call("udp", route).connection;
      Connection fromAClosedPort = call("udp", route).connection;
      assertThat(List.of(toAClosedPort.forwards(), fromAClosedPort.backwards()))
          .allMatch(Way::isRefusedOnceClosed);
    }

    site.install(
        """
        {'op':'patch','kind':'external_network','name':'public','mtu':1300},
        {'op':'patch','kind':'network','tenant':'red','name':'a','mtu':1300}""");
    for (Route route : routes()) {
      assertThat(call("tcp", route).connection.backwards().carries(50_000)).isTrue();
      assertThat(member.run("ip route get " + route.seenAs)).contains("mtu 1300");
    }

    site.install("{'op':'patch','kind':'network','tenant':'red','name':'b','mtu':1280}");
    for (Route route : routes()) {
      assertThat(call("tcp", route).connection.forwards().carries(50_000)).isTrue();
      assertThat(site.shell(route.machine, "ip route get " + route.address)).contains("mtu 1280");
    }
  }

  @Test
  void oneSourcePortReachesAMemberThroughTwoBalancersAndThenDirectly() {
    Vm member = members.getFirst();
    patch("'members':['m0']");
    site.install(
        """
        {'op':'put','kind':'load_balancer','tenant':'red','name':'other','port':'vip',
         'members':['m0'],'listeners':[{'protocol':'tcp','port':81,'target_port':8081},
          {'protocol':'udp','port':81,'target_port':8081}]}""");
    member.port().allow(ALL_IN);
    client.port().allow(ALL_OUT);
    Route balanced = from(client).getFirst();
    var direct = new Route(client.device(), member.port().ip(), "");
    for (String protocol : PROTOCOLS) {
      Call other = attempt(protocol, balanced, 5000, 81, 8081).orElseThrow();
      for (Route route : List.of(balanced, direct, balanced)) {
        Call call =
            attempt(protocol, route, 5000, route.equals(direct) ? 8080 : 80, 8080).orElseThrow();
        assertThat(ways(List.of(call, other))).allMatch(way -> way.carries(100));
        call.connection.close();
      }
    }
  }

  @Test
  @KnownBug("connection-stalls-when-both-ends-forget")
  void aMemberThatForgetsAPickedUpDirectConnectionSpeaksFirst() {
    Vm member = members.getFirst();
    List.of(client, member).forEach(each -> silenced(each).port().allow(ALL_IN, ALL_OUT));
    RawFlow answers = RawFlow.routed(TCP, member, 8080, client, client.port().ip(), 5000);
    new Talk(RawFlow.routed(TCP, client, 5000, member, member.port().ip(), 8080), answers).isOpen();
    forget("hv-2");
    KnownBugs.demand(() -> assertThat(answers.passes()).isTrue());
  }

  @Test
  @KnownBug("stale-pin-refuses-the-next-member")
  void theMemberThatTakesOverAFlowAnswersAfterItsSwitchHasForgotten() {
    silenced(client);
    members.forEach(BalancerTest::silenced);
    patch("'members':['m0']");
    Talk former = udp(client, 5000, 80, members.getFirst());
    assertThat(List.of(former.asks(), former.answers())).allMatch(way -> way.arrives(1));

    patch("'members':['m1']");
    Talk pinned = udp(client, 5000, 80, members.getLast());
    Talk fresh = udp(client, 5001, 80, members.getLast());
    assertThat(List.of(pinned, fresh)).allMatch(talk -> talk.asks().arrives(1));
    forget("hv-2");
    assertThat(fresh.answers().arrives(1)).isTrue();
    KnownBugs.demand(() -> assertThat(pinned.answers().passes()).isTrue());
  }

  /** A member that holds the ports in TIME_WAIT answers a SYN with the old connection's ACK. */
  @Test
  void aClientOutsideResetsWhatItsMemberHasLeftOfAnEarlierConnection() {
    patch("'members':['m0']");
    assertThat(call("tcp", new Route(MACHINE, FLOATING, "")).connection.backwards().carries(1))
        .isTrue();
    Vm member = silenced(members.getFirst());
    RawFlow asks = RawFlow.inward(TCP, outside, 5000, member, Outside.floating(80));
    RawFlow answers = RawFlow.outward(TCP, member, 8080, outside, 5000);
    int old = 1 << 30;
    assertThat(asks.segmentPasses(SYN, 100, 0)).isTrue();
    assertThat(answers.segmentPasses(ACK, old, old)).as("the old ACK").isTrue();
    assertThat(asks.segmentPasses(RST, old, 0)).as("the reset").isTrue();
    // Each switch on the way may spend one SYN-ACK on dropping its entry.
    assertThat(List.of(1, 2, 3))
        .anyMatch(
            _ -> {
              outside.inject(Frames.segment(asks.datagram(), SYN, 100, 0, 20, 1)[0]);
              // A gateway that has dropped its entry may give the next one another port.
              return member.overheard().stream()
                  .filter(frame -> Frames.hasProtocol(frame, TCP))
                  .map(frame -> Datagram.parse(HexFormat.of().parseHex(frame)).from().port())
                  .anyMatch(
                      port ->
                          RawFlow.outward(TCP, member, 8080, outside, port)
                              .segmentPasses(SYN | ACK, 7, 101));
            });

    member.port().allow(ALL_OUT);
    assertThat(asks.segmentPasses(RST, old, 0)).as("a reset that no rule allows").isFalse();
  }

  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("unfiltered-member-loses-largest-udp")
  void anUnfilteredMemberSendsFortyFragmentsFromAPortThatNoListenerHas() {
    Vm member = silenced(members.getFirst());
    List.of(silenced(client), member)
        .forEach(each -> each.port().patch("'filtered':false,'security_groups':[]"));
    RawFlow direct = RawFlow.routed(UDP, member, 9, client, client.port().ip(), 53);
    assertThat(direct.arrives(3)).isTrue();
    client.overheard();
    member.inject(Frames.as(UDP, direct.datagram(), 400, 40));
    List<String> heard = client.overheard();
    KnownBugs.demand(() -> assertThat(heard).filteredOn(Frames::isIp).hasSize(40));
  }

  /** Its stack answers nothing from now on. */
  private static Vm silenced(Vm vm) {
    vm.run("ip address flush dev eth0");
    return vm;
  }

  private static Talk udp(Vm from, int source, int listener, Vm member) {
    return new Talk(
        RawFlow.routed(UDP, from, source, member, ADDRESS, listener),
        RawFlow.routed(UDP, member, 8080, from, from.port().ip(), source));
  }

  private List<Route> routes() {
    return Stream.concat(
            from(client).stream(),
            Stream.of(
                new Route(MACHINE, FLOATING, Outside.UPSTREAM),
                new Route(MACHINE, ADDRESS6, UPSTREAM6)))
        .toList();
  }

  private static List<Route> from(Vm vm) {
    return List.of(
        new Route(vm.device(), ADDRESS, vm.port().ip()),
        new Route(vm.device(), ADDRESS6, vm.port().ip6()));
  }

  /** One call of each protocol for each member. */
  private List<Call> toEachMember(Route route) {
    List<Call> calls = new ArrayList<>();
    for (String protocol : PROTOCOLS) {
      for (Vm member : members) {
        calls.add(
            Stream.generate(() -> call(protocol, route))
                .limit(40)
                .filter(call -> call.member == member)
                .findFirst()
                .orElseThrow());
      }
    }
    return calls;
  }

  private Call call(String protocol, Route route) {
    nextSource += 2;
    return attempt(protocol, route, nextSource, 80, 8080)
        .orElseThrow(() -> new AssertionError("no member hears " + protocol + " by " + route));
  }

  private Optional<Call> attempt(String protocol, Route route, int source, int port, int target) {
    JsonNode made =
        site.rack()
            .call(
                "call_any",
                protocol,
                route.machine,
                source,
                List.of(route.address, port),
                members.stream().map(Vm::device).toList(),
                target,
                Site.PATIENCE_SECONDS);
    if (made.isNull()) {
      return Optional.empty();
    }
    Vm member = members.get(made.get("server").asInt());
    String name = "%s from %d by %s to %s".formatted(protocol, source, route, member);
    var connection =
        new Connection(site.rack(), name, made.get("near").asInt(), made.get("far").asInt());
    return Optional.of(new Call(connection, member, made.get("seen_as").asString(), source));
  }

  private static List<Way> ways(List<Call> calls) {
    return calls.stream().flatMap(call -> call.connection.ways().stream()).toList();
  }

  private static void patch(String fields) {
    site.install(
        "{'op':'patch','kind':'load_balancer','tenant':'red','name':'lb',%s}".formatted(fields));
  }

  private static String[] dual(String... rules) {
    return Stream.of(rules)
        .flatMap(rule -> Stream.of(rule, Rules.six(rule)))
        .toArray(String[]::new);
  }

  /** It takes no advertisement, and so keeps its MTU. */
  private static Vm guest(String name, String ip, String switchName, String... rules) {
    Vm vm = site.vm("red", name, ip, switchName, rules);
    site.shell(
        vm.device(),
        """
        cd /proc/sys/net/ipv6/conf/eth0
        echo 0 | tee accept_ra accept_dad disable_ipv6
        ip address add %s/64 dev eth0 nodad
        ip route add default via fe80::1 dev eth0"""
            .formatted(vm.port().ip6()));
    return vm;
  }
}
