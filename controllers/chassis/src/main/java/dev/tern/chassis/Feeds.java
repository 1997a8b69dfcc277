package dev.tern.chassis;

import dev.tern.chassis.session.Sessions;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Shards;
import dev.tern.node.Tuning;
import dev.tern.node.map.MapPost;
import dev.tern.universal.ChassisRecord.SwitchPut;
import io.prometheus.metrics.core.metrics.Counter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The feed that serves a node's switches, and the one that is to replace it when the node's shards
 * change, or the count of logical shards. The second loads beside the first. Once both stand at one
 * group with no part held, each switch has the same table in both, so the stores change places
 * under the live {@link Fleets}.
 */
final class Feeds implements FeedIntake.Owner {
  /** The node. */
  interface Listener {
    /** The switches are served from a store that owes nothing to any earlier one. */
    void loaded(Fleets fleets);

    /** Another feed serves the same fleets. What it missed is kept only until the next group. */
    void swapped();

    /** The fleets have been closed. */
    void unloaded();

    /** The serving feed stands between two groups. */
    void idle();

    /** See {@link MapPost#switchesAt}. */
    long switchesAt();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Feeds.class);
  private static final Counter SWAPS =
      Counter.builder()
          .name("tern_chassis_feed_swaps_total")
          .help("Times that a feed replaced another, by whether their tables agreed")
          .labelNames("tables")
          .withoutExemplars()
          .register();

  /**
   * A feed with shards to spare is kept for one to two times this, so that nodes do not all load at
   * once.
   */
  private static final int SPARE_TICKS = 500;

  /** With under half to spare, a load costs more than they do in all this time. */
  private static final int FEW_SPARE_TICKS = 60 * SPARE_TICKS;

  /** The same for a feed from logical shards that the map no longer has. */
  private static final int CHANGE_OVER_TICKS = 150;

  /** A sender that gives nothing for this long, while others get groups, is of no use. */
  private static final int STARVED_TICKS = 200;

  private final Fleets.Context context;
  private final Loop background;
  private final Tuning tuning;
  private final Listener listener;
  private final IntakePauses intakePauses = new IntakePauses();
  private List<List<Endpoint>> senders = List.of();
  private Shards wanted = Shards.NONE;
  private int ticksToShrink;
  private int ticksToChangeOver;
  private int ticksForsaken;
  private long headWhenForsaken;
  private volatile @Nullable FeedIntake serving;
  private @Nullable FeedIntake next;
  private @Nullable Fleets fleets;
  private int ticksLeftBehind;
  private long progress;
  private Shards unattended = Shards.NONE;
  private volatile boolean starved;

  Feeds(Fleets.Context context, Loop background, Tuning tuning, Listener listener) {
    this.context = context;
    this.background = background;
    this.tuning = tuning;
    this.listener = listener;
    SWAPS.initLabelValues("differed");
  }

  /** Null unless a feed is loaded. */
  @Nullable Fleets fleets() {
    return fleets;
  }

  /** Whether the store that serves has the shard. */
  boolean has(int shard) {
    FeedIntake current = serving;
    return fleets != null && current != null && current.shards.own(shard);
  }

  void want(Shards shards, List<List<Endpoint>> sendersByStream) {
    if (sendersByStream.size() != senders.size()) {
      ticksToChangeOver = staggered(CHANGE_OVER_TICKS);
    }
    senders = sendersByStream;
    eachIntake(intake -> intake.sendersAre(sendersByStream));
    if (!shards.equals(wanted)) {
      wanted = shards;
      FeedIntake current = serving;
      boolean few = current != null && 2 * size(shards) > size(current.shards);
      ticksToShrink = staggered(few ? FEW_SPARE_TICKS : SPARE_TICKS);
    }
    plan();
  }

  private static int size(Shards shards) {
    return shards.indexes().cardinality();
  }

