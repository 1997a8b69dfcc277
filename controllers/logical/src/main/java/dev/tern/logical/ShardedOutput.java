package dev.tern.logical;

import dev.tern.node.Placement;
import dev.tern.node.Shard;
import dev.tern.stream.GroupOutput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One group's records for each chassis node. A record that goes to several is encoded once. */
final class ShardedOutput implements GroupOutput {
  private static final int ARRAY_OVERHEAD_BYTES = 24;
  private static final int REFERENCE_BYTES = 8;
  private static final int LIST_BYTES = 96;

  private final Placement chassis;
  private final List<List<byte[]>> byNode;
  private long bytes;
  private int records;

  ShardedOutput(Placement chassis) {
    this.chassis = chassis;
    byNode = new ArrayList<>(Collections.nCopies(chassis.nodes(), List.of()));
    bytes = LIST_BYTES + (long) REFERENCE_BYTES * chassis.nodes();
  }

  /** The memory that a record takes. */
  static int size(byte[] record) {
    return ARRAY_OVERHEAD_BYTES + record.length;
  }

  /** Adds a record for the nodes of one switch. */
  void toSwitch(int switchKey, byte[] record) {
    toNodes(chassis.nodesOf(switchKey), record);
  }

  void toNodes(int[] nodes, byte[] record) {
    bytes += size(record);
    for (int node : nodes) {
      append(node, record);
    }
  }

  void addAll(ShardedOutput other) {
    for (int node = 0; node < byNode.size(); node++) {
      if (!other.byNode.get(node).isEmpty()) {
        listOf(node).addAll(other.byNode.get(node));
      }
    }
    bytes += other.bytes;
    records += other.records;
  }

  private void append(int node, byte[] record) {
    listOf(node).add(record);
    bytes += REFERENCE_BYTES;
    records++;
  }

  private List<byte[]> listOf(int node) {
    if (byNode.get(node).isEmpty()) {
      byNode.set(node, new ArrayList<>());
      bytes += LIST_BYTES;
    }
    return byNode.get(node);
  }

  /** The number of records, over all nodes. */
  int records() {
    return records;
  }

  @Override
  public List<byte[]> recordsFor(Shard destination) {
    return byNode.get(destination.index());
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
