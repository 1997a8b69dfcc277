package dev.tern.chassis.drive;

import dev.tern.confirm.report.Arrival;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says what {@link Trouble} one switch has, and remembers what was last reported. */
final class Diagnosis {
  /**
   * All of a report but its lacks.
   *
   * @param twins what the twin has found, if this replica only passes that on
   */
  private record Finding(
      Trouble trouble,
      String detail,
      boolean speaks,
      Contact contact,
      List<Integer> spoiled,
      List<Arrival> arrivals,
      @Nullable Hearsay twins) {}

  private record Hearsay(String reason, long foreignCluster, Condition condition) {}

  private final SwitchControl control;
  private @Nullable Finding reported;

  Diagnosis(SwitchControl control) {
    this.control = control;
  }

  boolean changed() {
    return !Objects.equals(finding(), reported);
  }

  /** Whether nothing but the writing stands between the switch and its updates. */
  boolean writable() {
    Trouble trouble = reported == null ? Trouble.NONE : reported.trouble;
    return trouble.harmless() || trouble == Trouble.SILENT;
  }

  Trouble trouble() {
    if (control.session == null) {
      return control.settled()
          ? Trouble.NONE
          : control.dialer.foundAnother() && control.record.deleted()
              ? Trouble.GONE
              : Trouble.DISCONNECTED;
    } else if (control.silence.silent()) {
      return Trouble.SILENT;
    } else if (!control.duty.driving()) {
      return Trouble.NONE;
    } else if (control.jobs.refused()) {
      return Trouble.REFUSING;
    }
    return switch (control.author) {
      case ANOTHER_CLUSTER -> Trouble.FOREIGN;
      case NOBODY -> control.floor.known() ? Trouble.EMPTY : Trouble.EMPTY_WITHOUT_LEADER;
      case OLDER_RELEASE -> Trouble.OLDER_RULES;
      case NEWER_RELEASE ->
          control.driver.assignment.here(control.key)
              ? Trouble.WITHDRAWN_RULES
              : Trouble.NEWER_RULES;
      case UNKNOWN, US -> tableTrouble();
    };
  }

  private Trouble tableTrouble() {
    if (control.historyCheck.overdue(control.driver.now)) {
      return Trouble.UNKNOWN_HISTORY;
    } else if (control.floor.sealed()) {
      return Trouble.SEALED;
    } else if (!control.driver.mayWrite
        && control.driver.leaderless
        && (control.trust.wrong() || control.jobs.sumFailed())) {
      return Trouble.EDITED_WITHOUT_LEADER;
    } else if (control.trust.wrong() && control.author == VersionAuthor.US) {
      return Trouble.EDITED;
    } else if (!control.trust.vouches() || control.jobs.checkOverdue()) {
      return Trouble.UNCHECKED;
    }
    return control.seats.bridgeTrouble() != null ? Trouble.BRIDGE : Trouble.NONE;
  }

  private @Nullable Finding finding() {
    Trouble trouble = trouble();
    LaggingSwitch twins = trouble == Trouble.NONE ? twinsTrouble() : null;
    if (twins != null) {
      var hearsay = new Hearsay(twins.reason(), twins.foreignCluster(), twins.condition());
      return new Finding(
          trouble,
          "",
          false,
          control.silence.contact(),
          twins.spoiled(),
          twins.arrivals(),
          hearsay);
    } else if (trouble == Trouble.NONE && !control.backlog.lagging()) {
      return null;
    }
    String detail =
        switch (trouble) {
          case DISCONNECTED -> control.dialer.disconnection();
          case REFUSING -> control.jobs.refusal();
          case BRIDGE -> Objects.toString(control.seats.bridgeTrouble());
          case FOREIGN -> "%016x".formatted(foreignCluster());
          default -> "";
        };
    List<Integer> spoiled =
        control.trust.wrong() && trouble != Trouble.GONE
            ? control.table.tenantsSince(control.lastRead)
            : List.of();
    List<Arrival> arrivals =
        spoiled.isEmpty()
            ? List.of()
            : control.table.arrivals(control.backlog.lastConfirmed(), control.lastRead);
    return new Finding(
        trouble, detail, control.speaks(), control.silence.contact(), spoiled, arrivals, null);
  }

  /**
   * Only the driver sees the table and the bridge. A standby repeats what that has found, for an
   * input controller that does not hear the driver, and would take silence for health.
   */
  private @Nullable LaggingSwitch twinsTrouble() {
    LaggingSwitch twins = control.duty.twinsEntry();
    if (twins == null || control.duty.driving() || control.settled()) {
      return null;
    }
    boolean troubled = twins.driven() && !twins.reason().equals(reason(Trouble.NONE, ""));
    return troubled || !twins.spoiled().isEmpty() ? twins : null;
  }

  private String reason(Trouble trouble, String detail) {
    return (control.record.deleted() ? LaggingSwitch.DELETED : "") + trouble.describe(detail);
  }

  private long foreignCluster() {
    return control.author == VersionAuthor.ANOTHER_CLUSTER
        ? Objects.requireNonNull(control.version).cluster()
        : 0;
  }

  /** What input controllers and the twin should now hear of this switch, if anything. */
  @Nullable LaggingSwitch report() {
    List<UnconfirmedRange> lacks = control.backlog.takeLacks();
    reported = finding();
    if (reported == null
        || (reported.trouble == Trouble.NONE && reported.twins == null && lacks.isEmpty())) {
      return null;
    }
    SwitchPut record = control.record;
    Hearsay twins = reported.twins;
    return new LaggingSwitch(
        record.key(),
        record.name(),
        twins != null ? twins.reason : reason(reported.trouble, reported.detail),
        lacks,
        twins != null ? twins.foreignCluster : foreignCluster(),
        record.deleted(),
        reported.speaks,
        reported.spoiled,
        twins != null ? twins.condition : reported.trouble.condition(),
        reported.contact,
        record.datapathId(),
        control.addressedAt,
        reported.arrivals);
  }
}
