package dev.tern.chassis.drive;

import dev.tern.chassis.drive.BulkWorkLimits.Need;
import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.session.Version;
import org.jspecify.annotations.Nullable;

/**
 * What one switch holds while a job needs its whole table: a place in the {@link BulkWorkLimits},
 * and {@link TableMemory}. A job that takes long goes on without its place, but never without its
 * memory. If the slow have no more of that and others wait, it is broken off, and the switch then
 * waits among the slow. A {@link Job.Sum} holds no memory, and of a place only its table's part.
 */
final class TableRoom {
  /** A driver that is busy skips ticks. It thus takes on no more because of its own slowness. */
  private static final int PLACE_TICKS = 50;

  /** Only rules that differ are kept. Of a table that this release wrote, few do. */
  private static final int MOST_GUESSED_STRAYS = 16_384;

  private final SwitchControl control;
  private final BulkWorkLimits allowance;
  final PendingTableReads.Member crowd;

  private @Nullable Need place;
  private int parts;
  private boolean sums;
  private TableMemory.@Nullable Lease lease;

  // What the last job has taught, if it was broken off.
  private boolean slow;
  private long leastBytes;

  TableRoom(SwitchControl control) {
    this.control = control;
    this.allowance = control.driver.allowance;
    this.crowd = allowance.crowds.new Member();
  }

  /** A guess at what the job will hold. A switch with no version has few rules to list, if any. */
  long bytes() {
    if (sums) {
      return 0;
    }
    long rules = Math.max(0, control.table.rules) + 1L;
    long strays =
        switch (control.author) {
          case NOBODY -> 0;
          case US -> Math.min(rules, MOST_GUESSED_STRAYS);
          default -> rules;
        };
    return Math.max(leastBytes, rules * Job.WANTED_BYTES + strays * Job.USUAL_LISTED_BYTES);
  }

  /** How much of a {@link BulkWorkLimits#PLACE} the job takes. */
  int parts() {
    return sums ? allowance.partsToSum(control.table.rules) : BulkWorkLimits.PLACE;
  }

  /** Takes room, or puts the switch in line for it. */
  boolean take(Need need) {
    sums = false;
    return ask(need);
  }

  boolean takeToSum(Need need) {
    sums = true;
    return ask(need);
  }

  private boolean ask(Need need) {
    Need asked = slow && !sums ? Need.SLOW : need.pressing() && inCrowd() ? Need.CROWD : need;
    boolean taken = allowance.take(asked, control);
    if (taken) {
      hold(asked);
    }
    return taken;
  }

  /** What a switch missed before this replica began shows only in how far its digest is off. */
  private boolean inCrowd() {
    Version held = control.ours();
    if (held == null || control.trust.wrong()) {
      return false;
    }
    long missed = control.table.digest - control.backlog.moved() - held.digest();
    return crowd.join(missed + control.backlog.fingerprint(), control.table.rules);
  }

  /** Takes room for a routine audit, if there is any. */
  boolean takeForAudit() {
    sums = false;
    boolean fits = allowance.memory.fits(bytes(), false);
    if (fits) {
      allowance.takeAudit(control.jobs.rulesToCheck());
      hold(Need.CHECK);
    }
    return fits;
  }

  /** Takes again what the switch has just held for its claim. */
  void takeAfterClaim() {
    sums = false;
    allowance.takeAfterClaim();
    hold(Need.TAKEOVER);
  }

  private void hold(Need need) {
    crowd.leave();
    place = need == Need.SLOW ? null : need;
    parts = parts();
    lease = sums ? null : allowance.memory.take(bytes(), need == Need.SLOW);
  }

  /** Call on every tick of a job. */
  void review(Session session) {
    if (session.ticksAtJob() > PLACE_TICKS || control.silence.silent()) {
      givePlaceBack();
    }
    if (lease == null) {
      return;
    }
    if (!lease.growTo(session.heldBytes())) {
      leastBytes = 2 * session.heldBytes();
      session.breakOff("its table is larger than expected, and waits for memory");
    } else if (session.slow() && !lease.moveToSlow() && allowance.anyLacksMemory()) {
      slow = true;
      session.breakOff("it is slow, and waits its turn behind other slow switches");
    }
  }

  /** The job has run to its end. */
  void finished() {
    if (lease != null) {
      slow = false;
      leastBytes = 0;
    }
  }

  void giveBack() {
    crowd.leave();
    givePlaceBack();
    if (lease != null) {
      lease.giveBack();
      lease = null;
    }
  }

  private void givePlaceBack() {
    if (place != null) {
      allowance.giveBack(place, parts);
      place = null;
    }
  }
}
