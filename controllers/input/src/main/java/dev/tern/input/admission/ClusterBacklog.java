package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.input.http.Deadlines;
import java.util.ArrayDeque;

/**
 * The units of work that are saved but not yet written to the switches, and the room for more. That
 * follows from how fast they drain, so the wait is the same at any speed, whichever layer is the
 * slowest. From rest, the room trebles with each report of progress.
 */
final class ClusterBacklog {
  /**
   * One change counts for no more units than this. {@link SwitchBacklogs} bounds the large ones.
   */
  private static final int MOST_UNITS = 32;

  /** So many changes may always be on their way to the log. */
  private static final int LEAST_UNSAVED = 128;

  /** Like {@link Deadlines#BACKLOG}, for this controller's changes on their way to the log. */
  static final long UNSAVED = MILLISECONDS.toNanos(125);

  /** Changes a second that are no flood, however slowly they get through. */
  static final long ORDINARY_RATE = 2500;

  /** Once the oldest work is this old, only the speed since it was saved counts. */
  private static final long REACTION = MILLISECONDS.toNanos(150);

  /** So many times the {@link #credit} holds the usual load of a restart. */
  private static final int OUTAGE_CREDITS = 4;

  /** If the layers stop under a heavy load, its refusals take this long to show the flood. */
  private static final long HEAVY_FOR = 2 * Deadlines.SPEED;

  private static final int PARTS = 4;

  /**
   * A controller may refill one part in so many of what drains, whatever it has refused. Otherwise
   * the one that refuses most would have the lowest limit, and leave all room to the others.
   */
  private static final int LEAST_SHARE = 8;

  private record Saved(long group, long units, long nanos) {}

  private final ArrayDeque<Saved> saved = new ArrayDeque<>();
  private final Throughput unitsDrained;
  private final Throughput unitsDrainedOnAverage;
  private final Throughput ownDrained;
  private final Throughput changesSaved;
  private final long floor;
  private long units;
  private long allUnits;
  private double allOwn;
  private double ownUnwritten;
  private long allSaved;
  private long written;
  private long limit;
  private long window = LEAST_UNSAVED;
  private long movedNanos;
  private long calmNanos;
  private long takenBack;
  private long unrefusedLimit;
  private double ownShare;
  private long heavyNanos;
  private boolean heavy;
  private long allowedNanos = Deadlines.BACKLOG;

  /** For so long a change still seems on its way to the log after the leader has applied it. */
  long trailsNanos;

  long switches;

  /** The units that a burst may begin with, unless the layers below are late. */
  long credit;

  /** See {@link Ask#afterOutage}. The layers below are then cold too, and may yet be loading. */
  volatile boolean afterOutage;

  /**
   * @param floor the units that are allowed however slowly they drain
   */
  ClusterBacklog(long floor, long nowNanos) {
    this.floor = floor;
    limit = floor;
    unitsDrained = new Throughput(Deadlines.SPEED, nowNanos);
    unitsDrainedOnAverage = new Throughput(Deadlines.MEMORY, nowNanos);
    ownDrained = new Throughput(QueueSpeed.DRAINS_IN, nowNanos);
    changesSaved = new Throughput(Deadlines.SPEED, nowNanos);
    movedNanos = calmNanos = nowNanos;
    heavyNanos = nowNanos - HEAVY_FOR;
  }

  static long unitsOf(long rules) {
    return Math.clamp(rules / TenantQueue.UNIT_RULES, 1, MOST_UNITS);
  }

  /** Takes a change that was saved, through any controller. */
  void add(long group, long moreUnits, long nowNanos) {
    saved.add(new Saved(group, moreUnits, nowNanos));
    units += moreUnits;
    allSaved++;
  }

  /** So many more of this controller's own changes have left the log. */
  void cameThroughHere(long own) {
    ownUnwritten += own;
    ownShare = Math.max(0, ownShare - (double) own);
  }

  /** The switches are written through this group. */
  void heard(long group) {
    written = Math.max(written, group);
  }

