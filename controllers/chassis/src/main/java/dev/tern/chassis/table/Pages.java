package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.PortDirectory;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A large tenant's span-wide rules, by their page in the {@link PortDirectory}. A change outdates
 * only the pages that it touches, so the others stay listed, encoded and indexed however busy the
 * tenant is.
 */
final class Pages {
  /** A tenant with fewer span-wide rules has no pages, and leaves a switch rule by rule. */
  static final int LEAST_RULES = 2048;

  private static final class Page {
    final Long2ObjectMap<UniversalRule> byId = new Long2ObjectOpenHashMap<>(4);
    @Nullable RuleEdit adding;

    RuleEdit adding(boolean ofEntries) {
      if (adding == null) {
        adding = new RuleEdit(List.of(), new ArrayList<>(byId.values()), ofEntries);
      }
      return adding;
    }
  }

  private final Page[] entries = new Page[PortDirectory.PAGES];
  private final Page others = new Page();

  Pages() {
    Arrays.setAll(entries, _ -> new Page());
  }

  void add(long id, UniversalRule rule) {
    changing(rule).put(id, rule);
  }

  void remove(long id, UniversalRule rule) {
    changing(rule).remove(id);
  }

  private Long2ObjectMap<UniversalRule> changing(UniversalRule universal) {
    EncodedRule rule = Objects.requireNonNull(universal.on(ChassisRecord.WHOLE_SPAN));
    Page page =
        PortDirectory.owner(rule) == PortDirectory.NOBODY
            ? others
            : entries[PortDirectory.page(rule)];
    page.adding = null;
    return page.byId;
  }

  /** The edit that adds the rules that are no entries. */
  RuleEdit others() {
    return others.adding(false);
  }

  /** For each page with entries, the edit that adds them. */
  List<RuleEdit> entries() {
    var edits = new ArrayList<RuleEdit>(entries.length);
    for (Page page : entries) {
      if (!page.byId.isEmpty()) {
        edits.add(page.adding(true));
      }
    }
    return edits;
  }
}
