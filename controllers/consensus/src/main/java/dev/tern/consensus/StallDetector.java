package dev.tern.consensus;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this member has work and applies nothing, whatever the cause. As leader it would
 * still send heartbeats, so nobody would depose it. An entry that takes long holds every member up
 * alike, so the lead goes only to a peer that says that it is not held up. Used on the loop, and
 * counted in ticks, so a pause of the whole process is no stall. Safety does not depend on it.
 */
final class StallDetector {
  private static final long HELD_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int SPELLS_BEFORE_GIVING_UP = 4;

  private final long spellTicks;
  private final Map<String, Long> appliedAtTick = new HashMap<>();
  private long ticks;
  private long stalledTicks;
  private long progress;
  private String lastHeir = "";

  StallDetector(long tickNanos) {
    spellTicks = Math.ceilDiv(HELD_UP_NANOS, tickNanos);
  }

  /**
   * @param owes whether the apply thread has anything to do
   * @param applied changes whenever it has done something
   */
  void tick(boolean owes, long applied) {
    ticks++;
    stalledTicks = owes && applied == progress ? stalledTicks + 1 : 0;
    progress = applied;
  }

  boolean heldUp() {
    return stalledTicks >= spellTicks;
  }

  void heard(String peer, boolean heldUp) {
    if (heldUp) {
      appliedAtTick.remove(peer);
    } else {
      appliedAtTick.put(peer, ticks);
    }
  }

  /** Whom to ask to lead at this tick. One that could not win is followed by another. */
  @Nullable String heir(Collection<String> members) {
    if (stalledTicks < SPELLS_BEFORE_GIVING_UP * spellTicks || stalledTicks % spellTicks != 0) {
      return null;
    }
    var fit =
        members.stream()
            .filter(name -> ticks - appliedAtTick.getOrDefault(name, -spellTicks) <= spellTicks)
            .sorted()
            .toList();
    if (fit.isEmpty()) {
      return null;
    }
    lastHeir = fit.get((fit.indexOf(lastHeir) + 1) % fit.size());
    return lastHeir;
  }
}
