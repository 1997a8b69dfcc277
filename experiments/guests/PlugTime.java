package dev.tern.system.stacks;

import java.util.Arrays;
import java.time.Duration;
import dev.tern.system.Fabric;
import dev.tern.node.Pause;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.Test;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;

/** Times a guest's first answered ping. Copy it beside {@code Site}, and run it with -Dtest=PlugTime. */
@RealStacks
class PlugTime {
  @RegisterExtension static final Site site = new Site();

  @Test
  void time() {
    site.tenant("red");
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", ALL_IN);
    site.vm("red", "bystander", "10.0.1.4", "hv-2");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    vm.run("ip neighbour replace 10.0.1.3 dev eth0 lladdr " + server.port().mac());
    series("bound before", vm, false);
    series("bound at the same time", vm, true);
    site.rack().call("signal_switch", "hv-2", "SIGSTOP");
    series("the same, beside a dead hypervisor", vm, true);
    site.rack().call("signal_switch", "hv-2", "SIGCONT");
  }

  private static void series(String name, Vm vm, boolean binds) {
    double[] millis = new double[100];
    for (int i = -10; i < millis.length; i++) {
      vm.unplug();
      if (binds) {
        vm.port().save("'switch':null");
      }
      Pause.sleep(Duration.ofMillis(50));
      site.rack().call("start_pings", vm.device(), "10.0.1.3", 0.001);
      if (binds) {
        vm.port().save("'switch':'hv-0'");
      }
      vm.plugWith(Fabric.labelled(vm.port().label()));
      Site.await("an answer", () -> site.rack().call("ping", vm.device(), "10.0.1.3", 56, 0.005).asBoolean());
      millis[Math.max(i, 0)] = 1000 * site.rack().call("stop_pings", vm.device(), 0).get("gap").asDouble();
    }
    Arrays.sort(millis);
    System.out.printf("plug time, %s: p50 %.1f, p99 %.1f, worst %.1f ms%n", name, millis[50], millis[98], millis[99]);
  }
}
