package dev.tern.chassis.drive;

import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** What a driver needs of one switch's {@link DesiredTable}, kept in step by the updates. */
final class SwitchTable {
  long digest;
  long frontier;

  /** About how many rules it has. */
  int rules;

  final IntSet tenants;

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
    }
  }
}
