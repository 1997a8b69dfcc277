package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import dev.tern.universal.UniversalRule.Located;
import java.util.ArrayList;
import java.util.List;

/** An edit that only adds or only removes, translated once for all of its switches. */
final class Translation {
  private final List<UniversalRule> rules;
  private final int[] homes;
  final RuleSheet sheet;

  Translation(RuleEdit edit) {
    boolean adds = edit.removed().isEmpty();
    rules = adds ? edit.added() : edit.removed();
    homes = new int[rules.size()];
    for (int i = 0; i < homes.length; i++) {
      homes[i] = rules.get(i) instanceof Located at ? at.homeSwitch() : ChassisRecord.WHOLE_SPAN;
    }
    var elsewhere = new ArrayList<EncodedRule>(homes.length);
    Deltas.translate(rules, ChassisRecord.WHOLE_SPAN, elsewhere);
    sheet = new RuleSheet(adds, elsewhere, edit.page);
  }

  /** Adds the switch's excerpt and the rules that are at home there, or returns false. */
  boolean addTo(SheetExcerpts shared, List<EncodedRule> own, int switchKey) {
    var excerpt = new SheetExcerpt(sheet);
    if (!shared.add(excerpt)) {
      return false;
    }
    for (int i = 0; i < homes.length; i++) {
      if (homes[i] == switchKey && rules.get(i) instanceof Located located) {
        excerpt.leaveOut(i);
        own.add(located.atHome());
      }
    }
    return true;
  }
}
