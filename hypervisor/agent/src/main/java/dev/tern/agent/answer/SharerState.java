package dev.tern.agent.answer;

import dev.tern.agent.answer.SharedAddressProbes.Finding;
import java.util.Comparator;

/**
 * What an agent knows for one port of a shared address, and how that follows the claims of others.
 *
 * @param claim the latest that it has believed
 * @param wasAway whether its agent has been away since
 * @param crossingUntil until when another guest's announcement may have crossed its own
 */
record SharerState(Claim claim, Role role, boolean wasAway, long heardAt, long crossingUntil) {
  /**
   * That a port has the address.
   *
   * @param absences how often its agent has been away since
   */
  record Claim(long stamp, long absences, long mac) {
    static final Claim NONE = new Claim(0, 0, 0);

    /** The stamp for an announcement of unknown age, which any other outranks. */
    static final long UNDATED = 1;

    static final Comparator<Claim> ORDER =
        Comparator.comparingLong(Claim::stamp)
            .thenComparingLong(Claim::absences)
            .thenComparingLong(Claim::mac);

    boolean beats(Claim other) {
      return ORDER.compare(this, other) > 0;
    }
  }

  enum Role {
    OWNER,
    STANDBY,
    /** It gets the packets, and claims nothing. */
    UNSURE
  }

  SharerState(Claim claim, Role role, long now) {
    this(claim, role, false, now, now);
  }

  boolean owns() {
    return role == Role.OWNER;
  }

  /** Whether it is known not to have announced the address since it last stood by. */
  boolean silent() {
    return !owns() && !wasAway;
  }

  SharerState as(Role next, long now) {
    return new SharerState(claim, next, wasAway, now, crossingUntil);
  }

  SharerState afterAbsence(long now) {
    long absences = Math.min(claim.absences + (owns() ? 1 : 0), Short.MAX_VALUE);
    return new SharerState(new Claim(claim.stamp, absences, claim.mac), role, true, now, now);
  }

  /** An owner that holds the address takes the rival's stamp, so its next claim is the later. */
  SharerState contested(Finding ours, Claim rival, Finding theirs, long now) {
    boolean beaten = rival.beats(claim);
    boolean crossed = now - crossingUntil < 0 && beaten;
    if (crossed || (ours == Finding.SILENT && (beaten || theirs == Finding.HOLDS))) {
      return new SharerState(beaten ? rival : claim, Role.STANDBY, now);
    }
    return ours == Finding.HOLDS && rival.stamp > claim.stamp
        ? new SharerState(new Claim(rival.stamp, claim.absences, claim.mac), Role.OWNER, now)
        : this;
  }

  /**
   * An owner whose agent listened throughout would have heard this port announce the address,
   * unless this switch had no rules. So an absence counts until the guest has been asked.
   */
  SharerState told(Finding ours, Claim owner, Finding theirs, long now) {
    boolean same = owner.stamp == claim.stamp && owner.absences == claim.absences;
    boolean onlyTheirs = ours == Finding.SILENT && theirs == Finding.HOLDS;
    boolean onlyOurs = ours == Finding.HOLDS && theirs != Finding.HOLDS;
    if (wasAway && (onlyOurs || (owner.absences > 0 && !same && !onlyTheirs))) {
      return as(Role.UNSURE, now);
    }
    Claim latest = owner.beats(claim) ? owner : claim;
    return new SharerState(latest, Role.STANDBY, wasAway && ours == Finding.OPEN, now, now);
  }
}
