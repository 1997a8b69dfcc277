package dev.tern.confirm;

import dev.tern.node.Shard;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chassis replicas that an input controller hears, by tier and shard. A tier is all replicas
 * with the same shard count; two run side by side during a resize. A change is installed when, in
 * some tier, some replica of each shard has finished with it; when for each switch that lags there,
 * a replica of any tier vouches; and when no {@link Succession} or spoiled table holds it up.
 */
final class Tiers {
  /** Every replica heard for one shard. */
  final class Replicas {
    private final Shard shard;
    private final List<ChassisLink> links = new ArrayList<>();

    private Replicas(Shard shard) {
      this.shard = shard;
    }

    boolean installed(AwaitedChange change) {
      for (ChassisLink link : links) {
        if (holds(link.view()) && link.view().installed(change, key -> vouched(key, change))) {
          return true;
        }
      }
      return false;
    }

    private boolean decided(AwaitedChange change) {
      return views().anyMatch(view -> view.promptSwitchesHave(change));
    }

    /** The replicas whose word is about the present. */
    private Stream<ChassisLink> heard() {
      return links.stream().filter(link -> link.view().fresh() && holds(link.view()));
    }

    private Stream<ReplicaView> views() {
      return links.stream().map(ChassisLink::view).filter(Tiers.this::holds);
    }
  }

  private final Map<Integer, List<Replicas>> byShardCount = new TreeMap<>();
  private AppliedLog log = AppliedLog.NOTHING;
  private Departures departures = Departures.UNKNOWN;

  /** The log's last group at each of the last ticks. */
  private final long[] recentGroups = new long[ReplicaView.SILENT_TICKS];

  private int oldestRecent;

  /** Takes the log's state. An old one makes answers late, but never wrong. */
  void follow(AppliedLog applied) {
    log = applied;
  }

  void follow(Departures known) {
    departures = known;
  }

  private boolean ours(ReplicaView view) {
    return view.cluster() != 0 && view.cluster() == log.cluster();
  }

  private boolean holds(ReplicaView view) {
    return view.holdsFor(log.cluster(), log.group());
  }

  void tick() {
    recentGroups[oldestRecent] = log.group();
    oldestRecent = (oldestRecent + 1) % recentGroups.length;
    all().forEach(replicas -> replicas.links.forEach(link -> link.view().tick()));
  }

  /** While one release takes over from another, each tier knows of some switches only. */
  private boolean vouched(int switchKey, AwaitedChange change) {
    return byShardCount.values().stream()
        .flatMap(tier -> owner(tier, switchKey).views())
        .anyMatch(view -> view.vouchesFor(switchKey, change, departures));
  }

  boolean anySpoiled() {
    return all().flatMap(Replicas::heard).anyMatch(link -> !link.view().spoiled().isEmpty());
  }

  /** The switches that should hold a part of the change, and are known to be wrong just now. */
  List<LaggingSwitch> spoiling(AwaitedChange change) {
    List<LaggingSwitch> found = new ArrayList<>(0);
    for (List<Replicas> tier : byShardCount.values()) {
      for (Replicas replicas : tier) {
        for (ChassisLink link : replicas.links) {
          ReplicaView view = link.view();
          if (!view.spoiled().isEmpty() && view.fresh() && holds(view)) {
            view.spoiled().stream().filter(entry -> entry.spoils(change)).forEach(found::add);
          }
        }
      }
    }
    return found;
  }

  /** The replicas of the shard that owns the switch. */
  private static Replicas owner(List<Replicas> tier, int switchKey) {
    return tier.stream().filter(each -> each.shard.owns(switchKey)).findFirst().orElseThrow();
  }

  /** The successions whose heir has not confirmed its registration. */
  private Stream<Succession> unconfirmed(List<Replicas> tier) {
    return log.successions().stream()
        .filter(
            each ->
                owner(tier, each.heir())
                    .views()
                    .noneMatch(view -> view.confirmedThrough(each.heir()) >= each.group()));
  }

  private boolean awaitsHeir(List<Replicas> tier, AwaitedChange change) {
    return !log.successions().isEmpty() && unconfirmed(tier).anyMatch(each -> each.covers(change));
  }

