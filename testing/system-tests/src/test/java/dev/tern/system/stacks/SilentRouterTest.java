package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.OnRequest;
import org.junit.jupiter.api.Test;

/** An uplink keeps its link, but what it sends reaches nobody. It takes a minute. */
@RealStacks
@OnRequest
class SilentRouterTest extends AtAGateway {
  @Test
  void itsTenantsLeaveUntilTheRouterAnswersThereAgain() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    outside.open("['hv-1','hv-2']");
    String first = outside.gateway();
    assertThat(vm.pings(FAR, 56)).isTrue();
    site.shell(first, "tc qdisc replace dev out root pfifo limit 0");
    Site.await("the tenant moves", () -> !outside.gateway().equals(first));
    Site.await("it has a way out", () -> vm.pingsAtOnce(FAR));
    assertThat(site.troubles()).contains("uplink/public has stopped answering");

    site.shell(first, "tc qdisc delete dev out root");
    Site.await("the gateway is sound again", () -> !site.troubles().contains("stopped answering"));
  }
}
