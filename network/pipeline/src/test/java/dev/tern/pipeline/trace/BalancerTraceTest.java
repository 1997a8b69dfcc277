package dev.tern.pipeline.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.field.ResourceName;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.pipeline.Saved;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which member the rules choose, and how a trace tells it. */
class BalancerTraceTest {
  private final Saved saved = new Saved();

  @BeforeEach
  void tenant() {
    saved.accept(Saved.putSwitches(2));
    saved.accept(
        """
        [{'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'router','tenant':'t','name':'r'},
         {'op':'put','kind':'subnet','tenant':'t','name':'dual','network':'n','router':'r',
          'cidr':'10.0.1.0/24','cidr6':'fd00::/64'},
         {'op':'put','kind':'subnet','tenant':'t','name':'old','network':'n','router':'r',
          'cidr':'10.0.2.0/24'},
         {'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[
            {'direction':'ingress','remote_group':'g'},{'direction':'egress','remote_group':'g'},
            {'direction':'ingress','family':'ipv6'},{'direction':'egress','family':'ipv6'}]},
         {'op':'put','kind':'port','tenant':'t','name':'vip','subnet':'dual','ip':'10.0.1.100',
          'ip6':'fd00::100','security_groups':['g']}]""");
    String port =
        "[{'op':'put','kind':'port','tenant':'t','name':'%s','subnet':'%s','switch':'%s','security_groups':['g']}]";
    saved.accept(port.formatted("client", "dual", "hv-0"));
    saved.accept(port.formatted("a", "dual", "hv-0"));
    saved.accept(port.formatted("b", "old", "hv-1"));
    saved.accept(port.formatted("c", "old", "hv-1"));
    saved.accept(
        """
        [{'op':'put','kind':'load_balancer','tenant':'t','name':'lb','port':'vip',
          'members':['a','b','c'],'listeners':[{'protocol':'tcp','port':80,'target_port':81}]}]""");
  }

  @Test
  void aMemberThatGoesTakesOnlyItsOwnDrawsAway() {
    List<String> before = draws();
    assertThat(before).containsOnly("a", "b", "c");

    patch("load_balancer", "lb", "'draining_members':['a','b','c']");
    assertThat(draws()).as("all are down").isEqualTo(before);

    patch("load_balancer", "lb", "'draining_members':['b']");
    List<String> after = draws();
    assertThat(after).containsOnly("a", "c");
    assertThat(IntStream.range(0, before.size()).filter(i -> !before.get(i).equals("b")))
        .allMatch(i -> after.get(i).equals(before.get(i)));

    patch("load_balancer", "lb", "'draining_members':[]");
    patch("port", "b", "'enabled':false");
    assertThat(draws()).isEqualTo(after);
    patch("load_balancer", "lb", "'members':['c','a']");
    assertThat(draws()).isEqualTo(after);
  }

  /** The pool grows across each power of two, and then loses its lowest slots. */
  @Test
  void tcpIsSpreadEvenlyAndMovesOnlyWhereItMust() {
    List<String> members = new ArrayList<>();
    List<String> before = List.of();
    for (int size : List.of(2, 3, 4, 5, 8, 9, 16, 17, 33, 64)) {
      List<String> added = new ArrayList<>();
      while (members.size() < size) {
        String name = "m" + members.size();
        saved.accept(
            "[{'op':'put','kind':'port','tenant':'t','name':'%s','subnet':'old','switch':'hv-1','security_groups':['g']}]"
                .formatted(name));
        members.add(name);
        added.add(name);
      }
      if (size == 2) {
        patch("load_balancer", "lb", "'members':[]");
      }
      patch("load_balancer", "lb", "'members':['" + String.join("','", members) + "']");
      List<String> now = draws(64, 2);
      for (int i = 0; i < before.size(); i++) {
        assertThat(now.get(i).equals(before.get(i)) || added.contains(now.get(i))).isTrue();
      }
      int least = Integer.bitCount(size) == 1 ? 64 / size : 32 / Integer.highestOneBit(size);
      assertThat(members).allMatch(each -> Collections.frequency(now, each) >= least);
      if (size == 2 || size == 4) {
        for (int step : List.of(1, 4, 8)) {
          assertThat(draws(8, step)).as("in steps of %d", step).containsAll(members);
        }
      }
      before = now;
    }
    patch("load_balancer", "lb", "'remove_members':['m0','m1','m5']");
    List<String> after = draws(64, 2);
    for (int i = 0; i < before.size(); i++) {
      assertThat(after.get(i).equals(before.get(i)))
          .isEqualTo(!List.of("m0", "m1", "m5").contains(before.get(i)));
    }
  }

