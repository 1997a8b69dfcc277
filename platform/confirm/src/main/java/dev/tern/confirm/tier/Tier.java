package dev.tern.confirm.tier;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The chassis replicas that have the same shard count and rules version. It knows which shards'
 * reports mention each tenant. Any other shard has finished with the tenant's changes as far as it
 * has computed, so nobody needs to look at it.
 */
public final class Tier {
  /** One replica, as heard on its node's link. */
  public record Voice(
      ChassisLink link, Shard shard, ReplicaView view, ReplicaHistoryCheck historyCheck) {}

  /** Every replica heard for one shard. */
  static final class Replicas {
    final Shard shard;
    final List<Voice> voices = new ArrayList<>(2);

    /**
     * Those that may be on this history, as of the last {@link Tier#refresh}. A member that is
     * behind cannot tell, and still shows what they say of the switches.
     */
    final List<Voice> plausible = new ArrayList<>(2);

    /** Those of them that are known to be, so that their confirmations count. */
    final List<Voice> valid = new ArrayList<>(2);

    /** How far the prompt switches had come at the last tick, and for how many they have stood. */
    private long lastFrontier;

    private int ticksStood;

    private Replicas(Shard shard) {
      this.shard = shard;
    }

    boolean any(Predicate<ReplicaView> test) {
      for (int i = 0; i < valid.size(); i++) {
        if (test.test(valid.get(i).view)) {
          return true;
        }
      }
      return false;
    }

    /** The most that any replica says, or {@code least}. */
    long best(ToLongFunction<ReplicaView> measure, long least) {
      long best = least;
      for (int i = 0; i < valid.size(); i++) {
        best = Math.max(best, measure.applyAsLong(valid.get(i).view));
      }
      return best;
    }

    /** Whether only lagging switches can lack the change. */
    boolean decided(AwaitedChange change) {
      return any(view -> view.promptSwitchesHave(change));
    }
  }

  /** A shard that stands behind the log for so many ticks is away. */
  static final int AWAY_TICKS = 300;

  final int rules;
  final List<Replicas> shards;
  private final TenantShardIndex mentions;
  private final long[] heads;
  private long head = -1;
  private int shardsAtHead;
  private Shards away = Shards.NONE;

  /** No {@link UnconfirmedRange#ANY_TENANT} has reached past this group. */
  private long anyThrough;

  Tier(int count, int rules) {
    this.rules = rules;
    shards = IntStream.range(0, count).mapToObj(i -> new Replicas(new Shard(i, count))).toList();
    heads = new long[count];
    mentions = new TenantShardIndex(count);
    Arrays.fill(heads, -1);
    shardsAtHead = count;
  }

  int count() {
    return heads.length;
  }

  /** Tells it from the others. */
  long id() {
    return idOf(count(), rules);
  }

  static long idOf(int count, int rules) {
    return (long) rules << Integer.SIZE | count;
  }

  Replicas owner(int switchKey) {
    return shards.get(Shard.of(switchKey, count()));
  }

  /** Call when a replica of the shard has begun or ceased to mention the tenant. */
  void index(Replicas replicas, int tenant) {
    boolean mentioned = false;
    for (int i = 0; i < replicas.voices.size() && !mentioned; i++) {
      mentioned = replicas.voices.get(i).view.mentions(tenant);
    }
    mentions.set(tenant, replicas.shard.index(), mentioned);
  }

  /** Call after each frame about the shard, and when its replicas or their validity change. */
  void refresh(Replicas replicas, AppliedLog log, Chains chains) {
    replicas.plausible.clear();
    replicas.valid.clear();
    for (Voice voice : replicas.voices) {
      boolean proved = voice.historyCheck.review(voice.view.progress(), log, chains);
      if (!voice.historyCheck.refuted() && voice.view.holdsFor(log.cluster(), log.group())) {
        replicas.plausible.add(voice);
        if (proved) {
          replicas.valid.add(voice);
        }
      }
    }
    anyThrough = replicas.best(ReplicaView::anyThrough, anyThrough);
    long before = heads[replicas.shard.index()];
    long after = replicas.best(ReplicaView::head, -1);
    heads[replicas.shard.index()] = after;
    if (after != before && (after <= head || (before == head && --shardsAtHead == 0))) {
      head = Long.MAX_VALUE;
      for (long each : heads) {
        shardsAtHead = each < head ? 1 : each == head ? shardsAtHead + 1 : shardsAtHead;
        head = Math.min(head, each);
      }
    }
  }

  void tick(long logGroup) {
    var found = new BitSet(0);
    for (Replicas each : shards) {
      long frontier = each.best(ReplicaView::promptFrontier, 0);
      boolean stands = frontier == each.lastFrontier && frontier < logGroup;
      each.ticksStood = stands ? Math.min(each.ticksStood + 1, AWAY_TICKS) : 0;
      each.lastFrontier = frontier;
      if (each.ticksStood == AWAY_TICKS) {
        found.set(each.shard.index());
      }
    }
    away = found.isEmpty() ? Shards.NONE : new Shards(count(), found);
  }

  /** The shards that have no replica, or none that moves on. */
  Shards away() {
    return away;
  }

  /** The group that every shard has computed, or -1 if one is not heard. */
  long head() {
    return head;
  }

  /** The shards that have not computed the group. */
  BitSet behind(long group) {
    var behind = new BitSet(count());
    for (int index = 0; group > head && index < heads.length; index++) {
      if (heads[index] < group) {
        behind.set(index);
      }
    }
    return behind;
  }

  /** The shards that may have computed the change and not finished with it. */
  BitSet concerned(AwaitedChange change) {
    var found = new BitSet();
    for (int tenant : change.tenants()) {
      addMentions(tenant, found);
    }
    for (int switchKey : change.switches()) {
      found.set(owner(switchKey).shard.index());
    }
    if (change.switches().length > 0) {
      addMentions(AwaitedChange.SYSTEM_TENANT, found);
    }
    if (change.reachesBackTo(anyThrough)) {
      addMentions(UnconfirmedRange.ANY_TENANT, found);
    }
    return found;
  }

  private void addMentions(int tenant, BitSet found) {
    mentions.addTo(found, tenant);
  }

  /** The group through which all shards have come by this measure, or 0. */
  long frontier(ToLongFunction<ReplicaView> measure) {
    long slowest = Long.MAX_VALUE;
    for (Replicas replicas : shards) {
      slowest = Math.min(slowest, replicas.best(measure, 0));
    }
    return slowest;
  }

  /** The successions whose heir has not confirmed its registration. */
  List<Succession> unconfirmed(AppliedLog log, Predicate<Succession> which) {
    if (log.successions().isEmpty()) {
      return List.of();
    }
    return log.successions().stream().filter(which).filter(each -> !confirmed(each)).toList();
  }

  boolean confirmed(Succession succession) {
    int heir = succession.heir();
    return owner(heir)
        .any(view -> view.confirmedThrough(heir) >= succession.group() || view.findsGone(heir));
  }
}
