package dev.tern.chassis.table;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What of one tenant is particular to one switch. It exists while the switch is in the span, or is
 * the home of a located rule.
 */
final class TenantOnSwitch {
  final RuleSet local = new RuleSet();
  final List<GroupRules> groups = new ArrayList<>(0);

  /** Of the local rules, and those of the groups. */
  long localDigest;

  /** By how much the located rules that are at home here move the shared digest. */
  long homeDigest;

  /** The sum of those two, at the last flush. */
  long flushedDigest;

  /** The uses of features by the local rules, now and at the last flush. */
  long uses;

  long flushedUses;

  @Nullable DesiredTable table;
  boolean joining;
  boolean changed;
  private @Nullable List<RuleEdit> groupEdits;

  /** A group's rules come, go or change here. */
  void edit(RuleEdit edit, long moved) {
    if (groupEdits == null) {
      groupEdits = new ArrayList<>(4);
    }
    groupEdits.add(edit);
    localDigest += moved;
  }

  /** All that has changed here since the last call, given the span's own edit. */
  List<RuleEdit> takeEdits(RuleEdit shared) {
    changed = false;
    List<RuleEdit> edits = groupEdits;
    groupEdits = null;
    if (edits == null) {
      return List.of(shared, local.takeEdit());
    }
    edits.addAll(0, List.of(shared, local.takeEdit()));
    return edits;
  }

  /** The sets that make up the tenant's rules here. */
  List<RuleSet> sets(RuleSet shared) {
    var sets = new ArrayList<RuleSet>(2 + groups.size());
    sets.add(shared);
    sets.add(local);
    groups.forEach(group -> sets.add(group.rules));
    return sets;
  }
}
