package dev.tern.agent.handover;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Both agents of a migration, with a tunnel between them that may lose and reorder frames. */
class HandOverProtocolTest {
  private static final int OLD_ZONE = 7;
  private static final Frame.Id ID = new Frame.Id(42, 9);

  private static final class Table implements TrackedConnections {
    final Map<Long, TrackedConnection> entries = new HashMap<>();
    int additions;

    void put(TrackedConnection connection) {
      entries.put(connection.key(), connection);
    }

    List<Integer> versions() {
      return entries.values().stream().map(TrackedConnection::version).sorted().toList();
    }

    @Override
    public void forEach(int zone, Consumer<TrackedConnection> each) {
      entries.values().stream().filter(it -> it.zone() == zone).forEach(each);
    }

    @Override
    public @Nullable TrackedConnection current(TrackedConnection named) {
      return entries.get(named.key());
    }

    @Override
    public boolean add(TrackedConnection connection, int zone) {
      additions++;
      var made = new TrackedConnection(connection.whole(zone));
      return entries.putIfAbsent(connection.key(), made) == null;
    }

    @Override
    public void remove(TrackedConnection connection, int zone) {
      entries.remove(connection.key());
    }
  }

  private final Table old = new Table();
  private final Table fresh = new Table();
  private final List<Frame> tunnel = new ArrayList<>();
  private final Random random = new Random(1);
  private Destination destination = new Destination(ID, fresh, tunnel::add);
  private @Nullable Source source;
  private double loss;
  private long now;

  private static TrackedConnection entry(int ends, int mark, boolean answered, int seconds) {
    ByteBuf body = Unpooled.buffer().writeIntLE(2);
    Map.of(1, ends, 2, ~ends, 3, answered ? 2 : 0, 7, seconds, 8, mark)
        .forEach((type, value) -> body.writeShortLE(8).writeShortLE(type).writeInt(value));
    return new TrackedConnection(new TrackedConnection(body).whole(OLD_ZONE));
  }

  private void play(long millis) throws IOException {
    for (long end = now + millis; now < end; now += 20) {
      destination.tick(now);
      if (source != null) {
        source.tick(now);
      }
      List<Frame> arriving = new ArrayList<>(tunnel);
      tunnel.clear();
      if (random.nextDouble() < loss) {
        Collections.shuffle(arriving, random);
      }
      for (Frame sent : arriving) {
        assertThat(sent.bytes().length).isLessThan(1280);
        if (random.nextDouble() >= loss) {
          deliver(Frame.read(sent.bytes()));
        }
      }
    }
  }

  private void deliver(Frame frame) throws IOException {
    if (frame.kind() == Frame.Kind.CONNECTIONS) {
      destination.handle(frame, now);
      return;
    }
    if (source == null || !source.serves(frame)) {
      source = new Source(frame, OLD_ZONE, old, tunnel::add);
    }
    source.handle(frame);
  }

  @Test
  void moreThanCanWaitAllComeThroughALossyTunnel() throws IOException {
    IntStream.range(0, 40_000).forEach(ends -> old.put(entry(ends, 1, true, 9999)));
    loss = 0.05;
    play(60_000);
    assertThat(fresh.versions()).hasSize(40_000).isEqualTo(old.versions());
    assertThat(fresh.entries.values()).allMatch(each -> each.zone() == ID.newZone());
  }

  @Test
  void aNewAgentAtEitherEndGoesOn() throws IOException {
    old.put(entry(1, 1, true, 9999));
    play(100);
    source = null;
    old.put(entry(2, 1, true, 9999));
    play(400);
    assertThat(fresh.entries).hasSize(2);

    fresh.entries.clear();
    destination = new Destination(ID, fresh, tunnel::add);
    play(100);
    assertThat(fresh.entries).hasSize(2);
  }

  @Test
  void anEventIsFollowedAtOnceAndAnEntryThatStaysAsItIsGoesOnce() throws IOException {
    play(100);
    TrackedConnection opened = entry(1, 1, true, 9999);
    old.put(opened);
    source.heard(opened);
    play(40);
    assertThat(fresh.entries).hasSize(1);
    play(60_000);
    assertThat(fresh.additions).isOne();
  }

  /** The destination sees none of the packets that keep it alive. */
  @Test
  void aCopyIsRenewedBeforeItExpires() throws IOException {
    old.put(entry(1, 1, true, 120));
    play(100);
    fresh.additions = 0;
    play(90_000);
    assertThat(fresh.additions).isZero();
    play(20_000);
    assertThat(fresh.additions).isPositive();
  }

  @Test
  void theSourceOverrulesTheDestinationOnlyWhereTheGuestHasSpoken() throws IOException {
    TrackedConnection spoken = entry(1, 1, true, 99);
    TrackedConnection openedHere = entry(2, 2, false, 99);
    List.of(spoken, entry(2, 1, false, 99)).forEach(old::put);
    List.of(entry(1, 2, false, 99), openedHere).forEach(fresh::put);
    play(100);
    assertThat(fresh.versions()).containsExactlyInAnyOrder(spoken.version(), openedHere.version());
  }

  @Test
  void aFrameWithoutTheSecretPlantsNothing() throws IOException {
    destination.tick(0);
    UUID secret = tunnel.getFirst().secret();
    for (UUID each : List.of(UUID.randomUUID(), secret)) {
      assertThat(fresh.entries).isEmpty();
      List<ByteBuf> planted = List.of(entry(1, 1, true, 99).portable());
      destination.handle(new Frame(Frame.Kind.CONNECTIONS, ID, each, 1, planted), 0);
    }
    assertThat(fresh.entries).hasSize(1);
  }
}
