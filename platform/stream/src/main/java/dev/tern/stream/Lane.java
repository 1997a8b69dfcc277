package dev.tern.stream;

/**
 * One of a stream's two sequences of groups. Each has its own links, history and markers, so that
 * small groups never stand behind a large one.
 */
public enum Lane {
  /** Every group, at once. Snapshots come this way, and cover both lanes. */
  PROMPT,

  /** The parts that prompt groups only announce, when they have been built. */
  BULK
}
