package dev.tern.system.model;

import dev.tern.node.sim.Seeds;
import dev.tern.system.Rack;
import dev.tern.system.model.features.Features;
import dev.tern.system.model.features.PastLeaks;
import dev.tern.system.stacks.RealStacks;
import dev.tern.system.stacks.Site;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds real switches, programmed by real controllers, to the packet model. {@code -Dtern.seeds=N}
 * runs more seeds, {@code -Dtern.rounds=N} longer ones, and {@code -Dtern.trace.one.in=1} traces
 * every first packet.
 */
@RealStacks
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PacketModelTest {
  @RegisterExtension static final Site site = new Site();

  @BeforeAll
  static void prepareSwitches() {
    keepConnections(site);
  }

  static void keepConnections(Site site) {
    if (Rack.KERNEL) {
      // Under emulation a round takes longer than a tracker keeps a quiet connection.
      String keepLong =
          "for each in /proc/sys/net/netfilter/nf_conntrack_*_timeout*; do echo 3600 > $each; done";
      Rack.SWITCHES.forEach(name -> site.rack().run(name, List.of("sh", "-ec", keepLong)));
    }
  }

  static LongStream seeds() {
    return Seeds.of(1);
  }

  @Test
  void theUpheavalsBehindPastLeaksLetNothingThrough() {
    System.out.println(new Play(site, 0, Features.all(), Features::guests).run(new PastLeaks()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Order(1) // So that a seed meets the same cluster when it is replayed alone.
  void whatIsRequiredArrivesAndNothingForbiddenDoes(long seed) {
    System.out.println(new Play(site, seed, Features.all(), Features::guests).run());
  }
}
