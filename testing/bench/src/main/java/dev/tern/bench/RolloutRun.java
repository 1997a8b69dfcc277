package dev.tern.bench;

import dev.tern.client.TernClient;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.RolloutCalls;
import dev.tern.launcher.SecondTier;
import dev.tern.launcher.Targets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * The scenario {@code rollout}. A tier with other rules takes two waves, goes back, and then takes
 * them all. As each wave and the way back begin, the leader is killed, with a logical and a chassis
 * controller of one tier or the other. The next wave is called for once those are back.
 */
final class RolloutRun {
  private static final int WAVES_BEFORE_GOING_BACK = 2;
  private static final Duration DEAD = Duration.ofSeconds(2);

  private final SecondTier tier;
  private final RolloutCalls calls;
  private final Consumer<String> progress;
  private final Random random;
  private int kills;

  private RolloutRun(SecondTier tier, TernClient api, long seed, Consumer<String> progress) {
    this.tier = tier;
    this.calls = new RolloutCalls(api, progress);
    this.progress = progress;
    this.random = new Random(seed);
  }

  static void play(SecondTier tier, long seed, Consumer<String> progress) {
    try (var api = new TernClient(tier.cluster().access())) {
      new RolloutRun(tier, api, seed, progress).play();
    }
    tier.finish();
  }

  private void play() {
    forward(WAVES_BEFORE_GOING_BACK);
    JsonNode back = besideKill("Going back", calls::back, calls::turnBack);
    require(back, "back", "on_new_rules");
    calls.next();
    forward(Integer.MAX_VALUE);
    require(calls.until(now -> now.path("moving").isEmpty()), "done", "on_old_rules");
  }

  private void forward(int waves) {
    for (int wave = 0; wave < waves; ) {
      int passed = wave;
      if (passed > 0) {
        calls.next();
      }
      JsonNode begun =
          calls.until(
              now ->
                  now.path("wave").asInt() > passed
                      || !(RolloutCalls.in(now, "forward") || RolloutCalls.in(now, "none")));
      if (RolloutCalls.in(begun, "done")) {
        return;
      }
      require(begun, "forward", "");
      int number = begun.path("wave").asInt();
      var _ =
          besideKill(
              "Wave %d of %,d switches".formatted(number, begun.path("in_wave").size()),
              () -> calls.until(now -> now.path("moving").isEmpty()),
              () -> {});
      wave = number;
    }
  }

  /** Begins a step, kills at once, and times the step until its switches have moved. */
  private JsonNode besideKill(String step, Supplier<JsonNode> moved, Runnable begin) {
    List<Node> victims = victims();
    long began = System.nanoTime();
    begin.run();
    var killed = Bench.aside(() -> tier.chaos().inflict(Fault.KILL, victims, DEAD));
    JsonNode status = moved.get();
    progress.accept("%s took %.1f s".formatted(step, (System.nanoTime() - began) / 1e9));
    Bench.await(killed);
    tier.chaos().awaitReady(victims);
    return status;
  }

  private List<Node> victims() {
    var victims = new ArrayList<>(new Targets(tier.cluster(), random).select("leader"));
    List<Node> lower = kills++ % 2 == 0 ? tier.nodes() : tier.old();
    for (Role role : List.of(Role.LOGICAL, Role.CHASSIS)) {
      List<Node> layer = lower.stream().filter(node -> node.role() == role).toList();
      victims.add(tier.cluster().node(layer.get(random.nextInt(layer.size())).name()));
    }
    return victims;
  }

  private static void require(JsonNode status, String state, String emptyList) {
    if (!RolloutCalls.in(status, state) || !status.path(emptyList).isEmpty()) {
      throw new IllegalStateException(
          "the rollout should be %s: %s".formatted(state, status.path("summary").asString()));
    }
  }
}
