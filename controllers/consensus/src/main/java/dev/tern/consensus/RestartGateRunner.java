package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.Rejection.Kind;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Eras;
import dev.tern.consensus.gate.GateReport;
import dev.tern.consensus.gate.GateReport.Standing;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.MemberLives;
import dev.tern.consensus.gate.Promises;
import dev.tern.consensus.gate.RestartGate;
import dev.tern.consensus.gate.Voters;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.LogDoubt;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Fatal;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link RestartGate} on the loop: asks peers, answers them, and carries out its effects.
 */
final class RestartGateRunner implements RestartGate.Effects, MemberLives.Effects {
  private static final Logger LOG = LoggerFactory.getLogger(RestartGateRunner.class);

  /** A life is a time in its high bits, so that a new one seldom has to be raised. */
  private static final int RANDOM_BITS = 20;

  /** For so long a recovery counts as recent. */
  private static final long RECENT_NANOS = TimeUnit.MINUTES.toNanos(10);

  final RestartGate gate;
  final MemberLives lives;
  private final NodeImpl node;
  private final DataFolder folder;
  private final Peers peers;
  private final ReceiptGuard receiptGuard;
  private final String self;
  private final List<String> listed;
  private volatile List<String> lastMembers = List.of();
  private final long startedMillis = System.currentTimeMillis();
  private @Nullable String lackOfMost;
  private boolean noteAwaitsWitness;
  private long openedNanos;
  private long era;
  private long eraIsNewUntilNanos = System.nanoTime();

  RestartGateRunner(
      String self,
      List<String> listed,
      NodeImpl node,
      DataFolder folder,
      Peers peers,
      ReceiptGuard receiptGuard,
      boolean mayFound) {
    this.self = self;
    this.listed = listed;
    this.node = node;
    this.folder = folder;
    this.peers = peers;
    this.receiptGuard = receiptGuard;
    gate =
        new RestartGate(
            self,
            folder.promises(),
            voters().all().distinct().toList(),
            folder.noteAtStart(),
            mayFound,
            this);
    lives = new MemberLives(self, folder.livesAtStart(), gate, this);
    peers.certificates.recall(folder.certificates());
    era = Eras.of(folder.promises().term());
  }

  List<String> members() {
    List<String> members = PeerNames.names(node.getCurrentConf());
    lastMembers = members;
    return members;
  }

  /** For other threads, which must not wait for JRaft's lock: a hung disk can hold it for good. */
  List<String> lastMembers() {
    return lastMembers;
  }

  /**
   * For JRaft's timer. A member that is catching up may pass a time when it was the only one, and
   * would elect itself without a message that the gate could stop.
   */
  boolean mayTimeOut() {
    return (gate.state() == RestartGate.State.OPEN && !receiptGuard.refuted())
        || !PeerNames.names(node.getCurrentConf()).equals(List.of(self));
  }

  /** Why the member must answer nobody, whoever leads; or null. */
  @Nullable String objection() {
    if (lives.superseded()) {
      return "another process has been started as %s since this one; stop this one, or stop the other and restart this one"
          .formatted(self);
    }
    // A member that is catching up takes no entry of a log that is in doubt.
    if (gate.mayFollow() && doubted()) {
      return "the log has lost saved changes: %s; see trust-disk"
          .formatted(peers.doubt().evidence());
    } else if (gate.mayFollow() && lackOfMost != null) {
      return lossOfMost(lackOfMost);
    } else if (receiptGuard.forgot()) {
      return "%s; if all members run and elect nobody, restart %s with its data folder moved away"
          .formatted(receiptGuard.lack(), self);
    } else if (gate.state() != RestartGate.State.OPEN) {
      return gate.mayFollow() && receiptGuard.needsWitness()
          ? gate.waitingFor() + "; " + witnessWanted()
          : gate.waitingFor();
    } else if (receiptGuard.stranger() != null) {
      return "the lower layers' cluster files name %s, of which the data folder of %s knows nothing; if the cluster has grown, move that folder away, and otherwise correct those files and restart all controllers"
          .formatted(receiptGuard.stranger(), self);
    } else if (noteAwaitsWitness) {
      return witnessWanted();
    }
    return receiptGuard.awaitsFirstHearing()
        ? self + " is asking the lower layers whether its disk is old"
        : null;
  }

