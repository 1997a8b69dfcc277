package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.DenseChanges;
import dev.tern.config.RandomChanges;
import dev.tern.config.command.Group;
import dev.tern.config.store.RuleEstimate;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Extent;
import dev.tern.model.IpAddress;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Switch;
import dev.tern.node.Json;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.node.sim.Seeds;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.BaseRules;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.pipeline.RandomTenants;
import dev.tern.pipeline.Recipe;
import dev.tern.pipeline.Saved;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Seeded properties. {@code -Dtern.seeds=N} runs more seeds. */
class IncrementalCompilerTest {
  private static final Shard WHOLE = new Shard(0, 1);
  private static final int SWITCHES = 9;
  private static final int CHANGES = 150;

  static IntStream seeds() {
    return Seeds.of(12).mapToInt(Math::toIntExact);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void equalsThePlainCompilerAfterEveryGroup(int seed) {
    var run = new Run(1 + seed % 5, seed);
    for (List<JsonNode> batch : batches(changes(seed), new Random(seed), 4)) {
      run.apply(batch);
      assertThat(run.tables()).isEqualTo(fromScratch(run.saved.machine));
    }
    assertThat(run.accepted).as("groups that were accepted").isGreaterThan(CHANGES / 5);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void compilesWhateverTheStateMachineAcceptsWithinItsEstimate(int seed) {
    var source =
        new RandomChanges(
            seed, seed % 2 == 0 ? RandomChanges.Shape.SMALL : RandomChanges.Shape.GUESTS);
    var run = new Run(1 + seed % 3, seed);
    for (int i = 0; i < CHANGES; i++) {
      run.compile(source.nextGroup(4));
      assertThat(run.tables()).isEqualTo(fromScratch(source.machine()));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void equalsThePlainCompilerOnProviderNetworks(int seed) {
    var source = DenseChanges.onProviderNetworks(seed);
    var run = new Run(1 + seed % 3, seed);
    for (int i = 0; i < CHANGES; i++) {
      run.apply(List.of(source.nextAsJson()));
      assertThat(run.tables()).isEqualTo(fromScratch(run.saved.machine));
    }
    assertThat(run.accepted).as("groups that were accepted").isGreaterThan(CHANGES / 10);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void equalsThePlainCompilerWithFloods(int seed) {
    var source = DenseChanges.withFloods(seed);
    var run = new Run(1 + seed % 3, seed);
    int flooding = 0;
    for (int i = 0; i < 4 * CHANGES; i++) {
      run.apply(Stream.<JsonNode>generate(source::nextAsJson).limit(1 + i % 3).toList());
      assertThat(run.tables()).isEqualTo(fromScratch(run.saved.machine));
      flooding +=
          run.tables().toString().contains("table=" + Table.FLOOD.id() + ",priority=2") ? 1 : 0;
    }
    assertThat(flooding).as("states with floods").isPositive();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void givesTheSameTablesForAnyBatchingAndSharding(int seed) {
    var single = new Run(1, seed + 1);
    changes(seed).forEach(change -> single.apply(List.of(change)));
    var batched = new Run(2 + seed % 7, seed);
    batches(changes(seed), new Random(seed), 60).forEach(batched::apply);

    assertThat(batched.tables()).isNotEmpty().isEqualTo(single.tables());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aRestoredReplicaGivesTheSameBytesAsOneThatReplayed(int seed) {
    var random = new Random(seed);
    var run = new Run(2 + seed % 4, seed);
    IncrementalCompiler restored = run.restore(random);
    for (List<JsonNode> batch : batches(changes(seed), random, 4)) {
      Group group = run.saved.offer(batch).group();
      if (group != null) {
        Lanes replayed = Lanes.of(run.compiler, group.records());
        Lanes other = Lanes.of(restored, group.records());
        for (Shards feed : run.feeds) {
          assertThat(bytes(other.both(feed).iterator()))
              .isEqualTo(bytes(replayed.both(feed).iterator()));
        }
      }
      if (random.nextInt(8) == 0) {
        restored = run.restore(random);
        for (Shards feed : run.feeds) {
          assertThat(bytes(restored.snapshot(feed))).isEqualTo(bytes(run.compiler.snapshot(feed)));
        }
      }
    }
  }

  /** The past is built once for all shards, and with a small budget only some of it is kept. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aSnapshotOfThePastHasTheRecordsThatThePresentHadThen(int seed) {
    var run = new Run(2 + seed % 4, seed);
    var undo = new UndoLog(seed % 2 == 0 ? Long.MAX_VALUE : 8000);
    var compiler = new IncrementalCompiler(WHOLE, run.shards, run.promptRules, undo);
    Shards feed = run.feeds.getFirst();
    var then = new TreeMap<Long, List<ByteBuffer>>();
    for (List<JsonNode> batch : batches(changes(seed), new Random(seed), 4)) {
      Group group = run.saved.offer(batch).group();
      if (group != null) {
        undo.begin(group.position().group());
        var _ = compiler.apply(group.records());
        then.put(group.position().group(), bytes(compiler.snapshot(feed)));
      }
    }
    assertThat(undo.oldest() == 0).isEqualTo(seed % 2 == 0);
    Shards all = Shards.where(run.shards, _ -> true);
    then.tailMap(undo.oldest())
        .forEach(
            (group, records) ->
                assertThat(bytes(compiler.slices(all, group).recordsFor(feed)).stream().sorted())
                    .isEqualTo(records.stream().sorted().toList()));
  }

  /**
   * One replica serves the feed alone and at once. The other serves others, and is asked at the
   * end.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFeedHasTheSameBytesWhateverElseIsServedAndHoweverLateItIsAskedFor(int seed) {
    var random = new Random(seed);
    var run = new Run(2 + seed % 4, seed);
    Shards feed = Shards.where(run.shards, shard -> shard == 1 || random.nextInt(3) == 0);
    var alone = new IncrementalCompiler(WHOLE, run.shards, run.promptRules);
    IncrementalCompiler busy = run.compiler;
    var atOnce = new ArrayList<List<ByteBuffer>>();
    var history = new ArrayList<Lanes>();
    for (List<JsonNode> batch : batches(changes(seed), random, 4)) {
      Group group = run.saved.offer(batch).group();
      if (group != null) {
        atOnce.add(bytes(Lanes.of(alone, group.records()).both(feed).iterator()));
        history.add(Lanes.of(busy, group.records()));
        var _ = history.getLast().both(Shards.where(run.shards, _ -> random.nextBoolean()));
        busy = random.nextInt(8) == 0 ? run.restore(random) : busy;
      }
    }
    assertThat(history.stream().map(lanes -> bytes(lanes.both(feed).iterator())))
        .isEqualTo(atOnce)
        .anyMatch(records -> !records.isEmpty());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aSnapshotShowsTheMomentOfItsCaptureHoweverLateItIsRead(int seed) {
    var run = new Run(1 + seed % 3, seed);
    List<JsonNode> changes = changes(seed);
    run.apply(changes.subList(0, CHANGES / 2));
    var expected = fromScratch(run.saved.machine);
    var snapshots = run.feeds.stream().map(run.compiler::snapshot).toList();
    run.apply(changes.subList(CHANGES / 2, changes.size()));

    Map<Integer, Set<EncodedRule>> tables = new HashMap<>();
    for (int i = 0; i < run.feeds.size(); i++) {
      var cold = new StrictChassis(run.feeds.get(i)::own);
      cold.apply(list(snapshots.get(i)), List.of());
      tables.putAll(cold.tables());
    }
    assertThat(tables).isEqualTo(expected).isNotEqualTo(run.tables());
  }

  /**
   * Random edits, and towards the end a switch that moves, one that goes, and a tenant that goes.
   */
  private static List<JsonNode> changes(int seed) {
    var source = new RandomTenants(new Random(seed), Saved.switchNames(SWITCHES), seed % 2 == 0);
    List<JsonNode> changes = new ArrayList<>(List.of(Saved.putSwitches(SWITCHES)));
    RandomTenants.TENANTS.forEach(tenant -> changes.add(source.newTenant(tenant)));
    IntStream.range(0, CHANGES).forEach(_ -> changes.add(source.next()));
    String rare =
        """
        [[{"op":"patch","kind":"switch","name":"hv-1","tunnel_ip":"192.168.9.9"}],
         [{"op":"delete","kind":"switch","name":"hv-2","cascade":true}],
         [{"op":"delete","kind":"tenant","name":"blue","cascade":true}]]
        """;
    changes.addAll(changes.size() - 10, Json.MAPPER.readTree(rare).values());
    return changes;
  }

  private static List<List<JsonNode>> batches(List<JsonNode> changes, Random random, int most) {
    List<List<JsonNode>> batches = new ArrayList<>();
    for (int from = 0; from < changes.size(); from += batches.getLast().size()) {
      batches.add(changes.subList(from, Math.min(changes.size(), from + 1 + random.nextInt(most))));
    }
    return batches;
  }

  private static Map<Integer, Set<EncodedRule>> fromScratch(ConfigMachine machine) {
    Map<Integer, List<Resource>> byTenant = new HashMap<>();
    Map<Integer, Set<EncodedRule>> tables = new HashMap<>();
    for (Resource resource : machine.capture().resources()) {
      byTenant.computeIfAbsent(resource.tenant(), _ -> new ArrayList<>()).add(resource);
      if (resource instanceof Switch node && !node.deleted()) {
        tables.put(node.key(), new HashSet<>());
      }
    }
    for (List<Resource> resources : byTenant.values()) {
      var rules = PlainCompiler.compile(resources);
      rules.span().forEach(switchKey -> tables.get(switchKey).addAll(rules.on(switchKey)));
      checkTheMeasureOfWork(resources);
      checkTheFrozenEstimate(resources, rules);
    }
    tables.values().forEach(table -> table.addAll(BaseRules.beside(table)));
    return tables;
  }

  private static void checkTheMeasureOfWork(List<Resource> resources) {
    Facts facts = Facts.among(resources);
    for (Resource resource : resources) {
      Recipe recipe = Pipeline.recipe(resource);
      List<Recipe.Fact> read = facts.readBy(recipe);
      assertThat(recipe.spanRules(read)).hasSizeLessThanOrEqualTo(recipe.mostShared());
      assertThat(recipe.enforcedRules()).hasSizeLessThanOrEqualTo(recipe.mostEnforced());
      for (Extent.Site site : recipe.sites()) {
        assertThat(recipe.localRules(site, read)).hasSizeLessThanOrEqualTo(recipe.mostLocal());
      }
    }
  }

  /**
   * It is short by exactly one rule for each group with ingress UDP ports, where that is enforced.
   */
  private static void checkTheFrozenEstimate(List<Resource> resources, CompiledTenant rules) {
    Set<Integer> shortGroups = new HashSet<>();
    Set<Integer> laterGroups = new HashSet<>();
    Map<Integer, Set<Integer>> enforced = new HashMap<>();
    for (Resource resource : resources) {
      if (resource instanceof SecurityGroup group && RuleEstimate.later(group) > 0) {
        laterGroups.add(group.key());
      }
      if (resource instanceof SecurityGroup group
          && group.rules().stream().anyMatch(IncrementalCompilerTest::ingressUdpPorts)) {
        shortGroups.add(group.key());
      }
      for (Extent.Site site : Pipeline.recipe(resource).sites()) {
        enforced.computeIfAbsent(site.switchKey(), _ -> new HashSet<>()).addAll(site.enforced());
      }
    }
    RuleEstimate estimate = RuleEstimate.of(resources);
    long inAll = 0;
    for (int key : rules.span()) {
      long leftOut = enforced.get(key).stream().filter(shortGroups::contains).count();
      List<EncodedRule> table = rules.on(key);
      List<Rule> needs =
          table.stream()
              .filter(rule -> rule.table() == Table.GROUP.id())
              .map(rule -> rule.decode().orElseThrow())
              .filter(rule -> (int) rule.match().value(Register.GROUP.slice().field()) > 0)
              .toList();
      assertThat(
              needs.stream().filter(rule -> rule.actions().contains(Table.SERVICE.call())).count())
          .isEqualTo(leftOut);
      assertThat(needs.stream().filter(IncrementalCompilerTest::wantsAPrefix).count())
          .isEqualTo(enforced.get(key).stream().filter(laterGroups::contains).count());
      assertThat(table.size() - leftOut)
          .isLessThanOrEqualTo(estimate.perSwitch() + estimate.laterPerSwitch());
      inAll += table.size() - leftOut;
    }
    assertThat(inAll).isLessThanOrEqualTo(estimate.inAll() + estimate.laterInAll());
  }

  private static boolean wantsAPrefix(Rule rule) {
    return IntStream.range(0, Register.WANTED.slice().bits())
        .anyMatch(bit -> rule.actions().contains(Action.set(Register.WANTED.bits(bit, 1), 1)));
  }

  private static boolean ingressUdpPorts(SecurityGroup.Rule rule) {
    return rule.direction() == SecurityGroup.Direction.INGRESS
        && rule.family() == IpAddress.Family.IPV4
        && rule.protocol().equals(SecurityGroup.Protocol.UDP)
        && !rule.allPorts();
  }

  private static List<ByteBuffer> bytes(Iterator<byte[]> records) {
    return list(records).stream().map(ByteBuffer::wrap).toList();
  }

  private static List<byte[]> list(Iterator<byte[]> records) {
    List<byte[]> all = new ArrayList<>();
    records.forEachRemaining(all::add);
    return all;
  }

  /** The state machine, one compiler and a chassis layer, joined without streams. */
  private static final class Run {
    final Saved saved = new Saved();
    final int shards;
    final List<Shards> feeds;
    final IncrementalCompiler compiler;
    final List<StrictChassis> chassis = new ArrayList<>();
    final int promptRules;
    int accepted;

    Run(int count, int seed) {
      promptRules = List.of(0, 16, 48, LogicalController.PROMPT_RULES).get(seed / 2 % 4);
      var random = new Random(seed);
      shards = count * (1 + random.nextInt(3));
      feeds =
          IntStream.range(0, count)
              .mapToObj(
                  node ->
                      Shards.where(
                          shards, shard -> shard % count == node || random.nextInt(count) == 0))
              .toList();
      compiler = new IncrementalCompiler(WHOLE, shards, promptRules);
      for (Shards feed : feeds) {
        chassis.add(new StrictChassis(feed::own));
        chassis.getLast().apply(list(compiler.snapshot(feed)), List.of());
      }
    }

    void apply(List<JsonNode> changes) {
      Group group = saved.offer(changes).group();
      if (group != null) {
        compile(group);
      }
    }

    void compile(Group group) {
      accepted++;
      Lanes output = Lanes.of(compiler, group.records());
      for (int i = 0; i < feeds.size(); i++) {
        chassis.get(i).apply(output.prompt(feeds.get(i)), output.bulk(feeds.get(i)));
      }
    }

    IncrementalCompiler restore(Random random) {
      var records = new ArrayList<>(saved.machine.capture().records(WHOLE));
      Collections.shuffle(records, random);
      var restored = new IncrementalCompiler(WHOLE, shards, promptRules);
      records.forEach(record -> restored.load(ConfigRecord.decode(record)));
      return restored;
    }

    Map<Integer, Set<EncodedRule>> tables() {
      Map<Integer, Set<EncodedRule>> tables = new HashMap<>();
      for (StrictChassis node : chassis) {
        node.tables()
            .forEach(
                (key, table) ->
                    assertThat(tables.computeIfAbsent(key, _ -> table))
                        .as("the twin's")
                        .isEqualTo(table));
      }
      return tables;
    }
  }
}