  void add(Shard shard, ChassisLink link) {
    List<Replicas> tier = byShardCount.computeIfAbsent(shard.count(), _ -> new ArrayList<>());
    while (tier.size() < shard.count()) {
      tier.add(new Replicas(new Shard(tier.size(), shard.count())));
    }
    tier.get(shard.index()).links.add(link);
  }

  void remove(Shard shard, ChassisLink link) {
    List<Replicas> tier = Objects.requireNonNull(byShardCount.get(shard.count()));
    tier.get(shard.index()).links.remove(link);
    if (tier.stream().allMatch(replicas -> replicas.links.isEmpty())) {
      byShardCount.remove(shard.count());
    }
  }

  /** Checks one change again and again, starting at the shard that held it up last time. */
  final class Probe {
    private final AwaitedChange change;
    private int blocker;

    Probe(AwaitedChange change) {
      this.change = change;
    }

    boolean installed() {
      for (List<Replicas> tier : byShardCount.values()) {
        int passed = 0;
        while (passed < tier.size() && tier.get(blocker % tier.size()).installed(change)) {
          blocker = (blocker + 1) % tier.size();
          passed++;
        }
        if (passed == tier.size() && !awaitsHeir(tier, change)) {
          return spoiling(change).isEmpty();
        }
      }
      return false;
    }
  }

  /** Whether {@link #pending} would name nobody. It stops at a tier's first undecided shard. */
  boolean nonePending(AwaitedChange change) {
    for (List<Replicas> tier : byShardCount.values()) {
      if (tier.stream().allMatch(replicas -> replicas.decided(change))
          && pending(tier, change).installed()) {
        return true;
      }
    }
    return false;
  }

  /** Who holds the change up, according to the tier that knows most. */
  Pending pending(AwaitedChange change) {
    return byShardCount.values().stream()
        .map(tier -> pending(tier, change))
        .min(
            Comparator.<Pending>comparingInt(pending -> pending.undecided().size())
                .thenComparingInt(pending -> pending.switches().size()))
        .orElse(new Pending(List.of(), List.of(new Shard(0, 1))));
  }

  private Pending pending(List<Replicas> tier, AwaitedChange change) {
    var switches = new TreeSet<>(Comparator.comparingInt(LaggingSwitch::key));
    switches.addAll(spoiling(change));
    var undecided = new LinkedHashSet<Shard>();
    for (Replicas replicas : tier) {
      List<ReplicaView> decided =
          replicas.views().filter(view -> view.promptSwitchesHave(change)).toList();
      if (decided.isEmpty()) {
        undecided.add(replicas.shard);
        continue;
      }
      IntSet keys = decided.getFirst().holdingUp(change);
      keys.removeIf(key -> vouched(key, change));
      keys.intStream().mapToObj(decided.getFirst()::lagging).forEach(switches::add);
    }
    for (Succession each : unconfirmed(tier).filter(each -> each.covers(change)).toList()) {
      Replicas owner = owner(tier, each.heir());
      owner
          .views()
          .flatMap(view -> Stream.ofNullable(view.lagging(each.heir())))
          .findFirst()
          .ifPresentOrElse(switches::add, () -> undecided.add(owner.shard));
    }
    return new Pending(List.copyOf(switches), List.copyOf(undecided));
  }

  /** A group through which every switch has confirmed everything, or 0. */
  long installedThrough() {
    // Nobody knows from which group on an heir's datapath lacks rules.
    boolean heirsConfirmed =
        log.successions().isEmpty()
            || byShardCount.values().stream().allMatch(t -> unconfirmed(t).findAny().isEmpty());
    return heirsConfirmed ? frontier(ReplicaView::frontier) : 0;
  }

  /**
   * The same, leaving out what deleted switches lack, or lacked when they were registered again.
   */
  long installedOnLive() {
    return frontier(ReplicaView::liveFrontier);
  }

  /** The group through which all shards have come by this measure; 0 if no tier is whole. */
  private long frontier(ToLongFunction<ReplicaView> measure) {
    long best = 0;
    for (List<Replicas> tier : byShardCount.values()) {
      long slowest = Long.MAX_VALUE;
      for (Replicas replicas : tier) {
        slowest = Math.min(slowest, replicas.views().mapToLong(measure).max().orElse(0));
      }
      best = Math.max(best, slowest);
    }
    return best;
  }

