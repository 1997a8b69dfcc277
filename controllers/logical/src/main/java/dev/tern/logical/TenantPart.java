package dev.tern.logical;

import dev.tern.node.Shards;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What one group does to one tenant in some feeds, before any rule is built. A feed gets at most
 * one part of a tenant and group. A part refers only to things that never change, so any thread can
 * turn it into records, at any time and any number of times.
 */
sealed interface TenantPart permits TenantDifference, WholeTenant {
  int tenant();

  /** Tells by its chassis shards whether a feed gets it. The test does not keep the part alive. */
  Predicate<Shards> audience();

  /** About how many rules must be built. It is the same for all feeds. */
  long cost();

  /**
   * About how much memory it keeps alive, besides what its tenant {@link TenantState#lend lends}
   * it.
   */
  long bytes();

  /** The holds that stand in for its records: one for each switch that it may write. */
  RoutedRecords holds();

  /** Hands out the tasks that build its records. Once all have run, the result joins their work. */
  Supplier<RoutedRecords> divide(CompiledGroups groups, Consumer<Runnable> tasks);

  default RoutedRecords build(CompiledGroups groups) {
    return divide(groups, Runnable::run).get();
  }
}
