package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The flow-mods that take one switch from one table to another. No key is in both lists. */
public record Delta(List<EncodedRule> deletes, List<EncodedRule> adds) {
  /**
   * Translates edits for one switch and merges them. Their order does not matter, so tenants may
   * trade a key (a reused port number) within a group.
   */
  public static Delta of(List<Edit> edits, int switchKey) {
    var removed = new ArrayList<EncodedRule>();
    var added = new ArrayList<EncodedRule>();
    List<Edit> large = null;
    for (Edit edit : edits) {
      if (Merge.suits(edit) && goBothWays(edits)) {
        large = large == null ? new ArrayList<>() : large;
        large.add(edit);
      } else {
        translate(edit.removed(), switchKey, removed);
        translate(edit.added(), switchKey, added);
      }
    }
    return large == null
        ? between(removed, added)
        : Merge.of(large).with(removed, added, switchKey);
  }

  private static boolean goBothWays(List<Edit> edits) {
    return edits.stream().anyMatch(edit -> !edit.removed().isEmpty())
        && edits.stream().anyMatch(edit -> !edit.added().isEmpty());
  }

  private static void translate(List<UniversalRule> rules, int switchKey, List<EncodedRule> into) {
    for (int i = 0; i < rules.size(); i++) {
      into.add(Objects.requireNonNull(rules.get(i).on(switchKey)));
    }
  }

  /** Cancels what stands on both sides, and leaves out the deletion of a key that is replaced. */
  public static Delta between(List<EncodedRule> before, List<EncodedRule> after) {
    if (before.isEmpty() || after.isEmpty()) {
      return new Delta(before, after);
    }
    var surplus = new Object2IntOpenHashMap<EncodedRule>(before.size());
    before.forEach(rule -> surplus.addTo(rule, 1));
    var adds = new ArrayList<EncodedRule>();
    var replaced = new ObjectOpenHashSet<EncodedRule.Key>();
    for (EncodedRule rule : after) {
      if (surplus.addTo(rule, -1) <= 0) {
        adds.add(rule);
        replaced.add(rule.key());
      }
    }
    var deletes = new ArrayList<EncodedRule>();
    if (before.size() > after.size() - adds.size()) {
      for (EncodedRule rule : before) {
        if (surplus.addTo(rule, -1) > 0 && !replaced.contains(rule.key())) {
          deletes.add(rule);
        }
      }
    }
    return new Delta(deletes, adds);
  }

  /** The counts and one of the rules, for a log. The delta must not be empty. */
  public String summary() {
    return "%d deleted and %d written, such as %s"
        .formatted(deletes.size(), adds.size(), (deletes.isEmpty() ? adds : deletes).getFirst());
  }

  public int size() {
    return deletes.size() + adds.size();
  }
}
