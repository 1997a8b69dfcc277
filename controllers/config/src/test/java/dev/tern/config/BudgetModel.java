package dev.tern.config;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;

/** The state machine's counting of large changes, without any resources. */
public final class BudgetModel {
  /**
   * How a change fared.
   *
   * @param drafted whether it got past the count of resources
   * @param footprint null if it is small
   */
  public record Tried(boolean drafted, boolean deferred, Footprint footprint) {}

  private final Spending spending = new Spending();
  private final Store store = new Store();

  public void follow(Budget budget) {
    spending.follow(budget);
  }

  public Tried spend(int resources, Int2LongMap bySwitch, boolean hasTicket) {
    Spending.Tab tab = spending.new Tab(store, List.of(), hasTicket ? 1 : 0);
    boolean drafted = false;
    try {
      tab.reach(resources);
      drafted = true;
      tab.write(bySwitch);
      return new Tried(true, false, tab.close());
    } catch (Spending.Deferral _) {
      return new Tried(drafted, true, tab.close());
    }
  }
}
