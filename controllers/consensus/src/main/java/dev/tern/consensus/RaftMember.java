package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.CliRequests.ChangePeersRequest;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.google.protobuf.Message;
import dev.tern.consensus.Rejection.Kind;
import dev.tern.consensus.StateMachine.Opening;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.disk.DiskWatch;
import dev.tern.consensus.gate.Eras;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.CorrectedReplies;
import dev.tern.consensus.jraft.DirectAppends;
import dev.tern.consensus.jraft.DroppedOffers;
import dev.tern.consensus.jraft.ElectionTimer;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.LogMarks;
import dev.tern.consensus.jraft.PreVoteOrder;
import dev.tern.consensus.jraft.RaftNodes;
import dev.tern.consensus.jraft.VoteTimer;
import dev.tern.consensus.net.FrameType;
import dev.tern.consensus.net.LaterVoters;
import dev.tern.consensus.net.LogDoubt;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import dev.tern.consensus.net.Pong;
import dev.tern.node.ClusterFile;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Endpoint;
import dev.tern.node.Fatal;
import dev.tern.node.Host;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Wire;
import dev.tern.node.receipt.ShownReceipts;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of one member: JRaft's node, the data folder, the links, the gate, and proposing
 * and reading. One loop owns the links and every decision; JRaft adds its own threads for the disk
 * and for applying.
 */
final class RaftMember<R> implements ReplicatedLog<R> {
  private static final int TRANSFER_TIMEOUT_MILLIS = 2000;

  /**
   * An entry this long is a sign of load, and the apply thread then leaves the answering to the
   * loop.
   */
  private static final int MANY_RESULTS = 128;

  private final String self;
  private final Settings settings;
  private final Loop loop;
  private final Executor applyThread;
  private final DataFolder folder;
  private final DiskWatch disk;
  private final FullDisks fullDisks = new FullDisks();
  private final NodeImpl node;
  private final Leadership leadership;
  private final LeaderRelief relief;
  private final SnapshotOffers offers;
  private final Applier<R> applier;
  private final Peers peers;
  private final Proposers<R> proposers;
  private final ReadBarriers barriers;
  private final JoiningMembers newcomers;
  private final Membership membership;
  private final ReceiptGuard receiptGuard;
  private final RestartGateRunner gateRunner;
  private final RaftCalls calls;
  private final CatchUp catchUp;
  private final Availability availability;
  private final ElectionTimeout electionTimeout;
  private final ElectionTimer electionTimer;
  private final RoundTrips roundTrips;
  private final ApplyLag lag = new ApplyLag();
  private final NarrowLeader narrowLeader;

  /** Holds the loop back until the constructor has made every part. */
  private final CompletableFuture<Boolean> built = new CompletableFuture<>();

  private volatile boolean closed;

