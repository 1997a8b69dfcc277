package dev.tern.chassis.drive;

import dev.tern.chassis.seat.Sighting;
import dev.tern.chassis.seat.WantedSeats;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.report.SeatReport;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a real switch's {@link WantedSeats}, and tells input controllers which are taken. */
final class SeatKeeper {
  private final SwitchControl control;

  /** Null unless a real switch is connected. */
  private @Nullable Sighting sighting;

  /** Null also until its table has been fetched. */
  private @Nullable WantedSeats wanted;

  private @Nullable SeatReport reported;

  /** The answers that wait for a read of the switch, and then for the report on it. */
  private final Set<Runnable> unread = new LinkedHashSet<>();

  private final List<Runnable> unreported = new ArrayList<>(0);

  SeatKeeper(SwitchControl control) {
    this.control = control;
  }

  /** Returns whether the update changes a seat. */
  boolean add(Update update) {
    return wanted != null && wanted.add(update.local(), update.group());
  }

  /** Whether a confirmation may change what is reported. */
  boolean unconfirmed() {
    return wanted != null && wanted.unconfirmed();
  }

  void sighted(Sighting next) {
    if (wanted != null) {
      wanted.sighted(next);
    } else if (sighting == null) {
      control.partition.fetch(control.key, this::fetched);
    }
    sighting = next;
  }

  private void fetched(FullTable fill) {
    if (sighting != null && wanted == null) {
      wanted = new WantedSeats(fill.edits(), fill.group());
      wanted.sighted(sighting);
      control.stir();
    }
  }

  /** Answers after a report that rests on a new read. With no connection, any later one does. */
  void lookAgain(Runnable answer) {
    Session session = control.session;
    if (session == null) {
      answer.run();
      return;
    }
    unread.add(answer);
    session.readSeats(
        () -> {
          if (unread.remove(answer)) {
            unreported.add(answer);
            control.stir();
          }
        });
  }

  void disconnected() {
    sighting = null;
    wanted = null;
    unreported.addAll(unread);
    unread.clear();
    report(null);
    answer();
  }

  void review() {
    if (wanted != null) {
      review(wanted);
    }
    answer();
  }

  private void answer() {
    unreported.forEach(Runnable::run);
    unreported.clear();
  }

  private void review(WantedSeats wanted) {
    VersionAuthor author = control.author;
    boolean vouched =
        !control.silence.silent()
            && !control.record.deleted()
            && control.trust.vouches()
            && (author == VersionAuthor.US || author == VersionAuthor.UNKNOWN);
    wanted.review(vouched, control.backlog.oldestGroup());
    // A table that is only unread, or is changing releases, still forwards.
    boolean dark =
        control.silence.silent()
            || control.trust.wrong()
            || author == VersionAuthor.NOBODY
            || author == VersionAuthor.ANOTHER_CLUSTER;
    boolean overrulesTwin =
        (control.serving() || author == VersionAuthor.NOBODY) && !vouched && dark;
    report(overrulesTwin ? IntSet.of() : wanted.taken());
  }

  private void report(@Nullable IntSet taken) {
    long cluster = control.driver.writer.cluster();
    var report =
        taken == null || sighting == null
            ? null
            : new SeatReport(
                cluster,
                control.serving(),
                taken,
                sighting.checks(),
                sighting.datapath(),
                sighting.uplinks());
    if (!Objects.equals(report, reported)) {
      reported = report;
      control.partition.seats(control.key, report);
    }
  }

  @Nullable String bridgeTrouble() {
    return sighting == null ? null : sighting.trouble();
  }
}
