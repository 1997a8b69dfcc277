package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** VMs that outlive a restore, which knows nothing of them. */
@RealStacks
class RestoreTest {
  @RegisterExtension static final Site site = new Site();

  @Test
  void aVmFromAfterTheBackupNeverMeetsAnotherTenant(@TempDir Path dir) {
    String backup = dir.resolve("backup").toString();
    site.cluster().cli("backup", backup).ok();
    site.tenant("red");
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);
    assertThat(client.pings(server)).isTrue();
    site.restore(backup);

    // Blue repeats what red did, MACs and all, while red's client is on a switch with the old
    // rules.
    site.cluster().cli("adopt", "hv-1", "hv-2", "--wait").ok();
    site.tenant("blue");
    Vm blueServer = site.vm("blue", "server", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);
    assertThat(client.intrudes("udp", blueServer, 53)).isFalse();

    site.cluster().cli("adopt", "hv-0", "--wait").ok();
    Port blueClient = site.port("blue", "client", "10.0.1.2", ALL_IN, ALL_OUT).bind("hv-0");
    assertThat(client.intrudes("udp", blueServer, 53)).isFalse();
    assertThat(
            site.cluster()
                .cli("get", "port", "blue/client", "--wait-up", "--timeout=100ms")
                .exitCode())
        .isEqualTo(5);
    List.of(client, server).forEach(Vm::overheard);
    Vm rightful = site.boot(blueClient);
    site.cluster().cli("get", "port", "blue/client", "--wait-up").ok();
    assertThat(rightful.pings(blueServer)).isTrue();
    assertThat(client.overheard()).isEmpty();
    assertThat(server.overheard()).isEmpty();
  }
}
