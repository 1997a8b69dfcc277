package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.RolloutCalls;
import dev.tern.launcher.SecondTier;
import dev.tern.node.Pause;
import dev.tern.universal.AgentReport;
import dev.tern.universal.TestRules;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A release whose rules drop what guests send. No wave ends by itself while the test runs. */
@RealStacks
class BadReleaseTest {
  @RegisterExtension static final Site site = new Site("--set=rollout_settle_seconds=3600");

  private static JsonNode rollout() {
    return site.client().get("/v1/rollout");
  }

  private static List<String> onNewRules() {
    return rollout().path("on_new_rules").valueStream().map(JsonNode::asString).toList();
  }

  @Test
  void itHarmsOnlyItsFirstWaveWhichGoesBackWhenToldAndByItself() {
    site.tenant("red");
    Vm first = site.vm("red", "a", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm second = site.vm("red", "b", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);
    Vm third = site.vm("red", "c", "10.0.2.2", "hv-2", ALL_IN, ALL_OUT);
    assertThat(second.pings(first)).isTrue();

    SecondTier.start(site.cluster().local(), site.cluster().chaos(), TestRules.BROKEN.jvmOptions());
    Site.await("the first wave has the new rules", () -> onNewRules().equals(List.of("hv-0")));
    site.forgetCachedVerdicts();
    assertThat(second.pingsAtOnce("10.0.1.2")).isFalse();
    assertThat(second.pings(third)).isTrue();
    assertThat(site.cluster().cli("status").ok().out())
        .contains("wave 1 of 2", "waits for its wave");

    long began = System.nanoTime();
    new RolloutCalls(site.client(), _ -> {}).turnBack();
    Site.await("its guest is back", () -> second.pingsAtOnce("10.0.1.2"));
    Duration took = Duration.ofNanos(System.nanoTime() - began);
    System.out.println("The guest was back after " + took.toMillis() + " ms");
    assertThat(took).isLessThan(Duration.ofSeconds(5));
    assertThat(site.cluster().cli("rollout", "back").ok().out())
        .contains("has gone back", "0 of 3");

    second.pingDuring("10.0.1.2", Site.PATIENCE_SECONDS, BadReleaseTest::tryAgainUnderTraffic);
    assertThat(second.pings(first)).isTrue();
  }

  private static void tryAgainUnderTraffic() {
    Pause.sleep(Duration.ofSeconds(8)); // The agent learns what is usual.
    site.cluster().cli("rollout", "next").ok();
    long began = System.nanoTime();
    Site.await("it goes back", () -> RolloutCalls.in(rollout(), "back"));
    System.out.println("It went back after " + (System.nanoTime() - began) / 1_000_000 + " ms");
    assertThat(rollout().path("summary").asString()).contains("back from wave 1,");
    assertThat(rollout().path("reason").asString()).contains("hv-0", AgentReport.LOSES_PACKETS);
    Site.await("no switch has the new rules", () -> onNewRules().isEmpty());
  }
}
