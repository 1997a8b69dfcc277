package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Rations the work that competes with live updates: resyncs, audits, hand-backs and chores. */
final class Allowance {
  /** Chores are the reads and version-only bundles that no update is waiting for. */
  private static final int CHORES_PER_TICK = 128;

  private static final int HAND_BACKS_PER_TICK = 16;

  /** While small bundles take this much longer than their path, audits wait and resyncs yield. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(10);

  private final Pace pace;
  private final Pulse pulse;
  private final SequencedSet<SwitchControl> waiting = new LinkedHashSet<>();
  private final SequencedSet<SwitchControl> takeovers = new LinkedHashSet<>();

  /** Every switch of the node, starting with the one whose audit is due first. */
  final SequencedSet<SwitchControl> auditOrder = new LinkedHashSet<>();

  private int resyncs;
  private long newestClaim;
  private int chores;
  private int handBacks;
  private double auditRules;
  private int slowBundles;
  private int promptBundles;
  private boolean yielding;

  Allowance(Pace pace) {
    this.pace = pace;
    this.pulse = new Pulse(pace.takeoverTicks());
  }

  Pulse pulse() {
    return pulse;
  }

  void tick(long now) {
    pulse.tick(now);
    chores = CHORES_PER_TICK;
    handBacks = HAND_BACKS_PER_TICK;
    double earned = (double) pace.auditRulesPerSecond() * Pace.TICK_NANOS / SECONDS.toNanos(1);
    auditRules = Math.min(auditRules + earned, earned);
    yielding = slowBundles * 50 > promptBundles;
    slowBundles = 0;
    promptBundles = 0;
  }

  void liveBundleTook(long nanos) {
    pulse.took(nanos);
    if (nanos > SLOW_NANOS + 2 * pulse.pathNanos()) {
      slowBundles++;
    } else {
      promptBundles++;
    }
  }

  boolean takeChore() {
    return chores-- > 0;
  }

  boolean takeHandBack() {
    return handBacks-- > 0;
  }

  boolean mayAudit() {
    return auditRules > 0 && !yielding && resyncs == 0 && waiting.isEmpty();
  }

  /** Takes room for a routine audit. */
  void takeAudit(int rules) {
    auditRules -= rules + 1;
    resyncs++;
  }

  /** Takes room for a resync, or puts the switch in line for it. */
  boolean takeResync(SwitchControl control) {
    return take(control, hasRoom(), waiting);
  }

  /** The same for a switch of an older release, which goes on serving it meanwhile. */
  boolean takeTakeover(SwitchControl control) {
    return take(control, hasRoomForTakeover(), takeovers);
  }

  /**
   * A claim stops the switch's changes until this replica has come as far, so a replica that is
   * behind one of its claims makes no more.
   */
  boolean takeClaim(SwitchControl control, long head) {
    return head >= newestClaim && takeTakeover(control);
  }

  void claimed(long group) {
    newestClaim = Math.max(newestClaim, group);
  }

  /** Takes room for the resync of a switch that has had its turn with its claim. */
  void takeAfterClaim() {
    resyncs++;
  }

  private boolean take(SwitchControl control, boolean room, SequencedSet<SwitchControl> line) {
    if (room) {
      line.remove(control);
      resyncs++;
    } else {
      line.add(control);
    }
    return room;
  }

  void resyncEnded() {
    resyncs--;
  }

  /** A switch that waits for room, if there is some for it now. */
  @Nullable SwitchControl nextInLine() {
    if (!waiting.isEmpty()) {
      return hasRoom() ? waiting.removeFirst() : null;
    }
    return !takeovers.isEmpty() && hasRoomForTakeover() ? takeovers.removeFirst() : null;
  }

  private boolean hasRoom() {
    return resyncs < room();
  }

  /** A quarter is kept for the resyncs that changes wait for. */
  private boolean hasRoomForTakeover() {
    return waiting.isEmpty() && resyncs < Math.max(1, room() * 3 / 4);
  }

  private int room() {
    return yielding ? Math.max(1, pace.resyncs() / 4) : pace.resyncs();
  }
}
