package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.PortDirectory;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Translates edits for one switch, and merges them into its {@link Delta}. */
public final class Deltas {
  private Deltas() {}

  /** Of a switch's next updates, in their order. */
  public static Delta ofUpdates(List<Update> updates, int switchKey) {
    var edits = new ArrayList<RuleEdit>(2 * updates.size());
    for (int i = 0; i < updates.size(); i++) {
      if (updates.get(i).maskable() > 0) {
        return masking(updates, switchKey).encoded();
      }
      edits.addAll(updates.get(i).edits());
    }
    return of(edits, switchKey).encoded();
  }

  /**
   * A large tenant whose last update leaves the switch has no entry there afterwards. So masks
   * stand for all that the updates do to its entries. No other tenant's rule has its cookie.
   */
  private static Delta masking(List<Update> updates, int switchKey) {
    Int2IntMap leaving = new Int2IntLinkedOpenHashMap();
    updates.forEach(update -> leaving.put(update.tenant(), update.maskable()));
    leaving.values().removeIf(rules -> rules == 0);
    Predicate<EncodedRule> spared = rule -> PortDirectory.owner(rule) == PortDirectory.NOBODY;
    var edits = new ArrayList<RuleEdit>();
    for (Update update : updates) {
      boolean leaves = leaving.containsKey(update.tenant());
      update.edits().forEach(edit -> edits.add(leaves ? edit.only(spared, switchKey) : edit));
    }
    return of(edits, switchKey).masking(leaving);
  }

  /**
   * Of edits in any order, so tenants may trade a key (a reused port number) within a group. It
   * uses no mask.
   */
  public static Delta of(List<RuleEdit> edits, int switchKey) {
    var removed = new ArrayList<EncodedRule>();
    var added = new ArrayList<EncodedRule>();
    List<RuleEdit> large = null;
    for (RuleEdit edit : edits) {
      if (edit.large()) {
        large = large == null ? new ArrayList<>() : large;
        large.add(edit);
      } else {
        translate(edit.removed(), switchKey, removed);
        translate(edit.added(), switchKey, added);
      }
    }
    if (large == null) {
      return between(removed, added);
    }
    boolean adds = large.stream().anyMatch(edit -> !edit.added().isEmpty());
    boolean removes = large.stream().anyMatch(edit -> !edit.removed().isEmpty());
    return adds && removes && large.stream().noneMatch(edit -> edit.page)
        ? Merge.of(large).with(removed, added, switchKey)
        : sharing(large, adds, removed, added, switchKey);
  }

  /** Shares those large edits that only add, or else only remove. None of them cancels another. */
  private static Delta sharing(
      List<RuleEdit> large,
      boolean adds,
      List<EncodedRule> removed,
      List<EncodedRule> added,
      int switchKey) {
    var shared = new SheetExcerpts();
    for (RuleEdit edit : large) {
      Translation once = edit.removed().isEmpty() == adds ? edit.translation() : null;
      if (once == null || !once.addTo(shared, adds ? added : removed, switchKey)) {
        translate(edit.removed(), switchKey, removed);
        translate(edit.added(), switchKey, added);
      }
    }
    (adds ? removed : added).removeIf(shared::take);
    Delta own = between(removed, added);
    return new Delta(own.ownDeletes, shared.all, own.ownAdds);
  }

  static void translate(List<UniversalRule> rules, int switchKey, List<EncodedRule> into) {
    for (int i = 0; i < rules.size(); i++) {
      into.add(Objects.requireNonNull(rules.get(i).on(switchKey)));
    }
  }

  /** Cancels what stands on both sides, and leaves out the deletion of a key that is replaced. */
  static Delta between(List<EncodedRule> before, List<EncodedRule> after) {
    if (before.isEmpty() || after.isEmpty()) {
      return new Delta(before, after);
    }
    var removals = new Removals(before);
    var adds = new ArrayList<EncodedRule>(after.size());
    for (EncodedRule rule : after) {
      if (!removals.cancel(rule)) {
        adds.add(rule);
      }
    }
    return new Delta(removals.unreplacedBy(adds), adds);
  }
}
