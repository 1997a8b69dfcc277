package dev.tern.confirm.tier;

import static dev.tern.confirm.tier.Obstacle.Kind.GROUP;
import static dev.tern.confirm.tier.Obstacle.Kind.SHARD;
import static java.util.Objects.requireNonNull;

import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.MarkedTenants;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.report.Arrears;
import dev.tern.confirm.report.Frames;
import dev.tern.confirm.report.Lack;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.report.Testimony;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chassis replicas that an input controller hears, by {@link Tier}; two run side by side during
 * a resize. A change is installed when, in some tier, some replica of each shard has finished with
 * it; when for each switch that lags there, a replica of any tier vouches; and when no {@link
 * Succession} or spoiled table holds it up.
 */
public final class Tiers {
  /** Is told what reports have changed. */
  interface News {
    void ofShard(Tier tier, Replicas replicas);

    void ofSwitch(int switchKey);
  }

  /** Who has the say changes with no report, so suspect tables are also reviewed this often. */
  private static final int TICKS_PER_REVIEW = 10;

  private final Map<Integer, Tier> byShardCount = new TreeMap<>();
  private final Collection<Tier> tiers = byShardCount.values();
  public final Chains chains = new Chains();
  public final MarkedTenants revocations = new MarkedTenants();
  private final News news;
  private final SpoiledTables spoiled;
  private final IntArrayList toReview = new IntArrayList();
  private AppliedLog log = AppliedLog.NOTHING;
  private Departures departures = Departures.UNKNOWN;

  private volatile Recollection recollection = Recollection.NOTHING;

  /** The first group at which a report that is ahead of the log will hold. */
  private long nextValid = Long.MAX_VALUE;

  /** The log's last group at each of the last ticks. */
  private final long[] recentGroups = new long[ReplicaView.SILENT_TICKS];

  private int oldestRecent;

  /** Stands in while no replica is heard. */
  private Tier unheard = new Tier(1);

  /** The start of a new history that some switch has yet to confirm, or 0. */
  private volatile long distrustedBefore;

  Tiers(News news) {
    this.news = news;
    this.spoiled = new SpoiledTables(this::witnesses, news::ofSwitch);
  }

  /** Takes the log's state. An old one makes answers late, but never wrong. */
  public void follow(AppliedLog applied) {
    boolean other = applied.cluster() != log.cluster() || applied.group() < log.group();
    recollection = other ? Recollection.NOTHING : recollection;
    log = applied;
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
  }

  public void follow(Departures known) {
    departures = known;
  }

  public void distrustBefore(long group) {
    distrustedBefore = group;
  }

  /** Lost rules may let through what a change cuts off. Any thread may call this. */
  public boolean meetsLostRules(AwaitedChange change) {
    return distrustedBefore != 0
        && (change.repeats() || revocations.count(change) > 0 || revocations.marksNoTenant(change));
  }

  /**
   * The switches that hold up a change because they have confirmed nothing of a new history. The
   * lost one may have put any tenant there.
   */
  private Stream<LaggingSwitch> strays(Tier tier, AwaitedChange change) {
    return meetsLostRules(change)
        ? listed(tier).filter(entry -> !confirmed(entry.key(), distrustedBefore) || returned(entry))
        : Stream.empty();
  }

  private static Stream<LaggingSwitch> listed(Tier tier) {
    return tier.shards.stream()
        .flatMap(replicas -> replicas.valid.stream())
        .flatMap(voice -> voice.view().lagging().stream())
        .filter(entry -> !entry.deleted());
  }

  public boolean anyReturned() {
    return tiers.stream().flatMap(Tiers::listed).anyMatch(this::returned);
  }

