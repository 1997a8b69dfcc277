package dev.tern.chassis.table;

import dev.tern.stream.Position;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node has taken from its streams and not yet passed to switches: each tenant's line of
 * parts, and a count of the changes that are parked. Tenants whose next part is at hand take turns.
 */
public final class WaitingLines {
  /** Past this many records and parked changes, more are left in the streams. */
  private static final int MOST = 500_000;

  private static final class Line {
    final ArrayDeque<WaitingPart> parts = new ArrayDeque<>();

    /** The switches that its parts name, any of which may be in the span by a later one. */
    final IntSet named = new IntLinkedOpenHashSet();
  }

  private final Int2ObjectMap<Line> lines = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<WaitingPart> turns = new ArrayDeque<>();

  /** By tenant and group, the parts and parked changes. */
  private final Int2ObjectMap<Long2IntAVLTreeMap> counts = new Int2ObjectOpenHashMap<>();

  private long counted;
  private long records;

  /** Lowers each tenant's entry to its first group that waits here. */
  public void addFirstGroups(Int2LongMap first) {
    counts.forEach((tenant, groups) -> first.mergeLong(tenant, groups.firstLongKey(), Math::min));
  }

  /** The same for one tenant, or {@link Long#MAX_VALUE}. */
  public long firstGroup(int tenant) {
    return counts.containsKey(tenant) ? counts.get(tenant).firstLongKey() : Long.MAX_VALUE;
  }

  /** The first group that waits here, or {@link Long#MAX_VALUE}. */
  public long firstGroup() {
    long first = Long.MAX_VALUE;
    for (Line line : lines.values()) {
      first = Math.min(first, line.parts.getFirst().at.group());
    }
    return first;
  }

  /** Whether some part could be applied now. */
  public boolean hasWork() {
    return !turns.isEmpty();
  }

  public boolean takesGroups() {
    return counted + records < MOST;
  }

  /** With no work at hand it takes bulk however full it is, since only that can empty it. */
  public boolean takesBulk() {
    return records < MOST / 2 || !hasWork();
  }

  boolean has(int tenant) {
    return !lines.isEmpty() && lines.containsKey(tenant);
  }

  /** The tenant's part of the newest group, put in line if it is new. */
  WaitingPart partOf(int tenant, Position at) {
    Line line = lines.computeIfAbsent(tenant, _ -> new Line());
    if (line.parts.isEmpty() || !line.parts.getLast().at.equals(at)) {
      line.parts.add(new WaitingPart(tenant, at));
      count(tenant, at.group(), 1);
    }
    return line.parts.getLast();
  }

  IntSet named(int tenant) {
    return lines.get(tenant).named;
  }

  void add(WaitingPart part, byte[] record) {
    part.records.add(record);
    records++;
  }

  /** Returns false if no such part was announced. */
  boolean deliver(int tenant, Position at, List<byte[]> delivered) {
    Line line = lines.get(tenant);
    WaitingPart part =
        line == null
            ? null
            : line.parts.stream().filter(each -> each.announced).findFirst().orElse(null);
    if (part == null || !part.at.equals(at)) {
      return false;
    }
    part.announced = false;
    part.records = delivered;
    records += delivered.size();
    if (part.equals(line.parts.getFirst())) {
      turns.add(part);
    }
    return true;
  }

  @Nullable WaitingPart takeTurn() {
    return turns.poll();
  }

  /** Ends a turn, and if the part is done, lets the tenant's next one come up. */
  void endTurn(WaitingPart part) {
    if (!part.done) {
      turns.add(part);
      return;
    }
    records -= part.records.size();
    part.records = List.of();
    count(part.tenant, part.at.group(), -1);
    Line line = lines.get(part.tenant);
    line.parts.removeFirst();
    if (line.parts.isEmpty()) {
      lines.remove(part.tenant);
    } else if (!line.parts.getFirst().announced) {
      turns.add(line.parts.getFirst());
    }
  }

  void count(int tenant, long group, int step) {
    counted += step;
    Long2IntAVLTreeMap groups = counts.computeIfAbsent(tenant, _ -> new Long2IntAVLTreeMap());
    if (groups.addTo(group, step) + step == 0) {
      groups.remove(group);
      if (groups.isEmpty()) {
        counts.remove(tenant);
      }
    }
  }
}
