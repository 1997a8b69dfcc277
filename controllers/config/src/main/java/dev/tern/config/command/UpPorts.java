package dev.tern.config.command;

import static java.util.Objects.requireNonNull;

import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.store.Directory;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.store.TenantResources;
import dev.tern.config.table.SharedTable;
import dev.tern.config.table.TaggedIndex;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.Resource;
import dev.tern.node.Feature;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ports that are up, and the latest changes to that. Reads, waits and events all come from
 * here; no rule or number depends on it, and no refusal but that of a {@link Command.Sparing}. The
 * public methods may be called from any thread.
 */
public final class UpPorts {
  /** Four times the ports of a full-size cluster. A snapshot holds only their count. */
  static final int KEPT_EVENTS = 1 << 18;

  /**
   * A port went up or down. Events are numbered from 0.
   *
   * @param handOver it stayed up, and only left this switch or came to it
   */
  public record Event(
      int switchKey, int tenantKey, ResourceName port, boolean up, boolean handOver) {}

  /** By switch. The sets never change. */
  private SharedTable<Seated> bySwitch = SharedTable.ofObjects();

  private record Seated(int switchKey, IntSet seats) {}

  /**
   * The same ports' switches, by the hashes of the ports' names, so that an answer can show {@code
   * up} without looking its port up. They are in many maps, each its own lock, so that none takes
   * long to grow.
   */
  private final Map<Byte, Long2IntMap> names = new ConcurrentHashMap<>();

  /** A ring, which starts with event {@link #loaded}. */
  private final List<Event> events = new ArrayList<>();

  /** For each switch, the count of events after the last report that changed it. */
  private SharedTable<Void> reportedAt = SharedTable.ofNumbers();

  private long edition = SharedTable.newEdition();

  private final Supplier<Levels> levels;
  private long loaded;
  private long count;
  private @Nullable Runnable watcher;

  public UpPorts(Supplier<Levels> levels) {
    this.levels = levels;
  }

  public boolean isUp(ResourceName port) {
    return upOn(port) != Resource.NO_KEY;
  }

  /** The key of the port's switch if the port is up, and otherwise {@link Resource#NO_KEY}. */
  public int upOn(ResourceName port) {
    long hash = hash(port.tenant(), port.name());
    Long2IntMap some = namesWith(hash);
    synchronized (some) {
      return port.kind() == Kind.PORT ? some.getOrDefault(hash, Resource.NO_KEY) : Resource.NO_KEY;
    }
  }

  private void name(String tenant, String port, int switchKey, boolean up) {
    long hash = hash(tenant, port);
    Long2IntMap some = namesWith(hash);
    synchronized (some) {
      var _ = up ? some.put(hash, switchKey) : some.remove(hash);
    }
  }

  private Long2IntMap namesWith(long hash) {
    return names.computeIfAbsent(
        (byte) (hash >>> (Long.SIZE - Byte.SIZE)), _ -> new Long2IntOpenHashMap());
  }

  private static long hash(String tenant, String port) {
    return TaggedIndex.HASHER.hashLongLongToLong(Directory.hash(tenant), Directory.hash(port));
  }

  /** Runs this, in place of any earlier one, when a port next comes up. It must take no time. */
  public synchronized void atNextUp(Runnable action) {
    watcher = action;
  }

  public synchronized IntSet seatsOn(int switchKey) {
    return seats(switchKey);
  }

  /** For the machine's thread, which is the only one that writes. */
  private IntSet seats(int switchKey) {
    Seated seated = bySwitch.get(switchKey);
    return seated == null ? IntSet.of() : seated.seats;
  }

  /** For a {@code LookAhead}. */
  public long touch(int switchKey) {
    return bySwitch.touch(switchKey);
  }

  /** The switches with a port that is up. It takes time for each. */
  public Set<Integer> switches() {
    return copy().all().keySet();
  }

  private Map<Integer, IntSet> all() {
    Map<Integer, IntSet> all = new HashMap<>();
    bySwitch.forEach(seated -> all.put(seated.switchKey, seated.seats));
    return all;
  }

  /** The number that the next event will have. */
  public synchronized long next() {
    return count;
  }

  /** The number of the first event that is kept. */
  public synchronized long oldest() {
    return Math.max(loaded, count - KEPT_EVENTS);
  }

  /** Up to {@code limit} events from a number on, or null if that one is no longer kept. */
  public synchronized @Nullable List<Event> from(long first, int limit) {
    if (first < oldest()) {
      return null;
    }
    List<Event> found = new ArrayList<>();
    for (long number = first; number < count && found.size() < limit; number++) {
      found.add(events.get(place(number)));
    }
    return found;
  }

  /** All the events that are kept from a number on. */
  public synchronized List<Event> since(long first) {
    return Objects.requireNonNull(from(Math.max(first, oldest()), KEPT_EVENTS));
  }

  /** Just after a snapshot was loaded, takes back the last events before it, as far as they go. */
  public synchronized void recall(Map<Long, Event> byNumber) {
    if (events.isEmpty()) {
      while (count - loaded < KEPT_EVENTS && byNumber.containsKey(loaded - 1)) {
        events.add(byNumber.get(--loaded));
      }
      Collections.reverse(events);
    }
  }

