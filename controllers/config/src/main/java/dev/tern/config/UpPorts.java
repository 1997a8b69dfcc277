package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ports that are up, and the latest changes to that. Reads, waits and events all come from
 * here; no rule, number or refusal depends on it. The public methods may be called from any thread.
 */
public final class UpPorts {
  /** Four times the ports of a full-size cluster. A snapshot holds only their count. */
  static final int KEPT_EVENTS = 1 << 18;

  /** A port went up or down. Events are numbered from 0. */
  public record Event(int switchKey, int tenantKey, ResourceName port, boolean up) {}

  /** The sets never change. */
  private final Map<Integer, IntSet> bySwitch = new ConcurrentHashMap<>();

  /** The same ports, so that an answer can show {@code up} without looking its port up. */
  private final Set<ResourceName> names = ConcurrentHashMap.newKeySet();

  /** A ring, which starts with event {@link #loaded}. */
  private final List<Event> events = new ArrayList<>();

  /** For each switch, the count of events after the last report that changed it. */
  private final Map<Integer, Long> reportedAt = new TreeMap<>();

  private final Supplier<Levels> levels;
  private long loaded;
  private long count;
  private @Nullable Runnable watcher;

  UpPorts(Supplier<Levels> levels) {
    this.levels = levels;
  }

  public boolean isUp(ResourceName port) {
    return names.contains(port);
  }

  /** Runs this, in place of any earlier one, when a port next comes up. It must take no time. */
  public synchronized void atNextUp(Runnable action) {
    watcher = action;
  }

  public IntSet seatsOn(int switchKey) {
    return bySwitch.getOrDefault(switchKey, IntSet.of());
  }

  /** The switches with a port that is up. */
  public Set<Integer> switches() {
    return bySwitch.keySet();
  }

  /** The number that the next event will have. */
  public synchronized long next() {
    return count;
  }

  /** Up to {@code limit} events from a number on, or null if that one is no longer kept. */
  public synchronized @Nullable List<Event> from(long first, int limit) {
    if (first < Math.max(loaded, count - KEPT_EVENTS)) {
      return null;
    }
    List<Event> found = new ArrayList<>();
    for (long number = first; number < count && found.size() < limit; number++) {
      found.add(events.get(place(number)));
    }
    return found;
  }

  /**
   * Takes a switch's whole list, unless another has changed it since its sender had seen that many
   * events. A seat that no port has by now is left out.
   */
  void report(Store store, int switchKey, IntSet reported, long seen) {
    if (reportedAt.getOrDefault(switchKey, 0L) > seen) {
      return;
    }
    IntSet before = seatsOn(switchKey);
    var concerned = new IntAVLTreeSet(before);
    concerned.addAll(reported);
    IntSet after = new IntOpenHashSet();
    List<Event> changes = new ArrayList<>();
    for (int seat : concerned) {
      Port port = holder(store, switchKey, seat);
      if (port != null) {
        boolean up = reported.contains(seat) && mayBeUp(port);
        if (up) {
          after.add(seat);
        }
        if (up != before.contains(seat) && isAt(port.binding(), switchKey, seat)) {
          changes.add(new Event(switchKey, port.tenant(), store.nameOf(port), up));
        }
      }
    }
    put(switchKey, after);
    changes.forEach(this::add);
    if (!changes.isEmpty() && levels.get().current() >= FeatureLevel.HISTORY) {
      reportedAt.put(switchKey, next());
    }
  }

  private boolean mayBeUp(Port port) {
    return port.enabled() || levels.get().current() < FeatureLevel.HISTORY;
  }

  private static @Nullable Port holder(Store store, int switchKey, int seat) {
    return store.owner(PortSchema.SEATS.claim(switchKey, seat)) instanceof Port port
            && (isAt(port.binding(), switchKey, seat) || isAt(port.migratingTo(), switchKey, seat))
        ? port
        : null;
  }

  private static boolean isAt(@Nullable Binding binding, int switchKey, int seat) {
    return binding != null && binding.switchKey() == switchKey && binding.seat() == seat;
  }

