package dev.tern.consensus;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.CliRequests.ChangePeersRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.tern.consensus.Rejection.Kind;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Loop;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the set of voters, on the loop. Any member takes the request, and asks whoever leads for
 * the next step until none is left. A step adds or removes one member, so that majorities before
 * and after it always meet; JRaft's read index and the restart gate both count on that.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long PATIENCE_MILLIS = 120_000;

  /** Tries in a row, 3 s in all, for which a member that was just started may stay unheard. */
  private static final int MOST_OBJECTIONS = 60;

  /** For so long a member that has fallen silent may be restarting, and no objection counts. */
  private static final long RESTART_NANOS = 10_000_000_000L;

  private static final long RETRY_NANOS = 50_000_000;

  /** A member that was stopped for so long may not know yet that its caller has gone. */
  private static final long PAUSE_NANOS = 3_000_000_000L;

  private static final long HAND_OVER_REST_NANOS = 1_000_000_000;

  /** A growth for which nobody has asked for so long was given up. */
  private static final long GIVEN_UP_NANOS = 1_000_000_000;

  /** For so long the last member that the layers below know stays, and names its heir to them. */
  private static final long NAMING_NANOS = 2_000_000_000;

  private final Loop loop;
  private final String self;
  private final NodeImpl node;
  private final Peers peers;
  private final JoiningMembers newcomers;
  private final Supplier<@Nullable Leader> leader;
  private final Consumer<String> handOver;
  private final Supplier<CompletableFuture<Void>> receiptLeft;
  private final VoterChanges moves = new VoterChanges();
  private final Map<String, Long> heardNanos = new HashMap<>();
  private boolean changing;
  private long nextHandOverNanos;
  private int handOvers;
  private long awakeNanos;
  private int pauses;

  /** The members that this leader was last asked for, and since when. */
  private Set<String> latest = Set.of();

  /** The voters, and when one last joined them. */
  private Set<String> known = Set.of();

  private long joinedNanos;
  private long askedAtTick;
  private long lastStepNanos;
  private int stepsUnderWay;

  Membership(
      Loop loop,
      String self,
      NodeImpl node,
      Peers peers,
      JoiningMembers newcomers,
      Supplier<@Nullable Leader> leader,
      Consumer<String> handOver,
      Supplier<CompletableFuture<Void>> receiptLeft) {
    this.loop = loop;
    this.self = self;
    this.node = node;
    this.peers = peers;
    this.newcomers = newcomers;
    this.leader = leader;
    this.handOver = handOver;
    this.receiptLeft = receiptLeft;
    nextHandOverNanos = awakeNanos = lastStepNanos = loop.nanoTime();
  }

  void change(Set<String> wanted, Runnable beforeEachStep, CompletableFuture<Void> done) {
    if (changing) {
      done.completeExceptionally(
          new RejectedException(Kind.UNAVAILABLE, "another change of members is under way"));
      return;
    }
    changing = true;
    new Change(wanted, beforeEachStep, done).ask();
  }

  /** Takes the voters as this member's log has them. */
  void tick(List<String> voters) {
    noteVoters(voters);
    heardNanos.values().removeIf(then -> loop.nanoTime() - then > RESTART_NANOS);
    peers.links().stream()
        .map(PeerLink::name)
        .filter(this::running)
        .forEach(name -> heardNanos.put(name, loop.nanoTime()));
    if (newcomers.awaitedInThisTerm()
        && stepsUnderWay == 0
        && loop.nanoTime() - lastStepNanos > GIVEN_UP_NANOS
        && node.isLeader(false)) {
      // Only a later term shows the members that the newcomer never got its vote.
      endTerm(voters);
    }
  }

  private void endTerm(Collection<String> voters) {
    handOverToOneOf(voters.stream().filter(name -> !name.equals(self) && running(name)).toList());
  }

  private void noteVoters(Collection<String> voters) {
    moves.note(voters, node::getLastLogIndex);
    joinedNanos = known.containsAll(voters) ? joinedNanos : loop.nanoTime();
    known = Set.copyOf(voters);
    pauses();
  }

  /** How many this member has had, as of now. */
  private int pauses() {
    long now = loop.nanoTime();
    pauses += now - awakeNanos > PAUSE_NANOS ? 1 : 0;
    awakeNanos = now;
    return pauses;
  }

  /** One request, on the member that took it. */
  private final class Change {
    private final ChangePeersRequest request;
    private final Runnable beforeEachStep;
    private final CompletableFuture<Void> done;
    private final long startNanos = loop.nanoTime();
    private final int pausesBefore = pauses();
    private int asked;
    private int objections;

    Change(Set<String> wanted, Runnable beforeEachStep, CompletableFuture<Void> done) {
      this.beforeEachStep = beforeEachStep;
      this.done = done;
      // The leader's id is of no use here, and carries where the log stood.
      request =
          ChangePeersRequest.newBuilder()
              .setGroupId(node.getGroupId())
              .setLeaderId(Long.toString(node.getLastLogIndex()))
              .addAllNewPeers(wanted)
              .build();
    }

    void ask() {
      try {
        if (pauses() != pausesBefore) {
          throw new RejectedException(
              Kind.UNAVAILABLE,
              self + " was paused; the members may have been set otherwise meanwhile");
        }
        beforeEachStep.run();
      } catch (RuntimeException e) {
        changing = false;
        done.completeExceptionally(e);
        return;
      }
      Closure next = status -> loop.execute(() -> answered(status));
      Leader current = leader.get();
      // A member that was just removed follows no one, and asks the others in turn.
      String guess = request.getNewPeers(asked++ % request.getNewPeersCount());
      PeerLink link = peers.link(current == null ? guess : current.name());
      if (link == null) {
        step(request, next);
      } else {
        link.call(request, PATIENCE_MILLIS, (reply, _) -> next.run(statusOf(reply)));
      }
    }

    private void answered(Status status) {
      boolean restarting = !heardNanos.keySet().stream().allMatch(Membership.this::running);
      objections =
          status.getRaftError() == RaftError.EINVAL ? objections + (restarting ? 0 : 1) : 0;
      if (!status.isOk()
          && status.getRaftError() != RaftError.ESTALE
          && objections < MOST_OBJECTIONS
          && TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos) < PATIENCE_MILLIS) {
        loop.schedule(RETRY_NANOS, this::ask);
        return;
      }
      changing = false;
      if (status.isOk()) {
        done.complete(null);
      } else {
        Kind kind = objections > 0 ? Kind.INVALID : Kind.UNAVAILABLE;
        done.completeExceptionally(new RejectedException(kind, status.getErrorMsg()));
      }
    }
  }

  private static Status statusOf(@Nullable Object reply) {
    return reply instanceof ErrorResponse response
        ? new Status(response.getErrorCode(), "%s", response.getErrorMsg())
        : new Status(RaftError.EAGAIN, "the leader did not answer");
  }

  /**
   * On the leader: takes one step. The status is OK only if none was left to take. Call on the
   * loop: JRaft misses that a newcomer has caught up if the first probe is answered before this
   * returns, and probes leave through the loop.
   */
  void step(ChangePeersRequest request, Closure done) {
    if (!node.isLeader()) {
      done.run(new Status(RaftError.EPERM, "there is no leader"));
      return;
    }
    lastStepNanos = loop.nanoTime();
    Set<String> wanted = Set.copyOf(request.getNewPeersList());
    if (!wanted.equals(latest)) {
      latest = wanted;
      askedAtTick = peers.ticks();
    }
    Set<String> next = new TreeSet<>(PeerNames.names(node.getCurrentConf()));
    noteVoters(next);
    if (moves.undoneBy(wanted, Long.parseLong(request.getLeaderId()))) {
      done.run(new Status(RaftError.ESTALE, "the members have been set otherwise meanwhile"));
      return;
    }
    List<String> added = wanted.stream().filter(name -> !next.contains(name)).sorted().toList();
    List<String> staying = next.stream().filter(wanted::contains).toList();
    for (String name : added) {
      if (!running(name)) {
        if (!wanted.contains(self)) {
          // A newcomer's cluster file lacks the member that it replaces, so those two have no link.
          handOverToOneOf(staying.stream().filter(this::running).toList());
        }
        done.run(invalid(name + " is not running, or cannot reach the leader " + self));
        return;
      }
    }
    if (!added.isEmpty() && peers.cannotGetProof(added.getFirst(), next)) {
      done.run(
          invalid(
              "the cluster file of %s lists too few running members for it to join; replace one member at a time, and first any that is down"
                  .formatted(added.getFirst())));
      return;
    }
    if (!peers.hearsMajority(wanted)) {
      done.run(invalid("a majority of the new members must be running"));
      return;
    }
    Status growth =
        wanted.size() > next.size()
            ? mayGrow(added.getFirst(), staying, next, wanted)
            : Status.OK();
    if (!growth.isOk()) {
      done.run(growth);
      return;
    }
    // The dead go first, and the leader last.
    Optional<String> removed =
        next.stream()
            .filter(name -> !wanted.contains(name))
            .min(Comparator.comparing(this::running).thenComparing(self::equals));
    boolean finished = added.isEmpty() && removed.isEmpty();
    if (added.isEmpty() && removed.filter(newcomers::namedInThisTerm).isPresent()) {
      // A member that has missed both steps would wait for it after a loss of power.
      endTerm(next);
      done.run(new Status(RaftError.EAGAIN, "the term of the growth has yet to end"));
      return;
    }
    if (added.isEmpty()
        && removed.isPresent()
        && next.size() == 2
        && loop.nanoTime() - joinedNanos < NAMING_NANOS) {
      // A sole voter is named by nobody: see Peers.voters.
      done.run(new Status(RaftError.EAGAIN, "the other layers have yet to learn of the newcomer"));
      return;
    }
    if (added.isEmpty()) {
      removed.ifPresent(next::remove);
    } else {
      next.add(added.getFirst());
    }
    stepsUnderWay++;
    node.changePeers(
        PeerNames.configuration(next),
        status -> {
          loop.execute(
              () -> {
                stepsUnderWay--;
                lastStepNanos = loop.nanoTime();
              });
          if (status.isOk() && !finished) {
            LOG.info("the input controllers are now {}", next);
            done.run(new Status(RaftError.EAGAIN, "more steps are left"));
          } else if (status.isOk()) {
            answerOnceWitnessed(done);
          } else {
            done.run(status);
          }
        });
  }

  /** Or an image from before the change could lead beside every witness. */
  private void answerOnceWitnessed(Closure done) {
    var early = new Status(RaftError.EAGAIN, "the lower layers have yet to get a receipt");
    var _ =
        receiptLeft
            .get()
            .whenComplete((_, failure) -> done.run(failure == null ? Status.OK() : early));
  }

  private void handOverToOneOf(List<String> heirs) {
    if (!heirs.isEmpty() && loop.nanoTime() - nextHandOverNanos >= 0) {
      nextHandOverNanos = loop.nanoTime() + HAND_OVER_REST_NANOS;
      handOver.accept(heirs.get(handOvers++ % heirs.size()));
    }
  }

  /**
   * A disk that has missed a growth, with two empty ones, looks just like three members that have
   * lost two disks, and they would go on without the new members. So no disk may miss it, unless
   * the cluster files say it too.
   */
  private Status mayGrow(
      String newcomer, List<String> staying, Set<String> members, Set<String> wanted) {
    if (staying.stream().filter(this::running).allMatch(name -> peers.hasOnFile(name, wanted))) {
      return Status.OK();
    }
    for (String name : members) {
      if (!running(name)) {
        return invalid(name + " is not running; start it or replace it before the cluster grows");
      } else if (!name.equals(self)
          && !(peers.knows(name, members) && peers.heardSince(name, askedAtTick))) {
        return new Status(RaftError.EAGAIN, "%s has yet to catch up", name);
      }
    }
    return members.size() == 1 || newcomers.savedByAll(newcomer, members)
        ? Status.OK()
        : new Status(RaftError.EAGAIN, "a member has yet to learn of %s", newcomer);
  }

  private boolean running(String name) {
    return peers.hears(name);
  }

  private static Status invalid(String reason) {
    return new Status(RaftError.EINVAL, "%s", reason);
  }
}