  /**
   * Takes a switch's whole list, unless another has changed it since its sender had seen that many
   * events. A seat that no port has by now is left out.
   */
  public void report(Store store, int switchKey, IntSet reported, long seen) {
    if (reportedAt.number(switchKey) > seen) {
      return;
    }
    IntSet before = seats(switchKey);
    var concerned = new IntAVLTreeSet(before);
    concerned.addAll(reported);
    IntSet after = new IntOpenHashSet(reported.size());
    List<Event> changes = new ArrayList<>();
    // From this level on, nothing but follow() can have taken a port down since the last report.
    boolean trusts = levels.get().has(Feature.TRUSTED_UP_PORTS);
    for (int seat : concerned) {
      if (trusts && before.contains(seat) && reported.contains(seat)) {
        after.add(seat);
        continue;
      }
      Port port = holder(store, switchKey, seat);
      if (port != null) {
        boolean up = reported.contains(seat) && mayBeUp(port);
        if (up) {
          after.add(seat);
        }
        if (up != before.contains(seat) && isAt(port.binding(), switchKey, seat)) {
          changes.add(new Event(switchKey, port.tenant(), store.nameOf(port), up, false));
        }
      }
    }
    put(switchKey, after);
    changes.forEach(this::add);
    if (!changes.isEmpty() && levels.get().has(Feature.DATED_UP_REPORTS)) {
      reportedNow(switchKey);
    }
  }

  private synchronized void reportedNow(int switchKey) {
    reportedAt = reportedAt.withNumber(edition, switchKey, count);
  }

  private boolean mayBeUp(Port port) {
    return port.enabled() || !levels.get().has(Feature.DISABLED_PORTS_ARE_DOWN);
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
  public void follow(List<Draft> ports) {
    for (int i = 0; bySwitch.size() > 0 && i < ports.size(); i++) {
      Draft draft = ports.get(i);
      if (draft.before instanceof Port old && old.binding() != null) {
        Port now = draft.after instanceof Port port && mayBeUp(port) ? port : null;
        boolean was = isTaken(old.binding());
        leave(old.binding(), now);
        leave(old.migratingTo(), now);
        boolean is = now != null && isTaken(now.binding());
        if (is != was) {
          Binding at = is ? requireNonNull(requireNonNull(now).binding()) : old.binding();
          add(new Event(at.switchKey(), old.tenant(), draft.name, is, false));
        }
        if (is && now != null && now.binding() != null) {
          int from = old.binding().switchKey();
          int to = now.binding().switchKey();
          name(draft.name.tenant(), draft.name.name(), to, true);
          if (was && from != to && levels.get().has(Feature.EVENTS_OF_MIGRATIONS)) {
            add(new Event(from, old.tenant(), draft.name, false, true));
            add(new Event(to, old.tenant(), draft.name, true, true));
          }
        }
      }
    }
  }

  public boolean anyOn(int switchKey) {
    return !seats(switchKey).isEmpty();
  }

  public boolean isTaken(@Nullable Binding at) {
    return at != null && seats(at.switchKey()).contains(at.seat());
  }

  private void leave(@Nullable Binding was, @Nullable Port now) {
    if (was != null
        && isTaken(was)
        && (now == null
            || !(isAt(now.binding(), was.switchKey(), was.seat())
                || isAt(now.migratingTo(), was.switchKey(), was.seat())))) {
      IntSet rest = new IntOpenHashSet(seats(was.switchKey()));
      rest.remove(was.seat());
      put(was.switchKey(), rest);
    }
  }

  private synchronized void put(int switchKey, IntSet seats) {
    bySwitch =
        bySwitch.with(edition, switchKey, seats.isEmpty() ? null : new Seated(switchKey, seats));
  }

  private synchronized void add(Event event) {
    if (!event.handOver) {
      name(event.port.tenant(), event.port.name(), event.switchKey, event.up);
    }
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

  /** For writing or for a dry run: without the events and the names. */
  public synchronized UpPorts copy() {
    var copy = new UpPorts(levels);
    copy.bySwitch = bySwitch;
    copy.reportedAt = reportedAt;
    copy.loaded = copy.count = count;
    edition = SharedTable.newEdition();
    return copy;
  }

  public void write(ByteBuf out) {
    writeSeats(out.writeLong(next()), all());
  }

  public synchronized void read(ByteBuf in) {
    loaded = count = in.readLong();
    readSeats(in).forEach(this::put);
  }

  public void writeReportedAt(ByteBuf out) {
    Map<Long, Long> sorted = new TreeMap<>();
    reportedAt.forEachNumber(sorted::put);
    Wire.writeList(
        out,
        sorted.entrySet(),
        (to, entry) -> to.writeInt(entry.getKey().intValue()).writeLong(entry.getValue()));
  }

  public synchronized void readReportedAt(ByteBuf in) {
    for (int left = Wire.readCount(in); left > 0; left--) {
      reportedAt = reportedAt.withNumber(edition, in.readInt(), in.readLong());
    }
  }

  /** A backup knows nothing of the present. No cursor outlives it, so this needs no events. */
  public synchronized void afterRestore(Store store) {
    if (levels.get().has(Feature.RESTORED_PORTS_ARE_DOWN)) {
      bySwitch = SharedTable.ofObjects();
    }
    names.clear();
    name(store);
  }

  /** Completes {@link #read}, once the store is loaded too. */
  public void name(Store store) {
    if (bySwitch.size() > 0) {
      store.tenants.all().parallelStream().forEach(this::name);
    }
  }

  private void name(TenantResources tenant) {
    tenant.records.forEach(
        row -> {
          if (tenant.records.resource(row) instanceof Port port
              && port.binding() != null
              && isTaken(port.binding())) {
            name(
                Objects.requireNonNull(tenant.owner).name(),
                port.name(),
                port.binding().switchKey(),
                true);
          }
        });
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
