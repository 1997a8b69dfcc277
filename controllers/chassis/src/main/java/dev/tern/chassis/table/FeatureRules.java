package dev.tern.chassis.table;

import static dev.tern.universal.SwitchFeature.SETS;
import static dev.tern.universal.SwitchFeature.includes;

import dev.tern.universal.ChassisRecord.BaseRule;
import dev.tern.universal.SwitchFeature;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The base rules that only switches with some {@link SwitchFeature} hold. A load brings them. */
final class FeatureRules {
  /** By the set of features that their rules need. */
  private final List<RuleSet> sets = Stream.generate(RuleSet::new).limit(SETS).toList();

  /** By the set of features that a switch uses. */
  private final long[] digests = new long[SETS];

  void add(long id, BaseRule base) {
    RuleSet set = sets.get(base.features());
    set.add(id, new UniversalRule.Shared(UniversalRule.SYSTEM_TENANT, base.rule()));
    set.takeEdit();
    for (int used = 0; used < SETS; used++) {
      digests[used] += includes(used, base.features()) ? DesiredTable.digestOf(base.rule()) : 0;
    }
  }

  long digest(int used) {
    return digests[used];
  }

  /** What a switch gains and loses between two sets of features. */
  List<RuleEdit> edits(int before, int after) {
    List<RuleEdit> edits = new ArrayList<>(0);
    for (int needed = 0; needed < SETS; needed++) {
      if (includes(before, needed) != includes(after, needed)) {
        RuleEdit adding = sets.get(needed).adding();
        edits.add(includes(after, needed) ? adding : adding.reversed());
      }
    }
    return edits;
  }
}
