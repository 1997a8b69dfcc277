package dev.tern.chassis.drive;

import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleEdit;
import java.util.List;

/**
 * A switch's whole table at one group.
 *
 * @param edits those that, merged, fill an empty table
 */
record FullTable(List<RuleEdit> edits, long group, long digest, int rules) {
  static FullTable of(DesiredTable table, long head) {
    List<RuleEdit> edits = table.fill();
    int rules = 0;
    for (RuleEdit edit : edits) {
      rules += edit.added().size() - edit.removed().size();
    }
    return new FullTable(edits, Math.min(head, table.frontier()), table.digest(), rules);
  }
}
