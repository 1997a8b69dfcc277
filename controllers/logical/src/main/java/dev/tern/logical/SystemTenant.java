package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import dev.tern.node.Endpoint;
import dev.tern.pipeline.Pipeline;
import dev.tern.universal.ChassisRecord;
import java.util.Iterator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The switches, which are passed on to their chassis nodes, and the base rules. Those never change,
 * so they travel only in snapshots, with which every chassis node begins.
 */
final class SystemTenant {
  private final SortedMap<Integer, byte[]> switches = new TreeMap<>();

  /** Stores a record about a switch, and returns what its chassis nodes are to be told. */
  byte[] store(ConfigRecord record) {
    if (record instanceof ConfigRecord.Put(Resource resource)) {
      byte[] put = describe((Switch) resource).encode();
      switches.put(record.key(), put);
      return put;
    }
    switches.remove(record.key());
    return new ChassisRecord.SwitchDrop(record.key()).encode();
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

  Iterator<byte[]> snapshot(IntPredicate held) {
    return Stream.concat(
            Pipeline.BASE.stream().map(rule -> new ChassisRecord.RuleAdd(rule).encode()),
            switches.entrySet().stream()
                .filter(entry -> held.test(entry.getKey()))
                .map(entry -> entry.getValue()))
        .toList()
        .iterator();
  }
}
