package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Churn;
import dev.tern.config.Driver;
import dev.tern.config.LiveHeap;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Once the histories are full, repeating a change takes no more memory in any of the three layers.
 */
class SteadyMemoryTest {
  private static final long HISTORY_KB = 16;
  private static final int ROUNDS = 40;

  /** One in each input controller, and two in each of the logical controller's shards. */
  private static final int HISTORIES = 3 + 2;

  /** For caches that are still filling. */
  private static final long SLACK_KB = 256;

  private final SimWorld world = new SimWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          1,
          1,
          2,
          new Tuning(Map.of("stream_history_kb", HISTORY_KB, "stream_history_min_ms", 0L)),
          48);

  /** A new label alters no rule, so it gives the lower layers work only if the tenant rejoins. */
  static Stream<Churn> churns() {
    return Churn.all().filter(churn -> churn.rejoins() == (churn.verb() == Verb.PATCH));
  }

  @ParameterizedTest
  @MethodSource("churns")
  void theLiveHeapLevelsOff(Churn churn) {
    install(churn.setUp());
    play(churn, 1, ROUNDS / 2);
    long full = LiveHeap.bytes();
    play(churn, 1 + ROUNDS / 2, ROUNDS);
    long grown = LiveHeap.bytes() - full;

    assertThat(grown >> 10).isLessThan(HISTORIES * HISTORY_KB + SLACK_KB);
    assertThat(cluster.delivered()).isTrue();
  }

  private void play(Churn churn, int first, int rounds) {
    for (int round = first; round < first + rounds; round++) {
      churn.round(round).forEach(this::install);
    }
    world.run(ofSeconds(5));
    cluster.log.forgetThePast();
  }

  private void install(List<String> ops) {
    var change = new Change(OperationParser.change(Driver.body(ops.toArray(String[]::new))), null);
    List<Command> entry =
        List.of(
            new Command.Settle(cluster.log.group(), List.of()),
            new Command.Submit(Caller.OPERATOR, change));
    var _ = Driver.accepted(cluster.log.commit(entry).results().getLast());
    cluster.inputs.values().forEach(SimulatedInput::follow);
    world.run(ofMillis(20));
    assertThat(world.runUntil(cluster::delivered, ofSeconds(5))).isTrue();
  }
}
