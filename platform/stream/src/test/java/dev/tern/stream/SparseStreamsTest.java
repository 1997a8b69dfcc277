package dev.tern.stream;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.node.sim.Seeds;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A source, three shards of two replicas, and a receiver of all three. A record is one byte, its
 * key, and every layer only counts records.
 */
class SparseStreamsTest {
  private static final int SHARDS = 3;
  private static final Endpoint SOURCE = new Endpoint("source", 1, false);

  @Test
  void aShardWithNothingToDoHoldsUpNoGroupAndOneWithRecordsHoldsUpAllThatFollow() {
    var layers = new Layers(1, 0, 1, 2);
    layers.replica(2, 0).host.pause();
    layers.replica(2, 1).host.pause();
    layers.commit(0);
    layers.commit(1, 0);
    assertThat(layers.catchesUpIn(2)).isTrue();
    long before = layers.end.group;
    layers.commit(2);
    layers.commit(0);
    layers.world.run(ofSeconds(1));
    assertThat(layers.end.group).isEqualTo(before);
    layers.replica(2, 1).host.resume();
    assertThat(layers.catchesUpIn(2)).isTrue();
  }

  @Test
  void aReceiverThatNumbersTheShardsOtherwiseMissesNothing() {
    var layers = new Layers(1, 1, 0, 2);
    layers.replica(1, 0).host.pause();
    layers.replica(1, 1).host.pause();
    layers.commit(1, 2);
    assertThat(layers.catchesUpIn(500)).isFalse();
    layers.replica(1, 0).host.resume();
    assertThat(layers.catchesUpIn(20)).isTrue();
  }

  @Test
  void aStandbyWorksInBatchesUntilItIsNeeded() {
    var layers = new Layers(1, 0, 1, 2);
    Replica first = layers.replica(0, 0);
    Replica standby = layers.replica(0, 1);
    Replica idle = layers.replica(1, 0);
    first.turns = standby.turns = idle.turns = 0;
    assertThat(layers.lateOf(200)).isZero();
    assertThat(first.turns).isEqualTo(200);
    assertThat(List.of(standby.turns, idle.turns)).allMatch(turns -> turns <= 21);

    first.host.pause();
    assertThat(layers.lateOf(500)).isBetween(1, 20);
    first.host.resume();
    layers.lateOf(2500);
    standby.turns = 0;
    assertThat(layers.lateOf(200)).isZero();
    assertThat(standby.turns).isLessThanOrEqualTo(21);

    first.host.kill();
    assertThat(layers.lateOf(200)).isLessThanOrEqualTo(1);
  }

  @Test
  void theReceiverHoldsAWholePrefixThroughFaults() {
    Seeds.play(60, seed -> new Layers(seed, 0, 1, 2).withFaults());
  }

  private record Output(int[] keys, boolean divided) implements GroupOutput {
    @Override
    public List<byte[]> recordsFor(Feed feed) {
      return IntStream.of(keys)
          .filter(key -> !divided || feed.tenants().owns(key))
          .mapToObj(key -> new byte[] {(byte) key})
          .toList();
    }

    @Override
    public long bytes() {
      return keys.length;
    }
  }

  private static Position at(long group) {
    return new Position(7, group, group * 31);
  }

  private static class Counter implements GroupConsumer {
    long group = -1;
    int count;

    @Override
    public void reset() {
      group = -1;
      count = 0;
    }

    @Override
    public void load(List<byte[]> records) {
      count += records.size();
    }

    @Override
    public void loaded(Position position) {
      group = position.group();
    }

    @Override
    public void group(Position position, List<byte[]> records) {
      count += records.size();
      group = position.group();
    }
  }

  private static final class Replica extends Counter implements Relay, SnapshotSource {
    final SimHost host;
    final Endpoint endpoint;
    private final StreamSender sender;
    private final StreamReceiver receiver;
    private final Loop loop;
    private long lastMillis;

    /** The milliseconds in which it had work. */
    int turns;

    Replica(SimWorld world, int index) {
      endpoint = new Endpoint("replica-" + index, 1, false);
      host = world.host(endpoint.host());
      loop = host.newLoop("shard");
      sender = new StreamSender(loop, endpoint, this, Tuning.DEFAULTS);
      var shard = new Shard(index / 2, SHARDS);
      receiver = new StreamReceiver(loop, shard, List.of(List.of(SOURCE)), this, Tuning.DEFAULTS);
      receiver.start();
    }

    @Override
    public void loaded(Position position) {
      super.loaded(position);
      sender.start(position);
    }

