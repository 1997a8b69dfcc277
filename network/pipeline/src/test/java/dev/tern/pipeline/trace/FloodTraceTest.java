package dev.tern.pipeline.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.pipeline.Saved;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * On a network with broadcast, a sends UDP, b lets in port 53 and lists two addresses, c lets in
 * nothing, and o is open. Port far is on another network of the router.
 */
class FloodTraceTest {
  private final Saved saved = new Saved();

  @BeforeEach
  void tenant() {
    saved.accept(Saved.putSwitches(3));
    saved.accept(
        """
        [{'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'router','tenant':'t','name':'r'},
         {'op':'put','kind':'network','tenant':'t','name':'n','broadcast':true},
         {'op':'put','kind':'network','tenant':'t','name':'m'},
         {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','router':'r','cidr':'10.0.0.0/24','cidr6':'fd00::/64'},
         {'op':'put','kind':'subnet','tenant':'t','name':'u','network':'m','router':'r','cidr':'10.0.1.0/24','cidr6':'fd01::/64'},
         {'op':'put','kind':'security_group','tenant':'t','name':'out','rules':[
          {'direction':'egress','protocol':'udp'},{'direction':'egress','protocol':'udp','family':'ipv6'}]},
         {'op':'put','kind':'security_group','tenant':'t','name':'in','rules':[
          {'direction':'ingress','protocol':'udp','port_min':53,'remote_group':'out'},
          {'direction':'ingress','protocol':'udp','port_min':53,'remote_group':'out','family':'ipv6'}]},
         {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0','security_groups':['out']},
         {'op':'put','kind':'port','tenant':'t','name':'b','subnet':'s','switch':'hv-1','security_groups':['in'],
          'mac':'52:54:00:00:00:0b','allowed_address_pairs':[{'ip':'10.0.0.200'},{'ip':'fd00::200'}]},
         {'op':'put','kind':'port','tenant':'t','name':'c','subnet':'s','switch':'hv-0','security_groups':['out']},
         {'op':'put','kind':'port','tenant':'t','name':'o','subnet':'s','switch':'hv-2','filtered':false,'anti_spoofing':false},
         {'op':'put','kind':'port','tenant':'t','name':'far','subnet':'u','switch':'hv-2','security_groups':['out']}]""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a   | udp | 255.255.255.255       | 53 | it reaches ports b, o
      a   | udp | 10.0.0.255            | 53 | it reaches ports b, o
      a   | udp | 224.0.0.251           | 54 | it reaches port o
      a   | udp | ff02::fb              | 53 | it reaches ports b, o
      a   | udp | fe80::5054:ff:fe00:b  | 53 | it reaches port b
      a   | udp | fe80::1               | 53 | link-local and multicast addresses are not routed
      a   | udp | 255.255.255.255       | 68 | only a port with no anti-spoofing may serve DHCP
      a   | udp | 255.255.255.255       | 67 | the hypervisor's agent leases it
      o   | udp | 255.255.255.255       | 67 | the hypervisor's agent leases it
      o   | udp | 224.0.0.251           | 53 | no ingress rule
      b   | udp | 224.0.0.251           | 53 | no egress rule
      far | udp | 224.0.0.251           | 53 | network m has broadcast off
      far | udp | ff02::fb              | 53 | link-local and multicast addresses reach no other port
      a   | arp | 10.0.0.200            | 0  | it reaches ports b, c, o
      a   | arp | fd00::200             | 0  | it reaches ports b, c, o
      o   | arp | 10.0.0.201            | 0  | no enabled, plugged-in port has 10.0.0.201 on network n
      a   | udp | 10.0.0.200            | 53 | it reaches port b
      a   | udp | fd00::200             | 53 | it reaches port b
      a   | udp | 10.0.0.201            | 53 | it reaches port o
      far | udp | 10.0.0.200            | 53 | it reaches port b
      far | udp | fd00::200             | 53 | it reaches port b
      far | udp | fd00::201             | 53 | it reaches port o
      far | udp | 10.0.0.200            | 54 | no ingress rule
      """)
  void whatAPortSends(String from, String protocol, String to, int service, String reason) {
    assertThat(send(from, protocol, to, service).reason()).startsWith(reason);
  }

  @ParameterizedTest
  @CsvSource({"a, 10.0.0.201", "far, 10.0.0.201", "far, fd00::201"})
  void anAddressThatNoPortMayUseIsNotFound(String from, String to) {
    saved.accept("[{'op':'delete','kind':'port','tenant':'t','name':'o'}]");
    assertThat(send(from, "udp", to, 53).reason())
        .isEqualTo("no enabled, plugged-in port has %s on network n".formatted(to));
  }

  @Test
  void anAnnouncedAddressIsNamedAsAGuessAndAnswers() {
    Trace trace = send("far", "udp", "10.0.0.200", 53);
    assertThat(trace.steps())
        .extracting(Trace.Step::text)
        .contains("no port has 10.0.0.200; port b may use it, and is taken to answer for it");
    assertThat(trace.reply().port()).isEqualTo("far");
  }

  @Test
  void whatATenantIsToldOfAFloodDoesNotDependOnWherePortsAre() {
    for (int i = 0; i < 40; i++) {
      saved.accept(
          "[{'op':'put','kind':'port','tenant':'t','name':'p%d','subnet':'s','switch':'hv-%d','filtered':%s}]"
              .formatted(i, i % 3, i % 2 == 0));
    }
    Trace before = send("a", "udp", "224.0.0.251", 53).withoutPlacement();
    assertThat(before.reason()).endsWith("the trace follows it to no others");
    for (int i = 0; i < 40; i++) {
      saved.accept(
          "[{'op':'patch','kind':'port','tenant':'t','name':'p%d','switch':'hv-%d'}]"
              .formatted(i, i / 20));
    }
    assertThat(send("a", "udp", "224.0.0.251", 53).withoutPlacement()).isEqualTo(before);
  }

  /**
   * Such a MAC can no longer be given. Its hearers would take it for a member that calls itself.
   */
  @Test
  void aPortWithAnOldReservedMacFloodsNothing() {
    List<Resource> resources =
        saved.resourcesOf("t").stream()
            .map(
                it ->
                    it instanceof Port port && port.name().equals("a")
                        ? withMac(port, 0x0e8e_8000_0001L)
                        : it)
            .toList();
    assertThat(send(resources, "a", "udp", "224.0.0.251", 54).reason()).doesNotContain("reaches");
  }

  private static Port withMac(Port port, long mac) {
    return new Port(
        port.tenant(),
        port.key(),
        port.name(),
        port.revision(),
        port.subnet(),
        port.ip(),
        mac,
        port.binding(),
        port.securityGroups(),
        port.filtered(),
        port.enabled(),
        port.ifaceId(),
        port.pairs(),
        port.migratingTo(),
        port.sources(),
        port.options());
  }

  private Trace send(String name, String protocol, String to, int service) {
    return send(saved.resourcesOf("t"), name, protocol, to, service);
  }

  private static Trace send(
      List<Resource> resources, String name, String protocol, String to, int service) {
    var from =
        (Port)
            resources.stream()
                .filter(it -> it instanceof Port && it.name().equals(name))
                .findAny()
                .orElseThrow();
    IpAddress target = IpAddress.parse(to);
    var probe =
        new Probe(
            from,
            Probe.Protocol.valueOf(protocol),
            from.mac(),
            from.address(target.family()),
            9,
            OptionalLong.empty(),
            target,
            service,
            64);
    return Tracer.trace(resources, _ -> "hv", probe);
  }
}
