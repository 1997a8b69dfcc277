package dev.tern.node;

/**
 * What a cluster may use: kinds, fields, commands, record formats and limits. The level is saved in
 * the log, and rises only once every controller can work at the new one. So whatever an older
 * release cannot read, or would apply differently, must wait for its level.
 */
public final class FeatureLevel {
  /** Releases up to 0.2.0. Levels count on from the stored format that they ended with. */
  public static final int FIRST = 2;

  /** Interfaces are known by identity: {@code iface_id}, {@code ovsdb}, seats and {@code up}. */
  public static final int IDENTITY = 3;

  /** Release 0.3.0. A restore or a forced recovery skips group numbers and revisions. */
  public static final int HISTORY = 4;

  /** Release 0.4.0. journal/release-notes.md lists what it adds, or judges differently. */
  public static final int GUESTS = 5;

  /** Release 0.5.0. journal/release-notes.md lists what it adds, or judges differently. */
  public static final int MENDED = 6;

  /** Release 0.6.0. journal/release-notes.md lists what it adds, or judges differently. */
  public static final int REGION = 7;

  /** Release 0.7.0. journal/release-notes.md lists what it adds, or judges differently. */
  public static final int SOUND = 8;

  /** Release 0.8.0. The changelog lists what it adds, and what it judges or stores differently. */
  public static final int STEADY = 9;

  /** Release 0.9.0. The changelog lists what it judges or stores differently. */
  public static final int STRICT = 10;

  /** The top level of the oldest release that may run beside this one, which is 0.7.0. */
  public static final int OLDEST_PEER = SOUND;

  /** The highest level of this release, at which it founds a cluster. */
  public static final int TOP = STRICT;

  private FeatureLevel() {}

  /** Refuses a peer whose greeting shows that it is older than {@link #OLDEST_PEER}. */
  public static ProtocolException tooOld(String peer) {
    return new ProtocolException(
        peer + " is of a release before 0.7.0, and cannot run beside this one");
  }
}
