package dev.tern.confirm;

import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one chassis replica has reported on one link. Whatever it calls confirmed is a fact that a
 * switch proved, so an old view is late but never wrong, and views can be combined freely. That
 * holds after each frame: a switch stops lagging only in the frame whose progress covers it.
 */
public final class ReplicaView {
  /** One second of an input controller's ticks. A replica reports 20 times as often. */
  static final int SILENT_TICKS = 100;

  private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<IntSet> laggingByTenant = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectMap<LaggingSwitch> spoiled = new Int2ObjectLinkedOpenHashMap<>();

  // How many lagging switches first lack each group.
  private final NavigableMap<Long, Integer> liveLacking = new TreeMap<>();
  private final NavigableMap<Long, Integer> deletedLacking = new TreeMap<>();

  private Progress progress = Progress.COLD;
  private long promptFrontier;
  private int silentTicks;

  /** Takes one of the frames that a {@link ReportWriter} wrote. */
  public void read(int type, ByteBuf body) {
    silentTicks = 0;
    switch (type) {
      case Frames.LAGGING -> put(LaggingSwitch.read(body));
      case Frames.PROGRESS -> {
        List<Integer> recovered = new ArrayList<>();
        progress = Progress.read(body, recovered);
        promptFrontier = progress.frontier();
        recovered.forEach(this::remove);
      }
      default -> throw new ProtocolException("unknown frame type " + type);
    }
  }

  private void put(LaggingSwitch entry) {
    remove(entry.key());
    lagging.put(entry.key(), entry);
    count(entry, 1);
    if (!entry.spoiled().isEmpty()) {
      spoiled.put(entry.key(), entry);
    }
    for (Lack lack : entry.lacks()) {
      laggingByTenant.computeIfAbsent(lack.tenant(), _ -> new IntOpenHashSet()).add(entry.key());
    }
  }

  private void remove(int switchKey) {
    LaggingSwitch old = lagging.remove(switchKey);
    if (old == null) {
      return;
    }
    count(old, -1);
    spoiled.remove(switchKey);
    for (Lack lack : old.lacks()) {
      IntSet keys = laggingByTenant.get(lack.tenant());
      if (keys != null && keys.remove(switchKey) && keys.isEmpty()) {
        laggingByTenant.remove(lack.tenant());
      }
    }
  }

  private void count(LaggingSwitch entry, int change) {
    (entry.deleted() ? deletedLacking : liveLacking)
        .merge(entry.firstLacking(), change, (was, by) -> was + by == 0 ? null : was + by);
  }

  /** The cluster whose groups the replica has loaded, or 0. */
  public long cluster() {
    return progress.cluster();
  }

  /**
   * Whether the replica's word holds for a reader that has come as far as this group. A report is
   * silent about a dropped switch, which a reader from before the drop would take as confirming it.
   */
  public boolean holdsFor(long cluster, long group) {
    return cluster != 0 && cluster == cluster() && progress.forgotAt() <= group;
  }

  void tick() {
    silentTicks = Math.min(silentTicks + 1, SILENT_TICKS);
  }

  /** Whether the view tells how things are now, and not only what was once confirmed. */
  boolean fresh() {
    return silentTicks < SILENT_TICKS;
  }

  public long head() {
    return progress.head();
  }

  long written() {
    return progress.written();
  }

  public @Nullable LaggingSwitch lagging(int switchKey) {
    return lagging.get(switchKey);
  }

  Collection<LaggingSwitch> lagging() {
    return lagging.values();
  }

  /** The group through which one switch has confirmed every update. */
  public long confirmedThrough(int switchKey) {
    LaggingSwitch entry = lagging.get(switchKey);
    // A switch that is listed only for its trouble has any new update counted in flight, as if
    // prompt.
    return entry == null || entry.lacks().isEmpty()
        ? promptFrontier
        : Math.min(head(), entry.firstLacking() - 1);
  }

  long promptFrontier() {
    return promptFrontier;
  }

  /** The group through which every switch has confirmed every update. */
  long frontier() {
    return before(deletedLacking, liveFrontier());
  }

  /** The same, leaving out deleted switches that lag. */
  long liveFrontier() {
    return before(liveLacking, promptFrontier);
  }

  private static long before(NavigableMap<Long, Integer> lacking, long limit) {
    return lacking.isEmpty() ? limit : Math.min(limit, lacking.firstKey() - 1);
  }

  /** The switches whose tables the replica knows to be wrong. */
  Collection<LaggingSwitch> spoiled() {
    return spoiled.values();
  }

  /** Whether every switch has the change, given the lagging ones for which others vouch. */
  boolean installed(AwaitedChange change, IntPredicate vouchedFor) {
    return promptSwitchesHave(change) && !anyHoldingUp(change, vouchedFor.negate());
  }

  /** Whether one switch of the shard has the change. */
  boolean vouchesFor(int switchKey, AwaitedChange change, Departures departures) {
    LaggingSwitch entry = lagging.get(switchKey);
    return promptSwitchesHave(change) && (entry == null || !entry.holdsUp(change, departures));
  }

  boolean promptSwitchesHave(AwaitedChange change) {
    if (change.group() <= promptFrontier) {
      return true;
    }
    if (change.group() > head()) {
      return false;
    }
    for (int tenant : change.tenants()) {
      if (inFlight(tenant, change.group())) {
        return false;
      }
    }
    return change.switches().length == 0 || !inFlight(AwaitedChange.SYSTEM_TENANT, change.group());
  }

  private boolean inFlight(int tenant, long group) {
    return progress.inFlight().getOrDefault(tenant, Long.MAX_VALUE) <= group;
  }

  /** The lagging switches that the change must wait for. */
  IntSet holdingUp(AwaitedChange change) {
    var keys = new IntOpenHashSet();
    anyHoldingUp(
        change,
        key -> {
          keys.add(key);
          return false;
        });
    return keys;
  }

  private boolean anyHoldingUp(AwaitedChange change, IntPredicate stopAt) {
    if (laggingByTenant.isEmpty()) {
      return false;
    }
    for (int tenant : change.tenants()) {
      if (anyHoldingUp(tenant, change, stopAt)) {
        return true;
      }
    }
    for (int key : change.switches()) {
      LaggingSwitch entry = lagging.get(key);
      if (entry != null && entry.holdsUp(change, Departures.UNKNOWN) && stopAt.test(key)) {
        return true;
      }
    }
    return change.tenants().length > 0 && anyHoldingUp(Lack.ANY_TENANT, change, stopAt);
  }

  private boolean anyHoldingUp(int tenant, AwaitedChange change, IntPredicate stopAt) {
    IntSet candidates = laggingByTenant.get(tenant);
    if (candidates == null) {
      return false;
    }
    for (var keys = candidates.iterator(); keys.hasNext(); ) {
      int key = keys.nextInt();
      if (lagging.get(key).holdsUp(change, Departures.UNKNOWN) && stopAt.test(key)) {
        return true;
      }
    }
    return false;
  }
}
