package dev.tern.chassis.drive;

import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/** What a driver needs of one switch's {@link DesiredTable}, kept in step by the updates. */
final class SwitchTable {
  private static final int MOST_LEFT = 64;

  long digest;
  long frontier;

  /** About how many rules it has. */
  int rules;

  final IntSet tenants;

  /** The last tenants to have left it, with the group in which each did. */
  private final Int2LongLinkedOpenHashMap left = new Int2LongLinkedOpenHashMap(0);

  SwitchTable(DesiredTable table) {
    digest = table.digest();
    frontier = table.frontier();
    rules = table.size();
    tenants = new IntOpenHashSet(table.tenants());
  }

  void add(Update update) {
    digest += update.moved();
    rules += update.growth();
    if (update.span() == Update.Span.JOINS) {
      tenants.add(update.tenant());
    } else if (update.span() == Update.Span.LEAVES) {
      tenants.remove(update.tenant());
      left.putAndMoveToLast(update.tenant(), update.group());
      if (left.size() > MOST_LEFT) {
        left.removeFirstLong();
      }
    }
  }

  /** Those that it carries, and those that a table of this earlier group is known to have had. */
  List<Integer> tenantsSince(long group) {
    IntSet all = new IntOpenHashSet(tenants);
    left.forEach(
        (tenant, at) -> {
          if (at > group) {
            all.add((int) tenant);
          }
        });
    return List.copyOf(all);
  }
}
