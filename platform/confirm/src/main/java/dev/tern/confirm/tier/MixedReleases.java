package dev.tern.confirm.tier;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.map.Rollout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What follows from two releases that share the switches: whose word on each switch counts, and how
 * far they have come together. It also holds the {@link Rollout} that chassis nodes are told.
 */
public final class MixedReleases {
  /** Joining the frontiers visits every switch. */
  private static final int TICKS_PER_JOINING = 10;

  private final Tiers tiers;
  private volatile @Nullable Rollout rollout;
  private volatile List<Integer> inUse = List.of();
  private volatile boolean inTouch;
  private volatile @Nullable Rollout taken;
  private long ticks;
  private long joined;
  private long joinedOnLive;

  MixedReleases(Tiers tiers) {
    this.tiers = tiers;
  }

  /**
   * Any thread may call this.
   *
   * @param inTouch whether this member would know of a newer one
   */
  public synchronized void follow(@Nullable Rollout rollout, boolean inTouch) {
    this.rollout = rollout;
    this.inUse = rollout == null ? List.of() : rollout.rulesInUse();
    this.inTouch = inTouch;
  }

  /** The newest that a chassis node has passed on. Any thread may call this. */
  public @Nullable Rollout taken() {
    return taken;
  }

  @Nullable Rollout rollout() {
    return rollout;
  }

  /** See {@link Rollout#rulesInUse}; or none, if there is no rollout. Any thread may call this. */
  public List<Integer> inUse() {
    return inUse;
  }

  boolean inTouch() {
    return inTouch;
  }

  void taken(Rollout theirs) {
    if (theirs.newerThan(taken)) {
      taken = theirs;
    }
  }

  /** The release that is to have the switch ranks highest, and else the newest. */
  int rank(Voice voice, int switchKey) {
    int rules = Tiers.rulesVersion(voice);
    Rollout now = rollout;
    boolean meant =
        now != null
            && now.rulesFor(switchKey) == rules
            && (rules >= Rollout.FIRST_RULES || !leaves(voice, switchKey));
    return meant ? Integer.MAX_VALUE : rules;
  }

  private static boolean leaves(Voice voice, int switchKey) {
    return LaggingSwitch.ofAnotherRelease(voice.view().lagging(switchKey));
  }

  /**
   * Whether what the replica confirms holds for the switch. If the switch is to have another
   * release's rules, the replica must serve it, and that release must not have it yet.
   */
  boolean speaksFor(Voice voice, int switchKey) {
    Rollout now = rollout;
    if (now == null || now.rulesFor(switchKey) == Tiers.rulesVersion(voice)) {
      return true;
    } else if (!voice.view().attends(switchKey) || leaves(voice, switchKey)) {
      return false;
    }
    List<Voice> heirs =
        tiers.each().stream()
            .filter(tier -> tier.rules == now.rulesFor(switchKey))
            .flatMap(tier -> tier.owner(switchKey).valid.stream())
            .toList();
    return !heirs.isEmpty() && heirs.stream().allMatch(heir -> lacks(heir, switchKey));
  }

  private static boolean lacks(Voice voice, int switchKey) {
    LaggingSwitch entry = voice.view().lagging(switchKey);
    return entry != null
        && (LaggingSwitch.ofAnotherRelease(entry)
            || entry.confirmedNothingAfter() != UnconfirmedRange.OPEN);
  }

  /** The switches that are to have these rules. */
  IntPredicate switchesOf(int rules) {
    Rollout now = rollout;
    return key -> now == null || now.rulesFor(key) == rules;
  }

  /** Whether its release was rolled back, so that nothing need wait for it. */
  boolean withdrawn(Voice voice) {
    Rollout now = rollout;
    return now != null && now.phase() == Rollout.Phase.BACK && incoming(voice);
  }

