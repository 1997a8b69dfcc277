package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.PortDirectory;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One switch's excerpts, among which a rule is found with a few probes. */
final class SheetExcerpts {
  /** A rule names its page, but must be sought in each of the others. */
  private static final int MOST_SEARCHED = 16;

  final List<SheetExcerpt> all = new ArrayList<>();
  private final Long2ObjectMap<SheetExcerpt> pages = new Long2ObjectOpenHashMap<>();
  private final List<SheetExcerpt> searched = new ArrayList<>();

  /** Returns false if there is no room for it. */
  boolean add(SheetExcerpt excerpt) {
    RuleSheet sheet = excerpt.sheet;
    boolean added =
        sheet.page
            ? pages.putIfAbsent(pageOf(sheet.rules.getFirst()), excerpt) == null
            : searched.size() < MOST_SEARCHED && searched.add(excerpt);
    return added && all.add(excerpt);
  }

  boolean take(EncodedRule rule) {
    return !all.isEmpty() && take(rule, DesiredTable.digestOf(rule));
  }

  /** Takes the rule out of one that has it. */
  boolean take(EncodedRule rule, long digest) {
    SheetExcerpt page = pages.get(pageOf(rule));
    boolean taken = page != null && page.take(digest);
    for (int i = 0; !taken && i < searched.size(); i++) {
      taken = searched.get(i).take(digest);
    }
    return taken;
  }

  private static long pageOf(EncodedRule rule) {
    return (long) PortDirectory.owner(rule) * PortDirectory.PAGES + PortDirectory.page(rule);
  }
}
