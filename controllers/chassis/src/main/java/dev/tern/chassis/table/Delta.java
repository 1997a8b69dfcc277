package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The flow-mods that take one switch from one table to another. No key is in both lists. */
public record Delta(List<EncodedRule> deletes, List<EncodedRule> adds) {
  public static final Delta NOTHING = new Delta(List.of(), List.of());

  /**
   * Translates edits for one switch and merges them. Their order does not matter, so tenants may
   * trade a key (a reused port number) within a group.
   */
  public static Delta of(List<RuleEdit> edits, int switchKey) {
    var removed = new ArrayList<EncodedRule>();
    var added = new ArrayList<EncodedRule>();
    List<RuleEdit> large = null;
    for (RuleEdit edit : edits) {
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

  private static boolean goBothWays(List<RuleEdit> edits) {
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
    var unmatched = new Unmatched(before);
    var adds = new ArrayList<EncodedRule>();
    for (EncodedRule rule : after) {
      if (!unmatched.take(rule)) {
        adds.add(rule);
      }
    }
    return replacing(unmatched.rest(), adds);
  }

  /** The same from a dump in a switch's own spelling, which is decoded only where it differs. */
  public static Delta fromDump(List<EncodedRule> asListed, List<EncodedRule> after) {
    var missing = new Unmatched(after);
    var deletes = new ArrayList<EncodedRule>();
    for (EncodedRule listed : asListed) {
      if (!missing.take(listed)) {
        EncodedRule rule = listed.respelled();
        if (!missing.take(rule)) {
          deletes.add(rule);
        }
      }
    }
    return replacing(deletes, missing.rest());
  }

  private static Delta replacing(List<EncodedRule> deletes, List<EncodedRule> adds) {
    if (!deletes.isEmpty() && !adds.isEmpty()) {
      Set<EncodedRule.Key> replaced = HashSet.newHashSet(adds.size());
      adds.forEach(rule -> replaced.add(rule.key()));
      deletes.removeIf(rule -> replaced.contains(rule.key()));
    }
    return new Delta(deletes, adds);
  }

  /**
   * Rules, any of which may stand twice, by their digests. A set of the rules themselves would
   * fetch one from memory at every probe, which is most of the time for a large table.
   */
  private static final class Unmatched {
    private final @Nullable EncodedRule[] rules;
    private final Long2IntOpenHashMap lastWithDigest;
    private final int[] previous;

    Unmatched(List<EncodedRule> all) {
      rules = all.toArray(new EncodedRule[0]);
      previous = new int[rules.length];
      lastWithDigest = new Long2IntOpenHashMap(rules.length);
      lastWithDigest.defaultReturnValue(-1);
      for (int i = 0; i < rules.length; i++) {
        previous[i] = lastWithDigest.put(DesiredTable.digestOf(all.get(i)), i);
      }
    }

    boolean take(EncodedRule rule) {
      for (int i = lastWithDigest.get(DesiredTable.digestOf(rule)); i >= 0; i = previous[i]) {
        if (rule.equals(rules[i])) {
          rules[i] = null;
          return true;
        }
      }
      return false;
    }

    List<EncodedRule> rest() {
      var rest = new ArrayList<EncodedRule>();
      for (EncodedRule rule : rules) {
        if (rule != null) {
          rest.add(rule);
        }
      }
      return rest;
    }
  }

  /** The counts and one of the rules, for a log. */
  public String summary() {
    return size() == 0
        ? "no rule that a dump can show"
        : "%d deleted and %d written, such as %s"
            .formatted(
                deletes.size(), adds.size(), (deletes.isEmpty() ? adds : deletes).getFirst());
  }

  public int size() {
    return deletes.size() + adds.size();
  }
}
