package dev.tern.confirm.tier;

import static java.util.Objects.requireNonNull;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.Stay;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.report.Frames;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.ReportSnapshot;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Shard;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chassis replicas that an input controller hears, by {@link Tier}; two run side by side during
 * a resize or a rollout. It keeps what they and those before them have said, and knows whose word
 * counts.
 */
public final class Tiers {
  /** Is told what reports have changed. */
  interface News {
    void ofShard(Tier tier, Replicas replicas);

    void ofSwitch(int switchKey);
  }

  /** Who has the say changes with no report, so suspect tables are also reviewed this often. */
  private static final int TICKS_PER_REVIEW = 10;

  private final Map<Long, Tier> byId = new TreeMap<>();
  private final Collection<Tier> tiers = byId.values();
  public final Chains chains = new Chains();
  public final MixedReleases releases = new MixedReleases(this);
  private final News news;
  private final SpoiledTables spoiled;
  private final Int2LongMap furthestHeads = new Int2LongOpenHashMap();
  private final IntArrayList toReview = new IntArrayList();
  private final IntArrayList changed = new IntArrayList();
  private AppliedLog log = AppliedLog.NOTHING;
  private @Nullable Object lossesReviewed;
  private Departures departures = Departures.UNKNOWN;

  private volatile Recollection recollection = Recollection.NOTHING;

  /** The first group at which a report that is ahead of the log will hold. */
  private long nextValid = Long.MAX_VALUE;

  /** The log's last group at each of the last ticks. */
  private final long[] recentGroups = new long[ReplicaView.SILENT_TICKS];

  private int oldestRecent;

  /** Empty until they are next asked for, once the tiers have changed. */
  private List<Party> parties = List.of();

  private List<Integer> rulesOfParties = List.of();

  /** Stands in while no replica is heard. */
  private Tier unheard = new Tier(1, Party.ANY_RULES);

  Tiers(News news) {
    this.news = news;
    this.spoiled = new SpoiledTables(this::witnesses, news::ofSwitch, () -> log.installed().lost);
  }

  /** Takes the log's state. An old one makes answers late, but never wrong. */
  public void follow(AppliedLog applied) {
    boolean other = applied.cluster() != log.cluster() || applied.group() < log.group();
    recollection = other ? Recollection.NOTHING : recollection;
    log = applied;
    if (other) {
      releases.forget();
    }
    if (other || log.group() >= nextValid) {
      nextValid = Long.MAX_VALUE;
      for (Tier tier : tiers) {
        for (Replicas replicas : tier.shards) {
          if (refresh(tier, replicas)) {
            news.ofShard(tier, replicas);
          }
        }
      }
      reviewTables();
    }
    Object losses = log.installed().lost.version();
    if (!losses.equals(lossesReviewed)) {
      lossesReviewed = losses;
      toReview.addAll(spoiled.suspects());
      reviewTables();
    }
  }

  public void follow(Departures known) {
    departures = known;
  }

  public AppliedLog log() {
    return log;
  }

  Departures departures() {
    return departures;
  }

  Tier unheard() {
    return unheard;
  }

  private Tier of(Voice voice) {
    return requireNonNull(byId.get(Tier.idOf(voice.shard().count(), rulesVersion(voice))));
  }

  /** One for each release that is to have some switch, the older first. */
  List<Party> parties() {
    List<Integer> rules = releases.inUse();
    if (parties.isEmpty() || !rules.equals(rulesOfParties)) {
      rulesOfParties = rules;
      parties =
          rules.isEmpty()
              ? List.of(new Party(Party.ANY_RULES, List.copyOf(tiers)))
              : rules.stream()
                  .map(of -> new Party(of, tiers.stream().filter(it -> it.rules == of).toList()))
                  .toList();
    }
    return parties;
  }

  /** The group that every party has reached in some tier, by this measure; or 0. */
  long agreed(ToLongFunction<Tier> measure) {
    long slowest = Long.MAX_VALUE;
    for (Party party : parties()) {
      long best = 0;
      for (Tier tier : party.tiers()) {
        best = Math.max(best, measure.applyAsLong(tier));
      }
      slowest = Math.min(slowest, best);
    }
    return slowest;
  }