  private String witnessWanted() {
    return self
        + " has rebooted, and leads nobody until a logical or chassis controller has answered it; start one, if need be with an empty folder";
  }

  /** One that is back, but not yet elected, must not be given up either. */
  private String lossOfMost(String evidence) {
    List<String> others = members().stream().filter(name -> peers.lackOf(name).isEmpty()).toList();
    return others.isEmpty()
        ? "the log has lost saved changes: %s; see trust-disk".formatted(evidence)
        : "bring back %s, without which the log has lost saved changes: %s"
            .formatted(String.join(" or ", others), evidence);
  }

  /** Where old copies of all disks would have passed the gate, one witness is enough. */
  void doubt(LogDoubt doubt, boolean corroborated) {
    boolean cold =
        folder.hadLog() && !gate.confirmed() && System.nanoTime() - openedNanos < RECENT_NANOS;
    if ((corroborated || cold) && peers.doubt().era() < doubt.era()) {
      LOG.error("the log has lost saved changes: {}", doubt.evidence());
      orStop(() -> folder.saveDoubt(doubt));
      peers.raise(doubt);
    }
  }

  /** For any thread, also before the peers have been given the folder's doubt. */
  boolean doubted() {
    return peers.doubt().orLater(folder.doubt()).era() >= Eras.of(folder.promises().term());
  }

  /** The operator's word. A member that follows a leader needs none to get all that was saved. */
  void trust(boolean hasLeader) {
    noteEra();
    if (lives.superseded()) {
      throw new RejectedException(Kind.INVALID, Objects.requireNonNull(objection()));
    } else if (gate.state() != RestartGate.State.OPEN && !hasLeader) {
      LOG.warn("an operator vouches for the data folder");
      if (!gate.trust()) {
        throw new RejectedException(
            Kind.INVALID,
            self + " is empty, and has heard of no disk to go on from; start that member");
      }
    } else if (doubted() || lackOfMost != null) {
      LOG.warn("an operator gives up the changes that the log has lost");
      enterNextEra();
    } else if (System.nanoTime() - eraIsNewUntilNanos > 0) {
      // Else it may be the last of several that waited for one recovery, and its wait is over.
      throw new RejectedException(
          Kind.INVALID, self + " is not waiting for proof, so no new history was started");
    }
  }

  /** Deposes the leader, and has the next one start a new history. The gate must not be shut. */
  void enterNextEra() {
    SyntheticMessages.spendVote(
        node, gate.eraAfter(Math.max(folder.promises().term(), receiptGuard.lackedTerm())));
  }

  private void noteEra() {
    if (Eras.of(folder.promises().term()) > era) {
      era = Eras.of(folder.promises().term());
      eraIsNewUntilNanos = System.nanoTime() + RECENT_NANOS;
    }
  }

  void tick() {
    orStop(() -> folder.saveDoubt(peers.doubt()));
    orStop(() -> folder.saveCertificates(peers.certificates.seen()));
    // Until it has proof, its gate has more to say.
    peers.noteLack(gate.mayFollow() ? receiptGuard.lack() : "");
    lackOfMost = node.getLeaderId() == null ? peers.lackOfMost(members()) : null;
    noteEra();
    gate.saved(folder.promises().log());
    keepNoteOnceWitnessed();
    if (gate.state() != RestartGate.State.OPEN) {
      for (PeerLink link : peers.links()) {
        if (link.hasRoom()) {
          link.send(
              FrameType.QUESTION,
              out -> out.writeLong(gate.round()).writeBoolean(gate.recalls(link.name())));
        }
      }
    }
  }

  void asked(PeerLink from, ByteBuf in) {
    long round = in.readLong();
    if (in.readBoolean() && peers.vouchedFor(from.name())) {
      rejoin();
    }
    GateReport report = report();
    from.send(
        FrameType.REPORT,
        out -> {
          out.writeLong(round).writeLong(report.cluster()).writeLong(report.term());
          out.writeLong(report.log().term()).writeLong(report.log().index());
          Wire.writeString(out, report.standing().name());
          Wire.writeList(out, report.voters().current(), Wire::writeString);
          Wire.writeList(out, report.voters().former(), Wire::writeString);
          Wire.writeList(out, report.listed(), Wire::writeString);
          out.writeBoolean(report.forgetful());
          Wire.writeList(out, report.newcomers(), Wire::writeString);
          out.writeLong(report.growthTerm());
        });
  }