  /**
   * Whether it may be a switch that only the lost history had, and that is registered again. Such a
   * one lacks no earlier group. One that cannot be read is suspected only while others are.
   */
  private boolean returned(LaggingSwitch entry) {
    boolean unread = distrustedBefore != 0 && entry.condition() == LaggingSwitch.Condition.DOUBTFUL;
    return (unread || entry.foreignCluster() != 0)
        && entry.lacks().stream()
            .filter(
                it -> it.tenant() == AwaitedChange.SYSTEM_TENANT || it.tenant() == Lack.ANY_TENANT)
            .anyMatch(lack -> !confirmed(entry.key(), Math.max(1, lack.from())));
  }

  private boolean confirmed(int switchKey, long group) {
    return tiers.stream()
        .anyMatch(
            tier -> tier.owner(switchKey).any(view -> view.confirmedThrough(switchKey) >= group));
  }

  public AppliedLog log() {
    return log;
  }

  Collection<Tier> each() {
    return tiers;
  }

  Voice add(ChassisLink link, Shard shard, IntConsumer sightChanged) {
    Tier tier = byShardCount.computeIfAbsent(shard.count(), Tier::new);
    Replicas replicas = tier.shards.get(shard.index());
    var view =
        new ReplicaView(tenant -> tier.index(replicas, tenant), this::switchChanged, sightChanged);
    replicas.voices.add(new Voice(link, shard, view, new Lineage()));
    return replicas.voices.getLast();
  }

  /** Takes a frame of the replica's report. */
  void read(Voice voice, int type, ByteBuf frame) {
    Tier tier = requireNonNull(byShardCount.get(voice.shard().count()));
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
    Tier tier = requireNonNull(byShardCount.get(voice.shard().count()));
    Replicas replicas = tier.shards.get(voice.shard().index());
    remember(replicas, voice);
    replicas.voices.remove(voice);
    voice.view().mentioned().forEach(tenant -> tier.index(replicas, tenant));
    refresh(tier, replicas);
    if (tier.shards.stream().allMatch(each -> each.voices.isEmpty())) {
      byShardCount.remove(tier.count());
      unheard = new Tier(1);
    }
  }

  private void remember(Replicas replicas, Voice voice) {
    if (replicas.valid.contains(voice)) {
      recollection = recollection.with(log.cluster(), List.of(testimony(voice)));
    }
  }

  private Testimony testimony(Voice voice) {
    return voice.view().testimony(voice.shard(), log.group());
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
            .filter(voice -> which.test(voice.view()))
            .map(this::testimony)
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

  /** Whether the change was installed, by the word of present and earlier replicas together. */
  boolean recalledInstalled(AwaitedChange change) {
    return change.group() <= recollection.latest()
        && !meetsLostRules(change)
        && spoiling(change).isEmpty()
        && openSuccessions().stream().noneMatch(each -> each.covers(change))
        && recollection.shardCounts().stream()
            .anyMatch(
                count ->
                    IntStream.range(0, count)
                        .allMatch(index -> finished(new Shard(index, count), change)));
  }

  private boolean finished(Shard shard, AwaitedChange change) {
    Tier tier = byShardCount.get(shard.count());
    ReplicaView decided =
        tier == null ? null : firstDecided(tier.shards.get(shard.index()), change);
    if (decided != null) {
      return decided.firstHoldingUp(change, key -> !vouched(key, change)) == ReplicaView.NO_SWITCH;
    }
    return recollection.of(shard).stream()
        .anyMatch(
            said ->
                said.decides(change)
                    && said.lagging().values().stream()
                        .allMatch(
                            it -> !it.holdsUp(change, departures) || vouched(it.key(), change)));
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
      awaitGroup(voice.lineage().claimed());
    }
    return more;
  }

  private void awaitGroup(long group) {
    if (group > log.group()) {
      nextValid = Math.min(nextValid, group);
    }
  }

  private boolean ours(ReplicaView view) {
    return view.cluster() != 0 && view.cluster() == log.cluster();
  }

