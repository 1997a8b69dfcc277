package dev.tern.check;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Cuts the replayed groups into {@link TenantRun}s and has them compiled in the background. */
final class Expectations {
  /** A tenant with more resources than this is too large to compile whole after each group. */
  private static final int LARGE = 6000;

  private final Function<String, @Nullable Expecting> auditsByName;
  private final Map<Integer, Expecting> auditsByKey = new ConcurrentHashMap<>();
  private final Set<String> registered = new HashSet<>();
  private final Map<Integer, Long2ObjectMap<Resource>> tenants = new HashMap<>();
  private final Map<Integer, TenantRun> openRuns = new HashMap<>();
  private final List<ForkJoinTask<?>> compiling = new ArrayList<>();

  /** Whether groups are only remembered, and not compiled. It may be set only for the first. */
  boolean skipping;

  Expectations(Function<String, @Nullable Expecting> auditsByName) {
    this.auditsByName = auditsByName;
  }

  /** The name of every switch that the groups so far have registered. */
  Set<String> registered() {
    return registered;
  }

  /** Takes one tenant's records of one group. Groups must come in order. */
  void add(int tenant, Effect effect, List<ConfigRecord> records) {
    for (ConfigRecord record : records) {
      if (record instanceof ConfigRecord.Put(Switch put)) {
        registered.add(put.name());
        auditsByKey.computeIfAbsent(put.key(), _ -> auditsByName.apply(put.name()));
      }
    }
    Long2ObjectMap<Resource> resources =
        tenants.computeIfAbsent(tenant, _ -> new Long2ObjectOpenHashMap<>());
    TenantRun run =
        skipping
            ? null
            : openRuns.computeIfAbsent(
                tenant,
                _ -> new TenantRun(tenant, resources, auditsByKey, resources.size() > LARGE));
    TenantRun.apply(records, resources);
    if (resources.isEmpty()) {
      tenants.remove(tenant);
    }
    if (run != null && (run.add(effect, records) || run.large != (resources.size() > LARGE))) {
      openRuns.remove(tenant);
      compiling.add(ForkJoinPool.commonPool().submit(run));
    }
  }

  /** Returns once every switch has been told what to expect of the groups so far. */
  void complete() {
    openRuns.values().forEach(run -> compiling.add(ForkJoinPool.commonPool().submit(run)));
    openRuns.clear();
    compiling.forEach(ForkJoinTask::join);
    compiling.clear();
  }
}