  /**
   * A port that is deleted, is disabled or gets another seat is down at once. The seat that it is
   * migrating to is recorded with no event, and counts from when the migration ends.
   */
  void follow(List<Draft> ports) {
    for (int i = 0; !bySwitch.isEmpty() && i < ports.size(); i++) {
      Draft draft = ports.get(i);
      if (draft.before instanceof Port old && old.binding() != null) {
        Port now = draft.after instanceof Port port && mayBeUp(port) ? port : null;
        boolean was = isTaken(old.binding());
        leave(old.binding(), now);
        leave(old.migratingTo(), now);
        boolean is = now != null && isTaken(now.binding());
        if (is != was) {
          add(new Event(old.binding().switchKey(), old.tenant(), draft.name, is));
        }
      }
    }
  }

  private boolean isTaken(@Nullable Binding at) {
    return at != null && seatsOn(at.switchKey()).contains(at.seat());
  }

  private void leave(@Nullable Binding was, @Nullable Port now) {
    if (was != null
        && isTaken(was)
        && (now == null
            || !(isAt(now.binding(), was.switchKey(), was.seat())
                || isAt(now.migratingTo(), was.switchKey(), was.seat())))) {
      IntSet rest = new IntOpenHashSet(seatsOn(was.switchKey()));
      rest.remove(was.seat());
      put(was.switchKey(), rest);
    }
  }

  private void put(int switchKey, IntSet seats) {
    var _ = seats.isEmpty() ? bySwitch.remove(switchKey) : bySwitch.put(switchKey, seats);
  }

  private synchronized void add(Event event) {
    var _ = event.up ? names.add(event.port) : names.remove(event.port);
    if (events.size() < KEPT_EVENTS) {
      events.add(event);
    } else {
      events.set(place(count), event);
    }
    count++;
    if (event.up && watcher != null) {
      watcher.run();
      watcher = null;
    }
  }

  private int place(long number) {
    return (int) ((number - loaded) % KEPT_EVENTS);
  }

  /** For writing: without the events and the names. */
  UpPorts copy() {
    var copy = new UpPorts(levels);
    copy.bySwitch.putAll(bySwitch);
    copy.reportedAt.putAll(reportedAt);
    copy.loaded = copy.count = next();
    return copy;
  }

  void write(ByteBuf out) {
    writeSeats(out.writeLong(next()), bySwitch);
  }

  synchronized void read(ByteBuf in) {
    loaded = count = in.readLong();
    bySwitch.putAll(readSeats(in));
  }

  void writeReportedAt(ByteBuf out) {
    Wire.writeList(
        out,
        reportedAt.entrySet(),
        (to, entry) -> to.writeInt(entry.getKey()).writeLong(entry.getValue()));
  }

  void readReportedAt(ByteBuf in) {
    for (int left = Wire.readCount(in); left > 0; left--) {
      reportedAt.put(in.readInt(), in.readLong());
    }
  }

  /** A backup knows nothing of the present. No cursor outlives it, so this needs no events. */
  void afterRestore(Store store) {
    if (levels.get().current() >= FeatureLevel.HISTORY) {
      bySwitch.clear();
    }
    name(store);
  }

  /** Completes {@link #read}, once the store is loaded too. */
  void name(Store store) {
    names.clear();
    bySwitch.forEach(
        (switchKey, seats) ->
            seats
                .intStream()
                .mapToObj(seat -> holder(store, switchKey, seat))
                .filter(
                    port ->
                        port != null
                            && port.binding() != null
                            && port.binding().switchKey() == switchKey)
                .forEach(port -> names.add(store.nameOf(port))));
  }

  static void writeSeats(ByteBuf out, Map<Integer, IntSet> seats) {
    Wire.writeList(
        out,
        new TreeMap<>(seats).entrySet(),
        (to, entry) ->
            Wire.writeList(
                to.writeInt(entry.getKey()),
                new IntAVLTreeSet(entry.getValue()),
                ByteBuf::writeShort));
  }

  /** In the order of the switches' keys. */
  static Map<Integer, IntSet> readSeats(ByteBuf in) {
    Map<Integer, IntSet> seats = new TreeMap<>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      seats.put(in.readInt(), new IntOpenHashSet(Wire.readList(in, ByteBuf::readUnsignedShort)));
    }
    return seats;
  }
}
