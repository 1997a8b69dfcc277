package dev.tern.logical;

import dev.tern.node.Shard;
import dev.tern.stream.GroupOutput;
import dev.tern.universal.ChassisRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One group's records for each chassis shard. A record that goes to several is encoded once. */
final class ShardedOutput implements GroupOutput {
  private static final int ARRAY_OVERHEAD_BYTES = 24;
  private static final int REFERENCE_BYTES = 8;
  private static final int LIST_BYTES = 96;

  private final List<List<byte[]>> byShard;
  private long bytes;
  private int records;

  ShardedOutput(int shards) {
    byShard = new ArrayList<>(Collections.nCopies(shards, List.of()));
    bytes = LIST_BYTES + (long) REFERENCE_BYTES * shards;
  }

  /** The memory that a record takes. */
  static int size(byte[] record) {
    return ARRAY_OVERHEAD_BYTES + record.length;
  }

  /** Adds a record for the shard of one switch, or one for the whole span to these shards. */
  void route(int switchKey, int[] spanShards, byte[] record) {
    if (switchKey == ChassisRecord.WHOLE_SPAN) {
      toShards(spanShards, record);
    } else {
      toSwitch(switchKey, record);
    }
  }

  /** Adds a record for the shard of one switch. */
  void toSwitch(int switchKey, byte[] record) {
    bytes += size(record);
    append(Shard.of(switchKey, byShard.size()), record);
  }

  void toShards(int[] shards, byte[] record) {
    bytes += size(record);
    for (int shard : shards) {
      append(shard, record);
    }
  }

  void addAll(ShardedOutput other) {
    for (int shard = 0; shard < byShard.size(); shard++) {
      if (!other.byShard.get(shard).isEmpty()) {
        listOf(shard).addAll(other.byShard.get(shard));
      }
    }
    bytes += other.bytes;
    records += other.records;
  }

  private void append(int shard, byte[] record) {
    listOf(shard).add(record);
    bytes += REFERENCE_BYTES;
    records++;
  }

  private List<byte[]> listOf(int shard) {
    if (byShard.get(shard).isEmpty()) {
      byShard.set(shard, new ArrayList<>());
      bytes += LIST_BYTES;
    }
    return byShard.get(shard);
  }

  /** The number of records, over all shards. */
  int records() {
    return records;
  }

  @Override
  public List<byte[]> recordsFor(Shard destination) {
    return byShard.get(destination.index());
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
