package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.OnRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An uplink keeps its link, but what it sends reaches nobody. It takes a minute. */
@RealStacks
@OnRequest
class SilentRouterTest extends AtAGateway {
  @Test
  @KnownBug("fault-beyond-an-uplink-causes-no-failover")
  void itsTenantsGetAnotherGateway() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    outside.open("['hv-1','hv-2']");
    String first = outside.gateway();
    assertThat(vm.pings(FAR, 56)).isTrue();
    site.shell(first, "tc qdisc replace dev out root pfifo limit 0");
    boolean reached = Waiting.until(Duration.ofMinutes(1), () -> vm.pingsAtOnce(FAR));
    KnownBugs.demand(() -> assertThat(reached).isTrue());
  }
}