  /** Lets it stand. If it wins, its first entry gives the others the same members. */
  private void rejoin() {
    if (gate.state() != RestartGate.State.OPEN || node.isLeader()) {
      return;
    }
    Voters voters = voters();
    if (!voters.contains(self)) {
      LOG.warn("{} is no member, but has the best disk that is left, and joins again", self);
      node.resetPeers(
          PeerNames.configuration(
              Stream.concat(voters.current().stream(), Stream.of(self)).toList()));
    } else if (node.getLeaderId() == null && wereReplaced(voters.current())) {
      LOG.warn("{} has the best disk that is left, and takes {} for its members", self, listed);
      node.resetPeers(PeerNames.configuration(listed));
    }
  }

  /** Whether too few of them run or are in the cluster file, which has running others instead. */
  private boolean wereReplaced(List<String> members) {
    return !Voters.majority(members, name -> listed.contains(name) || peers.link(name) != null)
        && !members.containsAll(listed)
        && listed.stream().allMatch(peers::hears);
  }

  private Voters voters() {
    return new Voters(members(), PeerNames.names(JRaftInternals.formerMembers(node)));
  }

  private static GateReport read(ByteBuf in) {
    long cluster = in.readLong();
    long term = in.readLong();
    var log = new LogEnd(in.readLong(), in.readLong());
    Standing standing = Standing.valueOf(Wire.readString(in));
    var voters = new Voters(names(in), names(in));
    List<String> listed = names(in);
    boolean forgetful = in.readBoolean();
    List<String> newcomers = names(in);
    long growthTerm = in.readLong();
    return new GateReport(
        cluster, term, log, standing, voters, listed, newcomers, growthTerm, forgetful);
  }

  private static List<String> names(ByteBuf in) {
    return Wire.readList(in, Wire::readString);
  }

  void answered(PeerLink from, ByteBuf in) {
    long round = in.readLong();
    long roundBefore = gate.round();
    gate.heard(from.name(), round, read(in));
    if (gate.round() != roundBefore && !gate.mayFollow()) {
      tick();
    }
  }

  /** Only messages that the loop hands to JRaft can make a new leader, so the reads agree. */
  @Override
  public GateReport report() {
    Promises disk = folder.promises();
    LogEnd log = disk.log();
    Standing standing = gate.mayFollow() ? Standing.FOLLOWER : Standing.UNPROVEN;
    if (node.isLeader()) {
      log = new LogEnd(disk.term(), node.getLastLogIndex());
      standing = Standing.LEADER;
    }
    return new GateReport(
        disk.cluster(),
        disk.term(),
        log,
        standing,
        voters(),
        listed,
        folder.growth().newcomers(),
        folder.growth().term(),
        folder.forgetful());
  }

  @Override
  public long nowSeconds() {
    return Instant.now().getEpochSecond();
  }

  @Override
  public long lifeAbove(long life) {
    long time = Math.max(System.currentTimeMillis(), (life >>> RANDOM_BITS) + 1);
    return (time << RANDOM_BITS) + UniqueIds.next() % (1 << RANDOM_BITS);
  }

  @Override
  public boolean beganEarlier(long life) {
    return life >>> RANDOM_BITS < startedMillis;
  }

  @Override
  public void doubtNote() {
    orStop(folder::doubtNote);
  }

  @Override
  public void saveLives(Map<String, Long> known) {
    orStop(() -> folder.saveLives(known));
  }

  private void orStop(IORunnable write) {
    try {
      write.run();
    } catch (IOException e) {
      Fatal.stop(folder.unusable(e));
    }
  }

  @Override
  public void spendVote(long term) {
    doubtNote();
    if (term > 0) {
      SyntheticMessages.spendVote(node, term);
    }
  }

  @Override
  public void madeUp() {
    orStop(folder::madeUp);
  }

  @Override
  public void opened() {
    noteAwaitsWitness = true;
    keepNoteOnceWitnessed();
    openedNanos = System.nanoTime();
    LOG.info("the restart gate is open, at log entry {}", folder.promises().log().index());
  }

  /** Or a mere restart would end the wait for a witness. */
  private void keepNoteOnceWitnessed() {
    if (noteAwaitsWitness
        && gate.state() == RestartGate.State.OPEN
        && !receiptGuard.needsWitness()) {
      orStop(folder::keepNote);
      noteAwaitsWitness = false;
    }
  }
}
