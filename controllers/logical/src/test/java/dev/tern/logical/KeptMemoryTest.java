package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Churn;
import dev.tern.config.Driver;
import dev.tern.config.LiveHeap;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Direction;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.SecurityGroup.Rule;
import dev.tern.node.Shard;
import dev.tern.stream.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the estimates that bound the histories and caches against the live heap. */
class KeptMemoryTest {
  private static final int ROUNDS = 60;
  private static final long NOISE_BYTES = 64 << 10;

  // As fields, they stay alive while the heap is measured.
  private final IncrementalCompiler compiler =
      new IncrementalCompiler(new Shard(0, 1), 1, Integer.MAX_VALUE);
  private final CompiledGroups groups = new CompiledGroups();

  /** One lane's history, if it dropped nothing. */
  private static final class Kept {
    final List<Object> outputs = new ArrayList<>();
    long counted;

    void add(Object output, long bytes) {
      outputs.add(output);
      counted += bytes;
    }
  }

  /** In one compiler every part is prompt, and in the other every part is held. */
  @ParameterizedTest
  @MethodSource("dev.tern.config.Churn#all")
  void eachLaneKeepsNoMoreThanItCounts(Churn churn) {
    List<Kept> lanes = new ArrayList<>(run(churn, Integer.MAX_VALUE));
    lanes.addAll(run(churn, 0));
    long live = LiveHeap.bytes();
    for (Kept lane : lanes.stream().filter(lane -> !lane.outputs.isEmpty()).toList()) {
      long before = live;
      lane.outputs.clear();
      live = LiveHeap.bytes();
      assertThat(before - live).isLessThan(lane.counted + NOISE_BYTES);
    }
  }

  /** Gives the bulk lane first, so that what the prompt lane shares with it shows there. */
  private static List<Kept> run(Churn churn, int promptRules) {
    var driver = new Driver();
    var compiler = new IncrementalCompiler(new Shard(0, 1), 1, promptRules);
    var prompt = new Kept();
    var bulk = new Kept();
    var _ = compile(driver, compiler, churn.setUp());
    for (int round = 1; round <= ROUNDS; round++) {
      for (List<String> change : churn.round(round)) {
        IncrementalCompiler.Compiled output = compile(driver, compiler, change).compiled();
        prompt.add(
            output.prompt(), output.prompt().bytes() + output.outdatedBytes().get(Lane.PROMPT));
        bulk.counted += output.outdatedBytes().get(Lane.BULK);
        if (output.held() != null) {
          bulk.add(output.held(), output.held().bytes());
        }
      }
    }
    return List.of(bulk, prompt);
  }

  private static Lanes compile(Driver driver, IncrementalCompiler compiler, List<String> change) {
    driver.settle();
    driver.accept(change.toArray(String[]::new));
    return Lanes.of(
        compiler, driver.lastGroup.encoded().stream().map(ConfigRecord::decode).toList());
  }

  /** Nobody enforces the groups, so they are in each image of the tenant and in no record. */
  @Test
  void builtCatchUpsDoNotKeepTheirResources() {
    var churn = new Churn(Kind.SECURITY_GROUP, Verb.PATCH, true);
    var driver = new Driver();

    var _ = compile(driver, compiler, churn.setUp());
    churn.round(1).forEach(change -> compile(driver, compiler, change).both(Lanes.ALL));
    long before = LiveHeap.bytes();
    for (int round = 2; round < 400; round++) {
      churn.round(round).forEach(change -> compile(driver, compiler, change).both(Lanes.ALL));
    }
    assertThat(LiveHeap.bytes() - before).isLessThan(2 << 20);
  }

  @Test
  void aRememberedGroupCountsThoughItsRulesAreAllTheSame() {

    long before = LiveHeap.bytes();
    for (int revision = 0; revision < 600; revision++) {
      List<Rule> rules =
          Stream.generate(() -> new Rule(Direction.INGRESS, Protocol.TCP, 80, 80, null, 0))
              .limit(1000)
              .toList();
      var _ = groups.of(new SecurityGroup(1, 1, "g", revision, rules));
    }
    assertThat(LiveHeap.bytes() - before).isLessThan(16 << 20);
  }
}
