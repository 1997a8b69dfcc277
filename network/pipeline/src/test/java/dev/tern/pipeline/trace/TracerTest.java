package dev.tern.pipeline.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.field.ResourceName;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.pipeline.Saved;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reasons that a trace gives. Its verdicts are checked against Open vSwitch elsewhere. */
class TracerTest {
  private final Saved saved = new Saved();

  @BeforeEach
  void tenant() {
    saved.accept(Saved.putSwitches(1));
    saved.accept(
        """
        [{'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'router','tenant':'t','name':'r','routes':[
            {'destination':'10.0.1.2/32','nexthop':'10.0.1.3'},
            {'destination':'172.16.0.0/16','nexthop':'10.0.1.99'},
            {'destination':'172.17.0.0/16','nexthop':'192.168.0.1'}]},
         {'op':'put','kind':'security_group','tenant':'t','name':'open','rules':[
            {'direction':'ingress'},{'direction':'egress'}]}]
        """);
    String subnet = "[{'op':'put','kind':'subnet','tenant':'t','network':'n','name':%s}]";
    saved.accept(subnet.formatted("'one','cidr':'10.0.1.0/24','router':'r'"));
    saved.accept(subnet.formatted("'two','cidr':'10.0.2.0/24','router':'r'"));
    saved.accept(subnet.formatted("'island','cidr':'10.0.3.0/24'"));
    String port = "[{'op':'put','kind':'port','tenant':'t','name':%s}]";
    String open = ",'switch':'hv-0','security_groups':['open']";
    saved.accept(port.formatted("'a','subnet':'one','ip':'10.0.1.2'" + open));
    saved.accept(port.formatted("'detour','subnet':'one','ip':'10.0.1.3'" + open));
    saved.accept(port.formatted("'b','subnet':'two','ip':'10.0.2.2'" + open));
    saved.accept(port.formatted("'alone','subnet':'island'" + open));
    saved.accept(port.formatted("'off','subnet':'one','enabled':false" + open));
    saved.accept(port.formatted("'unbound','subnet':'one'"));
    saved.accept(port.formatted("'closed','subnet':'one','switch':'hv-0'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          unbound | 10.0.1.2   | 64 | port unbound is not plugged in
          off     | 10.0.1.2   | 64 | port off is disabled
          closed  | 10.0.1.2   | 64 | port closed is filtered and has no security group
          alone   | 10.0.1.2   | 64 | subnet island has no router
          a       | 10.0.1.2   | 64 | it would go back to port a, which sent it
          a       | 10.0.2.2   | 1  | its TTL runs out at router r
          a       | 10.0.2.1   | 64 | router r answers only pings
          a       | 8.8.8.8    | 64 | router r has no route to 8.8.8.8
          a       | 172.16.0.1 | 64 | no enabled, plugged-in port has 10.0.1.99 on network n
          a       | 172.17.0.1 | 64 | the next hop 192.168.0.1 is on no subnet of router r
          """)
  void saysWhyAPacketIsDropped(String from, String to, int ttl, String reason) {
    Trace trace = trace(from, Probe.Protocol.TCP, to, ttl);
    assertThat(trace.verdict()).isEqualTo(Trace.DROPPED);
    assertThat(trace.reason()).isEqualTo(reason);
  }

  @Test
  void aReplyRoutedToAThirdPortGetsInOnlyIfItCouldBeAFirstPacket() {
    assertThat(trace("a", Probe.Protocol.UDP, "10.0.2.2", 64).reply().port()).isEqualTo("detour");
    assertThat(trace("a", Probe.Protocol.TCP, "10.0.2.2", 64).reply().reason())
        .isEqualTo("it answers no connection that port detour knows");
  }

  @Test
  void aDatagramThatCouldOnlyBeAReplyIsRefusedInTheSendersName() {
    saved.accept(
        """
        [{'op':'put','kind':'security_group','tenant':'t','name':'in','rules':[
            {'direction':'ingress','protocol':'udp','port_min':9}]},
         {'op':'patch','kind':'port','tenant':'t','name':'a','security_groups':['in']}]
        """);
    assertThat(trace("a", Probe.Protocol.UDP, "10.0.2.2", 64).reason())
        .isEqualTo("no egress rule of the groups of port a (in) allows udp 80 to 10.0.2.2");
    assertThat(trace("a", Probe.Protocol.ICMP, "10.0.1.1", 64).reason())
        .isEqualTo("no egress rule of the groups of port a (in) allows icmp to 10.0.1.1");
  }

  @Test
  void metadataAndNamesAreAtTheUsualAddressUnlessTheSubnetSaysOtherwise() {
    String usual = "169.254.169.254";
    String patch = "[{'op':'patch','kind':'subnet','tenant':'t','name':%s}]";
    saved.accept(patch.formatted("'one','metadata':true"));
    saved.accept(patch.formatted("'island','dns_domain':'t.test','service_ip':'192.0.2.254'"));

    assertThat(trace("closed", Probe.Protocol.TCP, usual, 80, 64).reason())
        .isEqualTo("the hypervisor's metadata service answers");
    for (Probe.Protocol protocol : List.of(Probe.Protocol.TCP, Probe.Protocol.UDP)) {
      assertThat(trace("alone", protocol, "192.0.2.254", 53, 64).reason())
          .isEqualTo("the hypervisor's name service answers");
      assertThat(trace("a", protocol, usual, 53, 64).reason())
          .isEqualTo("router r has no route to " + usual);
    }
    assertThat(trace("b", Probe.Protocol.TCP, usual, 80, 64).verdict()).isEqualTo(Trace.DROPPED);
    assertThat(trace("alone", Probe.Protocol.TCP, "192.0.2.254", 80, 64).verdict())
        .isEqualTo(Trace.DROPPED);
  }

  @Test
  void addressesAFrameAsAGuestWould() {
    saved.accept(
        """
        [{'op':'patch','kind':'subnet','tenant':'t','name':'one',
          'host_routes':[{'destination':'192.168.0.0/16','nexthop':'10.0.1.3'},
                         {'destination':'192.168.7.0/24','nexthop':'10.0.1.99'}]},
         {'op':'patch','kind':'port','tenant':'t','name':'a','allowed_address_pairs':[{'ip':'10.0.1.200'}]},
         {'op':'patch','kind':'port','tenant':'t','name':'detour','allowed_address_pairs':[{'ip':'10.0.1.200'}]}]
        """);
    assertThat(trace("a", Probe.Protocol.valueOf("vrrp"), "224.0.0.18", 255).port())
        .isEqualTo("detour");
    assertThat(trace("a", Probe.Protocol.UDP, "224.0.0.251", 64).verdict())
        .isEqualTo(Trace.DROPPED);
    assertThat(trace("a", Probe.Protocol.UDP, "192.168.1.1", 64).port()).isEqualTo("detour");
    assertThat(trace("a", Probe.Protocol.UDP, "192.168.7.1", 64).reason()).contains("10.0.1.99");
  }

  @Test
  void knowsDhcpOtherProtocolsSharedAddressesAndMigrations() {
    saved.accept(Saved.putSwitches(2));
    saved.accept(
        """
        [{'op':'put','kind':'security_group','tenant':'t','name':'gre','rules':[{'direction':'ingress','protocol':47}]},
         {'op':'patch','kind':'subnet','tenant':'t','name':'island','dhcp':false},
         {'op':'patch','kind':'port','tenant':'t','name':'b','security_groups':['gre'],'migrating_to':'hv-1',
          'allowed_address_pairs':[{'ip':'10.0.2.100'}]}]
        """);
    assertThat(trace("closed", Probe.Protocol.UDP, "255.255.255.255", 67, 64).reason())
        .startsWith("the hypervisor's agent leases it 10.0.1.");
    assertThat(trace("alone", Probe.Protocol.UDP, "255.255.255.255", 67, 64).reason())
        .isEqualTo("subnet island has DHCP off");
    assertThat(trace("a", Probe.Protocol.valueOf("gre"), "10.0.2.100", 64).port()).isEqualTo("b");
    assertThat(trace("a", Probe.Protocol.valueOf("253"), "10.0.2.100", 64).reason())
        .isEqualTo(
            "no ingress rule of the groups of port b (gre) allows protocol 253 from 10.0.1.2");
  }

  @ParameterizedTest(name = "with the ports on {0}")
  @CsvSource({"hv-0", "hv-1"})
  void followsAPacketOutThroughTheGatewayAndInAgain(String switchName) {
    saved.accept(Saved.putSwitches(2));
    saved.accept(
        """
        [{'op':'put','kind':'external_network','name':'public','cidr':'203.0.113.0/24','switches':['hv-0']},
         {'op':'patch','kind':'router','tenant':'t','name':'r','routes':[],'external_network':'public',
          'external_ip':'203.0.113.10'},
         {'op':'patch','kind':'port','tenant':'t','name':'a','switch':'%1$s'},
         {'op':'patch','kind':'port','tenant':'t','name':'b','switch':'%1$s'},
         {'op':'put','kind':'floating_ip','tenant':'t','name':'f','external_network':'public',
          'ip':'203.0.113.30','port':'b'}]
        """
            .formatted(switchName));
    for (Probe.Protocol protocol : List.of(Probe.Protocol.ICMP, Probe.Protocol.TCP)) {
      for (String from : List.of("a", "b")) {
        Trace trace = trace(from, protocol, "203.0.113.30", 64);
        assertThat(trace.verdict()).isEqualTo(Trace.DELIVERED);
        assertThat(trace.port()).isEqualTo("b");
        assertThat(trace.reply().port()).isEqualTo(from);
      }
      assertThat(trace("a", protocol, "203.0.113.10", 64).reason())
          .isEqualTo("only replies come in at the address of router r");
    }
    assertThat(trace("a", Probe.Protocol.UDP, "198.51.100.7", 6081, 64).reason())
        .isEqualTo("nothing is sent outside to UDP port 6081, which tunnels use");
    Probe.Protocol gre = Probe.Protocol.valueOf("gre");
    assertThat(trace("a", gre, "198.51.100.7", 64).reason())
        .isEqualTo("a router's address carries no protocol without ports; use a floating IP");
    assertThat(trace("b", gre, "198.51.100.7", 64).verdict()).isNotEqualTo(Trace.DROPPED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b       | b       | 198.51.100.7 | it reaches port b
          b       | a       | 198.51.100.7 | port a has no floating IP, so only replies reach it from outside
          b       | b       | 10.0.1.77    | 10.0.1.77 lies inside router r, and cannot come from outside
          closed  | closed  | 198.51.100.7 | port closed is filtered and has no security group
          off     | off     | 198.51.100.7 | no enabled, plugged-in port has 10.0.1.
          unbound | unbound | 198.51.100.7 | no enabled, plugged-in port has 10.0.1.
          """)
  void startsOutside(String floating, String target, String source, String reason) {
    saved.accept(
        """
        [{'op':'put','kind':'external_network','name':'public','cidr':'203.0.113.0/24','switches':['hv-0'],
          'ranges':[{'cidr':'192.0.2.0/24'}]},
         {'op':'patch','kind':'router','tenant':'t','name':'r','routes':[],'external_network':'public'},
         {'op':'put','kind':'floating_ip','tenant':'t','name':'f','external_network':'public',
          'ip':'192.0.2.30','port':'%s'}]
        """
            .formatted(floating));
    var probe =
        new Probe(
            port(target),
            Probe.Protocol.TCP,
            2,
            IpAddress.parse(source),
            9,
            OptionalLong.empty(),
            IpAddress.v4(0),
            22,
            64);

    Trace trace = Tracer.traceFromOutside(saved.resourcesOf("t"), _ -> "hv-0", probe);

    assertThat(trace.reason()).startsWith(reason);
    if (trace.port() != null) {
      assertThat(trace.reply().reason()).isEqualTo("it leaves for the outside, from 192.0.2.30");
      assertThat(trace("a", Probe.Protocol.TCP, "192.0.2.30", 64).reply().port()).isEqualTo("a");
      saved.accept(
          "[{'op':'patch','kind':'router','tenant':'t','name':'r','external_network':null}]");
      assertThat(Tracer.traceFromOutside(saved.resourcesOf("t"), _ -> "hv-0", probe).reason())
          .isEqualTo("192.0.2.30 leads to a subnet with no way out to that network");
    }
  }

  private Port port(String name) {
    return (Port) saved.machine.resource(Caller.OPERATOR, new ResourceName(Kind.PORT, "t", name));
  }

  private Trace trace(String from, Probe.Protocol protocol, String to, int ttl) {
    return trace(from, protocol, to, 80, ttl);
  }

  private Trace trace(String from, Probe.Protocol protocol, String to, int service, int ttl) {
    Port port = port(from);
    return Tracer.trace(
        saved.resourcesOf("t"),
        _ -> "hv-0",
        new Probe(
            port,
            protocol,
            port.mac(),
            IpAddress.v4(port.ip()),
            9,
            OptionalLong.empty(),
            IpAddress.parse(to),
            service,
            ttl));
  }
}
