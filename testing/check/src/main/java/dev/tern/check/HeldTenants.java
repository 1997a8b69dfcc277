package dev.tern.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Whose waits each {@link Absence} excuses: those of a tenant that is on one of its switches, or
 * has left one too late for that to be confirmed.
 */
final class HeldTenants {
  /** A switch's log is ahead of its confirmation, by less than this. */
  private static final long CONFIRMING_US = 1_000_000;

  private record Held(String tenant, int absence) {}

  private final List<Absence> absences;
  private final Map<Held, Long> fromGroup = new HashMap<>();

  HeldTenants(List<Absence> absences) {
    this.absences = absences;
  }

  void add(String tenant, Effect effect) {
    effect.absencesNeeded().stream()
        .filter(i -> effect.lastInstallUs() + CONFIRMING_US > absences.get(i).period().fromUs())
        .forEach(i -> fromGroup.merge(new Held(tenant, i), effect.group, Math::min));
  }

  /** Call once every change has been added. */
  List<Period> excuses(String tenant, Effect effect) {
    return IntStream.range(0, absences.size())
        .filter(
            i ->
                effect.absencesNeeded().get(i)
                    || fromGroup.getOrDefault(new Held(tenant, i), Long.MAX_VALUE) <= effect.group)
        .mapToObj(absences::get)
        .filter(Absence::excusesWaits)
        .map(Absence::period)
        .toList();
  }
}
