package dev.tern.system.model;

import dev.tern.node.sim.Seeds;
import dev.tern.system.model.features.Features;
import dev.tern.system.stacks.RealStacks;
import dev.tern.system.stacks.Site;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * As {@link PacketModelTest}, with half of the guests on provider networks. Only this test combines
 * those networks with migrations, restarts and switches that lag, and it has found faults that
 * {@code ProviderNetworkTest} missed.
 *
 * <p>It is off unless {@code -Dtern.seed} is given, since it would double the time of the longest
 * forwarding test. Turn it on after a change to the rules for provider networks or connections, and
 * before a release. See {@code journal/provider-networks.md}, under "Tests".
 */
@EnabledIfSystemProperty(named = "tern.seed", matches = ".+")
@RealStacks
class ProviderModelTest {
  @RegisterExtension static final Site site = new Site();

  @BeforeAll
  static void prepareSwitches() {
    PacketModelTest.keepConnections(site);
  }

  static LongStream seeds() {
    return Seeds.of(1);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whatIsRequiredArrivesAndNothingForbiddenDoes(long seed) {
    System.out.println(new Play(site, seed, Features.onProviderNetworks(), Features::guests).run());
  }
}