  @Test
  void aMemberAnswersANeighbourWithNoRouter() {
    patch("load_balancer", "lb", "'members':['a']");
    patch("subnet", "dual", "'router':null");
    assertThat(trace("client", "tcp", "10.0.1.100", 9).reply().port()).isEqualTo("client");
    assertThat(trace("client", "tcp", "fd00::100", 9).reply().port()).isEqualTo("client");
  }

  @Test
  void ipv6GoesToAMemberThatHasIt() {
    patch("load_balancer", "lb", "'draining_members':['a']");
    Trace trace = trace("client", "tcp", "fd00::100", 9);
    assertThat(trace.steps())
        .extracting(Trace.Step::text)
        .containsSubsequence(
            "fd00::100 belongs to load balancer lb",
            "load balancer lb listens for tcp 80 to fd00::100",
            "source port 9 draws port a, which is down like all that could serve, at tcp 81");
    assertThat(trace.reply().port()).isEqualTo("client");
    assertThat(trace("a", "tcp", "fd00::100", 9).reply().port()).isEqualTo("a");

    patch("load_balancer", "lb", "'remove_members':['a']");
    assertThat(trace("client", "tcp", "fd00::100", 9).reason())
        .isEqualTo("load balancer lb has no enabled, plugged-in member with IPv6");
  }

  @Test
  void onlyAMemberThatCallsItselfNeedsNoIngressRule() {
    saved.accept(
        "[{'op':'put','kind':'security_group','tenant':'t','name':'out','rules':[{'direction':'egress'}]}]");
    patch("load_balancer", "lb", "'members':['a']");
    patch("port", "a", "'security_groups':['out']");
    patch("port", "client", "'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");

    assertThat(trace("a", "tcp", "10.0.1.100", 9).reply().port()).isEqualTo("a");
    assertThat(trace("client", "a", "tcp", "10.0.1.100", 9).reason())
        .startsWith("no ingress rule of the groups of port a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'enabled':true       | udp  | no load balancer listens for udp 80 to 10.0.1.100
          'enabled':true       | icmp | 10.0.1.100 is a load balancer's address, and takes only TCP and UDP
          'enabled':false      | tcp  | no enabled, plugged-in port has 10.0.1.100 on network n
          'security_groups':[] | tcp  | no egress rule of the groups of port client (g) allows tcp 80 to 10.0.1.100
          """)
  void saysWhyAPacketIsDropped(String ofTheAddress, String protocol, String reason) {
    patch("port", "vip", ofTheAddress);
    assertThat(trace("client", protocol, "10.0.1.100", 9).reason()).isEqualTo(reason);
  }

  private Port port(String name) {
    return (Port) saved.machine.resource(Caller.OPERATOR, new ResourceName(Kind.PORT, "t", name));
  }

  private void patch(String kind, String name, String fields) {
    saved.accept(
        "[{'op':'patch','kind':'%s','tenant':'t','name':'%s',%s}]".formatted(kind, name, fields));
  }

  private List<String> draws() {
    return draws(12, 2);
  }

  private List<String> draws(int clients, int step) {
    return IntStream.range(0, clients)
        .mapToObj(each -> trace("client", "tcp", "10.0.1.100", 40_000 + step * each).port())
        .toList();
  }

  private Trace trace(String from, String protocol, String to, int sourcePort) {
    return trace(from, from, protocol, to, sourcePort);
  }

  private Trace trace(String from, String posingAs, String protocol, String to, int sourcePort) {
    Port port = port(from);
    IpAddress target = IpAddress.parse(to);
    var probe =
        new Probe(
            port,
            Probe.Protocol.valueOf(protocol),
            port.mac(),
            port(posingAs).address(target.family()),
            sourcePort,
            OptionalLong.empty(),
            target,
            80,
            64);
    return Tracer.trace(saved.resourcesOf("t"), _ -> "hv", probe);
  }
}