  public void tick() {
    recentGroups[oldestRecent] = log.group();
    oldestRecent = (oldestRecent + 1) % recentGroups.length;
    forEachShard(replicas -> replicas.voices.forEach(voice -> voice.view().tick()));
    tiers.forEach(tier -> tier.tick(log.group()));
    unheard.tick(log.group());
    if (oldestRecent % TICKS_PER_REVIEW == 0) {
      toReview.addAll(spoiled.suspects());
    }
    reviewTables();
  }

  /** While one release takes over from another, each tier knows of some switches only. */
  private boolean vouched(int switchKey, AwaitedChange change) {
    for (Tier tier : tiers) {
      if (tier.owner(switchKey).any(view -> view.vouchesFor(switchKey, change, departures))) {
        return true;
      }
    }
    return recollection.vouchesFor(switchKey, change, departures);
  }

  /**
   * Whether a replica that is heard has lost the switch, and none reaches it. If none is heard,
   * that is not known.
   */
  private boolean away(int switchKey) {
    boolean lost = false;
    for (Tier tier : tiers) {
      for (Voice voice : tier.owner(switchKey).plausible) {
        if (voice.view().fresh()) {
          LaggingSwitch entry = voice.view().lagging(switchKey);
          if (entry == null || entry.contact() == Contact.REACHED) {
            return false;
          }
          lost |= entry.contact() == Contact.LOST;
        }
      }
    }
    return lost;
  }

