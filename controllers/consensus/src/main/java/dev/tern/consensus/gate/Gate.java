package dev.tern.consensus.gate;

import dev.tern.consensus.gate.Report.Standing;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's restart gate, used from one thread. It only moves forward:
 *
 * <pre>
 * SHUT --a report completes a proof--&gt; CATCHING_UP --own log reaches the floor--&gt; OPEN
 * </pre>
 *
 * <p>A note that vouches for the disk starts it open. While it is shut the member takes no part in
 * Raft. A proof bounds what the former self can have promised: a term, which the member enters with
 * its vote spent, and a floor for the log. While catching up it votes as if its log ended at the
 * floor, so a cluster whose members all restarted can still elect the holder of the best log. It
 * also goes on asking, since a later proof may give a lower floor: the first can include an entry
 * that was never committed and is now gone from every member.
 *
 * <p>A recovery is forced if an operator's word stands in for the proof, or most disks are empty.
 * Saved entries may then be lost, so the member enters a new one of the {@link Eras}.
 */
public final class Gate {
  /** See the class comment. */
  public enum State {
    SHUT,
    CATCHING_UP,
    OPEN
  }

  /** What the gate has the member do. */
  public interface Effects {
    /** Durably enter this term, if in a lower one, and vote for no one else in it. */
    void spendVote(long term);

    /** The disk holds every promise now: keep a complete note from here on. */
    void opened();
  }

  private final String self;
  private final boolean mayFound;
  private final Report own;
  private final Effects effects;
  private final Map<String, Report> reports = new TreeMap<>();

  private Promises noted;
  private State state = State.SHUT;
  private long round = 1;
  private Set<String> heardInLastRound = Set.of();
  private LogEnd bestInLastRound = LogEnd.EMPTY;
  private long spentTerm;
  private LogEnd floor = LogEnd.EMPTY;
  private LogEnd ownLog;

  /**
   * Creates a shut gate; {@link #start} comes next.
   *
   * @param members the voters as the disk has them, or the cluster file if the disk is empty
   */
  public Gate(
      String self,
      Promises disk,
      List<String> members,
      @Nullable Note note,
      boolean mayFound,
      Effects effects) {
    this.self = self;
    this.mayFound = mayFound;
    this.effects = effects;
    this.ownLog = disk.log();
    this.noted = note == null ? Promises.NONE : note.promises();
    this.own = new Report(disk.cluster(), disk.term(), disk.log(), Standing.UNPROVEN, members);
    if (members.equals(List.of(self)) || (note != null && note.vouchesFor(disk))) {
      state = State.OPEN;
    }
  }

  public void start() {
    if (state == State.OPEN) {
      effects.opened();
    }
  }

  public State state() {
    return state;
  }

  /** The number to put in questions to peers. It changes when they must all be asked again. */
  public long round() {
    return round;
  }

  /** Takes a peer's answer to a question that this very process asked. */
  public void heard(String peer, long askedInRound, Report report) {
    if (state == State.OPEN || askedInRound != round) {
      return;
    }
    reports.put(peer, report);
    if (clusterIds() > 1) {
      return;
    }
    if (reports.entrySet().stream().anyMatch(each -> confirmed(each.getKey(), each.getValue()))) {
      prove();
    } else if (missing(reports.keySet()).isEmpty()) {
      // An entry can be committed between two answers of one round, and be in neither.
      if (missing(heardInLastRound).isEmpty()) {
        prove();
      } else {
        nextRound();
      }
    }
  }

  /** Whether the peer leads, and a majority without this member has not gone past its term. */
  private boolean confirmed(String peer, Report leader) {
    if (leader.standing() != Standing.LEADER || !leader.members().contains(peer)) {
      return false;
    }
    long confirming =
        leader.members().stream()
            .map(reports::get)
            .filter(each -> each != null && each.standing() != Standing.UNPROVEN)
            .filter(each -> each.term() <= leader.term())
            .count();
    return confirming > leader.members().size() / 2;
  }

  private void nextRound() {
    heardInLastRound = Set.copyOf(reports.keySet());
    bestInLastRound = best().log();
    reports.clear();
    round++;
  }

