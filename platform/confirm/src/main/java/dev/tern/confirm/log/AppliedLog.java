package dev.tern.confirm.log;

import java.util.List;

/**
 * What an input controller knows from its own log, at one moment.
 *
 * @param cluster this cluster's id, or 0 while unknown
 * @param successions all that were unsettled after the group
 */
public record AppliedLog(long cluster, long group, List<Succession> successions) {
  public static final AppliedLog NOTHING = new AppliedLog(0, 0, List.of());
}
