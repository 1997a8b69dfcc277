package dev.tern.pipeline.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.pipeline.Saved;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ports a and b may call each other, and the outside on UDP. The outside may call their TCP 80. */
class ProviderTraceTest {
  private final Saved saved = new Saved();

  @BeforeEach
  void tenant() {
    saved.accept(Saved.putSwitches(2));
    saved.accept(
        """
        [{'op':'put','kind':'external_network','name':'x','cidr':'192.0.2.0/24','vlan':100,'mtu':1450,
          'cidr6':'2001:db8::/64','pool6':'2001:db8:1::/48','gateway_ip6':'fe80::1','switches':['hv-1']},
         {'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n','external_network':'x'},
         {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n',
          'cidr':'192.0.2.0/24','cidr6':'2001:db8::/64'},
         {'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[
          {'direction':'egress','remote_group':'g'},{'direction':'ingress','remote_group':'g'},
          {'direction':'egress','family':'ipv6','remote_group':'g'},
          {'direction':'ingress','family':'ipv6','remote_group':'g'},
          {'direction':'egress','protocol':'tcp','remote_cidr':'192.0.2.32/28'},
          {'direction':'egress','protocol':'udp'},{'direction':'egress','protocol':'udp','family':'ipv6'},
          {'direction':'ingress','protocol':'tcp','port_min':80},
          {'direction':'ingress','protocol':'tcp','port_min':80,'family':'ipv6'}]},
         {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0',
          'ip':'192.0.2.10','ip6':'2001:db8::a','security_groups':['g']},
         {'op':'put','kind':'port','tenant':'t','name':'b','subnet':'s','switch':'hv-1',
          'ip':'192.0.2.16','ip6':'2001:db8::b','security_groups':['g']}]""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      arp | 192.0.2.1    | 0    | it is asked on the physical segment
      arp | 2001:db8::9  | 0    | it is asked on the physical segment
      arp | fe80::1      | 0    | it is asked on the physical segment
      arp | 192.0.2.16   | 0    | the switch answers with
      arp | 2001:db8::b  | 0    | the hypervisor's agent answers with
      tcp | 192.0.2.16   | 22   | it reaches port b
      tcp | 2001:db8::b  | 22   | it reaches port b
      tcp | 192.0.2.17   | 22   | no egress rule
      tcp | 2001:db8::9  | 22   | no IPv6 egress rule
      udp | 192.0.2.9    | 6081 | nothing is sent outside to UDP port 6081
      udp | 2001:db8::9  | 6081 | nothing is sent outside to UDP port 6081
      """)
  void whatAPortSends(String protocol, String to, int service, String reason) {
    assertThat(send(protocol, to, service).reason()).startsWith(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "udp, 192.0.2.9",
    "udp, 198.51.100.7",
    "tcp, 192.0.2.33",
    "udp, 2001:db8::9",
    "udp, 3fff::1"
  })
  void whatIsForNoPortLeavesAndIsAnswered(String protocol, String to) {
    Trace trace = send(protocol, to, 53);

    assertThat(trace.reason()).startsWith("it leaves for the outside");
    assertThat(trace.reply().port()).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      192.0.2.9   | 80 | it reaches port a
      2001:db8::9 | 80 | it reaches port a
      192.0.2.9   | 22 | no ingress rule
      2001:db8::9 | 22 | no IPv6 ingress rule
      192.0.2.16  | 80 | 192.0.2.16 belongs to a port
      2001:db8::b | 22 | 2001:db8::b belongs to a port
      """)
  void whatAPhysicalMachineSends(String from, int service, String reason) {
    assertThat(receive(from, service).reason()).startsWith(reason);
  }

  @Test
  void aPortAnswersAPhysicalMachine() {
    assertThat(receive("192.0.2.9", 80).reply().reason())
        .isEqualTo("it leaves for the outside, from 192.0.2.10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      udp | 192.0.2.9   | it leaves for the outside
      udp | 2001:db8::9 | it leaves for the outside
      tcp | 192.0.2.9   | no egress rule
      tcp | 192.0.2.16  | it reaches port b
      tcp | 2001:db8::b | it reaches port b
      """)
  void whatAPortOfAnotherNetworkSendsThroughARouter(String protocol, String to, String reason) {
    saved.accept(
        """
        [{'op':'put','kind':'router','tenant':'t','name':'r'},
         {'op':'patch','kind':'subnet','tenant':'t','name':'s','router':'r'},
         {'op':'put','kind':'network','tenant':'t','name':'inner'},
         {'op':'put','kind':'subnet','tenant':'t','name':'inner','network':'inner','router':'r',
          'cidr':'10.0.0.0/24','cidr6':'fd00::/64'},
         {'op':'patch','kind':'port','tenant':'t','name':'a','subnet':'inner'}]""");
    Trace trace = send(protocol, to, 53);

    assertThat(trace.reason()).startsWith(reason);
    if (reason.startsWith("it ")) {
      assertThat(trace.reply().port()).isEqualTo("a");
    }
  }

  private Trace send(String protocol, String to, int service) {
    IpAddress target = IpAddress.parse(to);
    return Tracer.trace(
        saved.resourcesOf("t"),
        _ -> "hv",
        probe(protocol, a().address(target.family()), target, service));
  }

  private Trace receive(String from, int service) {
    IpAddress source = IpAddress.parse(from);
    return Tracer.traceFromOutside(
        saved.resourcesOf("t"),
        _ -> "hv",
        probe("tcp", source, a().address(source.family()), service));
  }

  private Port a() {
    return (Port)
        saved.resourcesOf("t").stream().filter(it -> it.name().equals("a")).findAny().orElseThrow();
  }

  private Probe probe(String protocol, IpAddress from, IpAddress to, int service) {
    return new Probe(
        a(),
        Probe.Protocol.valueOf(protocol),
        a().mac(),
        from,
        9,
        OptionalLong.empty(),
        to,
        service,
        64);
  }
}
