package dev.tern.agent.upkeep;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.upkeep.Tracker.Census;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares out the table of tracked connections. Once it is half full, former ports' connections are
 * deleted. If that is not enough, each port with more than an equal part of that half may open only
 * a few more. If they have filled the table before they were counted, the largest loses all it has.
 */
final class ConnectionTable implements Upkeep.Chore {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionTable.class);
  private static final String SETTING = "tern-connections";
  private static final int USUAL_CONNECTIONS = 32_768;
  private static final int USUAL_PORTS = 128;

  /** New connections a second. The table is left alone while it could not fill by half. */
  private static final int FASTEST = 500_000;

  private static final int LONGEST_REST_SECONDS = 5;
  private static final long RECOUNT_NANOS = SECONDS.toNanos(60);

  /** So many former ports are remembered while the table has room. */
  private static final int MOST_FORMER = 4096;

  private final LocalSwitch ovs;
  private final Zones zones;
  private final Set<Integer> counted = new HashSet<>();

  private @Nullable Tracker tracker;
  private List<Object> preparedFor = List.of();
  private long dueAt = System.nanoTime();
  private long lastUsed;
  private long size;
  private @Nullable String trouble;

  // As they were at the last census. That of a full table takes seconds, so it waits for a change.
  private long censusAt;
  private long censusUsed = -1;
  private Set<Integer> censusPorts = Set.of();

  ConnectionTable(LocalSwitch ovs, Zones zones) {
    this.ovs = ovs;
    this.zones = zones;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Zones.Known known = zones.known();
    if (known == null) {
      return null;
    }
    String setting = bridge.externalIds().getOrDefault(SETTING, "");
    List<Object> state = List.of(known.run(), bridge.datapath(), setting);
    if (tracker == null || !state.equals(preparedFor)) {
      tracker = trackerOf(bridge);
      long each = setting.matches("[1-9]\\d{0,6}") ? Long.parseLong(setting) : USUAL_CONNECTIONS;
      tracker.prepare(each * USUAL_PORTS);
      counted.clear();
      counted.addAll(tracker.census().held.keySet());
      preparedFor = state;
      lastUsed = -1;
      censusUsed = -1;
      dueAt = System.nanoTime();
    }
    tracker.count(known.seats().keySet().stream().filter(zone -> !counted.contains(zone)).toList());
    counted.addAll(known.seats().keySet());
    if (System.nanoTime() - dueAt >= 0) {
      look(tracker, bridge, known);
    }
    return trouble;
  }

  /** How long it can be left alone. */
  long restNanos() {
    long left = dueAt - System.nanoTime();
    return left > 0 ? left : SECONDS.toNanos(1);
  }

  /** A simulated datapath may go by the kernel's name. */
  private Tracker trackerOf(Bridge bridge) throws IOException {
    var own = new UserSpaceTracker(ovs, bridge.datapath());
    try {
      own.size();
      return own;
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).contains("not supported")) {
        throw e;
      }
      return new KernelTracker(bridge.datapath());
    }
  }

  private void look(Tracker table, Bridge bridge, Zones.Known known) throws IOException {
    long used = table.used();
    size = used == lastUsed ? size : table.size();
    lastUsed = used;
    long rest = Math.clamp((size / 2 - used) / FASTEST, 1, LONGEST_REST_SECONDS);
    dueAt = System.nanoTime() + SECONDS.toNanos(rest);
    boolean changed =
        Math.abs(used - censusUsed) > size / 64
            || !known.seats().keySet().equals(censusPorts)
            || System.nanoTime() - censusAt > RECOUNT_NANOS;
    boolean needed =
        used > size / 2
            || trouble != null
            || known.all().size() > known.seats().size() + MOST_FORMER;
    if (censusUsed < 0 || (needed && changed)) {
      Census census = table.census();
      Zones.Known after = zones.known(); // A port that came back meanwhile is no former one.
      if (after != null) {
        long flushed = clearFormerPorts(table, census, after, used - census.evictable > size / 2);
        trouble = share(table, census, after, bridge, used - census.evictable - flushed, size);
        censusAt = System.nanoTime();
        censusUsed = used - flushed;
        censusPorts = after.seats().keySet();
      }
    }
  }

  /**
   * Returns how many connections it has deleted. A switch with no port may only await its rules.
   */
  private long clearFormerPorts(Tracker table, Census census, Zones.Known known, boolean crowded)
      throws IOException {
    Set<Integer> former = new HashSet<>(known.all());
    former.removeAll(known.seats().keySet());
    boolean due = (crowded && !known.seats().isEmpty()) || former.size() > MOST_FORMER;
    long flushed = 0;
    for (int zone : former) {
      if (census.limited.contains(zone)) {
        table.lift(zone);
      }
      if (due && census.in(zone) > 0) {
        table.flush(zone);
        flushed += census.in(zone);
      }
    }
    if (due) {
      table.release(former);
      counted.removeAll(former);
      zones.forget(former);
    }
    return flushed;
  }

  private static @Nullable String share(
      Tracker table, Census census, Zones.Known known, Bridge bridge, long used, long size)
      throws IOException {
    int ports = known.seats().size();
    long more = Math.max(1, size / Math.max(4 * ports, USUAL_PORTS));
    Seat largest = null;
    Set<String> greedy = new TreeSet<>();
    for (Seat seat : known.seats().values()) {
      long held = census.in(seat.zone());
      boolean limited = census.limited.contains(seat.zone());
      if (held > size / 2 / ports && used > (limited ? size * 3 / 8 : size / 2)) {
        greedy.add(nameOf(seat, bridge));
        largest = largest == null || held > census.in(largest.zone()) ? seat : largest;
        if (!limited) {
          table.limit(seat.zone(), held, more);
        }
      } else if (limited) {
        table.lift(seat.zone());
      }
    }
    if (largest != null && used > size - size / 32) {
      LOG.warn("{} has filled the table, so its connections are deleted", nameOf(largest, bridge));
      table.flush(largest.zone());
      table.limit(largest.zone(), 0, more);
    }
    if (!greedy.isEmpty()) {
      return "its connection table is filling up, so new connections are limited for "
          + String.join(" ", greedy);
    }
    return used > size * 7 / 8
        ? "its connection table is nearly full, through no port's fault"
        : null;
  }

  private static String nameOf(Seat seat, Bridge bridge) {
    String names =
        bridge.interfaces().stream()
            .filter(
                each ->
                    seat.mark() == Seat.UNMARKED
                        ? each.ofport() == seat.number()
                        : each.mark() == seat.mark())
            .map(Interface::name)
            .collect(Collectors.joining("/"));
    return names.isEmpty() ? "zone " + seat.zone() : names;
  }
}
