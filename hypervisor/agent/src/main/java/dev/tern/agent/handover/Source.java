package dev.tern.agent.handover;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The old hypervisor's part, from the destination's first request on. It sends the zone's entries,
 * and then each again that changes. It never says that one has gone: by then the guest may be using
 * it at the destination. Times are in milliseconds.
 */
final class Source {
  /** Open vSwitch queues 100 packets for the other agent. */
  private static final int WINDOW = 32;

  /** More wait for the next listing. */
  private static final int MOST_WAITING = 16_384;

  /** More are left behind, so that no guest can use up the agent's memory. */
  private static final int MOST_COPIED = 250_000;

  /** The kernel reports no renewed timeout, and nothing of entries older than its listener. */
  private static final long LIST_MILLIS = 10_000;

  /** A copy is renewed once it would not last for much more than two listings. */
  private static final long RENEW_SECONDS = 25;

  private final Frame.Id id;
  private final UUID secret;
  private final int zone;
  private final TrackedConnections tracker;
  private final Consumer<Frame> out;

  /** By key: the version that was queued, and below it the second at which that expires. */
  private Long2LongMap copied = new Long2LongOpenHashMap();

  private final LinkedHashMap<Long, TrackedConnection> changed = new LinkedHashMap<>();
  private final LinkedHashMap<Long, ByteBuf> waiting = new LinkedHashMap<>();
  private final Deque<Frame> untaken = new ArrayDeque<>();
  private long serial;
  private long listAt;
  private boolean missedSome = true;

  Source(Frame request, int zone, TrackedConnections tracker, Consumer<Frame> out) {
    this.id = request.id();
    this.secret = request.secret();
    this.serial = request.serial();
    this.zone = zone;
    this.tracker = tracker;
    this.out = out;
  }

  /** Another secret is that of a new agent, which knows nothing of what was sent. */
  boolean serves(Frame request) {
    return secret.equals(request.secret());
  }

  void handle(Frame request) {
    untaken.removeIf(frame -> frame.serial() <= request.serial());
    if (request.kind() == Frame.Kind.WANTED) {
      untaken.forEach(out);
    }
    send();
  }

  /** An event has only what has changed, so the entry is read again. */
  void heard(TrackedConnection event) {
    if (event.zone() == zone) {
      changed.put(event.key(), event);
    }
  }

  void missedSome() {
    missedSome = true;
  }

  void tick(long now) throws IOException {
    long second = now / 1000;
    if (waiting.isEmpty() && (missedSome || now >= listAt)) {
      missedSome = false;
      listAt = now + LIST_MILLIS;
      Long2LongMap before = copied;
      copied = new Long2LongOpenHashMap();
      tracker.forEach(zone, each -> offer(each, before, second));
    }
    for (TrackedConnection event : changed.values()) {
      TrackedConnection current = tracker.current(event);
      if (current != null) {
        offer(current, copied, second);
      }
    }
    changed.clear();
    send();
  }

  private void offer(TrackedConnection connection, Long2LongMap before, long second) {
    long key = connection.key();
    if (copied.size() >= MOST_COPIED && !copied.containsKey(key)) {
      return;
    }
    long last = before.get(key);
    long expires = second + connection.secondsLeft();
    long copyExpires = Integer.toUnsignedLong((int) last);
    boolean same = before.containsKey(key) && last >> Integer.SIZE == connection.version();
    // The two are rounded differently.
    boolean lasts = copyExpires > second + RENEW_SECONDS || expires <= copyExpires + 1;
    if (same && lasts) {
      copied.put(key, last);
    } else if (waiting.size() >= MOST_WAITING) {
      missedSome = true;
    } else if (connection.marked()) {
      copied.put(key, (long) connection.version() << Integer.SIZE | expires);
      waiting.put(key, connection.portable());
    }
  }

  private void send() {
    while (untaken.size() < WINDOW && !waiting.isEmpty()) {
      List<ByteBuf> connections = new ArrayList<>();
      int room = Frame.ROOM;
      while (!waiting.isEmpty() && waiting.firstEntry().getValue().readableBytes() <= room) {
        connections.add(waiting.pollFirstEntry().getValue());
        room -= Short.BYTES + connections.getLast().readableBytes();
      }
      untaken.add(new Frame(Frame.Kind.CONNECTIONS, id, secret, ++serial, connections));
      out.accept(untaken.getLast());
    }
  }
}
