package dev.tern.confirm.tier;

import static dev.tern.confirm.tier.FirstBlocker.Kind.GROUP;
import static dev.tern.confirm.tier.FirstBlocker.Kind.SHARD;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Shards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open waits. Each is filed under the {@link FirstBlocker} that it met in each tier, and is
 * looked at again when there is news of that. Rarer causes, such as a new tier or a client that has
 * left, are found by a look now and then, which comes less often as the wait gets older.
 */
public final class Waits implements Tiers.News {
  public static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** Past this many open waits, a wait is answered at once with what is known. */
  private static final int MAX_WAITS = 100_000;

  private static final int MOST_TICKS_BETWEEN_LOOKS = 32;

  /** One caller's wait. */
  public static final class Wait {
    private final AwaitedChange change;
    private final long since;
    private final long timeoutNanos;
    private final BooleanSupplier abandoned;
    private final Consumer<Pending> answer;
    private final @Nullable Consumer<Pending> leftToAbsent;
    private Shards toldOf = Shards.NONE;
    private final List<FirstBlocker> obstacles = new ArrayList<>(1);
    private boolean looked;
    private boolean answered;

    public Wait(
        AwaitedChange change,
        long since,
        long timeoutNanos,
        BooleanSupplier abandoned,
        Consumer<Pending> answer,
        @Nullable Consumer<Pending> leftToAbsent) {
      this.leftToAbsent = leftToAbsent;
      this.change = change;
      this.since = since;
      this.timeoutNanos = timeoutNanos;
      this.abandoned = abandoned;
      this.answer = answer;
    }
  }

  public final Tiers tiers = new Tiers(this);
  public final LostHistory lost = new LostHistory(tiers);
  public final InstallBlockers blockers = new InstallBlockers(tiers, lost, new AbsenceJudge(tiers));
  public final Frontiers frontiers = new Frontiers(tiers);
  private final NavigableMap<FirstBlocker, Set<Wait>> byGroup =
      new TreeMap<>(
          Comparator.comparingLong(FirstBlocker::tier).thenComparingLong(FirstBlocker::at));
  private final Map<FirstBlocker, Set<Wait>> byOther = new HashMap<>();
  private final SequencedSet<Wait> woken = new LinkedHashSet<>();

  /** The waits to look at in each of the next ticks. */
  private final List<List<Wait>> looks =
      Stream.<List<Wait>>generate(ArrayList::new).limit(MOST_TICKS_BETWEEN_LOOKS + 1).toList();

  private int tick;
  private int open;
  private long installedThrough;
  private long recalled;

  /** Every switch has confirmed every group through this one, at some time. */
  public long raiseFrontier() {
    installedThrough = Math.max(installedThrough, frontiers.installedThrough());
    return installedThrough;
  }

  public void add(Wait wait, long now) {
    open++;
    look(wait, now, open > MAX_WAITS);
  }

  /** Every switch had confirmed this group before this process started. */
  public void recall(long group) {
    recalled = group;
  }

  /** Whether the change is installed just now. */
  public boolean installed(AwaitedChange change) {
    return outcome(change, 0, new ArrayList<>(), true) != null;
  }

  /**
   * How a wait for the change ends, or null if it goes on. It then lists what holds it up.
   *
   * @param recall whether to ask the {@link Recollection} too, which costs more and seldom changes
   */
  private @Nullable Pending outcome(
      AwaitedChange change, int fromShard, List<FirstBlocker> obstacles, boolean recall) {
    boolean passed =
        change.group() <= installedThrough
            || ((change.group() <= recalled || tiers.log().installed().covers(change))
                && !lost.meetsLostRules(change));
    if (passed && tiers.spoiling(change).isEmpty()) {
      return Pending.NONE;
    }
    boolean finished = true;
    for (Party party : tiers.parties()) {
      finished &= blockers.finished(party, change, fromShard, obstacles);
    }
    if (finished) {
      return change.onlyReachable() ? blockers.pending(change) : Pending.NONE;
    }
    return recall && blockers.recalledInstalled(change) ? Pending.NONE : null;
  }