  private boolean awaits(AwaitedChange change, int switchKey) {
    return !change.onlyReachable() || !away(switchKey);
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

  private static boolean current(ReplicaView view, long due) {
    return view.fresh() && view.head() >= due;
  }

  /** The last group that this member had a second ago. */
  public long due() {
    return recentGroups[oldestRecent];
  }

  /**
   * The one rule for whose word on a switch's present state counts: a replica that is not current
   * has no say while a current one, of no older release, attends to the switch.
   */
  boolean outranked(Voice voice, int switchKey) {
    return !current(voice.view())
        && owners(switchKey)
            .anyMatch(
                other ->
                    current(other.view())
                        && rulesVersion(other) >= rulesVersion(voice)
                        && other.view().attends(switchKey));
  }

  /** The replicas of every tier that are heard for the switch. */
  private Stream<Voice> owners(int switchKey) {
    return tiers.stream().flatMap(tier -> heard(tier.owner(switchKey)));
  }

  private List<ReplicaView> witnesses(int switchKey) {
    return owners(switchKey)
        .filter(voice -> !outranked(voice, switchKey))
        .map(Voice::view)
        .toList();
  }

  private void switchChanged(int switchKey) {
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

  /** The successions whose heir has not confirmed its registration. */
  private List<Succession> unconfirmed(Tier tier, Predicate<Succession> which) {
    if (log.successions().isEmpty()) {
      return List.of();
    }
    return log.successions().stream().filter(which).filter(each -> !confirmed(tier, each)).toList();
  }

  private static boolean confirmed(Tier tier, Succession succession) {
    int heir = succession.heir();
    return tier.owner(heir)
        .any(view -> view.confirmedThrough(heir) >= succession.group() || view.findsGone(heir));
  }

  /**
   * What holds the wait up in the tier, or null if nothing does.
   *
   * @param fromShard where to start looking, as those before it had finished last time
   */
  @Nullable Obstacle obstacle(Tier tier, AwaitedChange change, int fromShard) {
    if (change.group() > tier.head()) {
      return new Obstacle(GROUP, tier.count(), change.group());
    }
    BitSet left = tier.concerned(change);
    for (int i = fromShard; !left.isEmpty(); left.clear(i)) {
      i = left.nextSetBit(i);
      i = i < 0 ? left.nextSetBit(0) : i;
      Obstacle found = obstacle(tier.shards.get(i), change);
      if (found != null) {
        return found;
      }
    }
    List<Succession> heirs =
        unconfirmed(tier, each -> each.covers(change) && awaits(change, each.heir()));
    if (!heirs.isEmpty()) {
      return new Obstacle(SHARD, tier.count(), tier.owner(heirs.getFirst().heir()).shard.index());
    }
    List<LaggingSwitch> spoiling = spoiling(change);
    if (spoiling.isEmpty() && distrustedBefore == 0) {
      return null;
    }
    return Stream.concat(spoiling.stream(), strays(tier, change))
        .filter(it -> awaits(change, it.key()))
        .findFirst()
        .map(it -> Obstacle.ofSwitch(it.key()))
        .orElse(null);
  }

  private @Nullable Obstacle obstacle(Replicas replicas, AwaitedChange change) {
    ReplicaView decided = firstDecided(replicas, change);
    if (decided != null) {
      int key =
          decided.firstHoldingUp(change, each -> awaits(change, each) && !vouched(each, change));
      if (key == ReplicaView.NO_SWITCH) {
        return null;
      }
      if (!replicas.any(view -> view.fresh() && !view.holdsUp(key, change, departures))) {
        return Obstacle.ofSwitch(key);
      }
    }
    return new Obstacle(SHARD, replicas.shard.count(), replicas.shard.index());
  }

  /** Any such replica will do, since one that knows more vouches for the switches that it lists. */
  private static @Nullable ReplicaView firstDecided(Replicas replicas, AwaitedChange change) {
    for (Voice voice : replicas.valid) {
      if (voice.view().promptSwitchesHave(change)) {
        return voice.view();
      }
    }
    return null;
  }

  /** Who holds the change up, according to the tier that knows most. */
  Pending pending(AwaitedChange change) {
    return tiers.stream()
        .map(tier -> pending(tier, change))
        .min(
            Comparator.<Pending>comparingInt(each -> each.undecided().indexes().cardinality())
                .thenComparingInt(each -> each.switches().size()))
        .orElseGet(() -> pending(new Tier(1), change));
  }

  /** If only shards that are {@linkplain Tier#away away} have yet to finish with it; else null. */
  public @Nullable Pending leftToAbsent(AwaitedChange change) {
    if (tiers.isEmpty()) {
      return leftToAbsent(unheard, change);
    }
    for (Tier tier : tiers) {
      Pending left = leftToAbsent(tier, change);
      if (left != null) {
        return left;
      }
    }
    return null;
  }

  private @Nullable Pending leftToAbsent(Tier tier, AwaitedChange change) {
    Shards away = tier.away();
    Pending left = away.isEmpty() ? null : pending(tier, change);
    return left != null
            && (change.onlyReachable() ? left.allAway() : left.switches().isEmpty())
            && left.undecided().indexes().stream().allMatch(away.indexes()::get)
        ? left
        : null;
  }

  Pending pending(Tier tier, AwaitedChange change) {
    var switches = new TreeSet<>(Comparator.comparingInt(LaggingSwitch::key));
    switches.addAll(spoiling(change));
    strays(tier, change).forEach(switches::add);
    BitSet undecided = tier.behind(change.group());
    BitSet concerned = tier.concerned(change);
    for (int i = -1; (i = concerned.nextSetBit(i + 1)) >= 0; ) {
      ReplicaView decided = firstDecided(tier.shards.get(i), change);
      if (decided == null) {
        undecided.set(i);
      } else {
        var _ =
            decided.firstHoldingUp(
                change,
                key -> {
                  if (!vouched(key, change)) {
                    switches.add(requireNonNull(decided.lagging(key)));
                  }
                  return false;
                });
      }
    }
    for (Succession each : unconfirmed(tier, succession -> succession.covers(change))) {
      Replicas owner = tier.owner(each.heir());
      owner.valid.stream()
          .flatMap(voice -> Stream.ofNullable(voice.view().lagging(each.heir())))
          .findFirst()
          .ifPresentOrElse(switches::add, () -> undecided.set(owner.shard.index()));
    }
    return new Pending(
        List.copyOf(switches),
        new Shards(tier.count(), undecided),
        switches.stream().allMatch(each -> away(each.key())));
  }

  /** A group through which every switch has confirmed everything, or 0. */
  long installedThrough() {
    return heirsConfirmed() ? frontier(ReplicaView::frontier) : 0;
  }

  /** The same, leaving out what deleted switches lack. */
  public long installedOnLive() {
    return heirsConfirmed() ? frontier(ReplicaView::liveFrontier) : 0;
  }

  /** Until then, nobody knows from which group on an heir's datapath lacks rules. */
  private boolean heirsConfirmed() {
    return openSuccessions().isEmpty();
  }

  private List<Succession> openSuccessions() {
    return log.successions().stream()
        .filter(each -> tiers.stream().noneMatch(tier -> confirmed(tier, each)))
        .toList();
  }

  public Shortfalls shortfalls(long installedOnLive) {
    return new Shortfalls(
        installedOnLive, departures, openSuccessions(), recollectionWith(view -> !view.fresh()));
  }

  /** Whether every switch has confirmed the group, but for those that cannot be reached. */
  public boolean onlyAbsentLack(CommitPoint point) {
    return point.cluster() == log.cluster()
        && frontier(ReplicaView::promptFrontier) >= point.group()
        && all()
            .flatMap(Tiers::heard)
            .flatMap(voice -> voice.view().lagging().stream())
            .noneMatch(
                each -> each.driven() && each.busy() && each.firstLacking() <= point.group());
  }

  private long frontier(ToLongFunction<ReplicaView> measure) {
    long best = 0;
    for (Tier tier : tiers) {
      best = Math.max(best, tier.frontier(measure));
    }
    return best;
  }

  public Settled settled() {
    return settled(
        tiers.stream()
            .max(Comparator.comparingLong(tier -> tier.frontier(ReplicaView::promptFrontier)))
            .orElse(unheard));
  }

  /** A shard that is away must not keep the others' numbers from being used again. */
  private Settled settled(Tier tier) {
    Shards away = tier.away();
    long group =
        tier.shards.stream()
            .filter(replicas -> !away.indexes().get(replicas.shard.index()))
            .mapToLong(replicas -> replicas.best(ReplicaView::promptFrontier, 0))
            .reduce(away.isEmpty() ? Long.MAX_VALUE : log.group(), Math::min);
    var lagging = new IntOpenHashSet(spoiled.keys());
    // An heir's datapath may lack groups from before the heir, which no report lists.
    unconfirmed(tier, _ -> true).forEach(each -> lagging.add(each.heir()));
    for (Replicas replicas : tier.shards) {
      for (Voice voice : replicas.valid) {
        for (LaggingSwitch entry : voice.view().lagging()) {
          int key = entry.key();
          if (!lagging.contains(key)
              && !replicas.any(view -> view.confirmedThrough(key) >= group)) {
            lagging.add(key);
          }
        }
      }
    }
    return new Settled(group, IntArrayList.wrap(lagging.intStream().sorted().toArray()), away);
  }

  /**
   * The switches that lag according to the replica that drives them, or to all replicas. An older
   * release has no say about a switch for which a newer one is heard.
   */
  public Int2ObjectMap<LaggingSwitch> lagging() {
    var lagging = new Int2ObjectOpenHashMap<LaggingSwitch>();
    boolean mixed = all().flatMap(Tiers::heard).map(Tiers::rulesVersion).distinct().count() > 1;
    forEachShard(
        replicas -> {
          List<Voice> heard = heard(replicas).toList();
          for (Voice voice : heard) {
            for (LaggingSwitch entry : voice.view().lagging()) {
              int key = entry.key();
              if ((mixed && superseded(voice, key)) || outranked(voice, key)) {
                continue;
              }
              if (entry.driven()) {
                lagging.put(key, entry);
              } else if (!lagging.containsKey(key) && peersAgree(voice, heard, key)) {
                lagging.put(key, entry);
              }
            }
          }
        });
    return lagging;
  }

  /** Only twins can stand in for each other: the other tier of a resize is about to be stopped. */
  private static boolean peersAgree(Voice voice, List<Voice> heard, int switchKey) {
    return heard.stream()
        .allMatch(
            peer ->
                rulesVersion(peer) != rulesVersion(voice)
                    || peer.link().peers() != voice.link().peers()
                    || peer.view().lagging(switchKey) != null);
  }

  /** The switches of which some replica cannot tell which tenants' changes they lack. */
  public IntList lackingAnything() {
    var keys = new IntLinkedOpenHashSet();
    forEachShard(each -> each.valid.forEach(voice -> keys.addAll(voice.view().lackingAnything())));
    return new IntArrayList(keys);
  }

  private boolean superseded(Voice voice, int switchKey) {
    return owners(switchKey).anyMatch(other -> rulesVersion(other) > rulesVersion(voice));
  }

  /** The shards with a replica that is heard, and has the group that is due. */
  public List<Shards> covered(long due) {
    List<Shards> covered = new ArrayList<>();
    for (Tier tier : tiers) {
      var indexes = new BitSet();
      for (Replicas each : tier.shards) {
        indexes.set(each.shard.index(), heard(each).anyMatch(voice -> current(voice.view(), due)));
      }
      covered.add(new Shards(tier.count(), indexes));
    }
    return covered;
  }

  /** Those of every replica that covers a shard, or none if some tier has nothing in arrears. */
  public List<Arrears> arrears(long due, IntSet listed) {
    List<Arrears> all = new ArrayList<>();
    for (Tier tier : tiers) {
      boolean clear = true;
      for (Replicas each : tier.shards) {
        List<Arrears> ofShard =
            heard(each)
                .filter(voice -> current(voice.view(), due))
                .map(voice -> voice.view().arrears(each.shard, due, listed))
                .toList();
        clear &= ofShard.stream().anyMatch(Arrears::isEmpty);
        all.addAll(ofShard);
      }
      if (clear) {
        return List.of();
      }
    }
    return all.stream().allMatch(Arrears::isEmpty) ? List.of() : all;
  }

  public List<Voice> voices() {
    return all().flatMap(replicas -> replicas.voices.stream()).toList();
  }

  public List<InstallStatus.Reporter> reporters() {
    List<InstallStatus.Reporter> reporters = new ArrayList<>();
    forEachShard(replicas -> replicas.voices.forEach(voice -> reporters.add(reporter(voice))));
    return reporters;
  }

  private InstallStatus.Reporter reporter(Voice voice) {
    ReplicaView view = voice.view();
    return new InstallStatus.Reporter(
        voice.link().node(),
        voice.shard().index(),
        voice.shard().count(),
        ours(view),
        !view.fresh(),
        view.written(),
        Math.max(0, view.frontier()),
        view.head(),
        view.progress().whole(),
        rulesVersion(voice),
        view.progress().cutOff());
  }

  /**
   * An idle link to the switch's most advanced replica of the newest release, if it has the group.
   */
  public @Nullable ChassisLink toAsk(int switchKey, long group) {
    return tiers.stream()
        .flatMap(tier -> tier.owner(switchKey).voices.stream())
        .filter(voice -> ours(voice.view()) && voice.view().head() >= group && voice.link().idle())
        .filter(voice -> !superseded(voice, switchKey))
        .max(Comparator.comparingLong(voice -> voice.view().head()))
        .map(Voice::link)
        .orElse(null);
  }

  private static int rulesVersion(Voice voice) {
    return voice.link().rulesVersion();
  }

  /** The replicas whose word is about the present. */
  private static Stream<Voice> heard(Replicas replicas) {
    return replicas.plausible.stream().filter(voice -> voice.view().fresh());
  }

  private void forEachShard(Consumer<Replicas> action) {
    tiers.forEach(tier -> tier.shards.forEach(action));
  }

  private Stream<Replicas> all() {
    return tiers.stream().flatMap(tier -> tier.shards.stream());
  }
}
