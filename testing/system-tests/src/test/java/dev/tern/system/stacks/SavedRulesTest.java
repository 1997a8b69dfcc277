package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A revocation reaches hv-1 just after {@code ovs-ctl restart} has saved its rules. */
@RealStacks
class SavedRulesTest {
  @RegisterExtension static final Site site = new Site();

  private Vm client;
  private Vm server;
  private String newest;

  @BeforeEach
  void restartAroundARevocation() {
    site.tenant("t");
    client = site.vm("t", "client", "10.0.1.2", "hv-1", ALL_OUT);
    server = site.vm("t", "server", "10.0.1.3", "hv-1", ALL_IN);
    client.connect("tcp", server, 22);
    String restore =
        site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    server.port().allow(ALL_OUT);
    site.killControllers();
    site.shell("hv-1", "sleep 1"); // Meanwhile ovs-ctl restarts the database.
    newest = version();
    site.rack().restart("hv-1");
    site.shell("hv-1", restore);
  }

  private static String version() {
    return site.shell("hv-1", "ovs-ofctl -O OpenFlow15 --no-stats dump-flows br-int table=250");
  }

  @Test
  void guestsWaitForAControllerAndWhatWasRevokedDoesNotPass() {
    Site.await("the guests wait", () -> !server.mappedAs(server.port().label()));
    site.forgetCachedVerdicts();
    assertThat(client.intrudes("udp", server, 23)).isFalse();

    site.startControllers();
    client.port().awaitUp();
    server.port().awaitUp();
    assertThat(client.intrudes("udp", server, 24)).isFalse();
    server.port().allow(ALL_IN);
    client.connect("tcp", server, 25);
  }

  @Test
  @KnownBug("saved-flows-go-back")
  void theTableDoesNotGoBack() {
    String now = version();
    KnownBugs.demand(() -> assertThat(now).isIn(newest, ""));
  }
}
