package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import dev.tern.node.Endpoint;
import dev.tern.pipeline.BaseRules;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.TestRules;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The switches, which are passed on to their chassis nodes, and the base rules. Those never change,
 * so they travel only in snapshots, with which every chassis node begins.
 */
final class SystemTenant {
  private final SortedMap<Integer, Switch> switches = new TreeMap<>();

  /** Stores a record about a switch, and returns what its chassis nodes are to be told. */
  byte[] store(ConfigRecord record) {
    if (record instanceof ConfigRecord.Put(Resource resource)) {
      switches.put(record.key(), (Switch) resource);
      return describe((Switch) resource).encode();
    }
    switches.remove(record.key());
    return new ChassisRecord.SwitchDrop(record.key()).encode();
  }

  @Nullable Switch get(int key) {
    return switches.get(key);
  }

  private static ChassisRecord describe(Switch saved) {
    return new ChassisRecord.SwitchPut(
        saved.key(),
        saved.name(),
        endpoint(saved.address()),
        saved.datapathId(),
        saved.createdGroup(),
        saved.adoptFrom(),
        saved.deleted());
  }

  private static Endpoint endpoint(SwitchAddress address) {
    return new Endpoint(address.host(), address.port(), address.tls());
  }

  /**
   * What writes its records as they are now. Any thread may run that.
   *
   * @param earlier see {@link UndoLog#undo}
   */
  Consumer<RoutedRecords> snapshot(IntPredicate held, Long2ObjectMap<@Nullable Resource> earlier) {
    List<Switch> now = List.copyOf(switches.values());
    return out -> {
      BaseRules.ALL.forEach(out::add);
      TestRules.CHOSEN.rules().forEach(rule -> out.add(new ChassisRecord.RuleAdd(rule)));
      UndoLog.undo(now.stream(), earlier)
          .filter(saved -> held.test(saved.key()))
          .sorted(Comparator.comparingInt(Resource::key))
          .forEach(saved -> out.add(describe((Switch) saved)));
    };
  }
}