  private int staggered(int ticks) {
    return ticks + Math.floorMod(HashCommon.mix(context.name().hashCode()), ticks);
  }

  private void eachIntake(Consumer<FeedIntake> action) {
    Stream.of(serving, next).flatMap(Stream::ofNullable).forEach(action);
  }

  /** Stops the feeds that are of no use, and starts the one that is missing. */
  private void plan() {
    if (next != null
        && (outdated(next)
            || (!next.shards.equals(wanted) && (suffices(serving) || !suffices(next))))) {
      next.stop();
      next = null;
    }
    FeedIntake current = serving;
    if (current != null
        && (!current.shards.meet(wanted)
            || (fleets == null && (next != null || !suffices(current) || outdated(current))))) {
      unload();
      promote(current);
    }
    current = serving;
    if (current == null) {
      serving = wanted.isEmpty() ? null : open();
    } else if (next == null
        && fleets != null
        && (!suffices(current)
            || (ticksToShrink == 0 && !current.shards.equals(wanted))
            || (ticksToChangeOver == 0 && outdated(current)))) {
      next = open();
    }
  }

  private boolean outdated(@Nullable FeedIntake intake) {
    return intake != null && intake.senders.size() != senders.size();
  }

  /** Whether it has yet to change over to the map's logical shards. */
  boolean servesFromFormerShards() {
    return outdated(serving);
  }

  /**
   * Nothing heals a former logical shard. So its feed is dropped once it has stood behind the next
   * for a while, and the tables are then read as after a restart.
   */
  private void dropIfForsaken() {
    FeedIntake current = serving;
    if (current == null
        || fleets == null
        || !outdated(current)
        || next == null
        || !next.loaded()
        || next.position().group() <= fleets.whole()
        || current.store().waiting().hasWork()
        || fleets.whole() != headWhenForsaken) {
      ticksForsaken = 0;
      headWhenForsaken = fleets == null ? 0 : fleets.whole();
    } else if (++ticksForsaken >= STARVED_TICKS) {
      LOG.warn("the former logical shards send nothing; going on from the new ones");
      unload();
      promote(current);
    }
  }

  private boolean suffices(@Nullable FeedIntake intake) {
    return intake != null && intake.shards.include(wanted);
  }

  private FeedIntake open() {
    return new FeedIntake(
        context.loop(), background, wanted, senders, tuning, context.rulesVersion(), this);
  }

  private void unload() {
    if (fleets != null) {
      fleets.close();
      fleets = null;
      listener.unloaded();
    }
  }

  /** Ends the serving feed. The next, if there is one, takes its place. */
  private void promote(FeedIntake current) {
    current.stop();
    FeedIntake heir = next;
    serving = heir;
    next = null;
    endLull();
    if (heir != null && heir.loaded()) {
      serveFrom(heir);
    }
  }

  private void serveFrom(FeedIntake intake) {
    if (fleets == null) {
      fleets = new Fleets(context, intake.shards.count(), intake.store(), intake.position());
      intake.serve(fleets);
      listener.loaded(fleets);
    } else {
      fleets.replaceStore(intake.store());
      intake.serve(fleets);
      listener.swapped();
    }
    LOG.info("shards {} are loaded at group {}", intake.shards, intake.position().group());
  }

  @Override
  public boolean admits(FeedIntake intake) {
    FeedIntake other = intake.equals(next) ? serving : next;
    return !intakePauses.now()
        || (other != null
            && other.loaded()
            && intake.position().group() < other.position().group());
  }

  @Override
  public Shards unattended() {
    return unattended;
  }

  @Override
  public void expect(SwitchPut record) {
    List<Sessions.Loops> drivers = context.driverLoops();
    drivers
        .get(Fleet.driverOf(record.key(), wanted.count(), drivers.size()))
        .dials()
        .dial(record.address());
  }

  @Override
  public long switchesAt() {
    return listener.switchesAt();
  }

