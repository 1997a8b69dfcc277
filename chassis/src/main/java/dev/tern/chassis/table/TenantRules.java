package dev.tern.chassis.table;

import static dev.tern.chassis.table.DesiredTable.digestOf;

import dev.tern.node.Shard;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import dev.tern.universal.UniversalRule.Local;
import dev.tern.universal.UniversalRule.Located;
import dev.tern.universal.UniversalRule.Shared;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's rules in one chassis shard, and its span there. Changes gather until {@link #flush},
 * which gives an update to exactly those switches whose table they change or that joined.
 */
final class TenantRules {
  /** Takes the updates of the group being computed. */
  interface Output {
    /** False while loading, when only the digests matter. */
    boolean wanted();

    void update(DesiredTable table, int tenant, Edit shared, Edit local, int width, boolean leaves);
  }

  /** What is particular to one switch. It exists while the switch is in the span, or is a home. */
  private static final class Seat {
    final RuleSet local = new RuleSet();
    long localDigest;

    /** By how much the located rules that are at home here move the shared digest. */
    long homeDigest;

    /** The tenant's share of the table's digest, at the last flush. */
    long flushedDigest;

    @Nullable DesiredTable table;
    boolean joining;
    boolean changed;
  }

  final int key;
  private final Shard shard;
  private final RuleSet shared = new RuleSet();
  private final Int2ObjectMap<Seat> seats = new Int2ObjectLinkedOpenHashMap<>();
  private final List<Seat> changedSeats = new ArrayList<>();
  private long sharedDigest;
  private int span;

  TenantRules(int key, Shard shard) {
    this.key = key;
    this.shard = shard;
  }

  void add(long id, UniversalRule rule) {
    (rule instanceof Local local ? changing(local.switchKey()).local : shared).add(id, rule);
    count(rule, 1);
  }

  void remove(int switchKey, long id) {
    RuleSet set = switchKey == ChassisRecord.WHOLE_SPAN ? shared : changing(switchKey).local;
    count(set.remove(id), -1);
  }

  private void count(UniversalRule rule, int sign) {
    switch (rule) {
      case Shared everywhere -> sharedDigest += sign * digestOf(everywhere.rule());
      case Local local -> changing(local.switchKey()).localDigest += sign * digestOf(local.rule());
      case Located located -> {
        long elsewhere = digestOf(located.elsewhere());
        sharedDigest += sign * elsewhere;
        if (shard.owns(located.homeSwitch())) {
          changing(located.homeSwitch()).homeDigest +=
              sign * (digestOf(located.atHome()) - elsewhere);
        }
      }
    }
  }

  private Seat changing(int switchKey) {
    Seat seat = seats.computeIfAbsent(switchKey, _ -> new Seat());
    if (!seat.changed) {
      seat.changed = true;
      changedSeats.add(seat);
    }
    return seat;
  }

  void join(DesiredTable table) {
    if (table.tenants.put(key, this) != null) {
      throw new IllegalStateException("switch " + table.key + " joined tenant " + key + " twice");
    }
    Seat seat = changing(table.key);
    seat.table = table;
    seat.joining = true;
    span++;
  }

  /** Returns whether the span is now empty. */
  boolean leave(DesiredTable table, Output output) {
    if (table.tenants.remove(key) == null) {
      throw new IllegalStateException("switch " + table.key + " does not carry tenant " + key);
    }
    flush(output);
    Seat seat = seats.get(table.key);
    if (output.wanted()) {
      output.update(
          table,
          key,
          Edit.removing(shared.snapshot()),
          Edit.removing(seat.local.snapshot()),
          span,
          true);
    }
    table.digest -= seat.flushedDigest;
    seats.remove(table.key);
    if (seat.homeDigest != 0) {
      changing(table.key).homeDigest = seat.homeDigest;
    }
    return --span == 0;
  }

  void flush(Output output) {
    boolean everywhere = shared.edited();
    Edit edit = shared.takeEdit();
    for (Seat seat : everywhere ? seats.values() : changedSeats) {
      flush(seat, edit, everywhere ? span : changedSeats.size(), output);
    }
    changedSeats.clear();
    if (seats.size() > span) {
      seats.values().removeIf(s -> s.table == null && s.homeDigest == 0 && s.local.size() == 0);
    }
  }

  private void flush(Seat seat, Edit edit, int width, Output output) {
    Edit local = seat.changed ? seat.local.takeEdit() : Edit.NONE;
    seat.changed = false;
    DesiredTable table = seat.table;
    long digest = sharedDigest + seat.homeDigest + seat.localDigest;
    if (table == null || (digest == seat.flushedDigest && !seat.joining)) {
      return;
    }
    if (output.wanted() && seat.joining) {
      output.update(
          table,
          key,
          Edit.adding(shared.snapshot()),
          Edit.adding(seat.local.snapshot()),
          width,
          false);
    } else if (output.wanted()) {
      output.update(table, key, edit, local, width, false);
    }
    table.digest += digest - seat.flushedDigest;
    seat.flushedDigest = digest;
    seat.joining = false;
  }

  int sizeOn(int switchKey) {
    return shared.size() + seats.get(switchKey).local.size();
  }

  void addFill(int switchKey, List<Edit> edits) {
    edits.add(Edit.adding(shared.snapshot()));
    edits.add(Edit.adding(seats.get(switchKey).local.snapshot()));
  }
}
