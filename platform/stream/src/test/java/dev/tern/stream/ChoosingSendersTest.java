package dev.tern.stream;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Shard;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One stream of three senders, some of which the receiver must not follow or give up on. */
class ChoosingSendersTest {
  private static final Position OURS = new Position(7, 3, 99);
  private static final Position FOREIGN = new Position(8, 40, 5);

  private final SimWorld world = new SimWorld(1);
  private @Nullable Position loaded;
  private int captures;
  private int snapshotRecords;
  private List<Message.Sender> named = List.of();

  @Test
  void aSnapshotThatTakesSecondsToCaptureStillArrives() {
    IntStream.range(0, 3).forEach(index -> new Sender(index, OURS, ofSeconds(3)));
    startReceiver();
    assertThat(world.runUntil(() -> OURS.equals(loaded), ofSeconds(30))).isTrue();
    assertThat(captures).isEqualTo(3);
  }

  @Test
  void receiversThatABusySenderTurnsAwayLoadFromAnotherAndWaitForNoneThatIsStuck() {
    snapshotRecords = 20_000;
    Sender first = new Sender(0, OURS, Duration.ZERO);
    first.host.cost(Duration.ofMillis(5));
    SimHost stuck = world.host("stuck");
    startReceiver(stuck);
    assertThat(world.runUntil(() -> captures == 1, ofSeconds(1))).isTrue();
    StreamReceiver next = startReceiver(world.host("next"));
    world.run(Duration.ofMillis(300));
    assertThat(captures).isOne();

    Sender second = new Sender(1, OURS, Duration.ZERO);
    assertThat(world.runUntil(() -> next.status().loaded(), ofSeconds(1))).isTrue();
    assertThat(first.sender.loading()).isOne();
    second.host.kill();
    stuck.pause();
    StreamReceiver last = startReceiver(world.host("last"));
    assertThat(world.runUntil(() -> last.status().loaded(), ofSeconds(2))).isTrue();
  }

  @Test
  void aSenderOfAnotherClusterIsLeftOnceMoreSendersRefuseThanAccept() {
    new Sender(0, FOREIGN, Duration.ZERO);
    startReceiver();
    world.run(ofSeconds(1));
    new Sender(1, OURS, Duration.ZERO);
    world.run(ofSeconds(5));
    assertThat(loaded).isEqualTo(FOREIGN);

    new Sender(2, OURS, Duration.ZERO);
    assertThat(world.runUntil(() -> OURS.equals(loaded), ofSeconds(3))).isTrue();
    int before = captures;
    world.run(ofSeconds(5));
    assertThat(captures).isEqualTo(before);
  }

  @Test
  void aSenderOfAnotherVersionGivesNeitherASnapshotNorGroups() {

    Sender other = new Sender(0, OURS, Duration.ZERO);
    other.version = 1;
    StreamReceiver receiver = startReceiver();
    world.run(ofSeconds(3));
    assertThat(loaded).isNull();
    assertThat(other.sender.uselessBecause()).contains("another release");
    int asked = other.asked;
    for (int tick = 0; tick < 200; tick++) {
      world.run(Duration.ofMillis(50));
      assertThat(receiver.status().sendersConnected()).containsExactly(0);
      assertThat(other.sender.uselessBecause()).isNotNull();
    }
    assertThat(other.asked - asked).as("refusals in 10 s").isBetween(1, 12);

    Sender same = new Sender(1, OURS, Duration.ZERO);
    assertThat(world.runUntil(() -> OURS.equals(loaded), ofSeconds(3))).isTrue();
    var next = new Position(OURS.cluster(), OURS.group() + 1, 100);
    other.advance(next);
    world.run(ofSeconds(3));
    assertThat(loaded).isEqualTo(OURS);
    same.advance(next);
    assertThat(world.runUntil(() -> next.equals(loaded), ofSeconds(1))).isTrue();
  }

  @Test
  void aSenderThatIsNotInTheFileIsFollowedOnceAnotherHasNamedIt() {
    Sender listed = new Sender(0, OURS, Duration.ZERO);
    Sender added = new Sender(3, OURS, Duration.ZERO);
    StreamReceiver receiver = startReceiver();
    world.run(ofSeconds(1));
    named =
        List.of(new Message.Sender("listed", endpoint(0)), new Message.Sender("new", endpoint(3)));
    world.run(ofSeconds(1));
    listed.host.kill();
    var next = new Position(OURS.cluster(), OURS.group() + 1, 100);
    added.advance(next);
    assertThat(world.runUntil(() -> next.equals(loaded), ofSeconds(1))).isTrue();

    new Sender(0, next, Duration.ZERO);
    // The file has the say on where a sender is reached, if it answers there, as through a proxy.
    named = List.of(new Message.Sender("listed", endpoint(3)));
    world.run(ofSeconds(1));
    assertThat(receiver.status().sendersConnected()).containsExactly(1);
  }

