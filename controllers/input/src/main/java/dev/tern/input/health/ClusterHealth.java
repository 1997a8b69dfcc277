package dev.tern.input.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.input.http.Deadlines;
import dev.tern.node.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * This input controller's view of who is healthy: whether it is in touch itself, and what the other
 * controllers say of themselves. It reads the time only from its clock, and hears others only
 * through its probe. One thread calls {@link #tick}, and any may call the rest.
 */
public final class ClusterHealth {
  /** Half of the time in which a change must be installed. */
  private static final long STRANDED_NANOS = 5_000_000_000L;

  private static final long STANDSTILL_NANOS = 700_000_000;
  private static final long WAKING_NANOS = 1_000_000_000;

  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** When a shard fails, the other members take up to two reviews to say that they are deaf too. */
  private static final int DEAF_REVIEWS = 3;

  /** For so long, a follower goes by the leader's last answer. */
  private static final long WORD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * @param leaves whether it leaves a duty to others that rests on these chassis nodes' reports
   */
  private record LeadersWord(String leader, long heardNanos, Predicate<Set<String>> leaves) {}

  private final AtomicBoolean askingLeader = new AtomicBoolean();
  private volatile @Nullable LeadersWord leadersWord;
  private final Controllers controllers;
  private final Function<Member, CompletableFuture<Optional<PeerStatus>>> probe;
  private final LongSupplier clockNanos;

  private volatile int voters;
  private long reviewedNanos;
  private int deafReviews;
  private volatile boolean deafAlone;
  private volatile boolean othersKnowWrongTables;
  private volatile long tickedNanos;
  private volatile long wokeNanos;
  private volatile long outNanos;
  private long ticksOut;
  private volatile boolean stranded;

  /**
   * Starts out of touch.
   *
   * @param probe asks a controller for its {@code /status}, and gives nothing if it is silent
   */
  public ClusterHealth(
      Controllers controllers,
      Function<Member, CompletableFuture<Optional<JsonNode>>> probe,
      LongSupplier clockNanos) {
    this.controllers = controllers;
    this.probe = member -> probe.apply(member).thenApply(said -> said.flatMap(PeerStatus::read));
    this.clockNanos = clockNanos;
    start();
  }

  /** Call just before the ticks begin, so that the time until then counts as no standstill. */
  void start() {
    tickedNanos = clockNanos.getAsLong();
    reviewedNanos = tickedNanos;
    outNanos = tickedNanos;
    wokeNanos = tickedNanos - WAKING_NANOS;
  }

  public Controllers controllers() {
    return controllers;
  }

  public long nanoTime() {
    return clockNanos.getAsLong();
  }

  /**
   * Call every {@link Deadlines#TICK}.
   *
   * @param caughtUp whether this member has a majority, and has applied what that saved
   * @param deaf whether some chassis shard has no replica that it hears
   */
  public void tick(boolean caughtUp, boolean deaf) {
    long now = nanoTime();
    wokeNanos = stoodStillNanos(now);
    tickedNanos = now;
    ticksOut = caughtUp && !deafAlone ? 0 : ticksOut + 1;
    outNanos = ticksOut == 0 ? outNanos : now;
    stranded = ticksOut * Deadlines.TICK > STRANDED_NANOS;
    if (now - reviewedNanos >= REVIEW_NANOS) {
      reviewedNanos = now;
      deafReviews = deaf ? Math.min(deafReviews + 1, DEAF_REVIEWS) : 0;
      if (deafReviews < DEAF_REVIEWS) {
        deafAlone = false;
        othersKnowWrongTables = false;
      } else {
        Predicate<PeerStatus> hears = peer -> !peer.deaf();
        var _ = anotherIsReady(hears).thenAccept(yes -> deafAlone = yes);
        var _ =
            anotherIsReady(hears.and(PeerStatus::wrongTables))
                .thenAccept(yes -> othersKnowWrongTables = yes);
      }
    }
  }

  /** Whether it hears no replica of some chassis shard, while another member hears them all. */
  public boolean deafAlone() {
    return deafAlone;
  }

  /** Whether such a member knows of a switch that has lost rules, which may be any. */
  public boolean missesWrongTables() {
    return othersKnowWrongTables;
  }

  /** Says how many input controllers vote, in touch or not. */
  void votersAre(int count) {
    voters = count;
  }

  private boolean standsStill(long now) {
    return now - tickedNanos > STANDSTILL_NANOS;
  }

  private long stoodStillNanos(long now) {
    return standsStill(now) ? now : wokeNanos;
  }

  /**
   * Whether a request that came then met a standstill of this process, as in a pause, or the rush
   * after one. The asking thread may wake before the one that ticks.
   */
  public boolean metStandstill(long reachedNanos) {
    return standsStill(nanoTime()) || reachedNanos - wokeNanos < WAKING_NANOS;
  }

  /**
   * The last moment at which this controller was out of touch: it stood still, had no majority, was
   * catching up, or was deaf to chassis controllers that another member heard. The switches may
   * then have confirmed much that it does not know of.
   */
  public long outOfTouchNanos() {
    long stood = stoodStillNanos(nanoTime());
    long out = outNanos;
    return stood - out > 0 ? stood : out;
  }

  /** Whether it has been out of touch at any time since then. */
  public boolean lapsedSince(long nanos) {
    return outOfTouchNanos() - nanos >= 0;
  }

  /** Whether it is out of touch now, or has only just come back. */
  public boolean outOfTouch() {
    return nanoTime() - outOfTouchNanos() < REVIEW_NANOS;
  }

  /**
   * Whether it has been out of touch for so long that a client that came then should try another.
   */
  public boolean stranded(long arrivedNanos) {
    return stranded && nanoTime() - arrivedNanos > STRANDED_NANOS;
  }

  /** What a controller says of itself, or nothing if it is silent or unknown. */
  public CompletableFuture<Optional<PeerStatus>> statusOf(String name) {
    return controllers.named(name).map(probe).orElse(completedFuture(Optional.empty()));
  }

  /** Whether another input controller is ready, and passes the test. A dead one delays no yes. */
  public CompletableFuture<Boolean> anotherIsReady(Predicate<PeerStatus> test) {
    return othersAreReady(controllers.inputs(), 1, test);
  }

  private CompletableFuture<Boolean> othersAreReady(
      List<Member> among, int needed, Predicate<PeerStatus> test) {
    var yes = new CompletableFuture<Boolean>();
    var found = new AtomicInteger();
    CompletableFuture<?>[] answers =
        among.stream()
            .filter(peer -> !peer.name().equals(controllers.self()))
            .map(probe)
            .map(
                asked ->
                    asked.thenAccept(
                        own ->
                            own.filter(PeerStatus::ready)
                                .filter(test)
                                .filter(_ -> found.incrementAndGet() == needed)
                                .ifPresent(_ -> yes.complete(true))))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> yes.complete(false));
    return yes;
  }

  /**
   * Does a duty at once, if it falls to this member, which must be in touch. Duties are the
   * leader's, unless that is deaf or not ready, or is silent while a majority answers. Each is
   * conditional or can be repeated, so any number of members may step in.
   *
   * <p>A follower asks the leader, and goes by the answer in its next calls: what it had found
   * before the answer came may be outdated. So call this only while there is something to do.
   */
  public CompletableFuture<?> ifOnDuty(Supplier<CompletableFuture<?>> duty) {
    return ifOnDuty(Set.of(), duty);
  }

  /** The same, and a follower also steps in if the leader misses one of these chassis nodes. */
  public CompletableFuture<?> ifOnDuty(Set<String> witnesses, Supplier<CompletableFuture<?>> duty) {
    return completedFuture(onDuty(witnesses))
        .thenCompose(ours -> ours ? duty.get().thenApply(_ -> true) : completedFuture(false));
  }

  private boolean onDuty(Set<String> witnesses) {
    String leader = controllers.leader().get();
    if (leader == null || outOfTouch()) {
      return false;
    }
    if (leader.equals(controllers.self())) {
      return true;
    }
    askLeader(leader);
    LeadersWord word = leadersWord;
    return word != null
        && word.leader.equals(leader)
        && nanoTime() - word.heardNanos < WORD_NANOS
        && word.leaves.test(witnesses);
  }

  private void askLeader(String leader) {
    if (askingLeader.compareAndSet(false, true)) {
      var _ =
          statusOf(leader)
              .thenCompose(
                  said -> said.isPresent() ? completedFuture(leftBy(said.get())) : leftBySilence())
              .thenAccept(leaves -> leadersWord = new LeadersWord(leader, nanoTime(), leaves))
              .whenComplete((_, _) -> askingLeader.set(false));
    }
  }

  private static Predicate<Set<String>> leftBy(PeerStatus leader) {
    return witnesses ->
        !leader.unreachable()
            && (leader.deaf() || !leader.ready() || !leader.hearsChassis().containsAll(witnesses));
  }

  /** A member that is slow or cut off itself finds everybody silent. */
  private CompletableFuture<Predicate<Set<String>>> leftBySilence() {
    return othersAreReady(controllers.voters().get(), Math.max(1, voters / 2), _ -> true)
        .thenApply(most -> _ -> most);
  }
}
