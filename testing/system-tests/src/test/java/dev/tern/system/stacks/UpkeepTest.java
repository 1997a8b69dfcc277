package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What happens to an ordinary hypervisor, hv-0, over the years. */
@RealStacks
class UpkeepTest {
  @RegisterExtension static final Site site = new Site();

  private Vm client;
  private Vm server;

  @BeforeEach
  void makeTenant() {
    site.tenant("t");
    client = site.vm("t", "client", "10.0.1.2", "hv-0", ALL_OUT);
    server = site.vm("t", "server", "10.0.1.3", "hv-1", ALL_IN);
  }

  private static String shell(String script) {
    return site.rack().run("hv-0", List.of("sh", "-ec", script));
  }

  /** These are the steps of {@code ovs-ctl restart}. */
  @Test
  void savedRulesForwardAfterARestartWithNoController() {
    site.killControllers();
    String restore = shell("/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.rack().restart("hv-0");
    shell(restore);

    assertThat(client.connect("tcp", server, 22).backwards().carries(100)).isTrue();
  }

  @Test
  void theMetersOfOlderRulesGoWithThem() {
    shell(
        """
        ovs-ofctl -O OpenFlow15 add-meter br-int meter=40000,pktps,band=type=drop,rate=1000
        ovs-ofctl -O OpenFlow15 add-flow br-int table=4,actions=meter:40000
        """);

    Site.await(
        "the meter is gone",
        () -> !shell("ovs-ofctl -O OpenFlow15 dump-meters br-int").contains("meter="));
    assertThat(client.pings(server)).isTrue();
  }
}
