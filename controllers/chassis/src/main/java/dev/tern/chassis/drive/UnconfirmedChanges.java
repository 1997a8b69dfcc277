package dev.tern.chassis.drive;

import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Which changes must wait for one lagging switch. It outlives the updates themselves, and stays
 * small however long the switch is away: one run for each tenant that it carries, and a bounded
 * number for tenants that have left.
 */
final class UnconfirmedChanges {
  private static final int MAX_ENDED = 512;

  /** From a tenant's first unconfirmed update to its last. */
  private static final class Run {
    long first;
    long last;

    Run(long first) {
      this.first = first;
    }
  }

  private final Int2ObjectMap<Run> carried = new Int2ObjectLinkedOpenHashMap<>();

  /** In order of their last group. */
  private final ArrayDeque<UnconfirmedRange> ended = new ArrayDeque<>();

  private long fingerprint;

  /** Notes that the switch may lack anything through the group, as after loading a snapshot. */
  void anythingThrough(long group, Iterable<Integer> carriedTenants) {
    long ofUpdates = fingerprint;
    ended.add(new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, group));
    for (int tenant : carriedTenants) {
      if (tenant != UniversalRule.SYSTEM_TENANT) {
        add(tenant, group, false);
      }
    }
    fingerprint = ofUpdates;
  }

  /** A hash of the updates that were added. */
  long fingerprint() {
    return fingerprint;
  }

  /** Notes an unconfirmed update. Returns whether {@link #list} has changed. */
  boolean add(int tenant, long group, boolean leaves) {
    fingerprint += HashCommon.murmurHash3(HashCommon.mix(group) + tenant);
    // Every switch carries the system tenant, so its changes wait only where they change something.
    if (leaves || tenant == UniversalRule.SYSTEM_TENANT) {
      Run run = carried.remove(tenant);
      end(new UnconfirmedRange(tenant, run == null ? group : run.first, group));
      return true;
    }
    int before = carried.size();
    carried.computeIfAbsent(tenant, _ -> new Run(group)).last = group;
    return carried.size() > before;
  }

  private void end(UnconfirmedRange lack) {
    if (!lack.equals(ended.peekLast())) {
      ended.add(lack);
    }
    if (ended.size() > MAX_ENDED) {
      UnconfirmedRange oldest = ended.remove();
      UnconfirmedRange next = ended.remove();
      ended.addFirst(
          new UnconfirmedRange(
              UnconfirmedRange.ANY_TENANT, Math.min(oldest.from(), next.from()), next.through()));
    }
  }

  /** Forgets what the switch has confirmed. */
  void confirm(long group) {
    carried.values().removeIf(run -> run.last <= group);
    carried.values().forEach(run -> run.first = Math.max(run.first, group + 1));
    for (int left = ended.size(); left > 0; left--) {
      UnconfirmedRange lack = ended.remove();
      if (lack.through() > group) {
        ended.add(
            new UnconfirmedRange(lack.tenant(), Math.max(lack.from(), group + 1), lack.through()));
      }
    }
  }

  List<UnconfirmedRange> list() {
    var all = new ArrayList<>(ended);
    carried.forEach(
        (tenant, run) -> all.add(new UnconfirmedRange(tenant, run.first, UnconfirmedRange.OPEN)));
    return all;
  }
}
