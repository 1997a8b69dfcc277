package dev.tern.stream;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One sender, whose every group has records in both lanes, and a consumer that can say no. */
class BulkLaneTest implements BulkConsumer {
  private final SimWorld world = new SimWorld(1);
  private final Endpoint endpoint = new Endpoint("sender", 1, false);
  private final Loop sending = world.host("sender").newLoop("out");
  private final Loop receiving = world.host("receiver").newLoop("in");
  private final List<String> heard = new ArrayList<>();
  private final StreamSender sender =
      new StreamSender(sending, endpoint, (_, done) -> done.accept(snapshot()), Tuning.DEFAULTS);
  private final StreamReceiver receiver =
      new StreamReceiver(
          receiving, new Shard(0, 1), List.of(List.of(endpoint)), this, Tuning.DEFAULTS);
  private long head = 1;
  private boolean built = true;
  private boolean takesGroups = true;
  private boolean takesBulk = true;
  private boolean announced = true;

  @BeforeEach
  void start() {
    sending.execute(() -> sender.start(at(head)));
    receiver.start();
    world.run(ofSeconds(1));
    assertThat(heard).containsExactly("loaded 1");
    heard.clear();
  }

  @Test
  void groupsPassBulkThatIsNotBuiltYet() {
    built = false;
    publishTwo();
    assertThat(heard).containsExactly("group 2", "group 3");

    then(() -> built = true);
    assertThat(heard).containsExactly("group 2", "group 3", "bulk 2", "bulk 3");
  }

  @Test
  void bulkNeverComesBeforeItsGroupAndEachWaitsUntilItIsTaken() {
    takesGroups = false;
    publishTwo();
    assertThat(heard).isEmpty();

    takesBulk = false;
    then(() -> takesGroups = true);
    assertThat(heard).containsExactly("group 2", "group 3");

    then(() -> takesBulk = true);
    assertThat(heard).containsExactly("group 2", "group 3", "bulk 2", "bulk 3");
  }

  @Test
  void bulkThatWasNotAnnouncedMakesTheConsumerLoadAgain() {
    announced = false;
    publishTwo();
    assertThat(heard).endsWith("reset", "loaded 3").doesNotContain("bulk 3");
  }

  private void publishTwo() {
    sending.execute(
        () -> {
          sender.publish(at(++head), new Output(), new Built());
          sender.publish(at(++head), new Output(), new Built());
          sender.flush();
        });
    world.run(ofMillis(500));
  }

  private void then(Runnable change) {
    change.run();
    receiving.execute(receiver::queueDrain);
    world.run(ofMillis(200));
  }

  private static Position at(long group) {
    return new Position(7, group, group * 31);
  }

  private SnapshotSource.Snapshot snapshot() {
    return new SnapshotSource.Snapshot(at(head), Collections.emptyIterator());
  }

  private static class Output implements GroupOutput {
    @Override
    public List<byte[]> recordsFor(Feed feed) {
      return List.of(new byte[1]);
    }

    @Override
    public long bytes() {
      return 1;
    }
  }

  private final class Built extends Output {
    @Override
    public boolean prepare(Feed feed) {
      return built;
    }
  }

  @Override
  public void reset() {
    heard.add("reset");
  }

  @Override
  public void load(List<byte[]> records) {}

  @Override
  public void loaded(Position position) {
    heard.add("loaded " + position.group());
  }

  @Override
  public void group(Position position, List<byte[]> records) {
    heard.add("group " + position.group());
  }

  @Override
  public boolean bulk(Position position, List<byte[]> records) {
    heard.add("bulk " + position.group());
    return announced;
  }

  @Override
  public boolean takesBulk() {
    return takesBulk;
  }

  @Override
  public boolean takesGroups() {
    return takesGroups;
  }
}