  @Test
  void aSenderOfTheFileIsFollowedToItsNewAddress() {
    Sender before = new Sender(0, OURS, Duration.ZERO);
    new Sender(1, OURS, Duration.ZERO);
    named = List.of(new Message.Sender("listed", endpoint(0)));
    startReceiver();
    world.run(ofSeconds(1));
    before.host.kill();
    Sender moved = new Sender(3, OURS, Duration.ZERO);
    named = List.of(new Message.Sender("listed", endpoint(3)));
    world.run(ofSeconds(1));
    expectToBeHeard(moved);
  }

  @Test
  void anotherSenderAtTheFilesAddressIsNoProxyForOneThatHasMoved() {
    new Sender(0, OURS, Duration.ZERO);
    Sender moved = new Sender(3, OURS, Duration.ZERO);
    named =
        List.of(new Message.Sender("heir", endpoint(0)), new Message.Sender("listed", endpoint(3)));
    startReceiver();
    world.run(ofSeconds(1));
    expectToBeHeard(moved);
  }

  @Test
  void aSenderThatHasNoMajorityToNameMakesNobodyForgotten() {
    new Sender(0, OURS, Duration.ZERO);
    named = List.of(new Message.Sender("new", endpoint(3)));
    startReceiver();
    world.run(ofSeconds(1));
    named = List.of();
    world.run(ofSeconds(1));
    Sender back = new Sender(3, OURS, Duration.ZERO);
    world.run(ofSeconds(2));
    expectToBeHeard(back);
  }

  private void expectToBeHeard(Sender sender) {
    var next = new Position(OURS.cluster(), OURS.group() + 1, 100);
    sender.advance(next);
    assertThat(world.runUntil(() -> next.equals(loaded), ofSeconds(1))).isTrue();
  }

  private static Endpoint endpoint(int index) {
    return new Endpoint("sender-" + index, 1, false);
  }

  private StreamReceiver startReceiver() {
    return startReceiver(world.host("receiver"));
  }

  private StreamReceiver startReceiver(SimHost host) {
    var consumer =
        new GroupConsumer() {
          @Override
          public @Nullable Endpoint listedAddress(String name) {
            return name.equals("listed") ? endpoint(0) : null;
          }

          @Override
          public void reset() {
            loaded = null;
          }

          @Override
          public void load(List<byte[]> records) {}

          @Override
          public void loaded(Position position) {
            loaded = position;
          }

          @Override
          public void group(Position position, List<byte[]> records) {
            loaded = position;
          }
        };
    var senders = List.of(List.of(endpoint(0), endpoint(1), endpoint(2)));
    Loop loop = host.newLoop("in");
    var receiver = new StreamReceiver(loop, new Shard(0, 1), senders, consumer, Tuning.DEFAULTS);
    receiver.start();
    return receiver;
  }

  private final class Sender implements SnapshotSource {
    final SimHost host;
    private final Loop loop;
    private final Position position;
    private final Duration captureTime;
    private final StreamSender sender;
    int version;
    int asked;

    Sender(int index, Position position, Duration captureTime) {
      this.host = world.host(endpoint(index).host());
      this.loop = host.newLoop("out");
      this.position = position;
      this.captureTime = captureTime;
      this.sender = new StreamSender(loop, endpoint(index), this, Tuning.DEFAULTS);
      loop.execute(() -> sender.start(position));
    }

    void advance(Position next) {
      loop.execute(
          () -> {
            sender.advance(next);
            sender.flush();
          });
    }

    @Override
    public boolean readableAt(int consumedVersion) {
      asked++;
      return consumedVersion == version;
    }

    @Override
    public List<Message.Sender> senders() {
      return named;
    }

    @Override
    public int producedVersion() {
      return version;
    }

    @Override
    public boolean offersSnapshots() {
      return sender.loading() == 0;
    }

    @Override
    public void capture(Feed feed, Consumer<Snapshot> done) {
      captures++;
      loop.schedule(
          captureTime.toNanos(),
          () ->
              done.accept(
                  new Snapshot(
                      position, Collections.nCopies(snapshotRecords, new byte[1000]).iterator())));
    }
  }
}
