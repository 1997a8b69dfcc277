package dev.tern.chassis;

import dev.tern.confirm.LaggingSwitch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says what {@link Trouble} one switch has, and remembers what was last reported. */
final class Diagnosis {
  private final SwitchState known;
  private final SeatKeeper seats;
  private Trouble reported = Trouble.NONE;

  Diagnosis(SwitchState known, SeatKeeper seats) {
    this.known = known;
    this.seats = seats;
  }

  boolean changed() {
    return trouble() != reported;
  }

  boolean reportedTrouble() {
    return reported != Trouble.NONE;
  }

  Trouble trouble() {
    if (!known.connected) {
      return known.settled()
          ? Trouble.NONE
          : known.displaced && known.record.deleted() ? Trouble.GONE : Trouble.DISCONNECTED;
    } else if (known.silent || known.attempts.stuck()) {
      return Trouble.SILENT;
    } else if (!known.duty.driving()) {
      return Trouble.NONE;
    } else if (known.attempts.refused()) {
      return Trouble.REFUSING;
    }
    return switch (known.author) {
      case ANOTHER_CLUSTER -> Trouble.FOREIGN;
      case NOBODY -> known.floor.known() ? Trouble.EMPTY : Trouble.EMPTY_WITHOUT_LEADER;
      case OLDER_RELEASE -> Trouble.OLDER_RULES;
      case NEWER_RELEASE -> Trouble.NEWER_RULES;
      case UNKNOWN -> known.trust.vouches() ? Trouble.NONE : Trouble.UNCHECKED;
      case US ->
          known.trust.wrong()
              ? Trouble.EDITED
              : !known.trust.vouches()
                  ? Trouble.UNCHECKED
                  : seats.bridgeTrouble() != null ? Trouble.BRIDGE : Trouble.NONE;
    };
  }

  /** What input controllers and the twin should now hear of this switch, if anything. */
  @Nullable LaggingSwitch report() {
    reported = trouble();
    boolean foreign = known.author == Author.ANOTHER_CLUSTER;
    return reported.report(
        known.record,
        known.backlog.takeLacks(),
        known.speaks() && known.trust.wrong() ? List.copyOf(known.table.tenants()) : List.of(),
        known.speaks(),
        known.disconnection,
        known.attempts.refused()
            ? known.attempts.refusal()
            : Objects.toString(seats.bridgeTrouble()),
        foreign ? Objects.requireNonNull(known.version).cluster() : 0);
  }
}
