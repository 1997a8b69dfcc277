package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Placement;
import dev.tern.node.Shard;
import dev.tern.stream.GroupOutput;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One logical shard's computation: configuration records in, chassis records out. Its output is a
 * function of the stored resources and the group in hand, so two replicas give the same bytes in
 * the same order whether they replayed the log or loaded a snapshot. One thread owns it.
 */
final class IncrementalCompiler {
  /** A group's records for the prompt lane, and the parts that those only announce. */
  record Compiled(GroupOutput prompt, @Nullable HeldParts held) {}

  /** A tiny part is this fraction of the allowance. Tiny parts may overdraw it as many times. */
  private static final int TINY = 8;

  private final Shard self;
  private final Placement chassis;
  private final int promptRules;
  private final CompiledGroups groups = new CompiledGroups();
  private final SystemTenant system = new SystemTenant();
  private final Int2ObjectSortedMap<TenantState> tenants = new Int2ObjectAVLTreeMap<>();

  IncrementalCompiler(Shard self, Placement chassis, int promptRules) {
    this.promptRules = promptRules;
    this.self = self;
    this.chassis = chassis;
  }

  /** Stores a record without compiling anything. Its references need not resolve yet. */
  void load(ConfigRecord record) {
    if (record.kind() == Kind.SWITCH) {
      system.store(record);
    } else if (record.tenant() != Resource.SYSTEM_TENANT) {
      TenantState state = tenant(record.tenant());
      state.store(record, TenantState.Flips.IGNORED);
      forgetIfEmpty(state);
    }
  }

  /** Applies one whole group. */
  Compiled apply(List<ConfigRecord> records) {
    var out = new ShardedOutput(chassis);
    SortedMap<Integer, List<ConfigRecord>> byTenant = new TreeMap<>();
    for (ConfigRecord record : records) {
      if (record.kind() == Kind.SWITCH) {
        out.toSwitch(record.key(), system.store(record));
      } else if (record.tenant() != Resource.SYSTEM_TENANT) {
        byTenant.computeIfAbsent(record.tenant(), _ -> new ArrayList<>()).add(record);
      }
    }
    List<Part> parts = new ArrayList<>(byTenant.size());
    byTenant.forEach(
        (key, own) -> {
          TenantState state = tenant(key);
          parts.add(TenantUpdate.apply(state, own, chassis));
          forgetIfEmpty(state);
        });
    HeldParts held = writeOrHold(parts, out);
    LogicalMetrics.RECORDS_OUT.inc(out.records());
    return new Compiled(out, held);
  }

  /** Builds the cheapest parts now, as far as the group's allowance goes. */
  private @Nullable HeldParts writeOrHold(List<Part> parts, ShardedOutput out) {
    parts.sort(Comparator.comparingLong(Part::cost));
    HeldParts held = null;
    long cost = 0;
    for (Part part : parts) {
      cost += part.cost();
      boolean tiny = part.cost() <= promptRules / TINY;
      if (cost <= (long) promptRules * (tiny ? TINY : 1)) {
        part.write(out, groups);
      } else {
        held = held == null ? new HeldParts(chassis, groups) : held;
        held.add(part, out);
      }
    }
    return held;
  }

  /**
   * The records that take a chassis node from nothing to the present state. This call only copies
   * references to resources; rules are built as the iterator is read, and later groups do not show.
   */
  Iterator<byte[]> snapshot(Shard destination) {
    int node = destination.index();
    List<Supplier<Iterator<byte[]>>> parts = new ArrayList<>();
    if (self.owns(Resource.SYSTEM_TENANT)) {
      Iterator<byte[]> records = system.snapshot(key -> chassis.holds(node, key));
      parts.add(() -> records);
    }
    for (TenantState state : tenants.values()) {
      if (state.reaches(node)) {
        TenantImage image = state.image();
        parts.add(() -> encoded(image.records(new int[] {node}, groups)));
      }
    }
    return new FlatIterator<>(parts.iterator(), Supplier::get);
  }

  private static Iterator<byte[]> encoded(Iterator<TenantImage.Routed> records) {
    return new FlatIterator<>(records, each -> List.of(each.record()).iterator());
  }

  int tenants() {
    return tenants.size();
  }

  private TenantState tenant(int key) {
    return tenants.computeIfAbsent(key, _ -> new TenantState(key, chassis));
  }

  private void forgetIfEmpty(TenantState state) {
    if (state.isEmpty()) {
      tenants.remove(state.key());
    }
  }
}
