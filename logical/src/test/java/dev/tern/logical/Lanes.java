package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.node.Shard;
import dev.tern.stream.GroupOutput;
import java.util.ArrayList;
import java.util.List;

/** One group's output in both lanes, with its held parts built. */
record Lanes(GroupOutput prompt, GroupOutput bulk) {
  static Lanes of(IncrementalCompiler compiler, List<ConfigRecord> records, int shards) {
    IncrementalCompiler.Compiled compiled = compiler.apply(records);
    HeldParts held = compiled.held();
    return new Lanes(compiled.prompt(), held == null ? new ShardedOutput(shards) : held.build());
  }

  List<byte[]> both(Shard destination) {
    var all = new ArrayList<>(prompt.recordsFor(destination));
    all.addAll(bulk.recordsFor(destination));
    return all;
  }
}
