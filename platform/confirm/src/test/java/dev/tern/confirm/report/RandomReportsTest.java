package dev.tern.confirm.report;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.Installs;
import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.tier.Pending;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes say things at random. An input controller's answers must equal a plain reading of
 * everybody's last word, also of those that have since died or gone cold, and no wait may outlast
 * the word of the living that ends it.
 */
class RandomReportsTest {
  private static final long CLUSTER = 5;
  private static final int SHARDS = 3;
  private static final int SWITCHES = 6;
  private static final int TENANTS = 4;
  private static final Endpoint INPUT = new Endpoint("input", 1, false);

  /** It is always in flight, so that no group is remembered as installed everywhere. */
  private static final int STUCK_TENANT = 99;

  private SimWorld world;
  private Random random;
  private long group = 10;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Replica> departed = new ArrayList<>();

  private final class Replica implements InputLinks.Reporter {
    final int shard;
    final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectOpenHashMap<>();
    Progress progress = Progress.COLD;

    Replica(int shard) {
      this.shard = shard;
    }

    /** Returns the key of the switch whose entry has changed. */
    int change() {
      long head = group - random.nextInt(3);
      var inFlight = new Int2LongOpenHashMap(progress.inFlight());
      inFlight.keySet().removeIf(_ -> random.nextBoolean());
      inFlight.put(STUCK_TENANT, 1);
      inFlight.put(random.nextInt(TENANTS), head - random.nextInt(4));
      var before = new Replica(shard);
      before.progress = progress;
      before.lagging.putAll(lagging);
      boolean cold = random.nextInt(20) == 0;
      progress = cold ? Progress.COLD : new Progress(CLUSTER, head, head, inFlight, 0);
      int key = shard + SHARDS * random.nextInt(SWITCHES / SHARDS);
      lagging.remove(key);
      if (random.nextBoolean()) {
        List<UnconfirmedRange> lacks =
            IntStream.range(0, random.nextInt(3)).mapToObj(_ -> lack()).toList();
        var sound = LaggingSwitch.Condition.SOUND;
        lagging.put(key, new LaggingSwitch(key, "", "", lacks, 0, false, true, List.of(), sound));
      }
      if (cold) {
        before.lagging.putAll(lagging); // An entry is sent ahead of the progress.
        departed.add(before);
      }
      return key;
    }

    private UnconfirmedRange lack() {
      return random.nextInt(4) == 0
          ? new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, group - random.nextInt(4))
          : new UnconfirmedRange(
              random.nextInt(TENANTS), group - random.nextInt(4), UnconfirmedRange.OPEN);
    }

    boolean vouchesFor(int key, AwaitedChange change) {
      var tenants = IntStream.of(change.tenants());
      return progress.head() >= change.group()
          && IntStream.concat(tenants, IntStream.of(change.switches()).map(_ -> 0))
              .allMatch(it -> progress.inFlight().getOrDefault(it, Long.MAX_VALUE) > change.group())
          && !(lagging.containsKey(key) && lagging.get(key).holdsUp(change, Departures.UNKNOWN));
    }

    @Override
    public Progress progress() {
      return progress;
    }

    @Override
    public Int2ObjectMap<LaggingSwitch> lagging() {
      return lagging;
    }

    @Override
    public void rules(int switchKey, Consumer<Optional<SwitchRules>> answer) {}

    @Override
    public void consider(Adoption question) {}
  }

  private final class Node {
    final SimHost host = world.host("chassis-" + random.nextLong());
    final Loop loop = host.newLoop("shards");
    final List<Replica> replicas;
    private final InputLinks links = new InputLinks(loop, "new", SHARDS, 1);

    Node(int first, int count) {
      replicas =
          IntStream.range(first, first + count).mapToObj(i -> new Replica(i % SHARDS)).toList();
      replicas.forEach(replica -> links.add(replica.shard, replica));
      loop.execute(() -> links.start(List.of(INPUT)));
    }

    void speak() {
      replicas.forEach(replica -> links.changed(replica.change()));
      links.report(true);
    }
  }

  private boolean installed(AwaitedChange change, List<Replica> alsoBy) {
    return IntStream.range(0, SWITCHES)
        .allMatch(
            key ->
                Stream.concat(
                        nodes.stream().flatMap(node -> node.replicas.stream()), alsoBy.stream())
                    .anyMatch(it -> it.shard == key % SHARDS && it.vouchesFor(key, change)));
  }

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersFollowTheLastReports(long seed) {
    world = new SimWorld(seed);
    random = new Random(seed);
    var installs =
        new Installs(
            world.host("input").newLoop("installs"),
            () -> new AppliedLog(CLUSTER, group, List.of()),
            _ -> {});
    installs.start(INPUT);
    Map<AwaitedChange, CompletableFuture<Pending>> waits = new LinkedHashMap<>();
    int installed = 0;
    for (int step = 0; step < 600; step++) {
      if (nodes.size() < 5) {
        int shard = step % SHARDS;
        nodes.add(new Node(shard, random.nextInt(3) == 0 ? 1 : 2));
        world.run(ofMillis(20));
      } else if (random.nextInt(30) == 0) {
        Node dead = nodes.remove(random.nextInt(nodes.size()));
        dead.host.kill();
        departed.addAll(dead.replicas);
        world.run(ofMillis(20));
      }
      group += random.nextInt(4) / 3;
      nodes.get(random.nextInt(nodes.size())).speak();
      world.run(ofMillis(5));

      int[] switches = random.ints(random.nextInt(4) / 3, 0, SWITCHES).toArray();
      int[] tenants = random.ints(random.nextInt(3), 0, TENANTS).toArray();
      var change = new AwaitedChange(group - random.nextInt(6), tenants, switches);
      var asked = new CompletableFuture<Boolean>();
      var named = new CompletableFuture<Pending>();
      waits.put(change, new CompletableFuture<>());
      installs.ask(change, asked::complete);
      installs.await(change, 0, named::complete);
      installs.await(change, Long.MAX_VALUE, waits.get(change)::complete);
      world.run(ofMillis(1));
      boolean expected = installed(change, departed);
      assertThat(asked).isCompletedWithValue(expected);
      assertThat(named.resultNow().installed()).isEqualTo(expected);
      installed += expected ? 1 : 0;
      waits.forEach(
          (open, answer) -> assertThat(answer.isDone() || !installed(open, List.of())).isTrue());
      waits.values().removeIf(CompletableFuture::isDone);
    }
    assertThat(installed).as("both answers are common").isBetween(30, 570);
  }
}
