package dev.tern.node;

import java.util.List;
import java.util.stream.IntStream;

/** Layers of controllers, for tests. */
public final class Layers {
  private Layers() {}

  /** A chassis layer of so many nodes on one host. */
  public static Placement chassis(int nodes) {
    return Placement.chassis(
        IntStream.range(0, nodes).mapToObj(node -> new Member("n" + node, "host", 1)).toList());
  }

  /** A node for each letter, in the zone of that letter, on a host that is named after the node. */
  public static List<Member> inZones(String role, String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(
            node -> new Member(role + "-" + node, role + "-" + node, 1000, "" + zones.charAt(node)))
        .toList();
  }

  /** A cluster file whose layers are each {@link #inZones}. */
  public static ClusterFile file(String inputs, String logical, String chassis) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        "",
        null,
        true,
        inZones("input", inputs),
        inZones("logical", logical),
        inZones("chassis", chassis),
        Tuning.DEFAULTS);
  }
}
