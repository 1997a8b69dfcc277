package dev.tern.input.history;

import dev.tern.confirm.log.InstalledSpan;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The order of installation. A change's date is the index of the log entry by which it was recorded
 * as installed: all switches had passed its group, or each of its tenants and switches had been
 * claimed for just that group. So one date stands for any set of changes, at every member.
 *
 * <p>Dates last as long as their groups in the {@link GroupHistory}. The apply thread writes, and
 * any thread may read.
 */
public final class InstallDates {
  public static final long NONE = Long.MAX_VALUE;

  /** No tenant has this key. */
  private static final int ALL = Integer.MAX_VALUE;

  private static final int GROUPS_PER_DROP = 256;

  /** The records after one date and through another, as {@link RecentGroups} saves them. */
  record Extract(long after, long through, List<Dated> records) {
    void write(ByteBuf out) {
      Wire.writeList(
          out.writeLong(after).writeLong(through),
          records,
          (to, each) -> {
            Wire.writeVarLong(to, each.date - after);
            InstalledSpan.write(to, each.span);
          });
    }

    static Extract read(ByteBuf in) {
      long after = in.readLong();
      return new Extract(
          after,
          in.readLong(),
          Wire.readList(in, it -> new Dated(after + Wire.readVarLong(it), InstalledSpan.read(it))));
    }
  }

  record Dated(long date, InstalledSpan span) {}

  // Each step of all switches together. Both rise.
  private final LongArrayList stepDates = new LongArrayList();
  private final LongArrayList stepGroups = new LongArrayList();

  // Each claim, by date. Its group is negated if it reaches back to the start.
  private final LongArrayList claimDates = new LongArrayList();
  private final LongArrayList claimGroups = new LongArrayList();
  private final IntArrayList claimSubjects = new IntArrayList();

  /** How many claims earlier the same group had one, or 0. */
  private final IntArrayList claimBefore = new IntArrayList();

  /** By group, counting the dropped claims too. */
  private final Long2LongOpenHashMap lastClaim = new Long2LongOpenHashMap();

  private long dropped;
  private long knownFrom = 1;
  private volatile long now;

  /** Every date through this one is known. */
  public long now() {
    return now;
  }

  /** Call once an entry is applied. */
  public void reached(long index) {
    now = index;
  }

  /** The first group whose dates are sure to be the other members'. */
  public synchronized long knownFrom() {
    return knownFrom;
  }

  /** Every group through this one has a date. */
  public synchronized long through() {
    return stepGroups.isEmpty() ? 0 : stepGroups.topLong();
  }

  synchronized void restart(long firstGroup) {
    knownFrom = firstGroup;
    List.of(stepDates, stepGroups, claimDates, claimGroups).forEach(LongArrayList::clear);
    claimSubjects.clear();
    claimBefore.clear();
    lastClaim.clear();
  }

  /** Takes a record of an entry. What it says beyond the newest group dates nothing. */
  public synchronized void add(long index, long through, List<InstalledSpan> spans, long newest) {
    if (Math.min(through, newest) > through()) {
      stepDates.add(index);
      stepGroups.add(Math.min(through, newest));
    }
    for (InstalledSpan span : spans) {
      long group = span.through();
      if (group > through() && group <= newest) {
        long number = dropped + claimDates.size();
        claimBefore.add((int) (number - lastClaim.getOrDefault(group, number)));
        lastClaim.put(group, number);
        claimDates.add(index);
        claimGroups.add(span.from() == 0 ? -group : group);
        claimSubjects.add(span.subject());
      }
    }
  }

  /** It is 0 for a change of no tenant and no switch, which is never claimed. */
  public synchronized long of(ChangeScope change) {
    long claimed = 0;
    for (int tenant : change.tenants()) {
      claimed = Math.max(claimed, claimed(tenant, change));
    }
    for (int switchKey : change.switches()) {
      claimed = Math.max(claimed, claimed(~switchKey, change));
    }
    int step = countThrough(stepGroups, change.group() - 1);
    long date = Math.min(claimed, step < stepDates.size() ? stepDates.getLong(step) : NONE);
    return date <= now ? date : NONE;
  }

