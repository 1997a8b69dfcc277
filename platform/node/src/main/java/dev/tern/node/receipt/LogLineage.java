package dev.tern.node.receipt;

/**
 * Which log a {@link Receipt}'s entry belongs to, where old copies of disks have made several. Each
 * number is 0 if it is not known.
 *
 * @param opening the number that the leader drew as it opened the entry's term
 * @param membersSince the index at which the members last changed
 */
public record LogLineage(long opening, long membersSince) {
  /** Release 0.6.0 gives none, and keeps none as a witness. */
  public static final LogLineage UNKNOWN = new LogLineage(0, 0);
}