  /**
   * How far the old tier has written, while it has switches of its own; else {@link
   * Long#MAX_VALUE}. A new tier with few switches must not hide that the old one is overloaded.
   */
  long writtenByOldTier() {
    Rollout now = rollout;
    if (now == null || !now.open()) {
      return Long.MAX_VALUE;
    }
    return tiers
        .all()
        .flatMapToLong(
            each ->
                Tiers.heard(each)
                    .filter(voice -> Tiers.rulesVersion(voice) == now.from())
                    .filter(voice -> !voice.view().progress().cutOff() && !starting(voice))
                    .mapToLong(this::written)
                    .max()
                    .stream())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The replica's {@link ReplicaView#written}, or else what its own switches have confirmed. */
  long written(Voice voice) {
    return writtenStands(voice) ? voice.view().promptFrontier() : voice.view().written();
  }

  private boolean starting(Voice voice) {
    return !writtenStands(voice) && voice.view().starting();
  }

  /** That of 0.7.0 stands still at the switches that it has lost, once they are many. */
  private boolean writtenStands(Voice voice) {
    Rollout now = rollout;
    return now != null
        && now.open()
        && !now.reversible()
        && Tiers.rulesVersion(voice) == now.from();
  }

  /** Whether it is of the release that a rollout brings. */
  boolean incoming(Voice voice) {
    Rollout now = rollout;
    return now != null && now.to() == Tiers.rulesVersion(voice);
  }

  /** Each release with a node that is heard, the oldest first. */
  public List<Release> each() {
    List<Voice> heard = tiers.voices().stream().filter(voice -> voice.view().fresh()).toList();
    return heard.stream()
        .map(Tiers::rulesVersion)
        .distinct()
        .sorted()
        .map(rules -> describe(rules, heard))
        .toList();
  }

  private Release describe(int rules, List<Voice> heard) {
    Predicate<Voice> ours = voice -> Tiers.rulesVersion(voice) == rules;
    Predicate<Voice> works = ours.and(voice -> !voice.view().progress().cutOff());
    var entries = new Int2ObjectOpenHashMap<LaggingSwitch>();
    tiers.forEachShard(each -> addEntries(Tiers.heard(each).filter(ours).toList(), entries));
    return new Release(
        rules,
        heard.stream().filter(ours).map(voice -> voice.link().node()).collect(Collectors.toSet()),
        tiers.all().flatMap(Tiers::heard).anyMatch(ours),
        inEachShard(works),
        inEachShard(works.and(voice -> tiers.current(voice.view()))),
        confirmed(rules),
        entries);
  }

  private long confirmed(int rules) {
    return tiers.each().stream()
        .filter(tier -> tier.rules == rules)
        .mapToLong(tier -> tier.frontier(ReplicaView::promptFrontier))
        .max()
        .orElse(0);
  }

  private static void addEntries(List<Voice> twins, Int2ObjectMap<LaggingSwitch> entries) {
    for (Voice voice : twins) {
      for (LaggingSwitch entry : voice.view().lagging()) {
        if (entry.driven()) {
          entries.put(entry.key(), entry);
        } else if (twins.stream().allMatch(twin -> twin.view().lagging(entry.key()) != null)) {
          entries.putIfAbsent(entry.key(), entry);
        }
      }
    }
  }

  private boolean inEachShard(Predicate<Voice> test) {
    return tiers.each().stream()
        .anyMatch(tier -> tier.shards.stream().allMatch(each -> Tiers.heard(each).anyMatch(test)));
  }

  /** The group through which some replica that speaks for the switch has seen it confirm all. */
  long confirmedThrough(int switchKey) {
    long best = Long.MIN_VALUE;
    for (Tier tier : tiers.each()) {
      for (Voice voice : tier.owner(switchKey).valid) {
        long through = voice.view().confirmedThrough(switchKey);
        best = through > best && speaksFor(voice, switchKey) ? through : best;
      }
    }
    return best;
  }

  /**
   * A group through which every switch has confirmed everything to one release or the other, or 0.
   * Each release's own frontier stands still at the switches that it leaves to the other.
   */
  long frontier(boolean withDeleted) {
    return withDeleted ? joined : joinedOnLive;
  }

  void tick() {
    if (++ticks % TICKS_PER_JOINING == 0) {
      boolean mixed = tiers.each().stream().map(tier -> tier.rules).distinct().count() > 1;
      joinedOnLive = mixed ? join(false) : 0;
      joined = mixed ? join(true) : 0;
    }
  }

  /** What was joined says nothing of another history. */
  void forget() {
    joined = 0;
    joinedOnLive = 0;
  }

  private long join(boolean withDeleted) {
    return tiers.agreed(
        tier -> tier.shards.stream().mapToLong(each -> join(each, withDeleted)).min().orElse(0));
  }

  /** Any one replica's list, with its prompt switches, covers the shard. */
  private long join(Replicas replicas, boolean withDeleted) {
    long prompt = replicas.best(ReplicaView::promptFrontier, 0);
    for (Voice voice : replicas.valid) {
      if (voice.view().promptFrontier() == prompt) {
        long through = prompt;
        for (LaggingSwitch entry : voice.view().lagging()) {
          if (!entry.deleted() || (withDeleted && !entry.gone())) {
            through = Math.min(through, confirmedThrough(entry.key()));
          }
        }
        return Math.max(0, through);
      }
    }
    return 0;
  }
}