  RaftMember(
      Host host,
      ClusterFile cluster,
      Member member,
      Path data,
      boolean found,
      StateMachine<R> machine)
      throws IOException {
    self = member.name();
    settings = Settings.of(cluster.tuning());
    List<String> inputs = cluster.inputs().stream().map(Member::name).toList();
    if (!inputs.contains(self)) {
      throw new IllegalArgumentException(self + " is not an input controller");
    }
    folder = new DataFolder(data, member, inputs.size() == 1, settings.segmentBytes());
    folder.checkSoleMember(inputs, found);
    long process = UniqueIds.next();
    electionTimeout = new ElectionTimeout(self, settings.electionTimeoutMillis());
    loop = host.newLoop("raft");
    if (folder.soleAndUnproven()) {
      refuseIfGrown(cluster.endpoint(member, Member.Service.RAFT));
    }
    loop.execute(built::join);
    var pace = GroupPace.of(cluster, machine::lowerNodes, loop.nanoTime());
    roundTrips = new RoundTrips(self);
    var handover = new Handover(settings.tickNanos(), roundTrips::nearer, loop.nanoTime());
    var stall = new StallDetector(settings.tickNanos());
    try {
      var schedule =
          new SnapshotSchedule(settings.snapshotAfterBytes(), new Random(), System.nanoTime());
      node = RaftNodes.create(self);
      leadership =
          new Leadership(self, loop, new DirectAppends(node), this::announce, settings, pace);
      var marks = new LogMarks(node);
      applier = new Applier<>(self, machine, folder, node, marks, schedule, new Applied());
      applier.start();
      disk = new DiskWatch(folder, settings.segmentBytes(), applier::snapshotBytes);
      electionTimer =
          new ElectionTimer(
              settings.tickNanos(), () -> JRaftInternals.nanosUntilTimeout(node), this::mayTimeOut);
      var voteTimer = new VoteTimer(() -> JRaftInternals.term(node));
      Loop tasks = host.newLoop("raft-tasks");
      applyThread = task -> tasks.execute(() -> applier.inTurn(task));
      peers = new Peers(loop, member, process, () -> folder.promises().cluster(), new Arrivals());
      narrowLeader = new NarrowLeader(self, peers, settings.tickNanos(), loop::nanoTime);
      offers = new SnapshotOffers(loop, node, folder, schedule, applier, peers, leadership);
      proposers =
          new Proposers<>(
              proposer(process, peers::link), proposer(UniqueIds.next(), peers::sideLink));
      barriers = new ReadBarriers(loop, node, applyThread, this::historyStarted);
      newcomers = new JoiningMembers(node, folder, peers);
      membership =
          new Membership(
              loop,
              self,
              node,
              peers,
              newcomers,
              leadership::leader,
              this::handOver,
              this::witnessMembers);
      receiptGuard =
          new ReceiptGuard(
              self,
              cluster,
              this::onLoop,
              host.newLoop("receipts"),
              node,
              folder,
              marks,
              applier,
              peers,
              machine);
      if (!RaftNodes.start(
          node,
          settings.electionTimeoutMillis(),
          inputs,
          folder.storage(Fatal::stop),
          applier,
          this::send,
          electionTimer,
          voteTimer)) {
        node.shutdown();
        folder.close();
        throw new IOException("Raft cannot start from " + data + "; the log above says why");
      }
      gateRunner = new RestartGateRunner(self, inputs, node, folder, peers, receiptGuard, found);
      catchUp =
          new CatchUp(barriers::add, loop::nanoTime, settings.electionTimeoutMillis() * 1_000_000L);
      availability = new Availability(self, gateRunner, peers, catchUp, handover, folder, settings);
      var preVotes = new PreVoteOrder(self, settings.tickNanos(), availability::joined);
      var matching = new LogMatching(self, node, marks, folder, applier, gateRunner);
      calls =
          new RaftCalls(
              node,
              folder,
              peers,
              gateRunner.gate,
              receiptGuard,
              matching,
              preVotes,
              voteTimer,
              applier::snapshotEnd);
      relief =
          new LeaderRelief(
              self,
              loop,
              node,
              folder,
              applier,
              leadership,
              gateRunner,
              availability,
              calls,
              handover,
              stall);
      built.complete(true);
    } finally {
      built.complete(false);
    }
    onLoop(
        () -> {
          gateRunner.gate.start();
          peers.start(cluster, gateRunner.lives);
          peers.noteVoters(gateRunner.members(), false);
          peers.noteLog(folder.promises().log());
          peers.raise(folder.doubt());
          receiptGuard.start();
          disk.start();
          loop.every(settings.tickNanos(), this::tick);
        });
  }

  private Proposer<R> proposer(long id, Function<String, @Nullable PeerLink> links) {
    return new Proposer<>(
        loop,
        loop::nanoTime,
        id,
        settings.maxPendingCommands(),
        (to, commands, urgent) -> leadership.forward(to, links.apply(to.name()), commands, urgent));
  }

  private void refuseIfGrown(Endpoint own) throws IOException {
    Optional<String> voter = LaterVoters.await(loop, own, folder.promises());
    if (voter.isPresent()) {
      folder.close();
      throw new IOException(
          "the data folder %s has %s as the only member, but %s has a later log; move it away, and start with the present cluster file"
              .formatted(folder.path(), self, voter.get()));
    }
  }

  /** Until then, the state has numbers and tokens that a new history is about to end. */
  private boolean historyStarted() {
    LogEnd applied = applier.applied();
    return applied.index() > 1
        && !applier.owesHistory()
        && Eras.of(applied.term()) >= Eras.of(folder.promises().term());
  }

