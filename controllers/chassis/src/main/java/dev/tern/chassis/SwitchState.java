package dev.tern.chassis;

import dev.tern.chassis.session.Session;
import dev.tern.chassis.session.Version;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.universal.ChassisRecord.SwitchPut;
import org.jspecify.annotations.Nullable;

/**
 * What this replica knows of one switch. Its {@link SwitchControl} keeps it up to date, and those
 * who choose jobs, report seats and report trouble go by it.
 */
final class SwitchState {
  final DesiredTable table;
  final Backlog backlog;
  final Duty duty;
  final Attempts attempts;
  final FillFloor floor;
  final Trust trust;
  private final Fleet fleet;
  SwitchPut record;

  @Nullable Session session;
  boolean connected;
  boolean displaced;
  boolean silent;
  String disconnection = "connecting";

  Author author = Author.UNKNOWN;
  @Nullable Version version;

  /** Whether the switch reports edits. It has done so since before its version was read. */
  boolean watching;

  boolean serving;
  boolean dropped;

  SwitchState(Fleet fleet, SwitchPut record, DesiredTable table) {
    this.fleet = fleet;
    this.record = record;
    this.table = table;
    this.backlog = new Backlog(table::size);
    this.floor = new FillFloor(fleet.inputs());
    this.trust = new Trust();
    this.duty = new Duty();
    this.attempts = new Attempts(fleet.allowance());
  }

  /** The group that the switch's table stands for. */
  long head() {
    return Math.min(fleet.head(), table.frontier());
  }

  Author authorOf(@Nullable Version held) {
    return Author.of(held, fleet.cluster(), fleet.rulesVersion(), record.adoptFrom());
  }

  /** The version, if it is known and this cluster wrote it with these rules. */
  @Nullable Version ours() {
    return author == Author.US ? version : null;
  }

  boolean answers() {
    return connected && !silent && !attempts.stuck();
  }

  /** Whether this replica's word on the switch counts, even if it cannot move it forward. */
  boolean speaks() {
    return serving || (duty.driving() && answers() && floor.overdue());
  }

  /** Whether the switch is gone, and nothing more is owed to it. */
  boolean settled() {
    return dropped || (record.deleted() && backlog.isEmpty());
  }

  /** Whether this replica serves the switch, and knows it to hold just what it should. */
  boolean level() {
    Version held = ours();
    return serving
        && watching
        && trust.vouches()
        && !attempts.running()
        && !attempts.refused()
        && backlog.isEmpty()
        && held != null
        && held.group() <= head()
        && held.digest() == table.digest();
  }
}
