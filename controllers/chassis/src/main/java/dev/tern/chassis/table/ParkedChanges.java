package dev.tern.chassis.table;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes to one switch that must wait, because a part that may write it is not applied yet.
 * They arrive in any order of groups, and leave in order once no such part is at or before them.
 */
final class ParkedChanges {
  /** In order of group. The first is not done. */
  private final ArrayDeque<WaitingPart> holds = new ArrayDeque<>();

  private final TreeMap<Long, List<TableChange>> changes = new TreeMap<>();

  void hold(WaitingPart part) {
    holds.add(part);
  }

  void park(long group, TableChange change) {
    changes.computeIfAbsent(group, _ -> new ArrayList<>(2)).add(change);
  }

  /** The last group of which every change to the switch is known. */
  long frontier() {
    while (!holds.isEmpty() && holds.getFirst().done) {
      holds.removeFirst();
    }
    return holds.isEmpty() ? Long.MAX_VALUE : holds.getFirst().at.group() - 1;
  }

  /** Takes the first group's changes, if they are within the frontier. */
  Map.@Nullable Entry<Long, List<TableChange>> takeWhole() {
    return changes.isEmpty() || changes.firstKey() > frontier() ? null : changes.pollFirstEntry();
  }

  /** Adds the edits that take the newest rules back to those at the frontier. */
  void addUndo(List<RuleEdit> edits) {
    for (List<TableChange> ofGroup : changes.values()) {
      for (TableChange change : ofGroup) {
        if (change instanceof Update update) {
          update.edits().forEach(edit -> edits.add(edit.reversed()));
        }
      }
    }
  }
}
