package dev.tern.config;

import dev.tern.config.command.Budget;
import dev.tern.config.command.FewRules;
import dev.tern.config.command.Footprint;
import dev.tern.config.state.BudgetSpending;
import dev.tern.config.store.Store;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** The state machine's counting of large changes, without any resources. */
public final class BudgetModel {
  /**
   * How a change fared.
   *
   * @param drafted whether it got past the count of resources
   * @param footprint null if it is small
   */
  public record Tried(boolean drafted, boolean deferred, Footprint footprint) {}

  private final BudgetSpending spending = new BudgetSpending();
  private final Store store = new Store();
  private long revision;

  public void follow(Budget budget) {
    spending.follow(budget);
  }

  /** The rules go to each of the switches. */
  public Tried spend(int resources, long rules, int[] switches, boolean hasTicket) {
    BudgetSpending.Tab tab = spending.new Tab(store, List.of(), hasTicket ? 1 : 0);
    var all = new Int2LongOpenHashMap();
    IntStream.of(switches).forEach(key -> all.put(key, rules));
    Int2LongMap bySwitch =
        rules > FewRules.MOST ? all : FewRules.count(revision + 1, rules, tab.watched(), () -> all);
    boolean drafted = false;
    try {
      tab.reach(resources);
      drafted = true;
      tab.write(bySwitch);
      revision++;
      return new Tried(true, false, tab.close());
    } catch (BudgetSpending.Deferral _) {
      return new Tried(drafted, true, tab.close());
    }
  }
}
