package dev.tern.input.health;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import org.jspecify.annotations.Nullable;

/** What one review shows of whether a switch can serve as a gateway, or as a member's host. */
public enum SwitchFitness {
  FIT,
  /** No replica has an answer from it, but it is not yet known to be away. */
  SUSPECT,
  /** It is away, or its table is wrong and cannot be repaired. */
  LOST,
  UNKNOWN;

  /** So many reviews make a second. */
  public static final int REVIEWS = 5;

  /** Another cluster's switch runs as before, until it is adopted. */
  public static SwitchFitness of(int switchKey, InstallStatus status) {
    LaggingSwitch seen = seenOn(switchKey, status);
    if (!status.knows(switchKey) || (seen != null && seen.foreignCluster() != 0)) {
      return UNKNOWN;
    }
    return switch (status.presence(switchKey)) {
      case AWAY -> LOST;
      case UNKNOWN -> SUSPECT;
      case REACHED -> seen != null && !seen.busy() && !seen.spoiled().isEmpty() ? LOST : FIT;
    };
  }

  /** What is wrong with the switch, by a replica that reaches it. */
  public static @Nullable LaggingSwitch seenOn(int switchKey, InstallStatus status) {
    LaggingSwitch entry = status.laggingByKey().get(switchKey);
    return entry != null && entry.contact() == LaggingSwitch.Contact.REACHED ? entry : null;
  }

  /**
   * Counts the reviews in a row that have missed the switch. Its second runs while it is suspect,
   * since silence takes longer than that to prove anything.
   */
  public int missedFor(int before) {
    return this == SUSPECT || this == LOST ? Math.min(before + 1, REVIEWS) : 0;
  }
}
