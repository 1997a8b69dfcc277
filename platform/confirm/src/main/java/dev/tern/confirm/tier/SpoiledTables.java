package dev.tern.confirm.tier;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.LostRules;
import dev.tern.confirm.log.Stay;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.UnconfirmedRange;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The switches whose table is known to be wrong. One stays so until a replica has found it right,
 * even if the switch falls silent, or the replica that knew is gone.
 */
final class SpoiledTables {
  private static final int MOST_LOGGED_AT_ONCE = 256;

  private final IntFunction<List<ReplicaView>> witnesses;
  private final IntConsumer changed;
  private final Supplier<LostRules> logged;
  private final Int2ObjectMap<LaggingSwitch> known = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<IntSet> byTenant = new Int2ObjectOpenHashMap<>();

  /** For each of them, the tenants that it may have carried when it was found wrong. */
  private final Int2ObjectMap<IntSet> losers = new Int2ObjectOpenHashMap<>();

  /** Of those, the ones of which only the log has told. */
  private final Int2ObjectMap<IntSet> toldByLog = new Int2ObjectOpenHashMap<>();

  /** For each of them, how far its accuser had come. */
  private final Int2LongMap accusedAt = new Int2LongOpenHashMap();

  /**
   * If that is gone, the last group that the switch may have confirmed. Whether a later change
   * waits for it is left to the lacks, which follow the tenants as they come and go.
   */
  private final Int2LongMap frozenAt = new Int2LongOpenHashMap();

  /** Those, and the switches that a replica calls wrong in vain, as long as another has the say. */
  private final IntSet suspects = new IntOpenHashSet();

  /** Those of which the log may say something else. */
  private final IntSet unlogged = new IntLinkedOpenHashSet();

  /**
   * @param witnesses gives the replicas that have a say on a switch
   * @param changed told of each switch that is no longer known to be wrong
   */
  SpoiledTables(
      IntFunction<List<ReplicaView>> witnesses, IntConsumer changed, Supplier<LostRules> logged) {
    this.logged = logged;
    this.witnesses = witnesses;
    this.changed = changed;
  }

  boolean isEmpty() {
    return known.isEmpty();
  }

  IntSet keys() {
    return known.keySet();
  }

  IntSet suspects() {
    return suspects;
  }

  /**
   * Weighs what is said of a switch. A replica that does not drive it may have missed the repair,
   * so its word yields to one that vouches for the table.
   *
   * @param accused whether any replica calls it wrong, with a say or without
   */
  void review(int switchKey, boolean accused) {
    if (!accused && !suspects.contains(switchKey)) {
      return;
    }
    LaggingSwitch wrong = known.get(switchKey);
    LaggingSwitch named = null;
    boolean cleared = false;
    boolean driverAccuses = false;
    List<ReplicaView> views = witnesses.apply(switchKey);
    for (ReplicaView view : views) {
      LaggingSwitch entry = view.lagging(switchKey);
      if (entry == null || entry.clearsTable()) {
        cleared = true;
      } else if (!entry.spoiled().isEmpty() && !driverAccuses) {
        wrong = entry.recalling(recalledStays(switchKey));
        named = entry;
        accusedAt.put(switchKey, view.head());
        driverAccuses = entry.driven();
      }
    }
    set(switchKey, cleared && !driverAccuses ? null : wrong);
    IntSet told = toldByLog.get(switchKey);
    if (told != null && named != null) {
      told.removeAll(named.spoiled());
      named.lacks().forEach(lack -> told.remove(lack.tenant()));
    }
    noteFreeze(switchKey, views);
    if (accused || known.containsKey(switchKey)) {
      suspects.add(switchKey);
    } else {
      suspects.remove(switchKey);
    }
  }

  private void noteFreeze(int switchKey, List<ReplicaView> views) {
    long before = frozenAt.getOrDefault(switchKey, UnconfirmedRange.OPEN);
    if (!known.containsKey(switchKey)) {
      accusedAt.remove(switchKey);
      frozenAt.remove(switchKey);
    } else if (views.stream().anyMatch(view -> view.accuses(switchKey))) {
      frozenAt.remove(switchKey);
    } else {
      long accused = accusedAt.get(switchKey);
      views.stream()
          .filter(view -> view.head() >= accused)
          .max(Comparator.comparingLong(ReplicaView::head))
          .map(view -> view.lagging(switchKey))
          .map(entry -> Math.max(accused, entry.confirmedNothingAfter()))
          .ifPresent(
              at ->
                  frozenAt.put(switchKey, at == UnconfirmedRange.OPEN ? at : Math.min(at, before)));
    }
    if (frozenAt.getOrDefault(switchKey, UnconfirmedRange.OPEN) != before) {
      changed.accept(switchKey);
    }
  }

