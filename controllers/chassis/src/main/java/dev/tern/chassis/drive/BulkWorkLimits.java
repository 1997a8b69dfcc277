package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rations one driver's work that competes with live updates: resyncs, checks, audits, hand-backs
 * and chores. It goes by how long those updates take.
 */
final class BulkWorkLimits {
  /** The parts of a place. Small tables that are only summed share one. */
  static final int PLACE = 64;

  /** Chores are the reads and version-only bundles that no update is waiting for. */
  private static final int CHORES_PER_TICK = 128;

  private static final int HAND_BACKS_PER_TICK = 16;

  /** What a node reads of the tables that it has inherited, as when its twin has failed. */
  private static final int CHECKED_RULES_PER_TICK = 2000;

  /**
   * An edit that nobody heard must be found in time, however many rules there are. So once tables
   * have been read for twice this long without a break, that rate doubles with each such time.
   */
  private static final int PATIENCE_TICKS = 100;

  private static final int MOST_DOUBLINGS = 12;

  /** After a start the places fill one by one, while it turns out which tables are pressing. */
  private static final int TICKS_PER_PLACE = 10;

  /** Reading a table costs at least as much as this many of its rules. */
  private static final int RULES_PER_TABLE = 200;

  /** While small bundles take this much longer than their path, audits wait and the rest yields. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(10);

  private static final int YIELDING_SHARE = 4;
  private static final long SLOWEST_COUNTED_NANOS = MILLISECONDS.toNanos(200);

  private static final Comparator<SwitchControl> BY_CROWD =
      Comparator.comparingInt(control -> control.jobs.room.crowd.size());

  /** Why a whole table is read, from the most pressing. */
  enum Need {
    /** Updates wait for it. */
    RESYNC,
    /** It has never been read, and updates that were written to it count only once it has. */
    PROOF,
    /**
     * One of those, but for changes that wait for a whole {@linkplain PendingTableReads crowd} of
     * tables.
     */
    CROWD,
    /** It has never been read, so no change to a tenant that it carries is installed. */
    FIRST_READ,
    /** Nobody watched it for a moment. */
    CHECK,
    /** Another release holds the switch, and goes on serving it meanwhile. */
    TAKEOVER,
    /** Any of those, of a switch that was found slow. It needs memory, but no place. */
    SLOW;

    boolean pressing() {
      return this == RESYNC || this == PROOF;
    }

    /** Whether changes to the switch are installed without it. */
    boolean holdsNothingUp() {
      return this == CHECK || this == TAKEOVER;
    }
  }

  final TableMemory memory;
  final PendingTableReads crowds = new PendingTableReads();
  private final ChassisTimings pace;
  private final Map<Need, SequencedSet<SwitchControl>> lines = new EnumMap<>(Need.class);

  // In parts of a place.
  private int reading;
  private int pressing;

  private int ticksBusy;
  private int inLine;
  private long newestClaim;
  private int chores;
  private int handBacks;
  private double auditRules;
  private int checkRules;
  private long pathNanos;
  private long usualNanos;
  private int slowBundles;
  private int promptBundles;
  private boolean yielding;

  BulkWorkLimits(ChassisTimings pace) {
    this.pace = pace;
    memory = new TableMemory(pace.resyncBytes() / pace.drivers());
    for (Need need : Need.values()) {
      lines.put(need, new LinkedHashSet<>());
    }
  }

  void tick(long path) {
    pathNanos = path;
    yielding = slowBundles * 50 > promptBundles;
    slowBundles = 0;
    promptBundles = 0;
    chores = Math.ceilDiv(CHORES_PER_TICK, pace.drivers());
    handBacks = Math.ceilDiv(HAND_BACKS_PER_TICK, pace.drivers());
    double earned =
        (double) pace.auditRulesPerSecond()
            * ChassisTimings.TICK_NANOS
            / SECONDS.toNanos(pace.drivers());
    auditRules = Math.min(auditRules + earned, earned);
    ticksBusy = reading + inLine == 0 ? 0 : ticksBusy + 1;
    int doublings = Math.clamp(ticksBusy / PATIENCE_TICKS - 1, 0, MOST_DOUBLINGS);
    int checks = Math.ceilDiv(CHECKED_RULES_PER_TICK << doublings, pace.drivers() * share());
    checkRules = Math.min(checkRules + checks, checks);
  }

  private int share() {
    return yielding ? YIELDING_SHARE : 1;
  }

  void liveBundleTook(long nanos) {
    took(nanos);
    if (nanos > SLOW_NANOS + 2 * pathNanos) {
      slowBundles++;
    } else {
      promptBundles++;
    }
  }

  void took(long nanos) {
    usualNanos += (Math.min(nanos, SLOWEST_COUNTED_NANOS) - usualNanos) / 128;
  }

