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
 * As {@link PacketModelTest}, with networks that have broadcast, and ports with no anti-spoofing.
 * It is the only test in which floods meet every upheaval, and it has found a fragment that reached
 * another tenant. It takes as long again, so it runs only if {@code -Dtern.seed} is given. Give one
 * after a change to the rules of floods, of admission or of delivery, and before a release. See
 * "The packet model" in journal/floods.md.
 */
@EnabledIfSystemProperty(named = "tern.seed", matches = ".+")
@RealStacks
class FloodModelTest {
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
    System.out.println(new Play(site, seed, Features.withFloods(), Features::guests).run());
  }
}