  private void set(int switchKey, @Nullable LaggingSwitch entry) {
    LaggingSwitch old = entry == null ? known.remove(switchKey) : known.put(switchKey, entry);
    IntSet before = tenantsOf(old);
    if (entry == null) {
      losers.remove(switchKey);
      toldByLog.remove(switchKey);
    } else {
      IntSet tenants = losers.computeIfAbsent(switchKey, _ -> new IntOpenHashSet());
      int count = tenants.size();
      if (old == null) {
        tenants.addAll(entry.spoiled());
        entry.lacks().forEach(lack -> tenants.add(lack.tenant()));
      }
      for (Stay stay : logged.get().on(switchKey)) {
        if (tenants.add(stay.tenant()) || old == null) {
          toldByLog.computeIfAbsent(switchKey, _ -> new IntOpenHashSet()).add(stay.tenant());
        }
      }
      if (entry.equals(old) && tenants.size() == count) {
        return;
      }
      unlogged.add(switchKey);
    }
    IntSet after = tenantsOf(entry);
    if (!before.equals(after)) {
      for (int tenant : before) {
        IntSet keys = byTenant.get(tenant);
        if (keys.remove(switchKey) && keys.isEmpty()) {
          byTenant.remove(tenant);
        }
      }
      for (int tenant : after) {
        byTenant.computeIfAbsent(tenant, _ -> new IntOpenHashSet(1)).add(switchKey);
      }
      changed.accept(switchKey);
    }
  }

  /** What this member knows of the tenants that lost rules, and what the log says of others. */
  private List<Stay> recalledStays(int switchKey) {
    LaggingSwitch old = known.get(switchKey);
    if (old == null) {
      return logged.get().on(switchKey);
    }
    IntSet told = toldByLog.getOrDefault(switchKey, IntSet.of());
    List<Stay> stays = staysOfLosers(old);
    stays.removeIf(stay -> told.contains(stay.tenant()));
    logged.get().on(switchKey).stream()
        .filter(it -> told.contains(it.tenant()) || !losers.get(switchKey).contains(it.tenant()))
        .forEach(stays::add);
    return stays;
  }

  /** Without the tenants that came when the table was wrong already. */
  private List<Stay> staysOfLosers(LaggingSwitch entry) {
    IntSet tenants = losers.get(entry.key());
    var withoutStay = new IntRBTreeSet(entry.spoiled());
    List<Stay> stays = new ArrayList<>();
    for (UnconfirmedRange lack : entry.lacks()) {
      if (lack.tenant() != UnconfirmedRange.ANY_TENANT && tenants.contains(lack.tenant())) {
        stays.add(new Stay(lack.tenant(), lack.from(), lack.through()));
        withoutStay.remove(lack.tenant());
      }
    }
    withoutStay
        .intStream()
        .filter(tenants::contains)
        .forEach(
            tenant -> stays.add(new Stay(tenant, UnconfirmedRange.OPEN, UnconfirmedRange.OPEN)));
    return stays;
  }

  /** What the log's {@link LostRules} should say of some switches, where they say otherwise. */
  Map<Integer, List<Stay>> toLog() {
    Map<Integer, List<Stay>> news = new TreeMap<>();
    for (int key : logged.get().switches()) {
      if (!known.containsKey(key)
          && witnesses.apply(key).stream().anyMatch(view -> clears(view.lagging(key)))) {
        news.put(key, List.of());
      }
    }
    for (int key : unlogged.intStream().limit(MOST_LOGGED_AT_ONCE).toArray()) {
      review(key, false); // Or it might lack what the log has said since the last.
      List<Stay> stays = known.containsKey(key) ? staysOfLosers(known.get(key)) : null;
      if (stays == null || stays.equals(logged.get().on(key))) {
        unlogged.remove(key);
      } else {
        news.put(key, stays);
      }
    }
    return news;
  }

  private static boolean clears(@Nullable LaggingSwitch entry) {
    return entry == null || entry.clearsTable();
  }

  /** One that has lost rules stays among them until the switch has confirmed its leaving. */
  private IntSet tenantsOf(@Nullable LaggingSwitch entry) {
    var tenants = new IntOpenHashSet();
    if (entry != null) {
      tenants.addAll(entry.spoiled());
      entry.lacks().stream()
          .mapToInt(UnconfirmedRange::tenant)
          .filter(losers.get(entry.key())::contains)
          .forEach(tenants::add);
    }
    return tenants;
  }

  /** Those that should hold a part of the change, some of them twice. */
  List<LaggingSwitch> spoiling(AwaitedChange change) {
    if (known.isEmpty()) {
      return List.of();
    }
    List<LaggingSwitch> found = new ArrayList<>(0);
    for (int tenant : change.tenants()) {
      if (tenant != AwaitedChange.SYSTEM_TENANT) {
        for (int key : byTenant.getOrDefault(tenant, IntSet.of())) {
          if (change.reachesBackTo(frozenAt.getOrDefault(key, UnconfirmedRange.OPEN))
              && known.get(key).spoils(tenant, change)) {
            found.add(known.get(key));
          }
        }
      }
    }
    for (int key : change.switches()) {
      if (known.containsKey(key)) {
        found.add(known.get(key));
      }
    }
    return found;
  }
}
