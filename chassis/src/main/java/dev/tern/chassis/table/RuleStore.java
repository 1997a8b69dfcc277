package dev.tern.chassis.table;

import static dev.tern.universal.UniversalRule.SYSTEM_TENANT;

import dev.tern.node.Digests;
import dev.tern.node.Shard;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.RuleAdd;
import dev.tern.universal.ChassisRecord.RuleRemove;
import dev.tern.universal.ChassisRecord.SpanJoin;
import dev.tern.universal.ChassisRecord.SpanLeave;
import dev.tern.universal.ChassisRecord.SwitchDrop;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A chassis shard's rules, spans and switches: a pure function of the records it is given. Records
 * that contradict what it holds are a broken invariant.
 */
public final class RuleStore {
  /** Hears what a group does, while it is being applied. */
  public interface Listener {
    /** The switch is new or has a new record. An update for it follows. */
    void put(SwitchPut record, DesiredTable table);

    void dropped(int switchKey);

    void updated(int switchKey, Update update);
  }

  private final Shard shard;
  private final Int2ObjectMap<TenantRules> tenants = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<DesiredTable> tables = new Int2ObjectLinkedOpenHashMap<>();
  private final Set<TenantRules> changed = new LinkedHashSet<>();

  public RuleStore(Shard shard) {
    this.shard = shard;
  }

  /** Takes records while cold. Streams may interleave in any way. */
  public void load(List<byte[]> records) {
    apply(records, new Group(0, null));
  }

  /** Tells the listener of every switch, with no updates. */
  public void announce(Listener listener) {
    for (DesiredTable table : tables.values()) {
      if (table.record != null) {
        listener.put(table.record, table);
      }
    }
  }

  /** Takes one whole group. */
  public void apply(long group, List<byte[]> records, Listener listener) {
    apply(records, new Group(group, listener));
  }

  private void apply(List<byte[]> records, Group group) {
    for (byte[] record : records) {
      switch (ChassisRecord.decode(record)) {
        case RuleAdd(UniversalRule rule) -> changing(rule.tenant()).add(Digests.of(record), rule);
        case RuleRemove(int tenant, int switchKey, long id) ->
            changing(tenant).remove(switchKey, id);
        case SpanJoin(int tenant, int switchKey) -> changing(tenant).join(table(switchKey));
        case SpanLeave(int tenant, int switchKey) -> leave(tenant, table(switchKey), group);
        case SwitchPut put -> put(put, group);
        case SwitchDrop(int key) -> drop(table(key), group);
      }
    }
    // Clearing a set that was once large would cost its old size on every group.
    for (var each = changed.iterator(); each.hasNext(); each.remove()) {
      each.next().flush(group);
    }
  }

  private void put(SwitchPut record, Group group) {
    DesiredTable table = table(record.key());
    table.record = record;
    if (group.listener != null) {
      group.listener.put(record, table);
      group.update(table, SYSTEM_TENANT, Edit.NONE, Edit.NONE, 1, false);
    }
    boolean live = table.tenants.containsKey(SYSTEM_TENANT);
    if (live && record.deleted()) {
      leave(SYSTEM_TENANT, table, group);
    } else if (!live && !record.deleted()) {
      changing(SYSTEM_TENANT).join(table);
    }
  }

  private void drop(DesiredTable table, Group group) {
    table.record = null;
    if (group.listener != null) {
      group.listener.dropped(table.key);
    }
    if (table.tenants.containsKey(SYSTEM_TENANT)) {
      leave(SYSTEM_TENANT, table, group);
    }
    forgetIfUnused(table);
  }

  private void leave(int tenant, DesiredTable table, Group group) {
    TenantRules rules = changing(tenant);
    if (rules.leave(table, group) && tenant != SYSTEM_TENANT) {
      changed.remove(rules);
      tenants.remove(tenant);
    }
    forgetIfUnused(table);
  }

  private void forgetIfUnused(DesiredTable table) {
    if (table.record == null && table.tenants.isEmpty()) {
      tables.remove(table.key);
    }
  }

  private TenantRules changing(int tenant) {
    TenantRules rules = tenants.computeIfAbsent(tenant, _ -> new TenantRules(tenant, shard));
    changed.add(rules);
    return rules;
  }

  private DesiredTable table(int switchKey) {
    if (!shard.owns(switchKey)) {
      throw new IllegalStateException("switch " + switchKey + " is not in shard " + shard);
    }
    return tables.computeIfAbsent(switchKey, DesiredTable::new);
  }

  private record Group(long number, @Nullable Listener listener) implements TenantRules.Output {
    @Override
    public boolean wanted() {
      return listener != null;
    }

    @Override
    public void update(
        DesiredTable table, int tenant, Edit shared, Edit local, int width, boolean leaves) {
      if (listener != null && table.record != null) {
        int size = shared.size() + local.size();
        listener.updated(
            table.key,
            new Update(number, tenant, table.digest, shared, local, size, width, leaves));
      }
    }
  }
}