  Settled settled() {
    return byShardCount.values().stream()
        .map(this::settled)
        .max(Comparator.comparingLong(Settled::group))
        .orElse(new Settled(0, List.of()));
  }

  private Settled settled(List<Replicas> tier) {
    long group =
        tier.stream()
            .mapToLong(each -> each.views().mapToLong(ReplicaView::promptFrontier).max().orElse(0))
            .min()
            .orElse(0);
    var lagging = new TreeSet<Integer>();
    // An heir's datapath may lack groups from before the heir, which no report lists.
    unconfirmed(tier).map(Succession::heir).forEach(lagging::add);
    for (Replicas replicas : tier) {
      for (ReplicaView view : replicas.views().toList()) {
        for (LaggingSwitch entry : view.lagging()) {
          if (!entry.spoiled().isEmpty()
              || replicas.views().allMatch(any -> any.confirmedThrough(entry.key()) < group)) {
            lagging.add(entry.key());
          }
        }
      }
    }
    return new Settled(group, List.copyOf(lagging));
  }

  /**
   * The switches that lag according to the replica that drives them, or to all replicas. An older
   * release has no say about a switch for which a newer one is heard.
   */
  List<LaggingSwitch> lagging() {
    var lagging = new TreeMap<Integer, LaggingSwitch>();
    boolean mixed =
        all().flatMap(Replicas::heard).map(ChassisLink::rulesVersion).distinct().count() > 1;
    for (Replicas replicas : all().toList()) {
      List<ChassisLink> heard = replicas.heard().toList();
      for (ChassisLink link : heard) {
        List<ReplicaView> peers =
            heard.stream()
                .filter(peer -> peer.rulesVersion() == link.rulesVersion())
                .map(ChassisLink::view)
                .toList();
        for (LaggingSwitch entry : link.view().lagging()) {
          if (mixed && superseded(link, entry.key())) {
            continue;
          }
          if (entry.driven()) {
            lagging.put(entry.key(), entry);
          } else if (peers.stream().allMatch(peer -> peer.lagging(entry.key()) != null)) {
            lagging.putIfAbsent(entry.key(), entry);
          }
        }
      }
    }
    return List.copyOf(lagging.values());
  }

  private boolean superseded(ChassisLink link, int switchKey) {
    return byShardCount.values().stream()
        .flatMap(tier -> owner(tier, switchKey).heard())
        .anyMatch(other -> other.rulesVersion() > link.rulesVersion());
  }

  /** The shards with a replica that is heard, and has what was saved a second ago. */
  List<Shard> covered() {
    long due = recentGroups[oldestRecent];
    return all()
        .filter(replicas -> replicas.heard().anyMatch(link -> link.view().head() >= due))
        .map(replicas -> replicas.shard)
        .toList();
  }

  List<InstallStatus.Reporter> reporters() {
    return all()
        .flatMap(replicas -> replicas.links.stream().map(link -> reporter(replicas.shard, link)))
        .toList();
  }

  private InstallStatus.Reporter reporter(Shard shard, ChassisLink link) {
    ReplicaView view = link.view();
    return new InstallStatus.Reporter(
        link.node(),
        shard.index(),
        shard.count(),
        ours(view),
        !view.fresh(),
        view.written(),
        Math.max(0, view.frontier()));
  }

  /**
   * An idle link to the switch's most advanced replica of the newest release, if it has the group.
   */
  @Nullable ChassisLink toAsk(int switchKey, long group) {
    return all()
        .filter(replicas -> replicas.shard.owns(switchKey))
        .flatMap(replicas -> replicas.links.stream())
        .filter(link -> ours(link.view()) && link.view().head() >= group && link.idle())
        .filter(link -> !superseded(link, switchKey))
        .max(Comparator.comparingLong(link -> link.view().head()))
        .orElse(null);
  }

  private Stream<Replicas> all() {
    return byShardCount.values().stream().flatMap(List::stream);
  }
}
