package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What any tenant does all day. */
@RealStacks
class TrafficTest {
  private static final int LARGEST_UNFRAGMENTED = Vm.MTU - 28;

  @RegisterExtension static final Site site = new Site();

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
  }

  @ParameterizedTest(name = "to {0} on {1}")
  @CsvSource({"10.0.1.3,hv-0", "10.0.1.3,hv-1", "10.0.2.3,hv-0", "10.0.2.3,hv-1"})
  void whatARuleAllowsArrivesWholeAndNothingElseDoes(String ip, String switchName) {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = site.vm("red", "server", ip, switchName, PINGS_IN, in("tcp", 22), in("udp", 53));

    assertThat(client.pings(server)).isTrue();
    assertThat(client.pings(client.port().gateway(), 56)).isTrue();
    assertThat(client.connect("tcp", server, 22).ways()).allMatch(way -> way.carries(2_000_000));
    assertThat(client.connect("udp", server, 53).ways())
        .allMatch(way -> way.carries(LARGEST_UNFRAGMENTED));
    assertThat(client.intrudes("tcp", server, 22)).as("an attempt shows what passes").isTrue();
    assertThat(client.intrudes("tcp", server, 53)).isFalse();
    assertThat(client.intrudes("udp", server, 22)).isFalse();
    assertThat(server.intrudes("tcp", client, 22)).isFalse();
  }

  @Test
  void tenantsWithTheSameAddressesHearNothingOfEachOther() {
    site.tenant("blue");
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);
    Vm clientsTwin = site.vm("blue", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm serversTwin = site.vm("blue", "server", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);

    Connection red = client.connect("tcp", 40_000, server, 22);
    assertThat(red.ways()).allMatch(way -> way.carries(100_000));
    assertThat(clientsTwin.overheard()).isEmpty();
    assertThat(serversTwin.overheard()).isEmpty();

    Connection blue = clientsTwin.connect("tcp", 40_000, serversTwin, 22);
    assertThat(blue.ways()).allMatch(way -> way.carries(100_000));
    assertThat(red.ways()).allMatch(way -> way.carries(100_000));
  }

  @Test
  void aConnectionOutlastsItsSubnetsMoveAndTheControllersButNotItsRule() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.2.3", "hv-1", in("tcp", 22));
    Connection open = client.connect("tcp", server, 22);

    site.install(
        "{'op':'put','kind':'network','tenant':'red','name':'new'},"
            + "{'op':'patch','kind':'subnet','tenant':'red','name':'b','network':'new'}");
    server.port().allow(in("tcp", 80), in("tcp", 22));
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));

    site.killControllers();
    assertThat(open.ways()).allMatch(way -> way.carries(100));
    client.connect("tcp", server, 80);
    site.startControllers();

    server.port().allow(in("tcp", 80), ALL_OUT);
    assertThat(Connection.leaking(open.ways())).isEmpty();
  }
}
