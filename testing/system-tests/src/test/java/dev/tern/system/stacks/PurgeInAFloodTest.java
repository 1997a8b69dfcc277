package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.OnRequest;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It may end a switch, so it has a site of its own. */
@RealStacks
@OnRequest
class PurgeInAFloodTest {
  @RegisterExtension static final Site site = new Site();

  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug(value = "purge-in-a-flood-ends-the-switch", sometimes = true)
  void aPurgeDoesNotRaceTheRevalidators() {
    site.tenant("loud");
    Vm vm = site.vm("loud", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    List<byte[]> flood =
        IntStream.range(0, 5000)
            .mapToObj(i -> new End(Datagram.BROADCAST, "10.9.%d.%d".formatted(i / 250, i % 250), 0))
            .map(to -> new Datagram(Kind.ARP_REQUEST, vm.port().end(0), to, 0).bytes())
            .toList();
    vm.floodDuring(
        flood,
        () ->
            Waiting.until(
                Duration.ofSeconds(30),
                () -> {
                  site.shell("hv-0", "ovs-appctl revalidator/purge || true");
                  return raced();
                }));
    KnownBugs.demand(() -> assertThat(raced()).isFalse());
  }

  private static boolean raced() {
    return !site.shell("hv-0", "grep -m 1 'ukey transition' \"$OVS_LOGDIR/ovs.log\" || true")
        .isBlank();
  }
}
