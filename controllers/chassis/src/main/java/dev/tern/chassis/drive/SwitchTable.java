package dev.tern.chassis.drive;

import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.report.Arrival;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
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

  /**
   * A tenant's first coming that the switch may not have confirmed.
   *
   * @param leftBefore the group in which it had last left, or 0
   */
  private record Coming(long group, long leftBefore) {}

  /** In order of their groups. Each tenant is among those that it carries or that have left. */
  private final Int2ObjectLinkedOpenHashMap<Coming> comings = new Int2ObjectLinkedOpenHashMap<>(0);

  /** As the table was before these, its latest updates. */
  SwitchTable(DesiredTable table, List<Update> undone) {
    digest = table.digest();
    frontier = table.frontier();
    rules = table.size();
    tenants = new IntOpenHashSet(table.tenants());
    for (Update update : undone.reversed()) {
      digest -= update.moved();
      rules -= update.growth();
      if (update.span() == Update.Span.JOINS) {
        tenants.remove(update.tenant());
      } else if (update.span() == Update.Span.LEAVES) {
        tenants.add(update.tenant());
      }
    }
  }

  /** Takes an update for a switch that has confirmed the given group. */
  void add(Update update, long confirmed) {
    digest += update.moved();
    rules += update.growth();
    if (update.span() == Update.Span.JOINS) {
      while (!comings.isEmpty() && comings.get(comings.firstIntKey()).group <= confirmed) {
        comings.removeFirst();
      }
      if (tenants.add(update.tenant())) {
        comings.putIfAbsent(update.tenant(), new Coming(update.group(), left.get(update.tenant())));
      }
    } else if (update.span() == Update.Span.LEAVES) {
      tenants.remove(update.tenant());
      left.putAndMoveToLast(update.tenant(), update.group());
      if (left.size() > MOST_LEFT) {
        comings.remove(left.firstIntKey());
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

  /** Those that came after the confirmed group, but for any that a table of this group had. */
  List<Arrival> arrivals(long confirmed, long group) {
    var all = new ArrayList<Arrival>();
    comings.forEach(
        (tenant, coming) -> {
          if (coming.group > confirmed && coming.leftBefore <= group) {
            all.add(new Arrival(tenant, coming.group));
          }
        });
    return all;
  }
}