  private boolean mayTimeOut() {
    return built.getNow(false) && gateRunner.mayTimeOut();
  }

  private void onLoop(Runnable task) {
    loop.execute(
        () -> {
          if (built.join() && !closed) {
            task.run();
          }
        });
  }

  private void tick() {
    if (closed) {
      return;
    }
    List<String> members = gateRunner.members();
    receiptGuard.review();
    newcomers.tick(leadership.leader(), applier.applied().term());
    peers.noteVoters(members, availability.joined());
    peers.noteLog(folder.promises().log());
    membership.tick(members);
    fullDisks.heard(self, disk.full());
    fullDisks.tick(members, name -> name.equals(self) || peers.link(name) != null);
    roundTrips.tick(members, peers.congested());
    setTimeouts(members);
    gateRunner.tick();
    catchUp.tick(applier.applied().index());
    lag.tick(applier.applied().index(), loop.nanoTime());
    proposers.each(it -> it.trails(lag.nanos()));
    if (calls.installing()) {
      catchUp.fellBehind();
    }
    String reason = availability.tick(leadership.leader());
    if (reason != null) {
      proposers.each(it -> it.giveUpAll(reason));
      barriers.refuseAll(reason);
      receiptGuard.barriers.refuseAll(reason);
    }
    proposers.each(it -> it.expire(loop.nanoTime()));
    barriers.tick(loop.nanoTime());
    relief.handOverIfSlow(offers.anyUnderWay());
    relief.handOverIfStalled(members);
    if (leadership.leads()) {
      DroppedOffers.renew(node);
      leadership.followChangeOfMembers(JRaftInternals.membersIndex(node), applier.applied());
    }
    if (leadership.leads() && era() == Eras.of(folder.promises().term()) && applier.owesHistory()) {
      gateRunner.enterNextEra();
    }
    offers.tick();
  }

  private void setTimeouts(List<String> members) {
    int timeoutMillis =
        Math.max(
            electionTimeout.timeoutMillis(leadership.leader(), members),
            electionTimeout.leastMillis(roundTrips.majorityNanos()));
    // JRaft gives up a snapshot's transfer, at either end, when a heartbeat is a timeout late.
    boolean transferring = calls.installing() || (leadership.leads() && offers.anyUnderWay());
    int leastMillis = transferring ? TRANSFER_TIMEOUT_MILLIS : 0;
    RaftNodes.setTimeouts(
        node,
        settings.electionTimeoutMillis(),
        Math.max(leastMillis, timeoutMillis),
        peers.congested());
    electionTimer.review();
    peers.tick(
        (long) RaftNodes.TICKS_PER_ELECTION_TIMEOUT
            * timeoutMillis
            / settings.electionTimeoutMillis());
  }

  private void announce(long term, long index) {
    calls.announceCommit(term, index);
  }

  private void handOver(String heir) {
    relief.handOver(heir);
  }

  private CompletableFuture<Void> witnessMembers() {
    return JRaftInternals.membersIndex(node) < applier.applied().index()
        ? witnessBarrier(true)
        : RejectedException.future(Kind.UNAVAILABLE, "no batch follows the change of members yet");
  }

  /**
   * @param opening for this member's first entry, if it is to lead
   */
  private void follow(@Nullable Leader next, @Nullable Opening opening) {
    if (next != null && opening != null) {
      receiptGuard.leads(next.term());
    }
    leadership.follow(next, opening);
    availability.update(next);
    proposers.each(it -> it.follow(next));
    barriers.leaderChanged();
  }

  @Override
  public void propose(byte[] command, boolean urgent, Consumer<Outcome<R>> done) {
    String reason = availability.refusal();
    if (command.length > MAX_COMMAND_BYTES) {
      done.accept(new Outcome.Refused<>(new Rejection(Kind.INVALID, "the change is too large")));
    } else if (reason != null) {
      done.accept(new Outcome.Refused<>(new Rejection(Kind.UNAVAILABLE, reason)));
    } else {
      proposers.propose(command, urgent, done);
    }
  }

