package dev.tern.node.map;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Endpoint;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Framing;
import dev.tern.node.Identity;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An input controller's end of the {@link MapLinks}: it hands out the map, and notes who is heard.
 * Thread-safe.
 */
public final class MapDesk {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long HEARD_NANOS = MILLISECONDS.toNanos(600);

  /** A node's attempt to dial a machine that is down takes a second. */
  private static final long REDIALING_NANOS = MILLISECONDS.toNanos(1500);

  private static final long FORGIVEN_NANOS = HOURS.toNanos(1);

  /** What is known of one node, by the time of the door at which it calls. */
  private static final class Caller {
    final Door door;
    @Nullable Line line;
    @Nullable Member address;
    long heardAt;
    long steadyFrom;
    long steadyAt;
    long workFrom;
    int absences;
    NodeReport beat = new NodeReport(Readiness.COLD, Map.of());

    Caller(Door door) {
      this.door = door;
      heardAt = door.now;
      steadyAt = door.now;
    }

    int rules() {
      return beat.readiness().rules();
    }
  }

  private final Map<String, Caller> callers = new HashMap<>();
  private final Set<Line> lines = new LinkedHashSet<>();
  private final Member self;
  private MapOffer offer = new MapOffer(null, false, List.of(), null, 0);
  private LongSupplier switchesAt = () -> 0;
  private volatile Set<String> removed = Set.of();
  private long openNanos;

  public MapDesk(Member self) {
    this.self = self;
  }

  /** The same loop, but each port that is opened on it also takes map links, from this layer. */
  public Loop sharing(Loop loop, Layer callers) {
    var door = new Door(loop, callers);
    loop.execute(() -> loop.every(TICK_NANOS, door::tick));
    return door;
  }

  /**
   * Tells every node, if this is news.
   *
   * @param map null if the log has none
   * @param leading whether no newer map can be in the log
   * @param inputs the input controllers that vote
   */
  public synchronized void offer(@Nullable ShardMap map, boolean leading, List<Member> inputs) {
    var next = new MapOffer(map, leading, inputs, self, 0);
    if (!next.equals(offer)) {
      // A node that joins does not inherit the absences of a former one of its name.
      ShardMap before = offer.map();
      callers
          .entrySet()
          .removeIf(
              it ->
                  it.getValue().line == null
                      && before != null
                      && before.node(it.getKey()).isEmpty());
      offer = next;
      removed =
          map == null
              ? Set.of()
              : map.removed().stream().filter(map::hasRemoved).collect(Collectors.toSet());
      byte[] bytes = offerBytes();
      lines.forEach(line -> line.send(bytes));
    }
  }

  /** Gives the {@link MapPost#switchesAt} that goes with each offer. It is itself no news. */
  public synchronized void switchesAt(LongSupplier group) {
    switchesAt = group;
  }

  private byte[] offerBytes() {
    return Wire.toBytes(offer.withSwitchesAt(switchesAt.getAsLong())::write);
  }

  /** A node that has never called gets as long to start as one that restarts. */
  public synchronized Attendance attendance(String name) {
    Caller known = callers.get(name);
    if (known == null) {
      return Attendance.silentFor(Math.max(0, openNanos - Attendance.LOST_NANOS));
    }
    long now = known.door.now;
    boolean heard = known.line != null && now - known.heardAt < HEARD_NANOS;
    return new Attendance(
        now - known.heardAt,
        heard ? Math.max(1, now - known.steadyFrom) : 0,
        now - known.steadyAt,
        known.absences,
        known.beat.readiness(),
        now - known.workFrom);
  }

  /** Of each node that has ever called. */
  public synchronized Map<String, Attendance> attendances() {
    Map<String, Attendance> all = new TreeMap<>();
    callers.keySet().forEach(name -> all.put(name, attendance(name)));
    return all;
  }

  /** The nodes that have a link here, where their own cluster files put them. */
  public synchronized List<Member> callers() {
    return lines.stream().flatMap(line -> Stream.ofNullable(line.address)).toList();
  }

  /**
   * The nodes of a second tier that have called, also those that have since stopped.
   *
   * @param inUse the rules versions of the releases that are wanted; not the map's own, though
   */
  public synchronized List<ShardMap.Node> beside(ShardMap map, List<Integer> inUse) {
    Set<Integer> wanted = new HashSet<>(inUse);
    callers.forEach((name, known) -> map.node(name).ifPresent(_ -> wanted.remove(known.rules())));
    List<ShardMap.Node> found = new ArrayList<>();
    for (Caller known : new TreeMap<>(callers).values()) {
      if (known.address != null && wanted.contains(known.rules())) {
        found.add(new ShardMap.Node(known.address, known.door.layer, false, false));
      }
    }
    return found;
  }

