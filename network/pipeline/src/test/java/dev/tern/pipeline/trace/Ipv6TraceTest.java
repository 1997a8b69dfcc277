package dev.tern.pipeline.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.field.ResourceName;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.pipeline.Saved;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the rules do with IPv6, and how a trace tells it. The packet model holds real switches to
 * the same.
 */
class Ipv6TraceTest {
  private final Saved saved = new Saved();

  @BeforeEach
  void tenant() {
    saved.accept(Saved.putSwitches(2));
    saved.accept(
        """
        [{'op':'put','kind':'external_network','name':'x','cidr':'203.0.113.0/24',
          'cidr6':'2001:db8::/64','pool6':'2001:db8:1::/48','switches':['hv-1']},
         {'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'network','tenant':'t','name':'m'},
         {'op':'put','kind':'router','tenant':'t','name':'r','external_network':'x','routes':[
            {'destination':'fd01::/16','nexthop':'fd00::b'},
            {'destination':'fd02::/16','nexthop':'fd00::99'},
            {'destination':'fd03::/16','nexthop':'fd09::1'}]},
         {'op':'put','kind':'subnet','tenant':'t','name':'public','network':'n','router':'r',
          'cidr':'10.0.1.0/24','cidr6':'2001:db8:1::/64'},
         {'op':'put','kind':'subnet','tenant':'t','name':'private','network':'m','router':'r',
          'cidr':'10.0.2.0/24','cidr6':'fd00::/64'},
         {'op':'put','kind':'security_group','tenant':'t','name':'old','rules':[
            {'direction':'ingress'},{'direction':'egress'},
            {'direction':'ingress','remote_cidr':'0.0.0.0/0'},
            {'direction':'ingress','remote_cidr':'10.0.0.0/8'},
            {'direction':'ingress','protocol':58},
            {'direction':'ingress','protocol':'udp','port_min':80},
            {'direction':'ingress','remote_group':'six'}]},
         {'op':'put','kind':'security_group','tenant':'t','name':'six','rules':[
            {'direction':'egress','family':'ipv6'},
            {'direction':'ingress','family':'ipv6','remote_group':'six'},
            {'direction':'ingress','remote_cidr':'3fff::/100'}]}]
        """);
    String port =
        "[{'op':'put','kind':'port','tenant':'t','name':'%s','subnet':'%s','ip6':'%s','switch':'%s','security_groups':['%s']}]";
    saved.accept(port.formatted("a", "public", "2001:db8:1::a", "hv-0", "six"));
    saved.accept(port.formatted("b", "private", "fd00::b", "hv-1", "six"));
    saved.accept(port.formatted("old", "public", "2001:db8:1::c", "hv-1", "old"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tcp", "udp", "icmp", "gre", "sctp"})
  void noRuleThatNamesNoFamilyAllowsIpv6(String protocol) {
    assertThat(trace("a", protocol, "2001:db8:1::c").reason())
        .startsWith("no IPv6 ingress rule of the groups of port old");
    assertThat(trace("old", protocol, "2001:db8:1::a").reason())
        .startsWith("no IPv6 egress rule of the groups of port old");
    assertThat(fromOutside("3fff::1", protocol, "old").verdict()).isEqualTo(Trace.DROPPED);
    assertThat(trace("a", protocol, "10.0.2.2").reason()).startsWith("no egress rule");
    assertThat(trace("a", protocol, "fd00::b").reply().port()).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a | arp  | 2001:db8:1::1  | the hypervisor's agent answers with 02:74:72:00:00:00
          a | arp  | 2001:db8:1::9  | no enabled, plugged-in port has 2001:db8:1::9 on network n
          a | arp  | fd00::b        | no enabled, plugged-in port has fd00::b on network n
          a | icmp | fd00::1        | the router answers the ping
          a | 58   | fd00::1        | the router answers the ping
          a | tcp  | fd00::1        | router r answers only pings
          a | tcp  | fd00::9        | no enabled, plugged-in port has fd00::9 on network m
          a | tcp  | fd01::1        | it reaches port b
          a | tcp  | fd02::1        | no enabled, plugged-in port has fd00::99 on network m
          a | tcp  | fd03::1        | the next hop fd09::1 is on no subnet of router r
          a | udp  | ff02::1        | link-local and multicast addresses reach no other port, since broadcast is off
          a | tcp  | 3fff:1::1      | it leaves for the outside, from 2001:db8:1::a
          b | tcp  | 3fff:1::1      | fd00::b is in no subnet that is routed outside, so it does not leave
          """)
  void saysWhatBecomesOfAPacket(String from, String protocol, String to, String reason) {
    assertThat(trace(from, protocol, to).reason()).isEqualTo(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          3fff::1       | a | it reaches port a
          3fff::1000:1  | a | no IPv6 ingress rule of the groups of port a (six) allows tcp 80 from 3fff::1000:1
          fd00::b       | a | fd00::b lies inside router r, and cannot come from outside
          fd00::77      | a | fd00::77 lies inside router r, and cannot come from outside
          3fff::1       | b | the cidr6 of subnet private is not routed outside
          """)
  void andOfOneFromOutside(String from, String to, String reason) {
    Trace trace = fromOutside(from, "tcp", to);
    assertThat(trace.reason()).isEqualTo(reason);
    if (trace.port() != null) {
      assertThat(trace.reply().reason()).isEqualTo("it leaves for the outside, from 2001:db8:1::a");
    }
  }

  private Port port(String name) {
    return (Port) saved.machine.resource(Caller.OPERATOR, new ResourceName(Kind.PORT, "t", name));
  }

  private Trace trace(String from, String protocol, String to) {
    IpAddress target = IpAddress.parse(to);
    return Tracer.trace(
        saved.resourcesOf("t"),
        _ -> "hv",
        probe(port(from), protocol, port(from).address(target.family()), target));
  }

  private Trace fromOutside(String from, String protocol, String to) {
    return Tracer.traceFromOutside(
        saved.resourcesOf("t"),
        _ -> "hv",
        probe(port(to), protocol, IpAddress.parse(from), port(to).ip6()));
  }

  private static Probe probe(Port port, String protocol, IpAddress from, IpAddress to) {
    return new Probe(
        port,
        Probe.Protocol.valueOf(protocol),
        port.mac(),
        from,
        9,
        OptionalLong.empty(),
        to,
        80,
        64);
  }
}
