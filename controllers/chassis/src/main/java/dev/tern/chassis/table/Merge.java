package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Large edits that many switches share, merged once for all of them. Each switch then looks only at
 * the keys that are particular to it, and shares the rest as bytes. Any thread may use one.
 */
final class Merge {
  /** An edit's merges. They last until memory is next collected, and are made again if need be. */
  static final class Memo {
    private static final AtomicLong SERIALS = new AtomicLong();

    private final long serial = SERIALS.incrementAndGet();
    private final Map<List<Long>, WeakReference<Merge>> merges = new HashMap<>();

    private synchronized Merge merge(List<RuleEdit> edits) {
      merges.values().removeIf(merge -> merge.refersTo(null));
      List<Long> key = edits.stream().map(edit -> edit.memo().serial).toList();
      WeakReference<Merge> known = merges.get(key);
      Merge merge = known == null ? null : known.get();
      if (merge == null) {
        merge = new Merge(edits);
        merges.put(key, new WeakReference<>(merge));
      }
      return merge;
    }
  }

  /** What the edits do to one key, on a switch that is home to none of their rules. */
  private static final class Slot {
    @Nullable EncodedRule removed;
    @Nullable EncodedRule added;

    /** Its place among the adds if it has a rule to add, and otherwise among the deletes. */
    int place;
  }

  /** Rules that go and come on some switch besides those of the slots. */
  private record Extra(List<EncodedRule> removed, List<EncodedRule> added) {
    Extra() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    List<EncodedRule> side(boolean add) {
      return add ? added : removed;
    }
  }

  private final Map<EncodedRule.Key, Slot> slots;
  private final List<EncodedRule> deletes = new ArrayList<>();
  private final List<EncodedRule> adds = new ArrayList<>();
  private final RuleSheet deleting = new RuleSheet(false, deletes, false);
  private final RuleSheet adding = new RuleSheet(true, adds, false);
  private final Int2ObjectMap<Extra> atHome = new Int2ObjectOpenHashMap<>();

  /** Where a key goes or comes twice, because an edit that is not here lies in between. */
  private final Extra everywhere = new Extra();

  static Merge of(List<RuleEdit> edits) {
    List<RuleEdit> sorted =
        edits.stream().sorted(Comparator.comparingLong(edit -> edit.memo().serial)).toList();
    return sorted.getLast().memo().merge(sorted);
  }

  private Merge(List<RuleEdit> edits) {
    int rules = edits.stream().mapToInt(RuleEdit::size).sum();
    slots = HashMap.newHashMap(rules);
    var inOrder = new ArrayList<Slot>(rules);
    for (RuleEdit edit : edits) {
      edit.removed().forEach(rule -> take(rule, false, inOrder));
      edit.added().forEach(rule -> take(rule, true, inOrder));
    }
    for (Slot slot : inOrder) {
      if (slot.added != null) {
        slot.place = adds.size();
        adds.add(slot.added);
      } else if (slot.removed != null) {
        slot.place = deletes.size();
        deletes.add(slot.removed);
      }
    }
  }

  private void take(UniversalRule universal, boolean add, List<Slot> inOrder) {
    EncodedRule rule = Objects.requireNonNull(universal.on(ChassisRecord.WHOLE_SPAN));
    if (universal instanceof UniversalRule.Located located) {
      Extra home = atHome.computeIfAbsent(located.homeSwitch(), _ -> new Extra());
      home.side(!add).add(rule);
      home.side(add).add(located.atHome());
    }
    Slot slot = slots.computeIfAbsent(rule.key(), _ -> newSlot(inOrder));
    if (add && rule.equals(slot.removed)) {
      slot.removed = null;
    } else if (!add && rule.equals(slot.added)) {
      slot.added = null;
    } else if (add && slot.added == null) {
      slot.added = rule;
    } else if (!add && slot.removed == null) {
      slot.removed = rule;
    } else {
      everywhere.side(add).add(rule);
    }
  }

  private static Slot newSlot(List<Slot> inOrder) {
    inOrder.add(new Slot());
    return inOrder.getLast();
  }

  /** The delta for one switch, given its other rules that go and come. It uses up those lists. */
  Delta with(List<EncodedRule> removed, List<EncodedRule> added, int switchKey) {
    for (Extra extra : List.of(everywhere, atHome.getOrDefault(switchKey, new Extra()))) {
      removed.addAll(extra.removed);
      added.addAll(extra.added);
    }
    var sharedDeletes = new SheetExcerpt(deleting);
    var sharedAdds = new SheetExcerpt(adding);
    var own = new ArrayList<>(removed);
    own.addAll(added);
    for (EncodedRule rule : own) {
      Slot slot = slots.get(rule.key());
      if (slot != null && (slot.added != null || slot.removed != null)) {
        if ((slot.added != null ? sharedAdds : sharedDeletes).leaveOut(slot.place)) {
          addIfAny(slot.removed, removed);
          addIfAny(slot.added, added);
        }
      }
    }
    Delta rest = Deltas.between(removed, added);
    return new Delta(rest.ownDeletes, List.of(sharedDeletes, sharedAdds), rest.ownAdds);
  }

  private static void addIfAny(@Nullable EncodedRule rule, List<EncodedRule> into) {
    if (rule != null) {
      into.add(rule);
    }
  }
}
