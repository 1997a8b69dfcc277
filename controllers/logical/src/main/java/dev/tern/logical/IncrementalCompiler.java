package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.stream.GroupOutput;
import dev.tern.stream.Lane;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One logical shard's computation: configuration records in, chassis records out. Its output is a
 * function of the stored resources and the group in hand, so two replicas give the same bytes in
 * the same order whether they replayed the log or loaded a snapshot. It knows how many chassis
 * shards there are, and not who runs them. One thread owns it.
 */
final class IncrementalCompiler {
  /**
   * A group's records for the prompt lane, and the parts that those only announce.
   *
   * @param outdatedBytes by lane, the memory of replaced resources that earlier outputs may keep
   *     alive
   */
  record Compiled(GroupOutput prompt, @Nullable HeldParts held, Map<Lane, Long> outdatedBytes) {}

  /** A tiny part is this fraction of the allowance. Tiny parts may overdraw it as many times. */
  private static final int TINY = 8;

  private static final long REMEMBERED_CATCH_UP_BYTES = 1 << 20;

  private final Shard self;
  private final Shards nowhere;
  private final int promptRules;
  private final CompiledGroups groups = new CompiledGroups();
  private final RecentValues<Long, RoutedRecords> builtCatchUps =
      new RecentValues<>(REMEMBERED_CATCH_UP_BYTES, (_, records) -> records.bytes());
  private final SystemTenant system = new SystemTenant();
  private final Int2ObjectSortedMap<TenantState> tenants = new Int2ObjectAVLTreeMap<>();
  private long promptCatchUps;

  final UndoLog undo;

  /** Makes one that has snapshots only of its present. */
  IncrementalCompiler(Shard self, int chassisShards, int promptRules) {
    this(self, chassisShards, promptRules, new UndoLog(0));
  }

  IncrementalCompiler(Shard self, int chassisShards, int promptRules, UndoLog undo) {
    this.undo = undo;
    this.promptRules = promptRules;
    this.self = self;
    this.nowhere = Shards.where(chassisShards, _ -> false);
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
    var out = new RoutedRecords();
    SortedMap<Integer, List<ConfigRecord>> byTenant = new TreeMap<>();
    for (ConfigRecord record : records) {
      if (record.kind() == Kind.SWITCH) {
        undo.add(system, record);
        out.add(record.key(), system.store(record));
      } else if (record.tenant() != Resource.SYSTEM_TENANT) {
        byTenant.computeIfAbsent(record.tenant(), _ -> new ArrayList<>()).add(record);
      }
    }
    List<TenantDifference> differences = new ArrayList<>(byTenant.size());
    List<WholeTenant> catchUps = new ArrayList<>();
    long promptOutdated = 0;
    var bulkOutdated = new Int2LongOpenHashMap(0);
    for (Map.Entry<Integer, List<ConfigRecord>> own : byTenant.entrySet()) {
      TenantState state = tenant(own.getKey());
      long replaced = state.replacedBytes();
      undo.add(state, own.getValue());
      TenantUpdate.Parts parts = TenantUpdate.apply(state, own.getValue());
      promptOutdated += state.keptAliveBy(Lane.PROMPT, replaced);
      bulkOutdated.put(state.key(), state.keptAliveBy(Lane.BULK, replaced));
      if (parts.difference() != null) {
        differences.add(parts.difference());
      }
      if (parts.catchUp() != null) {
        catchUps.add(parts.catchUp());
      }
      forgetIfEmpty(state);
    }
    var held = new ArrayList<TenantPart>();
    for (TenantDifference part : cheapest(differences, held)) {
      out.add(part.audience(), part.build(groups).packed());
    }
    for (WholeTenant part : cheapest(catchUps, held)) {
      tenant(part.tenant()).lend(Lane.PROMPT);
      long number = promptCatchUps++;
      out.addUnbuilt(part.audience(), () -> recordsOf(part, number), part.bytes());
    }
    for (TenantPart part : held) {
      if (tenants.containsKey(part.tenant())) {
        tenant(part.tenant()).lend(Lane.BULK);
      }
      if (part instanceof TenantDifference) {
        bulkOutdated.remove(part.tenant()); // The part counts them.
      }
    }
    Map<Lane, Long> outdatedBytes =
        Map.of(Lane.PROMPT, promptOutdated, Lane.BULK, bulkOutdated.values().longStream().sum());
    return new Compiled(
        out, held.isEmpty() ? null : new HeldParts(held, groups, out), outdatedBytes);
  }

  /**
   * Returns the cheapest parts, as far as the allowance for their kind goes, and holds the rest.
   */
  private <P extends TenantPart> List<P> cheapest(List<P> parts, List<TenantPart> held) {
    parts.sort(Comparator.comparingLong(TenantPart::cost));
    var prompt = new ArrayList<P>(parts.size());
    long cost = 0;
    for (P part : parts) {
      cost += part.cost();
      boolean tiny = part.cost() <= promptRules / TINY;
      if (cost <= (long) promptRules * (tiny ? TINY : 1)) {
        prompt.add(part);
      } else {
        held.add(part);
      }
    }
    return prompt;
  }

  /** Many are never asked for, since the nodes of the new shard have the tenant through another. */
  private RoutedRecords recordsOf(WholeTenant part, long number) {
    RoutedRecords records = builtCatchUps.get(number);
    if (records == null) {
      records = part.build(groups);
      builtCatchUps.put(number, records);
    }
    return records;
  }

  /** The records that take a chassis node from nothing to the present state. */
  Iterator<byte[]> snapshot(Shards switches) {
    return slices(switches, Long.MAX_VALUE).recordsFor(switches);
  }

  /**
   * The state after a group that the {@link #undo} log reaches. This call only copies references to
   * resources, and later groups do not show.
   */
  SnapshotSlices slices(Shards chosen, long group) {
    var written = undo.writtenAfter(group);
    var slices = new SnapshotSlices(chosen, groups);
    var switches = written.remove(Resource.SYSTEM_TENANT);
    if (self.owns(Resource.SYSTEM_TENANT)) {
      slices.add(
          system.snapshot(chosen::own, switches == null ? Long2ObjectMaps.emptyMap() : switches));
    }
    for (TenantState state : tenants.values()) {
      var earlier = written.remove(state.key());
      if (earlier != null || state.span().shards().meet(chosen)) {
        slices.add(state.image(), earlier);
      }
    }
    written.forEach((gone, earlier) -> slices.add(new TenantImage(gone, new Resource[0]), earlier));
    return slices;
  }

  int tenants() {
    return tenants.size();
  }

  private TenantState tenant(int key) {
    return tenants.computeIfAbsent(key, _ -> new TenantState(key, nowhere));
  }

  private void forgetIfEmpty(TenantState state) {
    if (state.isEmpty()) {
      tenants.remove(state.key());
    }
  }
}