  /** Whether a node that runs and is in reach may have yet to call. */
  public synchronized boolean justOpened() {
    return openNanos < REDIALING_NANOS;
  }

  /** Whether the node has ever called. */
  public synchronized boolean knows(String name) {
    return callers.containsKey(name);
  }

  /** The share of a core that the node has lately spent on the shard. */
  public synchronized double busy(String name, int shard) {
    Caller known = callers.get(name);
    return known == null ? 0 : known.beat.busy().getOrDefault(shard, 0f);
  }

  private boolean hasNoShard(String name) {
    ShardMap map = offer.map();
    return map != null && Stream.of(Layer.values()).allMatch(it -> map.wanted(it, name).isEmpty());
  }

  /** Its time stands still with its loop, so a process that was paused blames no node. */
  private final class Door implements Loop {
    final Loop loop;
    final Layer layer;
    long now;

    Door(Loop loop, Layer layer) {
      this.layer = layer;
      this.loop = loop;
    }

    @Override
    public Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> others) {
      return loop.listen(local, framing, () -> new Line(this, others.get()));
    }

    @Override
    public void connect(Endpoint remote, Framing framing, LinkHandler handler) {
      loop.connect(remote, framing, handler);
    }

    @Override
    public Handle schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos, task);
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }

    void tick() {
      synchronized (MapDesk.this) {
        now += TICK_NANOS;
        openNanos = Math.max(openNanos, now);
      }
    }
  }

  /** The port's own handler still checks the certificate, and keeps the heartbeats. */
  private final class Line implements LinkHandler {
    private final Door door;
    private final LinkHandler others;
    private @Nullable Identity holder;
    private @Nullable String name;

    private @Nullable Member address;

    @SuppressWarnings("NullAway.Init") // Set by opened, before any frame.
    private Link link;

    Line(Door door, LinkHandler others) {
      this.door = door;
      this.others = others;
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      holder = opened.peer();
      others.opened(opened);
    }

    @Override
    public void frame(ByteBuf frame) {
      boolean heartbeat = frame.readableBytes() <= Integer.BYTES;
      if (heartbeat || frame.getByte(frame.readerIndex() + Integer.BYTES) != MapLinks.TYPE) {
        // A removed node may only learn that it is one.
        if (holder != null && removed.contains(holder.name()) && !(heartbeat && name != null)) {
          link.close(holder.name() + " has been removed from the cluster");
        } else {
          others.frame(frame);
        }
      } else if (name == null) {
        String caller = Wire.readString(frame.skipBytes(Integer.BYTES + 1));
        if (!frame.isReadable()) {
          throw FeatureLevel.tooOld(caller);
        }
        address = Member.read(frame);
        greeted(caller);
      } else {
        heard(name, NodeReport.read(frame.skipBytes(Integer.BYTES + 1)));
      }
    }

    private void greeted(String caller) {
      if (holder != null && !holder.name().equals(caller)) {
        throw new ProtocolException(caller + " shows the certificate of " + holder.name());
      }
      name = caller;
      synchronized (MapDesk.this) {
        lines.add(this);
        send(offerBytes());
      }
    }

    void send(byte[] bytes) {
      door.loop.execute(() -> Wire.send(link, MapLinks.TYPE, out -> out.writeBytes(bytes)));
    }

    private void heard(String caller, NodeReport beat) {
      synchronized (MapDesk.this) {
        Caller known = callers.computeIfAbsent(caller, _ -> new Caller(door));
        long now = known.door.now;
        WorkState before = known.beat.readiness().work();
        boolean changed = before != beat.readiness().work();
        // With no shard it cannot tell whether it is still stalled, so it is tried ever less often.
        boolean relieved = changed && WorkState.DELIVERING.outdoes(before) && hasNoShard(caller);
        boolean wasGone = relieved || now - known.heardAt >= Attendance.GONE_NANOS;
        if (wasGone) {
          boolean forgiven = known.heardAt - known.steadyFrom > FORGIVEN_NANOS;
          known.absences = forgiven ? 1 : known.absences + 1;
        }
        if (wasGone || known.line == null) {
          known.steadyFrom = now;
        }
        if (now - known.steadyFrom >= Attendance.PROBATION_NANOS) {
          known.steadyAt = now;
        }
        if (changed || wasGone) {
          known.workFrom = now;
        }
        known.line = this;
        known.address = address;
        known.heardAt = now;
        known.beat = beat;
      }
    }

    @Override
    public void receiving() {
      others.receiving();
    }

    @Override
    public void writable() {
      others.writable();
    }

    @Override
    public void closed(String reason) {
      others.closed(reason);
      synchronized (MapDesk.this) {
        lines.remove(this);
        Caller known = callers.get(name);
        if (known != null && equals(known.line)) {
          known.line = null;
        }
      }
    }
  }
}