    @Override
    public void group(Position position, List<byte[]> records) {
      super.group(position, records);
      sender.publish(position, new Output(new int[records.size()], false));
    }

    @Override
    public void idle() {
      long millis = loop.nanoTime() / 1_000_000;
      turns += millis > lastMillis ? 1 : 0;
      lastMillis = millis;
      sender.flush();
    }

    @Override
    public void activity(Message.Activity activity) {
      sender.relay(activity);
    }

    @Override
    public void relaxed(boolean relaxed) {
      receiver.relax(relaxed);
    }

    @Override
    public void capture(Feed feed, Consumer<Snapshot> done) {
      var all = new Output(new int[count], false);
      done.accept(new Snapshot(at(group), all.recordsFor(feed).iterator()));
    }
  }

  private static final class Layers implements SnapshotSource {
    final SimWorld world;
    final Counter end = new Counter();
    private final List<Replica> replicas = new ArrayList<>();
    private final List<Integer> keys = new ArrayList<>();
    private final List<Integer> countByGroup = new ArrayList<>(List.of(0));
    private final StreamSender source;

    /** {@code order} is that of the shards in the receiver's cluster file. */
    Layers(long seed, int... order) {
      world = new SimWorld(seed);
      world.maxDelay(ofNanos(100_000));
      source = new StreamSender(world.host("source").newLoop("out"), SOURCE, this, Tuning.DEFAULTS);
      source.start(at(0));
      IntStream.range(0, 2 * SHARDS).forEach(index -> replicas.add(new Replica(world, index)));
      List<List<Endpoint>> streams =
          IntStream.of(order)
              .mapToObj(shard -> List.of(replica(shard, 0).endpoint, replica(shard, 1).endpoint))
              .toList();
      Loop loop = world.host("end").newLoop("in");
      new StreamReceiver(loop, new Shard(0, 1), streams, end, Tuning.DEFAULTS).start();
      world.afterEachStep(
          () -> {
            if (end.group >= 0 && end.count != countByGroup.get((int) end.group)) {
              throw new AssertionError(end.count + " records at group " + end.group);
            }
          });
      world.run(ofSeconds(3));
      commit(0, 1, 2);
      world.run(ofMillis(100));
    }

    Replica replica(int shard, int copy) {
      return replicas.get(2 * shard + copy);
    }

    void commit(int... written) {
      IntStream.of(written).forEach(keys::add);
      countByGroup.add(keys.size());
      source.publish(at(head()), new Output(written, true));
      source.flush();
    }

    long head() {
      return countByGroup.size() - 1L;
    }

    boolean catchesUpIn(int millis) {
      return world.runUntil(() -> end.group == head(), ofMillis(millis));
    }

    /** Commits a group for the first shard each millisecond, and counts those that take longer. */
    int lateOf(int groups) {
      int late = 0;
      for (int i = 0; i < groups; i++) {
        commit(0);
        world.run(ofMillis(1));
        late += end.group < head() ? 1 : 0;
      }
      return late;
    }

    void withFaults() {
      var random = world.random();
      world.maxDelay(ofMillis(2));
      world.scramble(_ -> true, random.nextInt(3) * 0.02);
      for (int step = 0; step < 300; step++) {
        commit(random.ints(random.nextInt(3), 0, SHARDS).toArray());
        int index = random.nextInt(replicas.size());
        SimHost host = replicas.get(index).host;
        switch (random.nextInt(60)) {
          case 0 -> {
            host.kill();
            replicas.set(index, new Replica(world, index));
          }
          case 1, 2 -> host.pause();
          case 3 -> world.cutOneWay(host.name(), "end");
          case 4 -> world.cutOneWay("source", host.name());
          case 5 -> world.resetAnyLink();
          case 6, 7, 8 -> mend();
          default -> {}
        }
        world.run(ofNanos(1000L * random.nextInt(random.nextInt(20) == 0 ? 200_000 : 2000)));
      }
      mend();
      world.scramble(_ -> false, 0);
      assertThat(catchesUpIn(8000)).as("caught up").isTrue();
    }

    private void mend() {
      world.heal();
      replicas.forEach(replica -> replica.host.resume());
    }

    @Override
    public boolean sparse() {
      return true;
    }

    @Override
    public void capture(Feed feed, Consumer<Snapshot> done) {
      var all = new Output(keys.stream().mapToInt(key -> key).toArray(), true);
      done.accept(new Snapshot(at(head()), all.recordsFor(feed).iterator()));
    }
  }
}