  @Override
  public void ofShard(Tier tier, Tier.Replicas replicas) {
    for (Wait wait : behind(new FirstBlocker(SHARD, tier.id(), replicas.shard.index()))) {
      if (replicas.decided(wait.change)) {
        woken.add(wait);
      }
    }
  }

  @Override
  public void ofSwitch(int switchKey) {
    woken.addAll(behind(FirstBlocker.ofSwitch(switchKey)));
  }

  private Set<Wait> behind(FirstBlocker obstacle) {
    return byOther.getOrDefault(obstacle, Set.of());
  }

  public boolean isEmpty() {
    return open == 0;
  }

  /** Looks at the waits of which there has been news. */
  public void review() {
    for (Tier tier : tiers.each()) {
      var computed = new FirstBlocker(GROUP, tier.id(), tier.head());
      var first = new FirstBlocker(GROUP, tier.id(), Long.MIN_VALUE);
      byGroup.subMap(first, true, computed, true).values().forEach(woken::addAll);
    }
    while (!woken.isEmpty()) {
      settle(woken.removeFirst());
    }
  }

  public void tick(long now) {
    tick = (tick + 1) % looks.size();
    looks.get(tick).forEach(wait -> look(wait, now, false));
    looks.get(tick).clear();
  }

  private void look(Wait wait, long now, boolean last) {
    settle(wait);
    if (wait.answered) {
      return;
    }
    long age = now - wait.since;
    if (last || age >= wait.timeoutNanos || wait.abandoned.getAsBoolean()) {
      unfile(wait);
      finish(wait, blockers.pending(wait.change));
      return;
    }
    if (wait.leftToAbsent != null) {
      Pending left = blockers.leftToAbsent(wait.change);
      if (left != null && !left.undecided().equals(wait.toldOf)) {
        wait.toldOf = left.undecided();
        wait.leftToAbsent.accept(left);
      }
    }
    long pause = Math.min(Math.max(age / 4, 5 * TICK_NANOS), wait.timeoutNanos - age);
    int ticks = Math.clamp(pause / TICK_NANOS, 1, MOST_TICKS_BETWEEN_LOOKS);
    looks.get((tick + ticks) % looks.size()).add(wait);
  }

  /** Answers the wait if its change is installed, and otherwise files it anew. */
  private void settle(Wait wait) {
    if (wait.answered) {
      return;
    }
    int fromShard = 0;
    for (FirstBlocker obstacle : wait.obstacles) {
      fromShard = obstacle.kind() == SHARD ? (int) obstacle.at() : fromShard;
    }
    List<FirstBlocker> found = new ArrayList<>(1);
    Pending outcome = outcome(wait.change, fromShard, found, !wait.looked);
    wait.looked = true;
    if (outcome != null) {
      unfile(wait);
      finish(wait, outcome);
    } else if (!found.equals(wait.obstacles)) {
      unfile(wait);
      for (FirstBlocker obstacle : found) {
        wait.obstacles.add(obstacle);
        fileOf(obstacle).computeIfAbsent(obstacle, _ -> new LinkedHashSet<>(2)).add(wait);
      }
    }
  }

  private void unfile(Wait wait) {
    for (FirstBlocker obstacle : wait.obstacles) {
      fileOf(obstacle)
          .computeIfPresent(obstacle, (_, all) -> all.remove(wait) && all.isEmpty() ? null : all);
    }
    wait.obstacles.clear();
  }

  private Map<FirstBlocker, Set<Wait>> fileOf(FirstBlocker obstacle) {
    return obstacle.kind() == GROUP ? byGroup : byOther;
  }

  private void finish(Wait wait, Pending pending) {
    wait.answered = true;
    open--;
    wait.answer.accept(pending);
  }
}
