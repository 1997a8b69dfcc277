package dev.tern.stream;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.node.sim.Seeds;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two streams of two senders each feed one receiver, which must only ever hold whole prefixes. */
class StreamSimulationTest {
  private static final int STREAMS = 2;
  private static final Tuning SMALL =
      new Tuning(
          Map.of("stream_history_kb", 200L, "stream_history_min_ms", 0L, "stream_queue_kb", 100L));

  @Test
  void theReceiverHoldsAWholePrefixThroughFaultsAndThenCatchesUp() {
    Seeds.play(200, seed -> new Story(seed).withFaults());
  }

  @Test
  void aPausedSenderCostsNoTime() {
    var story = new Story(1);
    story.world.run(ofSeconds(1));
    story.senders.get(0).pause();
    story.senders.get(3).pause();
    story.committed = 5;
    assertThat(story.world.runUntil(() -> story.group == 5, ofMillis(30))).isTrue();
  }

  private static List<byte[]> records(int stream, long group) {
    var random = new SplittableRandom(group * STREAMS + stream);
    var records = new ArrayList<byte[]>();
    for (int left = random.nextInt(8) - 3; left > 0; left--) {
      records.add(
          ByteBuffer.allocate(8 + random.nextInt(2) * 9000).putLong(random.nextLong()).array());
    }
    return records;
  }

  private static long sum(List<byte[]> records) {
    return records.stream().mapToLong(record -> ByteBuffer.wrap(record).getLong()).sum();
  }

  private static final long[][] SUMS = new long[STREAMS][1000];

  static {
    for (int stream = 0; stream < STREAMS; stream++) {
      for (int group = 1; group < SUMS[stream].length; group++) {
        SUMS[stream][group] = SUMS[stream][group - 1] + sum(records(stream, group));
      }
    }
  }

  private static Position at(long group) {
    return new Position(7, group, group * 31);
  }

  private record Output(List<byte[]> records) implements GroupOutput {
    @Override
    public List<byte[]> recordsFor(Feed feed) {
      return records;
    }

    @Override
    public long bytes() {
      return records.stream().mapToLong(record -> record.length).sum();
    }
  }

  private static final class Story implements GroupConsumer {
    final SimWorld world;
    final List<SimHost> senders = new ArrayList<>();
    final SimHost receiver;
    int committed;
    long group = -1;
    long sum;

    Story(long seed) {
      world = new SimWorld(seed);
      IntStream.range(0, 2 * STREAMS).forEach(index -> senders.add(startSender(index)));
      receiver = world.host("receiver");
      var endpoints = List.of(List.of(endpoint(0), endpoint(1)), List.of(endpoint(2), endpoint(3)));
      new StreamReceiver(receiver.newLoop("in"), new Shard(0, 1), endpoints, this, SMALL).start();
    }

    static Endpoint endpoint(int index) {
      return new Endpoint("sender-" + index, 1, false);
    }

    SimHost startSender(int index) {
      SimHost host = world.host(endpoint(index).host());
      var loop = host.newLoop("out");
      int stream = index / 2;
      int[] head = {committed};
      SnapshotSource snapshots =
          (_, done) -> {
            byte[] all = ByteBuffer.allocate(8).putLong(SUMS[stream][head[0]]).array();
            var padded = List.of(new byte[20_000], all, new byte[20_000]);
            done.accept(new SnapshotSource.Snapshot(at(head[0]), padded.iterator()));
          };
      var sender = new StreamSender(loop, endpoint(index), snapshots, SMALL);
      Runnable publish =
          () -> {
            while (head[0] < committed) {
              List<byte[]> records = records(stream, ++head[0]);
              if (records.isEmpty()) {
                sender.advance(at(head[0]));
              } else {
                sender.publish(at(head[0]), new Output(records));
              }
            }
            sender.flush();
          };
      loop.schedule(
          world.random().nextLong(200_000_000),
          () -> {
            sender.start(at(head[0]));
            loop.every(7_000_000 + index * 1_000_000L, publish);
          });
      return host;
    }

    void withFaults() {
      var random = world.random();
      world.scramble(_ -> true, random.nextInt(3) * 0.02);
      for (int step = 0; step < 60; step++) {
        committed += random.nextInt(10);
        int index = random.nextInt(senders.size());
        SimHost sender = senders.get(index);
        switch (random.nextInt(16)) {
          case 0 -> {
            sender.kill();
            senders.set(index, startSender(index));
          }
          case 1 -> sender.pause();
          case 2 -> receiver.pause();
          case 3 -> world.cutOneWay(sender.name(), "receiver");
          case 4 -> world.cutOneWay("receiver", sender.name());
          case 5 -> world.resetAnyLink();
          case 6, 7 -> mend();
          default -> {}
        }
        world.run(ofMillis(random.nextInt(random.nextInt(10) == 0 ? 2000 : 40)));
      }
      mend();
      world.scramble(_ -> false, 0);
      assertThat(world.runUntil(() -> group == committed, ofSeconds(8))).as("caught up").isTrue();
    }

    void mend() {
      world.heal();
      receiver.resume();
      senders.forEach(SimHost::resume);
    }

    @Override
    public void reset() {
      group = -1;
      sum = 0;
    }

    @Override
    public void load(List<byte[]> records) {
      assertThat(group).isEqualTo(-1);
      sum += sum(records);
    }

    @Override
    public void loaded(Position position) {
      assertThat(group).isEqualTo(-1);
      reached(position);
    }

    @Override
    public void group(Position position, List<byte[]> records) {
      assertThat(group).isBetween(0L, position.group() - 1);
      sum += sum(records);
      reached(position);
    }

    void reached(Position position) {
      group = position.group();
      assertThat(position).isEqualTo(at(group));
      assertThat(sum).isEqualTo(SUMS[0][(int) group] + SUMS[1][(int) group]);
    }
  }
}
