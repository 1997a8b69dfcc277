package dev.tern.chassis.table;

import static dev.tern.universal.ChassisRecord.WHOLE_SPAN;
import static dev.tern.universal.UniversalRule.SYSTEM_TENANT;

import dev.tern.node.Digests;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.BaseRule;
import dev.tern.universal.ChassisRecord.Enforce;
import dev.tern.universal.ChassisRecord.GroupRuleAdd;
import dev.tern.universal.ChassisRecord.GroupRuleRemove;
import dev.tern.universal.ChassisRecord.HeldPart;
import dev.tern.universal.ChassisRecord.Hold;
import dev.tern.universal.ChassisRecord.Lift;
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
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A chassis node's rules, spans and switches: a pure function of the records it is given. Records
 * that contradict what it holds are a broken invariant.
 *
 * <p>Tenants move on separately. A held part stops only its own tenant, and the switches that it
 * may write; there, other tenants' later changes are parked. So the listener hears each switch's
 * changes in order of group, and a table is always that of its {@link DesiredTable#frontier}.
 */
public final class RuleStore {
  /** Hears what the groups do. */
  public interface Listener {
    Listener NOBODY = new Listener() {};

    /** The switch is new or has a new record. An update for it follows. */
    default void put(SwitchPut record, DesiredTable table) {}

    default void dropped(int switchKey) {}

    default void updated(int switchKey, Update update) {}

    /** The {@link DesiredTable#frontier} of a switch that has been put has moved. */
    default void frontier(int switchKey, long group) {}
  }

  private final IntPredicate holds;
  private final Int2ObjectMap<TenantRules> tenants = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<DesiredTable> tables = new Int2ObjectLinkedOpenHashMap<>();
  private final Set<TenantRules> changed = new LinkedHashSet<>();
  private final WaitingLines waiting = new WaitingLines();
  private final FeatureRules featureRules = new FeatureRules();

  /** For the switches whose keys pass the test. */
  public RuleStore(IntPredicate holds) {
    this.holds = holds;
  }

  public WaitingLines waiting() {
    return waiting;
  }

  /** Takes records while cold. Streams may interleave in any way, and a held part comes at once. */
  public void load(List<byte[]> records) {
    var group = new Group(0, null, null);
    records.forEach(record -> apply(ChassisRecord.decode(record), record, group));
    flush(group);
  }

  /** Visits the registered switches whose keys pass the test. */
  public void forEachSwitch(IntPredicate which, BiConsumer<SwitchPut, DesiredTable> action) {
    for (DesiredTable table : tables.values()) {
      if (table.record != null && which.test(table.key)) {
        action.accept(table.record, table);
      }
    }
  }

  /** A switch of a shard that both stores hold, whose record or digest is not the same in both. */
  public OptionalInt differenceFrom(RuleStore other) {
    return IntStream.concat(tables.keySet().intStream(), other.tables.keySet().intStream())
        .filter(holds.and(other.holds))
        .filter(key -> !tables.containsKey(key) || !tables.get(key).sameAs(other.tables.get(key)))
        .findFirst();
  }

  /** Takes one whole group of the prompt lanes. */
  public void apply(Position at, List<byte[]> records, Listener listener) {
    var decoded = new ChassisRecord[records.size()];
    // All holds are placed first, since they stop the other tenants' parts of this group too.
    for (int i = 0; i < decoded.length; i++) {
      ChassisRecord record = ChassisRecord.decode(records.get(i));
      if (record instanceof Hold || waiting.has(record.tenant())) {
        putOff(record, records.get(i), waiting.partOf(record.tenant(), at), listener);
      } else {
        decoded[i] = record;
      }
    }
    var group = new Group(at.group(), listener, null);
    for (int i = 0; i < decoded.length; i++) {
      if (decoded[i] != null) {
        apply(decoded[i], records.get(i), group);
      }
    }
    flush(group);
  }

  private void putOff(ChassisRecord record, byte[] bytes, WaitingPart part, Listener listener) {
    if (record instanceof Hold) {
      part.announced = true;
    } else {
      waiting.add(part, bytes);
    }
    if (record.switchKey() != WHOLE_SPAN) {
      waiting.named(part.tenant).add(record.switchKey());
      hold(table(record.switchKey()), part, listener);
    } else if (!part.holdsSpan) {
      part.holdsSpan = true;
      waiting.named(part.tenant).forEach(switchKey -> hold(table(switchKey), part, listener));
      TenantRules rules = tenants.get(part.tenant);
      if (rules != null) {
        rules.forEachTable(table -> hold(table, part, listener));
      }
    }
  }

  private static void hold(DesiredTable table, WaitingPart part, Listener listener) {
    if (part.tables.add(table)) {
      if (table.parking == null) {
        table.parking = new ParkedChanges();
      }
      table.parking.hold(part);
      tellFrontier(table, listener);
    }
  }

  private static void tellFrontier(DesiredTable table, Listener listener) {
    if (table.record != null) {
      listener.frontier(table.key, table.frontier());
    }
  }

  /**
   * Takes one stream's held parts of one group, for {@link #work} to apply.
   *
   * @return false if the group did not announce them
   */
  public boolean deliver(Position at, List<byte[]> records) {
    for (int from = 0; from < records.size(); ) {
      var header = (HeldPart) ChassisRecord.decode(records.get(from++));
      if (!waiting.deliver(header.tenant(), at, records.subList(from, from + header.records()))) {
        return false;
      }
      from += header.records();
    }
    return true;
  }

  /** Applies about so many records of the waiting parts that are at hand. */
  public void work(int records, Listener listener) {
    int left = records;
    for (WaitingPart part; left > 0 && (part = waiting.takeTurn()) != null; ) {
      int before = part.applied;
      applySome(part, left, new Group(part.at.group(), listener, part));
      left -= part.applied - before + (part.done ? part.tables.size() : 0);
      waiting.endTurn(part);
    }
  }

  /** Stops only among the leading rules, which no table shows before they are flushed. */
  private void applySome(WaitingPart part, int most, Group group) {
    boolean mayStop = true;
    for (int taken = 0; part.applied < part.records.size(); taken++) {
      if (mayStop && taken == most) {
        changed.remove(tenants.get(part.tenant));
        return;
      }
      byte[] bytes = part.records.get(part.applied++);
      ChassisRecord record = ChassisRecord.decode(bytes);
      mayStop &= isRule(record);
      apply(record, bytes, group);
    }
    flush(group);
    part.done = true;
    part.tables.forEach(table -> release(table, Objects.requireNonNull(group.listener)));
  }

  private static boolean isRule(ChassisRecord record) {
    return record instanceof RuleAdd
        || record instanceof RuleRemove
        || record instanceof GroupRuleAdd
        || record instanceof GroupRuleRemove;
  }

  private void release(DesiredTable table, Listener listener) {
    ParkedChanges parking = Objects.requireNonNull(table.parking);
    for (var whole = parking.takeWhole(); whole != null; whole = parking.takeWhole()) {
      for (TableChange change : whole.getValue()) {
        waiting.count(change.tenant(), whole.getKey(), -1);
        table.take(change, listener);
      }
    }
    tellFrontier(table, listener);
    if (parking.frontier() == Long.MAX_VALUE) {
      table.parking = null;
      forgetIfUnused(table);
    }
  }

  private void apply(ChassisRecord record, byte[] bytes, Group group) {
    switch (record) {
      case RuleAdd(UniversalRule rule) -> changing(rule.tenant()).add(Digests.of(bytes), rule);
      case BaseRule base -> addBase(Digests.of(bytes), base);
      case RuleRemove(int tenant, int switchKey, long id) -> changing(tenant).remove(switchKey, id);
      case GroupRuleAdd add -> changing(add.tenant()).add(Digests.of(bytes), add);
      case GroupRuleRemove remove -> changing(remove.tenant()).remove(remove);
      case Enforce(int tenant, int switchKey, int key) -> changing(tenant).enforce(switchKey, key);
      case Lift(int tenant, int switchKey, int key) -> changing(tenant).lift(switchKey, key);
      case SpanJoin(int tenant, int switchKey) -> changing(tenant).join(table(switchKey));
      case SpanLeave(int tenant, int switchKey) -> leave(tenant, table(switchKey), group);
      case SwitchPut put -> put(put, group);
      case SwitchDrop(int key) -> drop(table(key), group);
      case Hold _, HeldPart _ -> {} // Only while loading, when the part itself follows.
    }
  }

  private void addBase(long id, BaseRule base) {
    if (base.features() == 0) {
      changing(SYSTEM_TENANT).add(id, new UniversalRule.Shared(SYSTEM_TENANT, base.rule()));
    } else {
      featureRules.add(id, base);
    }
  }

  private void flush(Group group) {
    // Clearing a set that was once large would cost its old size on every group.
    for (var each = changed.iterator(); each.hasNext(); each.remove()) {
      each.next().flush(group);
    }
  }

  private void put(SwitchPut record, Group group) {
    DesiredTable table = table(record.key());
    group.change(table, new TableChange.Registration(record));
    group.change(
        table, new Update(group.number, SYSTEM_TENANT, 0, 0, List.of(), 1, Update.Span.STAYS));
    boolean live = table.tenants.containsKey(SYSTEM_TENANT);
    if (live && record.deleted()) {
      leave(SYSTEM_TENANT, table, group);
    } else if (!live && !record.deleted()) {
      changing(SYSTEM_TENANT).join(table);
    }
  }

  private void drop(DesiredTable table, Group group) {
    group.change(table, new TableChange.Registration(null));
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
    if (table.record == null && table.tenants.isEmpty() && table.parking == null) {
      tables.remove(table.key);
    }
  }

  private TenantRules changing(int tenant) {
    TenantRules rules = tenants.computeIfAbsent(tenant, _ -> new TenantRules(tenant, holds));
    changed.add(rules);
    return rules;
  }

  private DesiredTable table(int switchKey) {
    if (!holds.test(switchKey)) {
      throw new IllegalStateException("switch " + switchKey + " is not on this node");
    }
    return tables.computeIfAbsent(switchKey, key -> new DesiredTable(key, featureRules));
  }

  /** Passes on the changes of one group, or of one waiting part of it. */
  private final class Group implements TenantRules.Output {
    private final long number;
    private final @Nullable Listener listener;
    private final @Nullable WaitingPart part;

    Group(long number, @Nullable Listener listener, @Nullable WaitingPart part) {
      this.number = number;
      this.listener = listener;
      this.part = part;
    }

    @Override
    public long number() {
      return number;
    }

    @Override
    public boolean wanted() {
      return listener != null;
    }

    @Override
    public void change(DesiredTable table, TableChange change) {
      if (part != null && !part.tables.contains(table)) {
        throw new IllegalStateException("group " + number + " did not hold switch " + table.key);
      }
      if (table.parking == null) {
        table.take(change, listener);
      } else {
        table.parking.park(number, change);
        waiting.count(change.tenant(), number, 1);
      }
    }
  }
}
