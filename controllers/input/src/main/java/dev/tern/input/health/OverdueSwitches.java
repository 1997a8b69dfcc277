package dev.tern.input.health;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.ConfigMachine;
import dev.tern.config.state.StaleSwitches;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.report.OverdueWork;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds the switches that may lack a change saved over a second ago, from the {@link OverdueWork}.
 */
public final class OverdueSwitches {
  /** The status must answer while the apply thread is busy. It then rules out fewer switches. */
  private static final long LEAVERS_MILLIS = 200;

  private OverdueSwitches() {}

  /**
   * By key, the first group that each may lack. Call it on a worker.
   *
   * @param behind this node lacks such changes itself, so it cannot tell whom they concern
   */
  public static CompletableFuture<Int2LongMap> find(
      InstallStatus heard, Configuration configuration, boolean behind, Executor worker) {
    if (heard.arrears().isEmpty()) {
      return completedFuture(Int2LongMaps.EMPTY_MAP);
    }
    // In this order, a switch that a tenant leaves meanwhile is in one of the two.
    Catalog catalog = configuration.current();
    if (behind) {
      return completedFuture(find(heard, catalog, Optional.empty()));
    }
    return configuration
        .peek(ConfigMachine::leavers)
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), LEAVERS_MILLIS, MILLISECONDS)
        .thenApplyAsync(leavers -> find(heard, catalog, leavers), worker);
  }

  private static Int2LongMap find(
      InstallStatus heard, Catalog catalog, Optional<StaleSwitches> leavers) {
    IntSet tenants = new IntOpenHashSet();
    long oldest = OverdueWork.NONE;
    for (OverdueWork each : heard.arrears()) {
      tenants.addAll(each.tenants().keySet());
      oldest = each.tenants().values().longStream().reduce(oldest, Math::min);
    }
    var carried = new Int2ObjectOpenHashMap<IntSet>();
    for (int tenant : tenants.toIntArray()) {
      catalog.forEachSwitchOf(
          tenant, key -> carried.computeIfAbsent(key, _ -> new IntOpenHashSet()).add(tenant));
    }
    if (leavers.isPresent()) {
      leavers
          .get()
          .of(catalog, oldest, List.copyOf(tenants), List.of())
          .forEach(node -> carried.put(node.key(), tenants));
    }
    var found = new Int2LongOpenHashMap();
    for (Resource node : catalog.all(Resource.SYSTEM_TENANT, Kind.SWITCH).toList()) {
      int key = node.key();
      long first =
          heard.firstOverdue(
              key, leavers.isPresent() ? carried.getOrDefault(key, IntSet.of()) : tenants);
      if (first != OverdueWork.NONE) {
        found.put(key, first);
      }
    }
    return found;
  }
}
