package dev.tern.confirm.tier;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.OverdueWork;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the replicas and their switches stand just now, for the status and for duties. */
public record Overview(Tiers tiers) {
  /**
   * The switches that lag according to the replica that drives them, or to all replicas. A release
   * has no say about a switch for which one of higher {@linkplain MixedReleases#rank rank} is
   * heard.
   *
   * @param spokenThrough is filled in, for {@link InstallStatus#spokenThrough}
   */
  public Int2ObjectMap<LaggingSwitch> lagging(Int2LongMap spokenThrough) {
    var lagging = new Int2ObjectOpenHashMap<LaggingSwitch>();
    boolean mixed =
        tiers.all().flatMap(Tiers::heard).map(Tiers::rulesVersion).distinct().count() > 1;
    tiers.forEachShard(
        replicas -> {
          List<Voice> heard = Tiers.heard(replicas).toList();
          for (Voice voice : heard) {
            for (LaggingSwitch entry : voice.view().lagging()) {
              int key = entry.key();
              if ((mixed && superseded(voice, key)) || tiers.outranked(voice, key)) {
                continue;
              }
              if (entry.driven()
                  || (!lagging.containsKey(key) && peersAgree(voice, heard, entry))) {
                spokenThrough.put(key, voice.view().head());
                lagging.put(key, entry);
              }
            }
          }
        });
    return lagging;
  }

  /** Only twins can stand in for each other: the other tier of a resize is about to be stopped. */
  private static boolean peersAgree(Voice voice, List<Voice> heard, LaggingSwitch entry) {
    return heard.stream()
        .allMatch(
            peer ->
                Tiers.rulesVersion(peer) != Tiers.rulesVersion(voice)
                    || peer.link().peers() != voice.link().peers()
                    || peer.view().head() < entry.addressedAt()
                    || peer.view().lagging(entry.key()) != null);
  }

  /** Whether it is known who has left each of the switches that may lack anything. */
  public boolean knowsDepartures() {
    return tiers
        .all()
        .flatMap(each -> each.valid.stream())
        .allMatch(voice -> voice.view().knows(tiers.departures()));
  }

  /** The switches of which some replica cannot tell which tenants' changes they lack. */
  public IntList lackingAnything() {
    var keys = new IntLinkedOpenHashSet();
    tiers.forEachShard(
        each -> each.valid.forEach(voice -> keys.addAll(voice.view().lackingAnything())));
    return new IntArrayList(keys);
  }

  /** In a rollout this is asked of every switch. */
  private boolean superseded(Voice voice, int switchKey) {
    int rank = tiers.releases.rank(voice, switchKey);
    for (Tier tier : tiers.each()) {
      for (Voice other : tier.owner(switchKey).plausible) {
        if (other.view().fresh() && tiers.releases.rank(other, switchKey) > rank) {
          return true;
        }
      }
    }
    return false;
  }

  /** The shards with a replica that is heard, and has the group that is due. */
  public List<Shards> covered(long due) {
    List<Shards> covered = new ArrayList<>();
    for (Tier tier : tiers.each()) {
      var indexes = new BitSet();
      for (Replicas each : tier.shards) {
        indexes.set(
            each.shard.index(),
            Tiers.heard(each).anyMatch(voice -> Tiers.current(voice.view(), due)));
      }
      covered.add(new Shards(tier.count(), indexes));
    }
    return covered;
  }

  /** Those of every replica that covers a shard, or none if some tier has nothing in arrears. */
  public List<OverdueWork> arrears(long due, IntSet listed) {
    List<OverdueWork> all = new ArrayList<>();
    for (Tier tier : tiers.each()) {
      boolean clear = true;
      for (Replicas each : tier.shards) {
        List<OverdueWork> ofShard =
            Tiers.heard(each)
                .filter(voice -> Tiers.current(voice.view(), due))
                .map(voice -> voice.view().arrears(each.shard, due, listed))
                .toList();
        clear &= ofShard.stream().anyMatch(OverdueWork::isEmpty);
        all.addAll(ofShard);
      }
      if (clear) {
        return List.of();
      }
    }
    return all.stream().allMatch(OverdueWork::isEmpty) ? List.of() : all;
  }

  public List<InstallStatus.Reporter> reporters() {
    List<InstallStatus.Reporter> reporters = new ArrayList<>();
    long byOldTier = tiers.releases.writtenByOldTier();
    tiers.forEachShard(
        replicas ->
            replicas.voices.stream()
                .filter(voice -> !tiers.releases.withdrawn(voice))
                .forEach(voice -> reporters.add(reporter(voice, byOldTier))));
    return reporters;
  }

  private InstallStatus.Reporter reporter(Voice voice, long byOldTier) {
    ReplicaView view = voice.view();
    return new InstallStatus.Reporter(
        voice.link().node(),
        voice.shard().index(),
        voice.shard().count(),
        ours(view),
        !view.fresh(),
        tiers.releases.incoming(voice)
            ? Math.min(view.written(), byOldTier)
            : tiers.releases.written(voice),
        Math.max(0, view.frontier()),
        view.head(),
        view.progress().whole(),
        Tiers.rulesVersion(voice),
        view.progress().cutOff(),
        view.starting());
  }

  private boolean ours(ReplicaView view) {
    return view.cluster() != 0 && view.cluster() == tiers.log().cluster();
  }

  /**
   * An idle link to the switch's most advanced replica of the release that is to have it, if it has
   * the group.
   */
  public @Nullable ChassisLink toAsk(int switchKey, long group) {
    return tiers.each().stream()
        .flatMap(tier -> tier.owner(switchKey).voices.stream())
        .filter(voice -> ours(voice.view()) && voice.view().head() >= group && voice.link().idle())
        .filter(voice -> !superseded(voice, switchKey))
        .max(Comparator.comparingLong(voice -> voice.view().head()))
        .map(Voice::link)
        .orElse(null);
  }
}
