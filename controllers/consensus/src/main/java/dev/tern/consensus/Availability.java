package dev.tern.consensus;

import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.Voters;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this member takes requests, decided on the loop and read from anywhere. It starts to once
 * the gate is open and it has caught up, which it must do again whenever it falls behind. After
 * that, requests wait out an election, but are refused at once when none can succeed, so that
 * clients turn to another member. They also wait out a brief silence of peers that are still
 * linked, although the member does not count as ready meanwhile.
 */
final class Availability {
  private static final Logger LOG = LoggerFactory.getLogger(Availability.class);
  private static final long ELECTION_PATIENCE_NANOS = 4_000_000_000L;
  private static final long DISK_PATIENCE_NANOS = 5_000_000_000L;

  /** Busy cores or disks silence peers for longer than an election timeout. */
  private static final long SILENCE_PATIENCE_NANOS = 1_000_000_000L;

  /** Members that stopped together have logs that end no further apart than this. */
  private static final int ENTRIES_IN_FLIGHT = 64;

  private static final String NO_LEADER = "the input controllers have no leader";

  private final String self;
  private final LogEnd logAtStart;
  private volatile boolean restartsWithAll;
  private final RestartGateRunner gateRunner;
  private final Peers peers;
  private final DataFolder folder;
  private final long patienceTicks;
  private final long silenceTicks;
  private final String cutOff;
  private final String catchingUp;
  private final CatchUp catchUp;
  private final Handover handover;

  private final Set<String> withHungDisks = new TreeSet<>();

  private volatile @Nullable String problem;
  private volatile @Nullable String refusal;
  private long patientUntilTick;
  private volatile boolean joined;
  private long leaderlessTicks;
  private long refusingTicks;
  private @Nullable String logged;
  private boolean stopped;

  Availability(
      String self,
      RestartGateRunner gateRunner,
      Peers peers,
      CatchUp catchUp,
      Handover handover,
      DataFolder folder,
      Settings settings) {
    this.self = self;
    this.gateRunner = gateRunner;
    this.peers = peers;
    this.catchUp = catchUp;
    this.handover = handover;
    this.folder = folder;
    this.logAtStart = folder.promises().log();
    this.patienceTicks = ELECTION_PATIENCE_NANOS / settings.tickNanos();
    this.silenceTicks = SILENCE_PATIENCE_NANOS / settings.tickNanos();
    this.cutOff = self + " cannot reach a majority of the input controllers";
    this.catchingUp = self + " is catching up with the leader";
    this.problem = self + " is starting";
    this.refusal = problem;
  }

  /** Why this member is not ready, or null if it is. */
  @Nullable String problem() {
    return unlessDiskHangs(problem);
  }

  /** Why requests are refused, or null if they are taken. */
  @Nullable String refusal() {
    return unlessDiskHangs(refusal);
  }

  /** Not decided on the loop, which a hung disk can stop. */
  private @Nullable String unlessDiskHangs(@Nullable String reason) {
    return diskHangs() ? "the disk of " + self + " has not finished a write for 5 s" : reason;
  }

  void heard(String peer, boolean diskHangs) {
    if (diskHangs) {
      withHungDisks.add(peer);
    } else {
      withHungDisks.remove(peer);
    }
  }

  boolean diskHangs() {
    return folder.stalledNanos() > DISK_PATIENCE_NANOS;
  }

  /** Whether it has caught up since it started. */
  boolean joined() {
    return joined;
  }

  /** Returns why requests that are waiting should be given up, or null if they should not. */
  @Nullable String tick(@Nullable Leader leader) {
    leaderlessTicks = leader == null ? leaderlessTicks + 1 : 0;
    update(leader);
    refusingTicks = problem == null ? 0 : refusingTicks + 1;
    logged = problem == null ? null : logged;
    if (leader == null && problem != null) {
      catchUp.fellBehind();
    }
    if (refusingTicks % patienceTicks == patienceTicks - 1
        && refusal != null
        && !Objects.equals(refusal, logged)) {
      logged = refusal;
      LOG.warn("refusing requests: {}", refusal);
    }
    return joined && (catchUp.wasLevel() || leader == null) ? refusal : null;
  }

  void update(@Nullable Leader leader) {
    if (stopped) {
      return;
    }
    String found = decide(leader);
    if (problem == null && cutOff.equals(found)) {
      patientUntilTick = peers.ticks() + silenceTicks;
    }
    problem = found;
    restartsWithAll =
        !joined && (NO_LEADER.equals(found) || catchingUp.equals(found)) && noneIsFurther();
    refusal = waitsOut(found) ? null : found;
  }

  /** See {@link ReplicatedLog#restartsWithAll}. */
  boolean restartsWithAll() {
    return restartsWithAll;
  }

  private boolean noneIsFurther() {
    LogEnd best = peers.bestLogInReach();
    return best.term() == logAtStart.term()
        && best.index() <= logAtStart.index() + ENTRIES_IN_FLIGHT;
  }

  /** A member that has been without peers and leader must catch up, which is part of the wait. */
  private boolean waitsOut(@Nullable String found) {
    return peers.ticks() < patientUntilTick
        && (cutOff.equals(found) || catchingUp.equals(found))
        && Voters.majority(
            gateRunner.members(), name -> name.equals(self) || peers.link(name) != null);
  }

  String stop() {
    stopped = true;
    String reason = self + " is stopping";
    problem = reason;
    refusal = reason;
    return reason;
  }

  private @Nullable String decide(@Nullable Leader leader) {
    if (leader == null && !joined && !peers.strangers().isEmpty()) {
      return "the data folder of %s belongs to another cluster than that of %s"
          .formatted(self, String.join(" and ", peers.strangers()));
    }
    String objection = gateRunner.objection();
    if (objection != null) {
      return objection;
    }
    List<String> members = gateRunner.members();
    Predicate<String> present = name -> peers.hears(name) || (leader == null && mayBeVoting(name));
    boolean alone = !Voters.majority(members, present);
    withHungDisks.retainAll(members);
    if (!alone
        && !Voters.majority(members, name -> present.test(name) && !withHungDisks.contains(name))) {
      return "no majority of the input controllers can save, since the disk of %s hangs"
          .formatted(String.join(" and of ", withHungDisks));
    }
    if (leader != null && handover.outpacedBy(leader.name())) {
      catchUp.fellBehind();
      return self + " runs far slower than the leader";
    }
    if (leader != null && !(alone && leader.name().equals(self))) {
      return caughtUp() ? null : catchingUp;
    }

    if (!members.contains(self)) {
      return self + " is not one of the cluster's members";
    }
    if (alone) {
      return cutOff;
    }
    if (folder.promises().log().equals(LogEnd.EMPTY)) {
      return "the data folder of %s is empty: it waits to be added to a cluster, or for --found"
          .formatted(self);
    }
    return joined && leaderlessTicks <= patienceTicks ? null : NO_LEADER;
  }

  private boolean mayBeVoting(String peer) {
    PeerLink link = peers.link(peer);
    return link != null && link.mayBeVoting();
  }

  private boolean caughtUp() {
    boolean level = folder.promises().cluster() != 0 && catchUp.level();
    joined |= level;
    return level;
  }
}