  @Override
  public CompletableFuture<Void> stragglersArrived() {
    return proposers.stragglersArrived();
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    String reason = availability.refusal();
    return reason == null
        ? witnessBarrier(true).thenCompose(_ -> barriers.add())
        : RejectedException.future(Kind.UNAVAILABLE, reason);
  }

  @Override
  public CompletableFuture<Void> witnessBarrier(boolean urgent) {
    return receiptGuard.barriers.add(urgent);
  }

  @Override
  public Executor applyThread() {
    return applyThread;
  }

  @Override
  public boolean ready() {
    return availability.problem() == null;
  }

  @Override
  public boolean restartsWithAll() {
    return availability.restartsWithAll() && historyStarted() && !receiptGuard.refuted();
  }

  @Override
  public long trailsNanos() {
    return lag.nanos();
  }

  @Override
  public boolean leads() {
    return node.isLeader(false);
  }

  @Override
  public LogStatus status() {
    Leader current = leadership.leader();
    String role = node.getNodeState() == State.STATE_CANDIDATE ? "candidate" : "follower";
    return new LogStatus(
        self,
        !availability.joined() ? "waiting" : node.isLeader(false) ? "leader" : role,
        current == null ? null : current.name(),
        folder.promises().term(),
        folder.promises().log().index(),
        applier.applied().index(),
        gateRunner.lastMembers(),
        availability.problem());
  }

  @Override
  public List<Member> voters() {
    return peers.voters();
  }

  @Override
  public CompletableFuture<Void> changeMembers(Set<String> wanted, Runnable beforeEachStep) {
    String reason = availability.problem();
    if (reason != null) {
      return RejectedException.future(Kind.UNAVAILABLE, reason);
    }
    if (wanted.isEmpty()) {
      return RejectedException.future(Kind.INVALID, "at least one input controller must stay");
    }
    var done = new CompletableFuture<Void>();
    onLoop(() -> membership.change(wanted, beforeEachStep, done));
    return done.thenRun(gateRunner::members);
  }

  @Override
  public CompletableFuture<StateMachine.Image> backUp() {
    return readBarrier().thenApplyAsync(_ -> applier.backUp(), applyThread);
  }

  @Override
  public CompletableFuture<Void> trustDisk() {
    return CompletableFuture.runAsync(() -> gateRunner.trust(leadership.leader() != null), loop);
  }

  @Override
  public boolean inDoubt() {
    return gateRunner.doubted();
  }

  @Override
  public boolean witnessed() {
    return receiptGuard.witnessed();
  }

  @Override
  public @Nullable DiskTrouble diskTrouble() {
    return disk.trouble();
  }

  @Override
  public void tellMembers(Supplier<byte[]> note) {
    peers.notes.tell(note);
  }

  @Override
  public Optional<byte[]> noteOf(String member, long sinceNanos) {
    return peers.notes.of(member, sinceNanos);
  }

  @Override
  public @Nullable String lackOfRoom() {
    return fullDisks.refusal();
  }

  @Override
  public long spareBytes() {
    return disk.spareBytes();
  }

  @Override
  public long era() {
    return Eras.of(applier.applied().term());
  }

  @Override
  public void doubt(long era, String evidence, boolean corroborated) {
    onLoop(
        () -> {
          gateRunner.doubt(new LogDoubt(era, evidence), corroborated);
          availability.update(leadership.leader());
        });
  }

