package dev.tern.chassis.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.sim.Seeds;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltaTest {
  private static final int KEYS = 400;
  private static final int SWITCHES = 3;

  @Test
  void anyMixOfLargeAndSmallEditsGivesTheNetDifferenceOnEachSwitch() {
    Seeds.play(40, seed -> play(new Random(seed), false));
  }

  @Test
  void soDoEditsThatOnlyAddOrOnlyRemove() {
    Seeds.play(40, seed -> play(new Random(seed), true));
  }

  private static void play(Random random, boolean oneWay) {
    var rules = new HashMap<Integer, UniversalRule>();
    edit(rules, KEYS, random);
    var first = Map.copyOf(rules);
    var edits = new ArrayList<RuleEdit>();
    boolean removes = oneWay && random.nextBoolean();
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      RuleEdit edit = edit(rules, random.nextBoolean() ? KEYS : 20, random);
      if (oneWay) {
        // Only one side is large, and the other comes rule by rule.
        RuleEdit turned = removes ? edit.reversed() : edit;
        var parts = new ArrayList<>(List.of(new RuleEdit(List.of(), turned.added())));
        turned.removed().forEach(rule -> parts.add(new RuleEdit(List.of(rule), List.of())));
        parts.forEach(part -> edits.add(removes ? part.reversed() : part));
      } else {
        edits.add(edit);
      }
    }
    for (int switchKey = 1; switchKey <= SWITCHES; switchKey++) {
      Collections.shuffle(edits, random);
      Delta delta = Deltas.of(edits, switchKey);
      Delta expected = Deltas.between(on(switchKey, first), on(switchKey, rules));
      assertThat(delta.adds()).containsExactlyInAnyOrderElementsOf(expected.adds());
      assertThat(
              oneWay ? new Removals(delta.deletes()).unreplacedBy(delta.adds()) : delta.deletes())
          .containsExactlyInAnyOrderElementsOf(expected.deletes());
    }
  }

  /** Few values for each key, so that edits often undo one another. */
  private static RuleEdit edit(Map<Integer, UniversalRule> rules, int draws, Random random) {
    var edit = new RuleEdit(new ArrayList<>(), new ArrayList<>());
    for (int key : random.ints(draws, 0, KEYS).distinct().toArray()) {
      UniversalRule old = rules.remove(key);
      if (old != null) {
        edit.removed().add(old);
      }
      int value = random.nextInt(3);
      if (value > 0) {
        rules.put(
            key,
            key % 2 == 0
                ? UniversalRule.shared(1, rule(key, value))
                : UniversalRule.located(1, value, rule(key, 0), rule(key, value)));
        edit.added().add(rules.get(key));
      }
    }
    return edit;
  }

  private static Rule rule(int key, int value) {
    return Rule.of(1, 5, Match.ANY.with(MatchField.REG0, key), Action.set(MatchField.REG1, value));
  }

  private static List<EncodedRule> on(int switchKey, Map<Integer, UniversalRule> rules) {
    return rules.values().stream().map(rule -> rule.on(switchKey)).toList();
  }
}
