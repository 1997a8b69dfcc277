package dev.tern.chassis;

import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Version;
import dev.tern.chassis.table.RuleEdit;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.Lack;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one switch has yet to confirm. It is empty only once the switch's version has passed every
 * group that touched it, even groups that cancel out: until then a paused peer could still commit a
 * bundle that stops between them.
 *
 * <p>Each unconfirmed update is reported in exactly one way: in {@link InFlight} while the switch
 * is prompt, or in its {@link UnconfirmedChanges} once it lags. Past its bounds the backlog drops
 * the updates and remembers only how far they went, and the switch will need a resync.
 */
final class Backlog {
  private static final int MAX_UPDATES = 2048;

  /** A resync reads and compares the whole table, so it pays only for edits of several tables. */
  private static final int MAX_TABLES = 6;

  private static final int LEAST_RULES_TO_DROP = 100_000;

  private record Entry(Update update, long addedAt, InFlight.@Nullable Step step) {}

  private final IntSupplier tableSize;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(4);
  private @Nullable UnconfirmedChanges lacks;
  private boolean lacksChanged;
  private int rules;

  // Of the first and last entry. Every tick asks for these, and the entries have left the cache.
  private long firstGroup = Long.MAX_VALUE;
  private long firstAddedAt;
  private int firstTenant;
  private long firstSlackNanos;
  private long newestGroup;

  /** The last group that may have touched the switch and has no entry, or 0. */
  private long unlistedThrough;

  /** While there are such groups, the first of them; after a cold start, the group loaded. */
  private long unlistedFrom;

  private long lastConfirmed;

  Backlog(IntSupplier tableSize) {
    this.tableSize = tableSize;
  }

  boolean isEmpty() {
    return !hasUpdates() && unlistedThrough == 0;
  }

  boolean hasUpdates() {
    return firstGroup != Long.MAX_VALUE;
  }

  /** Whether every update that the switch may lack is here, so that it needs no resync. */
  boolean complete() {
    return unlistedThrough == 0;
  }

  boolean lagging() {
    return lacks != null;
  }

  int rules() {
    return rules;
  }

  long firstInFlight() {
    return lacks != null ? Long.MAX_VALUE : firstGroup;
  }

  /** The oldest group that waits here, or {@link Long#MAX_VALUE}. */
  long oldestGroup() {
    return unlistedThrough != 0 ? unlistedFrom : firstGroup;
  }

  long age(long now) {
    return hasUpdates() ? now - firstAddedAt : 0;
  }

  /** The switch's version is known to have reached this group. */
  long lastConfirmed() {
    return lastConfirmed;
  }

  /** The digest of the table to which the updates apply, given that of the desired table. */
  long startDigest(long desiredDigest) {
    return entries.isEmpty() ? desiredDigest : entries.getFirst().update.digestBefore();
  }

  /** The last group that has an update here, or 0. */
  long newestGroup() {
    return hasUpdates() ? newestGroup : 0;
  }

  /** The job that brings the updates after a version, or null if they do not fit its digest. */
  Job.@Nullable Advance advance(Version from, Version to) {
    var edits = new ArrayList<RuleEdit>(2);
    long digest = to.digest();
    int size = 0;
    long slack = Long.MAX_VALUE;
    for (Entry entry : (Iterable<Entry>) entries::descendingIterator) {
      if (entry.update.group() <= from.group()) {
        break;
      }
      for (int i = 0; i < entry.update.edits().size(); i++) {
        edits.add(entry.update.edits().get(i));
      }
      digest = entry.update.digestBefore();
      size += entry.update.size();
      slack = Math.min(slack, slackNanos(entry.update));
    }
    return digest == from.digest()
        ? new Job.Advance(from, to, edits, size, edits.isEmpty() ? 0 : slack)
        : null;
  }

  /** A tenant's later change is no reason to hurry its own large one. */
  private long slackNanos(Update update) {
    long own = Job.Advance.slackNanos(update.width(), update.size());
    return update.tenant() == firstTenant ? Math.max(own, firstSlackNanos) : own;
  }

  /** A replica that loaded a snapshot cannot know which earlier groups touched the switch. */
  void startCold(long group, Iterable<Integer> carriedTenants) {
    unlistedFrom = group;
    unlistedThrough = group;
    lag().anythingThrough(group, carriedTenants);
  }

  void add(Update update, InFlight inFlight, long now) {
    if (entries.size() >= MAX_UPDATES || outweighsResync(now)) {
      dropUpdates();
    }
    if (lacks == null) {
      entries.add(new Entry(update, now, inFlight.hold(update.group(), update.tenant(), now)));
    } else {
      entries.add(new Entry(update, now, null));
      lacksChanged |= lacks.add(update.tenant(), update.group(), update.leaves());
    }
    rules += update.size();
    newestGroup = update.group();
    if (!hasUpdates()) {
      noteFirst();
    }
  }

  private boolean outweighsResync(long now) {
    return rules > LEAST_RULES_TO_DROP
        && age(now) > Pace.LAGGING_NANOS
        && rules - LEAST_RULES_TO_DROP > (long) MAX_TABLES * tableSize.getAsInt();
  }

  private void noteFirst() {
    Entry first = entries.peekFirst();
    firstGroup = first == null ? Long.MAX_VALUE : first.update.group();
    if (first != null) {
      firstAddedAt = first.addedAt;
      firstTenant = first.update.tenant();
      firstSlackNanos = Job.Advance.slackNanos(first.update.width(), first.update.size());
    }
  }

  /** Moves the switch's updates from the count in flight to its own list. */
  UnconfirmedChanges lag() {
    if (lacks == null) {
      lacks = new UnconfirmedChanges();
      lacksChanged = true;
      for (Entry entry : entries) {
        lacks.add(entry.update.tenant(), entry.update.group(), entry.update.leaves());
        if (entry.step != null) {
          entry.step.release();
        }
      }
    }
    return lacks;
  }

  void dropUpdates() {
    lag();
    if (!entries.isEmpty()) {
      unlistedFrom = oldestGroup();
      unlistedThrough = entries.getLast().update.group();
      entries.clear();
      noteFirst();
      rules = 0;
    }
  }

  /**
   * The switch has every update through the group, which the replica has computed.
   *
   * @return when the oldest step that this completed was computed, or {@link Long#MIN_VALUE}
   */
  long confirm(long group) {
    long before = lastConfirmed;
    long completed = Long.MIN_VALUE;
    if (unlistedThrough != 0 && unlistedThrough <= group) {
      lastConfirmed = unlistedThrough;
      unlistedThrough = 0;
    }
    while (hasUpdates() && firstGroup <= group) {
      Entry entry = entries.removeFirst();
      noteFirst();
      rules -= entry.update.size();
      lastConfirmed = entry.update.group();
      if (lacks == null && entry.step != null && entry.step.release()) {
        completed = completed == Long.MIN_VALUE ? entry.step.computedAt : completed;
      }
    }
    if (lacks != null && (lastConfirmed != before || isEmpty())) {
      lacks.confirm(group);
      lacksChanged = true;
      if (isEmpty()) {
        lacks = null;
      }
    }
    return completed;
  }

  /** Whether {@link #takeLacks} would give something new. */
  boolean lacksChanged() {
    return lacksChanged;
  }

  List<Lack> takeLacks() {
    lacksChanged = false;
    return lacks == null ? List.of() : lacks.list();
  }
}