  /** Whether its release is to have every switch. No other's word holds without a doubt. */
  private boolean speaksForAll(Voice voice) {
    return releases.inUse().stream().allMatch(rules -> rules == rulesVersion(voice));
  }

  Collection<Tier> each() {
    return tiers;
  }

  Voice add(ChassisLink link, Shard shard, IntConsumer sightChanged) {
    Tier tier =
        byId.computeIfAbsent(
            Tier.idOf(shard.count(), link.rulesVersion()),
            _ -> new Tier(shard.count(), link.rulesVersion()));
    parties = List.of();
    Replicas replicas = tier.shards.get(shard.index());
    var view =
        new ReplicaView(tenant -> tier.index(replicas, tenant), this::switchChanged, sightChanged);
    replicas.voices.add(new Voice(link, shard, view, new ReplicaHistoryCheck()));
    return replicas.voices.getLast();
  }

  /** Takes a frame of the replica's report. */
  void read(Voice voice, int type, ByteBuf frame) {
    Tier tier = of(voice);
    Replicas replicas = tier.shards.get(voice.shard().index());
    if (voice.view().forgetsWith(type, frame)) {
      remember(replicas, voice);
    }
    voice.view().read(type, frame);
    refresh(tier, replicas);
    reviewTables();
    if (type != Frames.LAGGING) {
      news.ofShard(tier, replicas);
    }
  }

  void remove(Voice voice) {
    Tier tier = of(voice);
    Replicas replicas = tier.shards.get(voice.shard().index());
    remember(replicas, voice);
    replicas.voices.remove(voice);
    voice.view().mentioned().forEach(tenant -> tier.index(replicas, tenant));
    refresh(tier, replicas);
    if (tier.shards.stream().allMatch(each -> each.voices.isEmpty())) {
      byId.remove(tier.id());
      parties = List.of();
      unheard = new Tier(1, Party.ANY_RULES);
    }
  }

  private void remember(Replicas replicas, Voice voice) {
    if (replicas.valid.contains(voice) && speaksForAll(voice)) {
      recollection = recollection.with(log.cluster(), List.of(reportSnapshot(voice)));
    }
  }

  private ReportSnapshot reportSnapshot(Voice voice) {
    return voice.view().reportSnapshot(voice.shard(), log.group());
  }

  /** Any thread may call this. */
  public Recollection recollection() {
    return recollection;
  }

  /** The same with what the replicas that pass the test say now. */
  public Recollection recollectionWith(Predicate<ReplicaView> which) {
    return recollection.with(
        log.cluster(),
        all()
            .flatMap(replicas -> replicas.valid.stream())
            .filter(voice -> which.test(voice.view()) && speaksForAll(voice))
            .map(this::reportSnapshot)
            .toList());
  }

  /** Adds what an earlier process knew, which must not be ahead of the log. */
  public void recall(Recollection earlier) {
    recollection = earlier.with(log.cluster(), recollection);
  }

  /** Nothing need be recalled of the groups through this one. */
  public void forgetThrough(long group) {
    recollection = recollection.after(group);
  }

  /** Returns whether more of the replicas count than before. */
  private boolean refresh(Tier tier, Replicas replicas) {
    int before = replicas.plausible.size() + replicas.valid.size();
    tier.refresh(replicas, log, chains);
    boolean more = replicas.plausible.size() + replicas.valid.size() > before;
    for (Voice voice : replicas.voices) {
      if (more) {
        voice.view().lagging().forEach(entry -> switchChanged(entry.key()));
      }
      awaitGroup(voice.view().forgotAt());
      awaitGroup(voice.historyCheck().claimed());
    }
    return more;
  }

  private void awaitGroup(long group) {
    if (group > log.group()) {
      nextValid = Math.min(nextValid, group);
    }
  }

  public void tick() {
    recentGroups[oldestRecent] = log.group();
    oldestRecent = (oldestRecent + 1) % recentGroups.length;
    forEachShard(replicas -> replicas.voices.forEach(voice -> voice.view().tick()));
    tiers.forEach(tier -> tier.tick(log.group()));
    unheard.tick(log.group());
    releases.tick();
    if (oldestRecent % TICKS_PER_REVIEW == 0) {
      toReview.addAll(spoiled.suspects());
      furthestHeads.clear();
      forEachShard(
          replicas ->
              replicas.valid.forEach(
                  voice ->
                      furthestHeads.mergeLong(
                          voice.link().peers(), voice.view().head(), Math::max)));
    }
    reviewTables();
  }