  private long claimed(int subject, ChangeScope change) {
    long date = NONE;
    for (long at = lastClaim.getOrDefault(change.group(), -1) - dropped; at >= 0; ) {
      int claim = (int) at;
      if (claimSubjects.getInt(claim) == subject
          && (claimGroups.getLong(claim) < 0 || !change.takesAway())) {
        date = claimDates.getLong(claim);
      }
      at = claimBefore.getInt(claim) == 0 ? -1 : at - claimBefore.getInt(claim);
    }
    return date;
  }

  /** A later date with about so many claims in between, or the present if that is sooner. */
  public synchronized long after(long date, int claims) {
    int last = countThrough(claimDates, date) + claims;
    return last < claimDates.size() ? Math.min(now, claimDates.getLong(last)) : now;
  }

  /**
   * Gives the first group from one on that may have a change with a date after the one and through
   * the other, or {@link #NONE}.
   */
  public synchronized LongUnaryOperator groupsDated(long after, long through) {
    long passedBefore = passedAt(after);
    long passed = passedAt(through);
    var claimed = new LongArrayList();
    for (int i = countThrough(claimDates, after), end = countThrough(claimDates, through);
        i < end;
        i++) {
      claimed.add(Math.abs(claimGroups.getLong(i)));
    }
    Arrays.sort(claimed.elements(), 0, claimed.size());
    return from -> {
      int next = countThrough(claimed, from - 1);
      long stepped = Math.max(from, passedBefore + 1);
      return Math.min(
          stepped <= passed ? stepped : NONE, next < claimed.size() ? claimed.getLong(next) : NONE);
    };
  }

  private long passedAt(long date) {
    int steps = countThrough(stepDates, date);
    return steps == 0 ? 0 : stepGroups.getLong(steps - 1);
  }

  /** How many of the rising numbers are at most this one. */
  private static int countThrough(LongArrayList numbers, long most) {
    int low = 0;
    for (int high = numbers.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (numbers.getLong(middle) <= most) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Lets go of what is about earlier groups, an eighth at a time.
   *
   * @param group each that comes to be the oldest of the history
   */
  synchronized void dropBefore(long group) {
    if (group % GROUPS_PER_DROP != 0) {
      return;
    }
    int steps = countThrough(stepGroups, group - 1) - 1;
    if (steps > stepGroups.size() / 8) {
      stepDates.removeElements(0, steps);
      stepGroups.removeElements(0, steps);
    }
    int claims = 0;
    while (claims < claimGroups.size() && Math.abs(claimGroups.getLong(claims)) < group) {
      claims++;
    }
    if (claims > claimGroups.size() / 8) {
      claimGroups.subList(0, claims).forEach(old -> lastClaim.remove(Math.abs(old)));
      claimDates.removeElements(0, claims);
      claimGroups.removeElements(0, claims);
      claimSubjects.removeElements(0, claims);
      claimBefore.removeElements(0, claims);
      dropped += claims;
    }
  }

  synchronized Extract extractAfter(long date) {
    var records = new ArrayList<Dated>();
    int step = countThrough(stepDates, date);
    int claim = countThrough(claimDates, date);
    while (step < stepDates.size() || claim < claimDates.size()) {
      if (claim == claimDates.size()
          || (step < stepDates.size() && stepDates.getLong(step) < claimDates.getLong(claim))) {
        var all = new InstalledSpan(ALL, 0, stepGroups.getLong(step));
        records.add(new Dated(stepDates.getLong(step++), all));
      } else {
        long group = claimGroups.getLong(claim);
        var span =
            new InstalledSpan(claimSubjects.getInt(claim), Math.max(0, group), Math.abs(group));
        records.add(new Dated(claimDates.getLong(claim++), span));
      }
    }
    return new Extract(date, now, records);
  }

  /** Takes back the part of an extract through a date. Give the oldest first. */
  void recall(Extract saved, long through) {
    for (Dated each : saved.records) {
      if (each.date <= through) {
        boolean all = each.span.subject() == ALL;
        add(each.date, all ? each.span.through() : 0, all ? List.of() : List.of(each.span), NONE);
      }
    }
  }
}