  /** A moving average over the last few hundred small bundles and pings, queue and all. */
  long usualNanos() {
    return usualNanos;
  }

  boolean takeChore() {
    return chores-- > 0;
  }

  boolean takeHandBack() {
    return handBacks-- > 0;
  }

  boolean mayAudit() {
    return auditRules > 0 && !yielding && reading == 0 && inLine == 0;
  }

  /** Takes room for a routine audit. */
  void takeAudit(int rules) {
    auditRules -= rules + 1;
    reading += PLACE;
  }

  int partsToSum(int rules) {
    return Math.clamp(Math.ceilDiv((long) PLACE * rules, pace.rulesPerPlace()), 1, PLACE);
  }

  /** Takes room to read the table, or puts the switch in line for it. */
  boolean take(Need need, SwitchControl control) {
    if (!hasRoom(need)
        || !fits(need, control)
        || (need == Need.CROWD && behindSmallerCrowd(control))) {
      inLine += line(need).add(control) ? 1 : 0;
      if (need == Need.CHECK && control.trust.partlyChecked()) {
        line(need).addFirst(control); // Only a finished check outlasts a change of hands.
      }
      return false;
    }
    inLine -= line(need).remove(control) ? 1 : 0;
    checkRules -= need == Need.CHECK ? Math.max(control.jobs.rulesToCheck(), RULES_PER_TABLE) : 0;
    int parts = control.jobs.room.parts();
    pressing += need.pressing() ? parts : 0;
    reading += need == Need.SLOW ? 0 : parts;
    return true;
  }

  /** Takes room for the resync of a switch that has had its turn with its claim. */
  void takeAfterClaim() {
    reading += PLACE;
  }

  void giveBack(Need need, int parts) {
    pressing -= need.pressing() ? parts : 0;
    reading -= parts;
  }

  /**
   * A claim stops the switch's changes until this replica has come as far, so a replica that is
   * behind one of its claims makes no more.
   */
  boolean mayClaim(long head) {
    return head >= newestClaim;
  }

  void claimed(long group) {
    newestClaim = Math.max(newestClaim, group);
  }

  void forget(SwitchControl control) {
    lines.values().forEach(line -> inLine -= line.remove(control) ? 1 : 0);
  }

  boolean anyInLine() {
    return inLine > 0;
  }

  /** A switch that waits for room, if there is some for it now. */
  @Nullable SwitchControl nextInLine() {
    if (inLine > 0) {
      for (Need need : Need.values()) {
        if (!line(need).isEmpty() && hasRoom(need) && fits(need, first(need))) {
          SwitchControl next = first(need);
          line(need).remove(next);
          inLine--;
          return next;
        }
      }
    }
    return null;
  }

  /** Whether a switch that is not known to be slow waits for memory. */
  boolean anyLacksMemory() {
    return Stream.of(Need.values())
        .filter(need -> need != Need.SLOW)
        .anyMatch(need -> !line(need).isEmpty() && !fits(need, first(need)));
  }

  /** Of crowds, the smallest goes first. */
  private SwitchControl first(Need need) {
    return need == Need.CROWD ? Collections.min(line(need), BY_CROWD) : line(need).getFirst();
  }

  private boolean behindSmallerCrowd(SwitchControl control) {
    return !line(Need.CROWD).isEmpty() && BY_CROWD.compare(first(Need.CROWD), control) < 0;
  }

  private boolean fits(Need need, SwitchControl control) {
    return memory.fits(control.jobs.room.bytes(), need == Need.SLOW);
  }

  private SequencedSet<SwitchControl> line(Need need) {
    return Objects.requireNonNull(lines.get(need));
  }

  /**
   * A quarter is kept for the reads that narrow changes wait for, and always one. While any of
   * those runs, few others start, since all share the driver's time. What holds changes up yields
   * to live updates only at first.
   */
  private boolean hasRoom(Need need) {
    boolean patient = ticksBusy < PATIENCE_TICKS || need.holdsNothingUp();
    int room = Math.ceilDiv(pace.resyncs(), pace.drivers() * (patient ? share() : 1));
    int taken = reading / PLACE;
    if (need == Need.SLOW) {
      return true;
    } else if (need.pressing()) {
      return taken < room || pressing == 0;
    }
    return line(Need.RESYNC).isEmpty()
        && line(Need.PROOF).isEmpty()
        && taken < Math.max(1, room * 3 / 4)
        && (need.holdsNothingUp() || taken <= ticksBusy / TICKS_PER_PLACE)
        && (pressing == 0 || (reading - pressing) / PLACE < room / 4)
        && (need != Need.CHECK || checkRules > 0);
  }
}
