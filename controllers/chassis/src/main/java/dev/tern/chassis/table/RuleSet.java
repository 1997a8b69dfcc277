package dev.tern.chassis.table;

import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rules by id, and how they have changed since that was last taken. */
final class RuleSet {
  private final Long2ObjectMap<UniversalRule> byId = new Long2ObjectOpenHashMap<>(4);
  private RuleEdit edit = RuleEdit.NONE;
  private @Nullable RuleEdit adding;

  /** Null unless these are the span-wide rules of a tenant that is large, or was lately. */
  private @Nullable Pages pages;

  void add(long id, UniversalRule rule) {
    if (byId.put(id, rule) != null) {
      throw new IllegalStateException("a rule was added twice: " + rule);
    }
    editing().added().add(rule);
    if (pages != null) {
      pages.add(id, rule);
    }
  }

  /** Keeps {@link Pages} from now on if there are enough rules, all of which must be span-wide. */
  void pageIfLarge() {
    if (pages == null && size() >= Pages.LEAST_RULES) {
      pages = new Pages();
      byId.forEach(pages::add);
    }
  }

  UniversalRule remove(long id) {
    UniversalRule rule = byId.remove(id);
    if (rule == null) {
      throw new IllegalStateException("there is no rule " + Long.toHexString(id) + " to remove");
    }
    editing().removed().add(rule);
    if (pages != null) {
      pages.remove(id, rule);
      pages = size() < Pages.LEAST_RULES / 2 ? null : pages;
    }
    return rule;
  }

  private RuleEdit editing() {
    adding = null;
    if (!edited()) {
      edit = new RuleEdit(new ArrayList<>(), new ArrayList<>());
    }
    return edit;
  }

  boolean edited() {
    return edit.size() > 0;
  }

  RuleEdit takeEdit() {
    RuleEdit taken = edit;
    edit = RuleEdit.NONE;
    return taken;
  }

  int size() {
    return byId.size();
  }

  /** Adds edits that make the rules as they were when the last edit was taken. */
  void addFill(List<RuleEdit> edits) {
    edits.add(adding());
    edits.addAll(pages());
    if (edited()) {
      edits.add(new RuleEdit(List.copyOf(edit.added()), List.copyOf(edit.removed())));
    }
  }

  /**
   * The edit that adds all rules but those of the {@link #pages}. It is shared until the next
   * change.
   */
  RuleEdit adding() {
    if (pages != null) {
      return pages.others();
    } else if (adding == null) {
      adding = new RuleEdit(List.of(), new ArrayList<>(byId.values()));
    }
    return adding;
  }

  /** The edits that add the rest. */
  List<RuleEdit> pages() {
    return pages == null ? List.of() : pages.entries();
  }
}
