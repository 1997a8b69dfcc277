package dev.tern.chassis;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the bundles on their way, so that under load switches wait here, where their updates go on
 * merging, and not in the queues of drivers and sockets, where a bundle is already closed. A place
 * is given back after two ticks at the latest, so silent switches cannot fill the window.
 */
final class BundleWindow {
  /** The places taken during one tick. */
  static final class Cohort {
    private int held;

    void giveBack() {
      held--;
    }
  }

  private final int size;
  private final Line line = new Line(this::hasRoom);
  private Cohort current = new Cohort();
  private Cohort previous = new Cohort();

  BundleWindow(int size) {
    this.size = size;
  }

  void tick() {
    previous = current;
    current = new Cohort();
  }

  /** Takes a place, or puts the switch in line for one and returns null. */
  @Nullable Cohort take(SwitchControl control) {
    if (!line.admit(control)) {
      return null;
    }
    current.held++;
    return current;
  }

  /** The switch that has waited longest, if there is a place for it now. */
  @Nullable SwitchControl nextInLine() {
    return line.call();
  }

  private boolean hasRoom() {
    return current.held + previous.held < size;
  }
}
