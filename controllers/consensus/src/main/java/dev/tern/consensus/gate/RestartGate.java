package dev.tern.consensus.gate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process's restart gate, used from one thread. But for {@link #shut}, it only moves forward:
 *
 * <pre>
 * SHUT --a report completes a proof--&gt; CATCHING_UP --own log reaches the floor--&gt; OPEN
 * </pre>
 *
 * <p>A note that vouches for the disk starts it open. While it is shut the member takes no part in
 * Raft. A proof is a leader that a majority confirms, or the same answer twice from everyone whom
 * any disk or cluster file names. It bounds what the former self can have promised: a term, which
 * the member enters with its vote spent, and a floor for the log. While catching up it votes as if
 * its log ended at the floor, so a cluster whose members all restarted can still elect the holder
 * of the best log. It also goes on asking, since a later proof may give a lower floor: the first
 * can include an entry that is now gone from every member.
 *
 * <p>A recovery is forced if an operator's word stands in for the proof. Nothing else will do once
 * most members are {@link GateReport#forgetful}. Saved entries may then be lost, so the member
 * enters a new one of the {@link Eras}.
 */
public final class RestartGate {
  /** See the class comment. */
  public enum State {
    SHUT,
    CATCHING_UP,
    OPEN
  }

  /** The member behind the gate. */
  public interface Effects {
    /** What it would tell a peer now. */
    GateReport report();

    /** The wall clock. */
    long nowSeconds();

    /** Durably enter this term, if in a lower one, and vote for no one else in it. */
    void spendVote(long term);

    /** Durably stop being forgetful: what the disk lost is back, or a new history covers it. */
    void madeUp();

    /** The disk holds every promise now: keep a complete note from here on. */
    void opened();
  }

  private final String self;
  private final boolean mayFound;
  private final Effects effects;

  private Promises noted;
  private volatile State state = State.SHUT;
  private long roundNumber = 1;
  private GateRound round = new GateRound();
  private GateRound lastRound = new GateRound();
  private boolean confirmed;
  private long spentTerm;
  private LogEnd floor = LogEnd.EMPTY;
  private LogEnd ownLog;
  private @Nullable String recalled;
  private boolean awaitsOperator;

  /**
   * Creates a gate; {@link #start} comes next.
   *
   * @param members the voters as the disk has them, or the cluster file if the disk is empty
   */
  public RestartGate(
      String self,
      Promises disk,
      List<String> members,
      @Nullable BootNote note,
      boolean mayFound,
      Effects effects) {
    this.self = self;
    this.mayFound = mayFound;
    this.effects = effects;
    this.ownLog = disk.log();
    this.noted = note == null ? Promises.NONE : note.promises();
    confirmed = note != null && note.vouchesFor(disk);
    if (members.equals(List.of(self)) || confirmed) {
      state = State.OPEN;
    }
  }

  public void start() {
    if (state == State.OPEN) {
      open();
    } else {
      round.add(self, effects.report());
    }
  }

  /** Any thread may ask. */
  public State state() {
    return state;
  }

  /** Whether a note or a running leader let it in, and not just what the disks have. */
  public boolean confirmed() {
    return confirmed;
  }

  /** The number to put in questions to peers. It changes when they must all be asked again. */
  public long round() {
    return roundNumber;
  }

  /** Takes a peer's answer to a question that this very process asked. */
  public void heard(String peer, long askedInRound, GateReport report) {
    if (state == State.OPEN || askedInRound != roundNumber) {
      return;
    }
    round.add(peer, report);
    round.add(self, effects.report());
    if (round.clusters().size() > 1) {
      return;
    }
    if (round.confirmsLeader(self)) {
      confirmed |= state == State.SHUT;
      prove(round.bestLogOfMembers(), 0);
    } else if (round.missing().isEmpty()) {
      // An entry can be committed between two answers, and be in neither. A leader that is doing so
      // does not answer the same after it has lost the entry.
      if (round.repeats(lastRound)) {
        heardEveryoneTwice();
      } else {
        nextRound();
      }
    }
  }

  private void heardEveryoneTwice() {
    LogEnd best = round.bestLog();
    long nextEra = Eras.termAfter(Eras.of(best.term()));
    if (best.equals(LogEnd.EMPTY) && !mayFound && !round.hasFounder(self)) {
      // A disk may yet turn up, and it would have to start a new history.
      return;
    }
    if (best.equals(LogEnd.EMPTY) || (best.index() == 1 && round.bestLogIsWhole())) {
      // The cluster is being founded or restored, so a history starts in any case.
      effects.madeUp();
      prove(best, 0);
    } else if (round.majorityForgot() && (state == State.SHUT || !best.reaches(floor))) {
      // These may be removed machines, beside a cluster that runs. Only an operator knows.
      awaitsOperator = round.highestTerm() < nextEra;
      if (!awaitsOperator) {
        prove(best, nextEra);
      }
    } else if (round.highestTerm() >= nextEra || round.majorityForgot()) {
      prove(best, 0);
    } else if (round.canElect()) {
      // Else only a removed member can lead, whose log may lack what was saved without it.
      prove(round.bestLogOfMembers(), 0);
    }
  }

  /**
   * Acts on a proof.
   *
   * @param forcedTerm the least term in which a new history starts, or 0 if none need start
   */
  private void prove(LogEnd log, long forcedTerm) {
    Promises known = round.clusters().contains(noted.cluster()) ? noted : Promises.NONE;
    LogEnd bound = log.max(known.log());
    long term = Math.max(Math.max(round.highestTerm(), known.term()), forcedTerm);
    // A peer that has started an era no longer says that it forgot, so the era must be taken over.
    if (state == State.SHUT || Eras.of(term) > Eras.of(spentTerm)) {
      spendVote(term);
    }
    if (forcedTerm != 0) {
      effects.madeUp();
    }
    if (state == State.SHUT || floor.reaches(bound)) {
      floor = bound;
    }
    state = State.CATCHING_UP;
    recalled = round.outsiderWith(floor);
    nextRound();
    saved(ownLog);
  }

  /** A term for a new history to start in. */
  public long eraAfter(long term) {
    return Eras.termAfter(Math.max(Eras.of(term), effects.nowSeconds()));
  }

  private void spendVote(long term) {
    spentTerm = term;
    effects.spendVote(term);
  }

  /** Goes back to where a reboot would leave it. A new term ends whatever role the member has. */
  void shut() {
    state = State.SHUT;
    confirmed = false;
    spendVote(effects.report().term() + 1);
  }

  /** Forgets every answer so far. */
  void askAnew() {
    nextRound();
    lastRound = new GateRound();
  }

  private void nextRound() {
    awaitsOperator = false;
    lastRound = round;
    round = new GateRound();
    round.add(self, effects.report());
    roundNumber++;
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
   * The clock stands in for the eras of the members that were not heard.
   *
   * @return false if all of those are empty, and nothing was done
   */
  public boolean trust() {
    if (state != State.OPEN) {
      round.add(self, effects.report());
      if (round.bestLog().max(lastRound.bestLog()).equals(LogEnd.EMPTY)) {
        return false;
      }
      lastRound.addAll(round);
      long known = Math.max(Math.max(lastRound.highestTerm(), spentTerm), noted.term());
      spendVote(eraAfter(known));
      effects.madeUp();
      state = State.CATCHING_UP;
      noted = Promises.NONE;
      floor = lastRound.bestLog();
      recalled = lastRound.holderOfBestLog();
      askAnew();
      saved(ownLog);
    }
    return true;
  }

  private void open() {
    state = State.OPEN;
    floor = LogEnd.EMPTY;
    effects.madeUp();
    effects.opened();
  }

  /** Whether to ask this peer to make itself electable, since it has the log that is needed. */
  public boolean recalls(String peer) {
    return peer.equals(recalled);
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
    if (state != State.OPEN && awaitsOperator) {
      return "most input controllers have lost their data, and saved changes may be gone; stop %s if it was replaced, or else go on from the best disk with 'tern members trust-disk %s --force'"
          .formatted(self, self);
    }
    return switch (state) {
      case OPEN -> null;
      case CATCHING_UP ->
          (floor.equals(noted.log()) && !lastRound.bestLog().reaches(floor)
                  ? "%s once had log entry %d of term %d, which no disk has now; see trust-disk"
                  : "%s is catching up to log entry %d of term %d")
              .formatted(self, floor.index(), floor.term());
      case SHUT -> {
        if (round.clusters().size() > 1) {
          yield "the data folders of the input controllers come from different clusters";
        }
        List<String> missing = round.missing();
        if (missing.isEmpty() && !round.canElect()) {
          yield "the members' disks are older than a removed member's; see trust-disk";
        }
        yield missing.isEmpty()
            ? "every data folder is empty: restore a backup, or start a new cluster with --found"
            : "%s cannot tell whether its disk is old until it hears from %s"
                .formatted(self, String.join(" and ", missing));
      }
    };
  }
}
