package dev.tern.consensus.gate;

import java.util.List;

/**
 * A member's answer to a restarted peer.
 *
 * @param cluster the cluster's id, or 0 if it does not know it
 * @param log on a leader, this includes entries that are not yet on its own disk
 * @param listed the input controllers in its cluster file
 * @param newcomers those that may have become voters in entries that its log lacks
 * @param growthTerm the last term in which they may have
 * @param forgetful whether its disk was found empty, damaged or old, and has not made up for that
 */
public record GateReport(
    long cluster,
    long term,
    LogEnd log,
    Standing standing,
    Voters voters,
    List<String> listed,
    List<String> newcomers,
    long growthTerm,
    boolean forgetful) {
  /** How far the reporter can be believed. */
  public enum Standing {
    /** Its own gate is shut, so its term may be lower than one it once held. */
    UNPROVEN,
    FOLLOWER,
    LEADER
  }
}
