package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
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
import org.jspecify.annotations.Nullable;

/**
 * The ports that are up as far as the log has been told, and the latest changes to that. It exists
 * so that every member numbers these events alike; no rule, number or refusal depends on it. The
 * public methods may be called from any thread.
 */
public final class UpPorts {
  /** Four times the ports of a full-size cluster. A snapshot holds only their count. */
  static final int KEPT_EVENTS = 1 << 18;

  /** A port went up or down. Events are numbered from 0. */
  public record Event(int tenantKey, String tenant, String name, boolean up) {}

  /** The sets never change. */
  private final Map<Integer, IntSet> bySwitch = new ConcurrentHashMap<>();

  /** A ring, which starts with event {@link #loaded}. */
  private final List<Event> events = new ArrayList<>();

  private long loaded;
  private long count;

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

  /** Takes a switch's whole list. A seat that no port has by now is left out. */
  void report(Store store, int switchKey, IntSet reported) {
    IntSet before = seatsOn(switchKey);
    var concerned = new IntAVLTreeSet(before);
    concerned.addAll(reported);
    IntSet after = new IntOpenHashSet();
    for (int seat : concerned) {
      if (store.owner(PortSchema.SEATS.claim(switchKey, seat)) instanceof Port port
          && port.binding() != null
          && port.binding().seat() == seat) {
        boolean up = reported.contains(seat);
        if (up) {
          after.add(seat);
        }
        if (up != before.contains(seat)) {
          add(port, store.nameOf(port), up);
        }
      }
    }
    put(switchKey, after);
  }

  /** A port that is deleted or gets another seat is down at once. */
  void follow(List<Draft> ports) {
    for (int i = 0; !bySwitch.isEmpty() && i < ports.size(); i++) {
      Draft draft = ports.get(i);
      if (draft.before instanceof Port old && old.binding() != null) {
        Binding was = old.binding();
        Binding now = draft.after instanceof Port port ? port.binding() : null;
        if ((now == null || now.switchKey() != was.switchKey() || now.seat() != was.seat())
            && seatsOn(was.switchKey()).contains(was.seat())) {
          IntSet rest = new IntOpenHashSet(seatsOn(was.switchKey()));
          rest.remove(was.seat());
          put(was.switchKey(), rest);
          add(old, draft.name, false);
        }
      }
    }
  }

  private void put(int switchKey, IntSet seats) {
    var _ = seats.isEmpty() ? bySwitch.remove(switchKey) : bySwitch.put(switchKey, seats);
  }

  private synchronized void add(Port port, ResourceName name, boolean up) {
    var event = new Event(port.tenant(), name.tenant(), name.name(), up);
    if (events.size() < KEPT_EVENTS) {
      events.add(event);
    } else {
      events.set(place(count), event);
    }
    count++;
  }

  private int place(long number) {
    return (int) ((number - loaded) % KEPT_EVENTS);
  }

  /** Without the events. */
  UpPorts copy() {
    var copy = new UpPorts();
    copy.bySwitch.putAll(bySwitch);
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
