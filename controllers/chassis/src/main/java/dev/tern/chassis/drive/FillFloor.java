package dev.tern.chassis.drive;

import dev.tern.chassis.session.Reservation;
import dev.tern.openflow.EncodedRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The least group from which a switch without our version may be filled. The switch may have held
 * any committed group before it lost its table, so the floor is the leader's commit point. That is
 * asked for once the switch holds what the fill will swap: a {@link Reservation}, or the version of
 * an adopted cluster. The same holds for saved rules that the agent has sealed, since their version
 * may not be the last that the switch held, and for a table that was put back as it changed hands.
 */
final class FillFloor {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private @Nullable Reservation reservation;
  private int question;
  private boolean asked;
  private boolean sealed;
  private long floor = UNKNOWN;

  /** The last group that the twin had when this replica took over, and may have written. */
  private long twinsHead;

  private boolean justInherited;

  void inherit(long headOfTwin) {
    twinsHead = headOfTwin;
    justInherited = true;
  }

  boolean behindTwin(long head) {
    return head < twinsHead;
  }

  /** True once after each takeover. */
  boolean takeFirstLook() {
    boolean first = justInherited;
    justInherited = false;
    return first;
  }

  boolean known() {
    return floor != UNKNOWN;
  }

  boolean allows(long group) {
    return group >= floor;
  }

  boolean sealed() {
    return sealed;
  }

  void foundSealed() {
    forget();
    sealed = true;
  }

  /** The table is right, or is another replica's to mend. */
  void forgetSeal() {
    if (sealed) {
      forget();
    }
  }

  /** Whether the switch waits for an answer. */
  boolean open() {
    return asked && !known();
  }

  /** The one that the switch held when it was last read, or that is on its way there. */
  @Nullable Reservation reservation() {
    return reservation;
  }

  Reservation reserve(Driver driver) {
    forget();
    reservation = new Reservation(driver.writer.node(), driver.loop.nanoTime());
    return reservation;
  }

  void read(List<EncodedRule> versionTable) {
    if (reservation != null && !reservation.standsIn(versionTable)) {
      forget();
    }
  }

  /** Whether a fill from the head is safe. The first call asks. */
  boolean reached(SwitchControl control) {
    if (!asked) {
      asked = true;
      int number = question;
      control.driver.askCommitPoint(
          group -> {
            if (number == question) {
              floor = group;
              control.stir();
            }
          });
    }
    return allows(control.head());
  }

  /** The switch has a version again, or may have lost its table once more. */
  void forget() {
    reservation = null;
    question++;
    asked = false;
    sealed = false;
    floor = UNKNOWN;
  }
}