  /** A leader hands over first, so that a planned stop costs no election timeout. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    CompletableFuture.runAsync(this::stopServing, loop).join();
    CompletableFuture.runAsync(peers::stop, loop).join();
    try {
      node.join();
      disk.close();
      folder.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopServing() {
    closed = true;
    String reason = availability.stop();
    follow(null, null);
    proposers.each(it -> it.stop(reason));
    barriers.refuseAll(reason);
    node.shutdown();
  }

  private void send(String peer, Message request, long timeoutMillis, InvokeCallback callback) {
    loop.execute(
        () -> {
          InvokeCallback done = built.join() ? offers.watch(peer, request, callback) : null;
          if (done != null) {
            calls.send(peer, request, timeoutMillis, done);
          }
        });
  }

  private final class Arrivals implements Peers.Listener {
    @Override
    public void called(PeerLink from, Message request, Consumer<Message> reply) {
      if (closed) {
        return;
      }
      if (request instanceof ChangePeersRequest change) {
        membership.step(change, CorrectedReplies.closure(reply));
      } else {
        calls.receive(from, request, CorrectedReplies.closure(reply));
        receiptGuard.barriers.review();
      }
    }

    @Override
    public void frame(PeerLink from, FrameType type, ByteBuf body) {
      if (closed) {
        return;
      }
      switch (type) {
        case COMMANDS ->
            leadership.accept(
                body.readLong(), Wire.readList(body, ProposedCommand::read), body.readBoolean());
        case COMMITTED -> {
          long index = calls.commitAnnounced(from, body);
          catchUp.announced(index);
          lag.announced(index, loop.nanoTime());
        }
        case QUESTION -> gateRunner.asked(from, body);
        case REPORT -> gateRunner.answered(from, body);
        case RECEIPTS -> receiptGuard.weigh(ShownReceipts.read(body), () -> {});
        default -> throw new IllegalArgumentException(type + " is handled by the link");
      }
    }

    @Override
    public void receiving(PeerLink from) {
      Leader current = leadership.leader();
      if (current != null && current.name().equals(from.name())) {
        narrowLeader.receiving(from, gateRunner.members());
      }
      alive(from);
    }

    private void alive(PeerLink from) {
      if (!closed && !narrowLeader.givenUpOn(from.name())) {
        calls.alive(from);
      }
    }

    @Override
    public void pinged(String peer) {
      electionTimeout.pinged(peer, loop.nanoTime() / 1_000_000);
      relief.handover().pinged(peer);
    }

    @Override
    public Pong pong(String peer) {
      boolean leads = !closed && node.isLeader(false) && gateRunner.members().contains(peer);
      return new Pong(
          leads,
          availability.problem() == null ? roundTrips.delayNanos() : 0,
          relief.stall().heldUp() || applier.loadingAtStart(),
          availability.diskHangs(),
          disk.full());
    }

    @Override
    public void answered(PeerLink from, long roundTripNanos, Pong pong) {
      roundTrips.answered(from.name(), roundTripNanos, pong.delayNanos());
      relief.stall().heard(from.name(), pong.heldUp());
      availability.heard(from.name(), pong.diskHangs());
      fullDisks.heard(from.name(), pong.diskFull());
      if (pong.leads()) {
        alive(from);
      }
    }

    @Override
    public void sideRelinked(String peer) {
      Leader current = leadership.leader();
      if (current != null && current.name().equals(peer)) {
        proposers.ofLong().follow(current);
      }
    }

    @Override
    public void relinked(String peer) {
      electionTimeout.forget(peer);
      PeerLink link = peers.link(peer);
      if (link != null) {
        receiptGuard.linked(link);
      }
      Leader current = leadership.leader();
      if (current != null && current.name().equals(peer)) {
        proposers.each(it -> it.follow(current));
        if (link == null) {
          // A crash closes the links long before its silence would be noticed.
          JRaftInternals.forgetLeaderWasHeard(node);
          // One that stopped has had another stand, with no pre-vote.
          peers.links().forEach(PeerLink::expectVoting);
          electionTimer.review();
        }
      }
    }
  }

  private final class Applied implements Applier.Events<R> {
    @Override
    public void leaderChanged(@Nullable Leader next, @Nullable Opening opening) {
      onLoop(() -> follow(next, opening));
    }

    @Override
    public void committed(long term, long index) {
      leadership.committed(term, index);
    }

    @Override
    public void reached(long term) {
      onLoop(() -> proposers.each(it -> it.reached(term)));
    }

    @Override
    public void applied(List<ProposedCommand> commands, List<R> results) {
      if (results.size() < MANY_RESULTS) {
        proposers.applied(commands, results);
      } else {
        onLoop(() -> proposers.applied(commands, results));
      }
    }

    @Override
    public void changed(LogEnd entry, long digest, long group) {
      receiptGuard.changed(entry, digest, group, leadership.leads());
    }

    @Override
    public void skippedEntries() {
      onLoop(() -> proposers.each(Proposer::skippedEntries));
    }
  }
}
