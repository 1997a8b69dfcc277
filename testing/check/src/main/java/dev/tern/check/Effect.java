package dev.tern.check;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one group did to one tenant's rules, on the switches being checked, and when they had it.
 * The compiling thread fills in the size; the threads that read logs then report each switch.
 */
final class Effect {
  final long group;

  /** Whether the tenant is a bully. Set before any log is read this far. */
  volatile boolean bullying;

  private List<Reached> claims = List.of();
  private final BitSet absencesNeeded = new BitSet(0);
  private boolean metBully;
  private int switches;
  private long rules;
  private int switchesDone;
  private long lastInstallUs;
  private long lastDueUs;

  Effect(long group) {
    this.group = group;
  }

  synchronized void touches(int rulesRewritten) {
    switches++;
    rules += rulesRewritten;
  }

  /** Call before any log is read this far. */
  synchronized void alsoTell(Reached claim) {
    claims = Stream.concat(claims.stream(), Stream.of(claim)).toList();
  }

  synchronized void installedAt(
      String switchName, long timeUs, boolean besideBully, boolean excused) {
    claims.forEach(claim -> claim.installedAt(switchName, timeUs));
    metBully |= besideBully;
    switchesDone++;
    lastInstallUs = Math.max(lastInstallUs, timeUs);
    lastDueUs = excused ? lastDueUs : Math.max(lastDueUs, timeUs);
  }

  /** The tenant is on a switch of the {@link Absence} with this index. */
  synchronized void needsAbsence(int index) {
    absencesNeeded.set(index);
  }

  synchronized BitSet absencesNeeded() {
    return absencesNeeded;
  }

  synchronized boolean metBully() {
    return metBully;
  }

  synchronized int switches() {
    return switches;
  }

  /** On each switch, the larger of rules added and rules deleted. */
  synchronized long rules() {
    return rules;
  }

  synchronized boolean delivered() {
    return switchesDone == switches;
  }

  /** When the last switch logged it, or 0 if it touched none. */
  synchronized long lastInstallUs() {
    return lastInstallUs;
  }

  /** The same, without the switches of an {@link Absence}. */
  synchronized long lastDueUs() {
    return lastDueUs;
  }
}
