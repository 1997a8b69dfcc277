package dev.tern.node.map;

/** How far groups get through a node, by its own word. Its ordinal goes over links. */
public enum WorkState {
  /** It has no shard, is loading, or is of a release that does not say. */
  UNKNOWN,
  /** It gets no groups from the layer above. */
  STARVED,
  /** It gets groups, and reaches nothing of the layer below. */
  BLOCKED,
  /** It gets groups, and has no switch that is known to live. */
  FED,
  /** It gets groups, and reaches some of the layer below. */
  DELIVERING;

  /** Whether a node in this state shows that the other's trouble is its own, not the layer's. */
  boolean outdoes(WorkState other) {
    return switch (other) {
      case STARVED -> this != UNKNOWN && this != STARVED;
      case BLOCKED -> this == DELIVERING;
      case UNKNOWN, FED, DELIVERING -> false;
    };
  }
}
