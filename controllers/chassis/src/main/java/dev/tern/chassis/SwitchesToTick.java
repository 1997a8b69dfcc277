package dev.tern.chassis;

import java.util.ArrayList;
import java.util.List;

/**
 * The switches that need a look on each tick: those with a job, a backlog or an open question of
 * who drives them. A tick then costs what is going on, and not the size of the shard.
 */
final class SwitchesToTick {
  private final List<SwitchControl> members = new ArrayList<>();

  void add(SwitchControl control) {
    if (control.tickIndex < 0) {
      control.tickIndex = members.size();
      members.add(control);
    }
  }

  void remove(SwitchControl control) {
    if (control.tickIndex >= 0) {
      SwitchControl last = members.removeLast();
      if (control.tickIndex < members.size()) {
        members.set(control.tickIndex, last);
        last.tickIndex = control.tickIndex;
      }
      control.tickIndex = -1;
    }
  }

  List<SwitchControl> snapshot() {
    return new ArrayList<>(members);
  }
}
