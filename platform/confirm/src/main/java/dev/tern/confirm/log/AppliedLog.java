package dev.tern.confirm.log;

import java.util.List;

/**
 * What an input controller knows from its own log, at one moment.
 *
 * @param cluster this cluster's id, or 0 while unknown
 * @param successions all that were unsettled after the group
 * @param installed it goes on growing with later entries
 */
public record AppliedLog(
    long cluster, long group, List<Succession> successions, InstalledChanges installed) {
  public static final AppliedLog NOTHING = new AppliedLog(0, 0, List.of());

  /** A log that has recorded no change as installed. */
  public AppliedLog(long cluster, long group, List<Succession> successions) {
    this(cluster, group, successions, new InstalledChanges());
  }
}