  /** The last group that any node with these {@link ChassisLink#peers} had a moment ago. */
  long furthestHead(int peers) {
    return furthestHeads.get(peers);
  }

  IntSet spoiledKeys() {
    return spoiled.keys();
  }

  /** See {@link SpoiledTables#toLog}. */
  public Map<Integer, List<Stay>> lossesToLog() {
    return spoiled.toLog();
  }

  public boolean anySpoiled() {
    return !spoiled.isEmpty();
  }

  /** The switches that should hold a part of the change, and are known to be wrong. */
  List<LaggingSwitch> spoiling(AwaitedChange change) {
    return spoiled.spoiling(change);
  }

  /** Whether the replica is heard, and has what was saved a second ago. */
  boolean current(ReplicaView view) {
    return current(view, due());
  }

  static boolean current(ReplicaView view, long due) {
    return view.fresh() && view.head() >= due;
  }

  /** The last group that this member had a second ago. */
  public long due() {
    return recentGroups[oldestRecent];
  }

  /**
   * The one rule for whose word on a switch's present state counts: a replica that is not current
   * has no say while a current one, of no lower {@linkplain MixedReleases#rank rank}, attends to
   * the switch.
   */
  boolean outranked(Voice voice, int switchKey) {
    return !current(voice.view())
        && owners(switchKey)
            .anyMatch(
                other ->
                    current(other.view())
                        && releases.rank(other, switchKey) >= releases.rank(voice, switchKey)
                        && other.view().attends(switchKey));
  }

  /** The replicas of every tier that are heard for the switch. */
  Stream<Voice> owners(int switchKey) {
    return tiers.stream().flatMap(tier -> heard(tier.owner(switchKey)));
  }

  /**
   * Those of the owners that know where the switch is. To any other it is no switch at all, or
   * another machine, so that a missing entry says nothing.
   */
  List<Voice> informed(int switchKey) {
    List<Voice> heard = new ArrayList<>(2);
    long addressedAt = 0;
    for (Tier tier : tiers) {
      for (Voice voice : tier.owner(switchKey).plausible) {
        if (voice.view().fresh()) {
          heard.add(voice);
          LaggingSwitch entry = voice.view().lagging(switchKey);
          addressedAt = Math.max(addressedAt, entry == null ? 0 : entry.addressedAt());
        }
      }
    }
    long needed = addressedAt;
    heard.removeIf(voice -> voice.view().head() < needed);
    return heard;
  }

  private List<ReplicaView> witnesses(int switchKey) {
    return informed(switchKey).stream()
        .filter(voice -> !outranked(voice, switchKey))
        .map(Voice::view)
        .toList();
  }

  /** The switches of which there was news since {@link #forgetChanges}, some of them twice. */
  IntArrayList changed() {
    return changed;
  }

  public void forgetChanges() {
    changed.clear();
  }

  private void switchChanged(int switchKey) {
    changed.add(switchKey);
    toReview.add(switchKey);
    news.ofSwitch(switchKey);
  }

  private void reviewTables() {
    while (!toReview.isEmpty()) {
      int key = toReview.popInt();
      boolean accused = false;
      for (Tier tier : tiers) {
        for (Voice voice : tier.owner(key).plausible) {
          accused |= voice.view().accuses(key);
        }
      }
      spoiled.review(key, accused);
    }
  }

  List<Succession> openSuccessions() {
    return log.successions().stream()
        .filter(each -> tiers.stream().noneMatch(tier -> tier.confirmed(each)))
        .toList();
  }

  public List<Voice> voices() {
    return all().flatMap(replicas -> replicas.voices.stream()).toList();
  }

  static int rulesVersion(Voice voice) {
    return voice.link().rulesVersion();
  }

  /** The replicas whose word is about the present. */
  static Stream<Voice> heard(Replicas replicas) {
    return replicas.plausible.stream().filter(voice -> voice.view().fresh());
  }

  void forEachShard(Consumer<Replicas> action) {
    tiers.forEach(tier -> tier.shards.forEach(action));
  }

  Stream<Replicas> all() {
    return tiers.stream().flatMap(tier -> tier.shards.stream());
  }
}