  private void prove() {
    Report best = best();
    boolean noteApplies = noted.cluster() != 0 && noted.cluster() == best.cluster();
    LogEnd bound = noteApplies ? best.log().max(noted.log()) : best.log();
    if (state == State.SHUT) {
      state = State.CATCHING_UP;
      floor = bound;
      spentTerm = Math.max(highestTerm(), noteApplies ? noted.term() : 0);
      spentTerm = majorityLost() ? Eras.termAfter(Eras.of(spentTerm)) : spentTerm;
      effects.spendVote(spentTerm);
    } else if (floor.reaches(bound)) {
      floor = bound;
    }
    nextRound();
    saved(ownLog);
  }

  /** A cluster that is being founded or restored has a leader, or no more than its first entry. */
  private boolean majorityLost() {
    Report best = best();
    long empty =
        best.members().stream()
            .map(name -> name.equals(self) ? own : reports.get(name))
            .filter(each -> each != null && each.log().equals(LogEnd.EMPTY))
            .count();
    return empty > best.members().size() / 2
        && best.log().index() > 1
        && all().noneMatch(each -> each.standing() == Standing.LEADER);
  }

  /** This member's log, on disk, now ends here. */
  public void saved(LogEnd log) {
    ownLog = log;
    if (state == State.CATCHING_UP && log.reaches(floor)) {
      open();
    }
  }

  /**
   * The operator's override: go on from the best disk that was heard of since the last override.
   *
   * @param nowSeconds stands in for the eras of the members that were not heard
   */
  public void trust(long nowSeconds) {
    if (state != State.OPEN) {
      long known = Math.max(Math.max(highestTerm(), spentTerm), noted.term());
      spentTerm = Eras.termAfter(Math.max(Eras.of(known), nowSeconds));
      effects.spendVote(spentTerm);
      state = State.CATCHING_UP;
      noted = Promises.NONE;
      floor = best().log().max(bestInLastRound);
      nextRound();
      bestInLastRound = LogEnd.EMPTY;
      saved(ownLog);
    }
  }

  private void open() {
    state = State.OPEN;
    floor = LogEnd.EMPTY;
    effects.opened();
  }

  /** Whether to take entries, heartbeats and snapshots from a leader. */
  public boolean mayFollow() {
    return state != State.SHUT;
  }

  /** Whether Raft may consider a request for a vote or a pre-vote. */
  public boolean mayVote(long term, LogEnd candidateLog) {
    return state != State.SHUT && term > spentTerm && candidateLog.reaches(floor);
  }

  public boolean mayCampaign(LogEnd ownLog) {
    return state == State.OPEN && (mayFound || !ownLog.equals(LogEnd.EMPTY));
  }

  /** Why the gate is not open, for the operator. */
  public @Nullable String waitingFor() {
    return switch (state) {
      case OPEN -> null;
      case CATCHING_UP ->
          (floor.equals(noted.log()) && !bestInLastRound.reaches(floor)
                  ? "%s once had log entry %d of term %d, which no disk has now; see trust-disk"
                  : "%s is catching up to log entry %d of term %d")
              .formatted(self, floor.index(), floor.term());
      case SHUT ->
          clusterIds() > 1
              ? "the data folders of the input controllers come from different clusters"
              : "%s cannot tell whether its disk is old until it hears from %s"
                  .formatted(self, String.join(" and ", missing(reports.keySet())));
    };
  }

  private List<String> missing(Collection<String> heard) {
    return best().members().stream()
        .filter(name -> !name.equals(self) && !heard.contains(name))
        .toList();
  }

  private Report best() {
    return all().max(Comparator.comparing(Report::log)).orElseThrow();
  }

  private long highestTerm() {
    return all().mapToLong(Report::term).max().orElseThrow();
  }

  private long clusterIds() {
    return all().mapToLong(Report::cluster).filter(id -> id != 0).distinct().count();
  }

  private Stream<Report> all() {
    return Stream.concat(Stream.of(own), reports.values().stream());
  }
}