  /**
   * Takes off what is written, and works out the room.
   *
   * @param refused how many changes this controller has lately refused for want of room
   * @param promised whether changes wait here that were told to stay. They need the room
   * @param excused whether a standstill says nothing of the speed just now
   */
  void update(long refused, boolean promised, boolean excused, long nowNanos) {
    long unitsBefore = allUnits;
    double share = (double) drain(nowNanos) / LEAST_SHARE;
    ownShare = Math.min(ownShare + share, Math.max(share, (double) window / LEAST_SHARE));
    // No faster, or not even modest tenants would have room meanwhile.
    takenBack = Math.min(refused, takenBack + (promised ? 0 : (allUnits - unitsBefore + 1) / 2));
    calmNanos = refused == 0 ? nowNanos : calmNanos;
    // One quick second in a flood proves nothing.
    long lasting =
        refused == 0
            ? Long.MAX_VALUE
            : unitsDrainedOnAverage.growthIn(Deadlines.BACKLOG, calmNanos - Deadlines.SPEED);
    long lent = ageNanos(nowNanos) > Deadlines.BACKLOG ? 0 : credit;
    long speed = unitsDrained.growthIn(Deadlines.SPEED);
    if (Math.max(speed / 2, unitsDrainedOnAverage.growthIn(Deadlines.SPEED)) > builtFor()) {
      heavyNanos = nowNanos;
    }
    heavy = nowNanos - heavyNanos < HEAVY_FOR;
    // Layers that keep up with a delay need more, which only an ordinary load may risk.
    long patience = heavy ? 0 : Deadlines.BACKLOG * ORDINARY_RATE / Math.max(ORDINARY_RATE, speed);
    long ordinary = speed * patience / Deadlines.SPEED;
    allowedNanos = Math.max(Deadlines.LEAST_BACKLOG, patience);
    long least = floor + Math.min(lasting, drainsIn(Deadlines.LEAST_BACKLOG, nowNanos));
    long most = Math.max(least, floor + Math.min(lasting, ordinary));
    unrefusedLimit = Math.max(afterOutage ? OUTAGE_CREDITS * credit : lent, most);
    long earned = Math.max(least, unrefusedLimit - takenBack);
    limit = excused && units > 0 && movedNanos != nowNanos ? Math.max(limit, earned) : earned;
    window =
        Math.max(LEAST_UNSAVED, (lent - takenBack) / PARTS)
            + changesSaved.growthIn(UNSAVED)
            + ownDrained.growthIn(trailsNanos);
  }

  /** If work is late, what drained before it was saved says nothing of the speed now. */
  private long drainsIn(long nanos, long nowNanos) {
    long age = ageNanos(nowNanos);
    long usual = unitsDrained.growthIn(nanos);
    return age > REACTION ? Math.min(usual, unitsDrained.growthIn(nanos, nowNanos - age)) : usual;
  }

  /** Returns how many changes were written. This controller's are taken to be spread evenly. */
  private int drain(long nowNanos) {
    int before = saved.size();
    while (!saved.isEmpty() && saved.element().group <= written) {
      double own = ownUnwritten / saved.size();
      ownUnwritten -= own;
      allOwn += own;
      long done = saved.remove().units;
      units -= done;
      allUnits += done;
      movedNanos = nowNanos;
    }
    if (saved.isEmpty()) {
      allOwn += ownUnwritten;
      ownUnwritten = 0;
    }
    boolean known = movedNanos == nowNanos || saved.isEmpty();
    unitsDrained.sample(allUnits, known, nowNanos);
    ownDrained.sample((long) allOwn, known, nowNanos);
    unitsDrainedOnAverage.sample(allUnits, known, nowNanos);
    changesSaved.sample(allSaved, true, nowNanos);
    return before - saved.size();
  }

  /**
   * How many more changes may go, while so many are on their way to the log.
   *
   * @param stretch a factor on the limits
   * @param contested whether other controllers may want the same room. Each then takes a part of it
   *     at a time, or whichever looks first would get it all
   */
  long room(int unsaved, double stretch, boolean contested) {
    long shared = (long) ((stretch * limit - units) / unitsEach()) - unsaved;
    long part = contested ? Math.ceilDiv(shared, PARTS) : shared;
    long least = units < stretch * unrefusedLimit ? (long) ownShare - unsaved : part;
    return Math.min(Math.max(part, least), (long) (stretch * window) - unsaved);
  }

  private double unitsEach() {
    return (double) (units + floor) / (saved.size() + floor);
  }

  /** The stage with less room left. */
  Limit tighter() {
    return window < (limit - units) / unitsEach()
        ? new Limit(Limit.Stage.LOG, window)
        : new Limit(Limit.Stage.SWITCHES, (long) (limit / unitsEach()));
  }

  /** How this controller's own changes drain. */
  Throughput own() {
    return ownDrained;
  }

  /** How long the oldest has waited, and so about how long one that is saved now will. */
  long ageNanos(long nowNanos) {
    return saved.isEmpty() ? 0 : nowNanos - saved.element().nanos;
  }

  /** Whether more has lately got through than the cluster is {@link #builtFor}. */
  boolean isHeavy() {
    return heavy;
  }

  /** The changes a second that a cluster of this size should take. */
  long builtFor() {
    return Math.max(ORDINARY_RATE, Math.max(switches, 3 * credit / 2));
  }

  /** For how long the layers below may have work. Only an ordinary load may fill them for long. */
  long allowedNanos() {
    return allowedNanos;
  }

  /** When something last got through. */
  long movedNanos() {
    return movedNanos;
  }

  long unitsLimit() {
    return limit;
  }

  long units() {
    return units;
  }

  long written() {
    return written;
  }
}
