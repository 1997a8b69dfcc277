package dev.tern.stream;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two sources, a relay with no twin, and two receivers. Each group has one record, its number, so a
 * whole state is all numbers up to its group. The sources' history holds 100 groups.
 */
class RebuildTest {
  private static final Shard ALL = new Shard(0, 1);
  private static final Tuning SMALL =
      new Tuning(Map.of("stream_history_kb", 100L, "stream_history_min_ms", 0L));

  private final SimWorld world = new SimWorld(1);
  private final List<Source> sources = List.of(new Source("source-0"), new Source("source-1"));
  private Middle relay = new Middle();
  private final End first = new End("first");
  private final End second = new End("second");
  private long head;

  @ParameterizedTest
  @ValueSource(ints = {1, 35, 250, 265, 280, 295})
  void aStreamGoesOnWhereverTheSourcesCheckpointsLie(int before) {
    publish(before);
    relay.host.kill();
    publish(38);
    restartRelay();
    assertThat(relay.loadedAt).containsExactly((long) before);
    assertThat(first.loadedAt).hasSize(1);
    assertThat(second.loadedAt).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSourceThatHasJustStartedIsPassedOver(int young) {
    publish(10);
    relay.host.kill();
    publish(10);
    sources.get(young).start();
    restartRelay();
    assertThat(relay.loadedAt).containsExactly(10L);
  }

  @Test
  void sourcesThatOfferNothingAtFirstCostNoSecondLoad() {
    publish(10);
    relay.host.kill();
    publish(10);
    sources.forEach(source -> source.offers = false);
    relay = new Middle();
    world.run(ofSeconds(1));
    sources.forEach(source -> source.offers = true);
    settle();
    assertThat(relay.loadedAt).containsExactly(10L);
  }

  @Test
  void oneThatNeverOffersKeepsNoYoungerSourceFromBeingUsed() {
    publish(10);
    relay.host.kill();
    publish(10);
    sources.getFirst().offers = false;
    sources.getLast().start();
    restartRelay();
    assertThat(relay.loadedAt).startsWith(20L);
  }

  @Test
  void aReceiverBeyondReachReloadsAlone() {
    publish(10);
    world.cut("relay", "second");
    publish(200);
    relay.host.kill();
    publish(10);
    world.heal();
    world.run(ofSeconds(10));
    restartRelay();
    assertThat(relay.loadedAt).containsExactly(210L);
    assertThat(first.loadedAt).hasSize(1);
    assertThat(second.loadedAt).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void onlyAReceiverThatComesSoonIsWorthLoadingAgainFor(int secondsLate) {
    publish(10);
    world.cut("relay", "second");
    publish(10);
    world.run(ofSeconds(10));
    relay.host.kill();
    relay = new Middle();
    world.run(ofSeconds(secondsLate));
    world.heal();
    settle();
    assertThat(relay.loadedAt).isEqualTo(secondsLate == 1 ? List.of(20L, 10L) : List.of(20L));
    assertThat(first.loadedAt).hasSize(1);
    assertThat(second.loadedAt).hasSize(secondsLate == 1 ? 1 : 2);
  }

  private void publish(int groups) {
    world.run(ofMillis(500));
    for (int i = 0; i < groups; i++) {
      head++;
      sources.forEach(source -> source.publish(head));
      world.run(ofMillis(5));
    }
    world.run(ofMillis(50));
  }

  private void restartRelay() {
    relay = new Middle();
    settle();
  }

  private void settle() {
    world.run(ofSeconds(8));
    assertThat(List.of(relay.state, first.state, second.state))
        .containsOnly(LongStream.rangeClosed(1, head).boxed().toList());
  }

  private static Endpoint at(String host) {
    return new Endpoint(host, 1, false);
  }

  private static Position position(long group) {
    return new Position(1, group, group);
  }

  private static byte[] encode(long group) {
    return ByteBuffer.allocate(Long.BYTES).putLong(group).array();
  }

  private static List<byte[]> through(long group) {
    return LongStream.rangeClosed(1, group).mapToObj(RebuildTest::encode).toList();
  }

  private record Output(List<byte[]> records) implements GroupOutput {
    @Override
    public List<byte[]> recordsFor(Feed feed) {
      return records;
    }

    @Override
    public long bytes() {
      return 1024 - 160;
    }
  }

  private final class Source implements SnapshotSource {
    private final Loop loop;
    private final StreamSender sender;
    boolean offers = true;

    Source(String name) {
      loop = world.host(name).newLoop("source");
      sender = new StreamSender(loop, at(name), this, SMALL);
      start();
    }

    void start() {
      loop.execute(() -> sender.start(position(head)));
    }

    void publish(long group) {
      loop.execute(
          () -> {
            sender.publish(position(group), new Output(List.of(encode(group))));
            sender.flush();
          });
    }

    @Override
    public void capture(Feed feed, Consumer<Snapshot> done) {
      done.accept(new Snapshot(position(head), through(head).iterator()));
    }

    @Override
    public boolean offersSnapshots() {
      return offers;
    }

    @Override
    public void checkpoint(Consumer<Checkpoint> done) {
      long group = head;
      done.accept(new Checkpoint(position(group), _ -> through(group), loop));
    }
  }

  private abstract static class Copy implements GroupConsumer {
    final List<Long> state = new ArrayList<>();
    final List<Long> loadedAt = new ArrayList<>();

    @Override
    public void reset() {
      state.clear();
    }

    @Override
    public void load(List<byte[]> records) {
      records.forEach(record -> state.add(ByteBuffer.wrap(record).getLong()));
    }

    @Override
    public void loaded(Position position) {
      loadedAt.add(position.group());
    }

    @Override
    public void group(Position position, List<byte[]> records) {
      load(records);
    }
  }

  private final class End extends Copy {
    End(String name) {
      Loop loop = world.host(name).newLoop("end");
      new StreamReceiver(loop, ALL, List.of(List.of(at("relay"))), this, Tuning.DEFAULTS).start();
    }
  }

  private final class Middle extends Copy implements Relay, SnapshotSource {
    final SimHost host = world.host("relay");
    private final Loop loop = host.newLoop("relay");
    private final StreamSender sender = new StreamSender(loop, at("relay"), this, Tuning.DEFAULTS);
    private final StreamReceiver receiver =
        new StreamReceiver(
            loop, ALL, List.of(List.of(at("source-0"), at("source-1"))), this, Tuning.DEFAULTS);

    Middle() {
      loop.execute(() -> loop.schedule(ofMillis(100).toNanos(), receiver::start));
    }

    @Override
    public void reset() {
      super.reset();
      sender.stop();
    }

    @Override
    public void loaded(Position position) {
      super.loaded(position);
      sender.start(position);
    }

    @Override
    public void group(Position position, List<byte[]> records) {
      super.group(position, records);
      sender.publish(position, new Output(records));
      sender.flush();
    }

    @Override
    public void activity(Message.Activity activity) {}

    @Override
    public long oldestAwaited(long from) {
      return sender.oldestAwaited(from);
    }

    @Override
    public Runnable rewinder() {
      return receiver::rewind;
    }

    @Override
    public void capture(Feed feed, Consumer<Snapshot> done) {
      done.accept(new Snapshot(position(state.size()), through(state.size()).iterator()));
    }
  }
}
