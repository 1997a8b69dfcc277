package dev.tern.chassis;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The switches that wait for room of one kind, in order of arrival. Its owner counts the room. A
 * switch that is called decides afresh, so one that no longer needs room just drops out.
 */
final class Line {
  private final BooleanSupplier hasRoom;
  private final SequencedSet<SwitchControl> waiting = new LinkedHashSet<>();
  private @Nullable SwitchControl called;

  Line(BooleanSupplier hasRoom) {
    this.hasRoom = hasRoom;
  }

  /** Returns whether the switch may take room now, and otherwise puts it in line. */
  boolean admit(SwitchControl control) {
    if (hasRoom.getAsBoolean() && (waiting.isEmpty() || control.equals(called))) {
      called = null;
      return true;
    }
    waiting.add(control);
    return false;
  }

  /** The switch that has waited longest, if there is room for it now. */
  @Nullable SwitchControl call() {
    called = !waiting.isEmpty() && hasRoom.getAsBoolean() ? waiting.removeFirst() : null;
    return called;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }
}
