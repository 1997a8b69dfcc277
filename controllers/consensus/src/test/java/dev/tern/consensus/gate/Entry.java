package dev.tern.consensus.gate;

import java.util.List;

/**
 * An entry of a model's log.
 *
 * @param value no other entry has it
 * @param voters the members from this entry on
 */
record Entry(long term, long value, Voters voters) {
  static LogEnd end(List<Entry> log) {
    return log.isEmpty() ? LogEnd.EMPTY : new LogEnd(log.getLast().term, log.size());
  }

  /** How many entries at the start are the same. */
  static int shared(List<Entry> one, List<Entry> other) {
    int length = 0;
    while (length < Math.min(one.size(), other.size())
        && one.get(length).value == other.get(length).value) {
      length++;
    }
    return length;
  }
}
