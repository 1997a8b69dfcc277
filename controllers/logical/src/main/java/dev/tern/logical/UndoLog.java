package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.pipeline.Recipe.Source;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's latest groups have replaced. With the present resources, it gives those of any
 * group since {@link #oldest}. Past its budget it forgets the oldest groups.
 */
final class UndoLog {
  private static final int ENTRY_BYTES = 48;

  /**
   * One resource before a group wrote it.
   *
   * @param before null if there was none
   */
  private record Entry(long group, int tenant, long id, @Nullable Resource before, int bytes) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final long budgetBytes;
  private long bytes;
  private long oldest;
  private long group;

  UndoLog(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** What is added from now on belongs to this group. */
  void begin(long next) {
    group = next;
  }

  /** Call before the tenant's records are stored. */
  void add(TenantState tenant, List<ConfigRecord> records) {
    for (ConfigRecord record : records) {
      if (record.kind() == Kind.TENANT && record instanceof ConfigRecord.Delete) {
        tenant.forEach(each -> add(tenant.key(), Source.id(each.kind(), each.key()), each));
      } else {
        long id = Source.id(record.kind(), record.key());
        add(tenant.key(), id, tenant.get(id));
      }
    }
  }

  /** The same for a record about a switch. */
  void add(SystemTenant system, ConfigRecord record) {
    add(Resource.SYSTEM_TENANT, Source.id(Kind.SWITCH, record.key()), system.get(record.key()));
  }

  private void add(int tenant, long id, @Nullable Resource before) {
    int size = ENTRY_BYTES + (before == null ? 0 : HeapSize.of(before));
    entries.add(new Entry(group, tenant, id, before, size));
    bytes += size;
    while (bytes > budgetBytes) {
      Entry forgotten = entries.remove();
      bytes -= forgotten.bytes;
      oldest = forgotten.group;
    }
  }

  long oldest() {
    return oldest;
  }

  /** By tenant and id, the resources written after the group as it left them; null for none. */
  Int2ObjectSortedMap<Long2ObjectMap<@Nullable Resource>> writtenAfter(long earlier) {
    var byTenant = new Int2ObjectAVLTreeMap<Long2ObjectMap<@Nullable Resource>>();
    for (Entry entry : entries.reversed()) {
      if (entry.group <= earlier) {
        break;
      }
      byTenant
          .computeIfAbsent(entry.tenant, _ -> new Long2ObjectOpenHashMap<>())
          .put(entry.id, entry.before);
    }
    return byTenant;
  }

  /** A tenant's resources before the writes that {@link #writtenAfter} gave for it. */
  static Stream<Resource> undo(
      Stream<? extends Resource> now, Long2ObjectMap<@Nullable Resource> earlier) {
    return Stream.concat(
        now.filter(each -> !earlier.containsKey(Source.id(each.kind(), each.key()))),
        earlier.values().stream().filter(Objects::nonNull));
  }
}
