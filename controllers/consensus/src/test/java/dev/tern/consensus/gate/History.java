package dev.tern.consensus.gate;

import dev.tern.consensus.gate.GateWorld.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks each election and commit of a {@link GateWorld} against all earlier ones. */
final class History {
  private final boolean mayLose;
  private final Map<Long, String> leaders = new HashMap<>();
  private final TreeMap<Long, List<Entry>> committedByTerm = new TreeMap<>();

  /** The longest committed log of each history, the newest last. */
  private final List<List<Entry>> branches = new ArrayList<>(List.of(List.of()));

  /** What was committed when a machine first went back. Only this must stay from then on. */
  private List<Entry> witnessed;

  /**
   * Starts with nothing committed.
   *
   * @param mayLose whether entries may be lost, provided that a new history starts
   */
  History(boolean mayLose) {
    this.mayLose = mayLose;
  }

  void rolledBack() {
    witnessed = witnessed == null ? newest() : witnessed;
  }

  boolean wentBack() {
    return witnessed != null;
  }

  /** A member's log is cut back to this length. */
  void replaced(List<Entry> log, int length) {
    if (wentBack()
        && length < witnessed.size()
        && Entry.shared(log, witnessed) == witnessed.size()) {
      throw new Violation("a witnessed entry was overwritten");
    }
  }

  void elected(String leader, long term, List<Entry> log) {
    if (mayLose || wentBack()) {
      return;
    }
    String earlier = leaders.put(term, leader);
    if (earlier != null) {
      throw new Violation(earlier + " and " + leader + " both led term " + term);
    }
    for (List<Entry> saved : committedByTerm.headMap(term).values()) {
      if (Entry.shared(log, saved) < saved.size()) {
        throw new Violation(leader + " was elected without a committed entry");
      }
    }
  }

  void committed(List<Entry> log) {
    long term = log.getLast().term();
    if (wentBack()) {
      if (Entry.shared(log, witnessed) < Math.min(log.size(), witnessed.size())) {
        throw new Violation("a witnessed entry was replaced in term " + term);
      }
      return;
    }
    committedByTerm.put(term, log);
    for (List<Entry> earlier : branches) {
      int shared = Entry.shared(log, earlier);
      if (shared == log.size()) {
        return;
      }
      // A leader of a lost history may still commit on old acknowledgements.
      boolean late = !earlier.isEmpty() && term < earlier.getLast().term();
      if (shared < earlier.size()
          && !(mayLose && (breaks(log, shared) || (late && breaks(earlier, shared))))) {
        throw new Violation("a committed entry was replaced in term " + term);
      }
    }
    branches.removeIf(earlier -> Entry.shared(log, earlier) == earlier.size());
    branches.add(log);
  }

  /** Whether a history starts after these entries. A cluster gets its id from its second. */
  private static boolean breaks(List<Entry> log, int shared) {
    return shared <= 1 || Eras.of(log.getLast().term()) > Eras.of(log.get(shared - 1).term());
  }

  List<Entry> newest() {
    return branches.getLast();
  }

  int losses() {
    return branches.size() - 1;
  }
}