  @Override
  public void paused(FeedIntake intake) {
    if (intake.equals(serving)) {
      if (!intake.loaded()) {
        unload();
      } else if (fleets == null) {
        serveFrom(intake);
      }
      listener.idle();
    }
    if (next != null && next.loaded()) {
      context.loop().execute(this::swapIfLevel);
    }
  }

  private void swapIfLevel() {
    FeedIntake current = serving;
    if (current == null || next == null || !current.loaded() || !next.loaded()) {
      return;
    }
    if (!current.position().equals(next.position())) {
      eachIntake(intake -> intake.receiver.queueDrain()); // In a lull, the one behind goes on.
    } else if (current.whole() && next.whole()) {
      OptionalInt differing = current.store().differenceFrom(next.store());
      SWAPS.labelValues(differing.isEmpty() ? "agreed" : "differed").inc();
      if (differing.isPresent()) {
        LOG.error(
            "two feeds differ on switch {} at group {}; checking every switch against the newer",
            differing.getAsInt(),
            current.position().group());
        unload();
      }
      promote(current);
      listener.idle();
    }
  }

  /**
   * Starts and stops feeds, and holds a lull if one is due.
   *
   * @param wantsLull whether a replica waits for a moment at which no part is held
   * @param unattended the shards whose replica has yet to start, and has no twin at work
   */
  void tick(boolean wantsLull, Shards unattended) {
    this.unattended = unattended;
    ticksToShrink = Math.max(0, ticksToShrink - 1);
    ticksToChangeOver = Math.max(0, ticksToChangeOver - 1);
    dropIfForsaken();
    plan();
    FeedIntake current = serving;
    FeedIntake ripe = next != null && next.loaded() ? next : wantsLull ? current : null;
    if (current == null || fleets == null || ripe == null) {
      endLull();
    } else {
      intakePauses.tick(!unattended.isEmpty(), current.position().group(), ripe.position().group());
      eachIntake(intake -> intake.receiver.queueDrain());
    }
    ticksLeftBehind =
        current != null && leftBehind(current) ? Math.min(ticksLeftBehind + 1, STARVED_TICKS) : 0;
    starved = ticksLeftBehind == STARVED_TICKS;
  }

  private void endLull() {
    if (intakePauses.now()) {
      eachIntake(intake -> intake.receiver.queueDrain());
    }
    intakePauses.forget();
  }

  /**
   * Only a node that is ahead proves that the logical layer is neither idle nor slow as a whole.
   */
  private boolean leftBehind(FeedIntake current) {
    long before = progress;
    progress = current.receiver.slowestGains() + (fleets == null ? 0 : fleets.head());
    return fleets != null
        && progress == before
        && current.takesGroups()
        && (fleets.anyTwinAhead()
            || context.inputs().othersPassed(current.position().cluster(), fleets.head()));
  }

  /** A logical shard to none of whose replicas there is a link. Any thread may call this. */
  OptionalInt unheardStream() {
    List<Integer> links = links();
    return IntStream.range(0, links.size()).filter(stream -> links.get(stream) == 0).findFirst();
  }

  /**
   * A logical shard to only some of whose replicas there is a link, while this node gets no group
   * and another does. Those may be cut off themselves. Any thread may call this.
   */
  OptionalInt starvedStream() {
    FeedIntake current = serving;
    if (!starved || current == null) {
      return OptionalInt.empty();
    }
    List<Integer> links = current.receiver.status().sendersConnected();
    return IntStream.range(0, links.size())
        .filter(stream -> links.get(stream) < current.senders.get(stream).size())
        .findFirst();
  }

  /** The logical replicas to which there is no link. Any thread may call this. */
  List<Endpoint> unheardSenders() {
    FeedIntake current = serving;
    return current == null ? List.of() : current.receiver.status().unheard();
  }

  private List<Integer> links() {
    FeedIntake current = serving;
    return current == null ? List.of() : current.receiver.status().sendersConnected();
  }
}
