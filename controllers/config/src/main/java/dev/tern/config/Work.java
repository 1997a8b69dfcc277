package dev.tern.config;

/**
 * The one measure of what a request costs, and who causes it. Its weights are in rules written to a
 * switch. No replica's decision depends on them, so any release may change them.
 *
 * @param tenant the one with the largest part in it, or empty if it concerns only switches
 * @param total to apply, compile, send and answer
 * @param toApply the part that holds up every other change meanwhile. A dry run costs it too
 */
public record Work(String tenant, long total, long toApply) {
  /** What settings and metrics count in. Every request costs at least this. */
  public static final long UNIT = 4000;

  /** A resource that is checked, saved and passed on. */
  static final long RESOURCE = 400;

  /** A rule or route in a resource, or a resource that is only looked at. */
  static final long ENTRY = 20;

  /** A rule that is compiled and sent, however many switches it is for. */
  static final long COMPILED = 30;

  /** A rule that is compiled already, and is sent to a switch that lacks it. */
  static final long SENT = 10;

  /** A switch that is written to at all. */
  static final long BUNDLE = 20;

  public static long ofBody(long bytes) {
    return bytes * UNIT / (1 << 10);
  }

  public static long ofAnswer(long bytes) {
    return bytes * UNIT / (16 << 10);
  }
}
