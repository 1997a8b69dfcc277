package dev.tern.chassis.drive;

import dev.tern.chassis.table.Update;
import dev.tern.confirm.report.UnconfirmedRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one switch has yet to confirm. It is empty only once the switch's version has passed every
 * group that touched it, even groups that cancel out: until then a paused peer could still commit a
 * bundle that stops between them.
 *
 * <p>Each unconfirmed update is reported in exactly one way: by its {@link Delivery} while the
 * switch is prompt, or in its {@link UnconfirmedChanges} once it lags. Past its bounds the backlog
 * drops the updates and remembers only how far they went, and the switch will need a resync.
 */
final class SwitchBacklog {
  private static final int MAX_UPDATES = 2048;

  /** A large table takes long to read, so it has room for more: one update for so many rules. */
  private static final int RULES_PER_UPDATE = 16;

  /** A resync reads and compares the whole table, so it pays only for edits of several tables. */
  private static final int MAX_TABLES = 6;

  private static final int LEAST_RULES_TO_DROP = 100_000;

  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>(3);
  private @Nullable UnconfirmedChanges lacks;
  private boolean lacksChanged;
  private int rules;
  private int growth;
  private long moved;

  // Of the first delivery, so that a look at an idle or waiting switch touches nothing else.
  private long firstGroup = Long.MAX_VALUE;
  private long firstTakenAt;

  /** The last group that may have touched the switch and has no delivery here, or 0. */
  private long unlistedThrough;

  /** While there are such groups, the first of them; after a cold start, the group loaded. */
  private long unlistedFrom;

  private long lastConfirmed;

  /** The last group that was only {@link #written}, and is still among the lacks; or 0. */
  private long unprovenThrough;

  boolean isEmpty() {
    return !hasUpdates() && unlistedThrough == 0;
  }

  /** Whether it is empty, and all that was written has been confirmed too. */
  boolean allConfirmed() {
    return isEmpty() && unprovenThrough == 0;
  }

  /** Whether an update from after the cold start is written, but not confirmed. */
  boolean wroteUnproven() {
    return unprovenThrough > unlistedFrom;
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

  /** By how much the updates move the table's digest. */
  long moved() {
    return moved;
  }

  /** The same for switches that have had the same updates since they began to lag. */
  long fingerprint() {
    return lacks == null ? 0 : lacks.fingerprint();
  }

  /** The oldest group that waits here, or {@link Long#MAX_VALUE}. */
  long oldestGroup() {
    return unlistedThrough != 0 ? unlistedFrom : firstGroup;
  }

  long age(long now) {
    return hasUpdates() ? now - firstTakenAt : 0;
  }

  /** The switch's version is known to have reached this group. */
  long lastConfirmed() {
    return lastConfirmed;
  }

  List<Update> updates() {
    if (deliveries.size() == 1) {
      return List.of(deliveries.getFirst().update);
    }
    var updates = new ArrayList<Update>(deliveries.size());
    deliveries.forEach(delivery -> updates.add(delivery.update));
    return updates;
  }

  /** The oldest update, which there must be. */
  Update first() {
    return deliveries.getFirst().update;
  }

  /** A replica that loaded a snapshot cannot know which earlier groups touched the switch. */
  void startCold(long group, Iterable<Integer> carriedTenants) {
    unlistedFrom = group;
    unlistedThrough = group;
    lag().anythingThrough(group, carriedTenants);
  }

  void add(Delivery delivery, int tableRules) {
    // A resync would read the table as it was before the updates, and write it as it is after.
    int resyncRules = tableRules - Math.min(0, growth + delivery.update.growth());
    if (deliveries.size() >= Math.max(MAX_UPDATES, resyncRules / RULES_PER_UPDATE)
        || outweighsResync(delivery.takenAt, resyncRules)) {
      dropUpdates();
    }
    deliveries.add(delivery);
    rules += delivery.update.size();
    growth += delivery.update.growth();
    moved += delivery.update.moved();
    if (!hasUpdates()) {
      noteFirst();
    }
    if (lacks != null) {
      list(delivery, lacks);
    }
  }

  private void list(Delivery delivery, UnconfirmedChanges list) {
    Update update = delivery.update;
    lacksChanged |= list.add(update.tenant(), update.group(), update.span() == Update.Span.LEAVES);
    delivery.release();
  }

  private boolean outweighsResync(long now, int tableRules) {
    return rules - LEAST_RULES_TO_DROP > (long) MAX_TABLES * tableRules
        && age(now) > ChassisTimings.LAGGING_NANOS;
  }

  private void noteFirst() {
    Delivery first = deliveries.peekFirst();
    firstGroup = first == null ? Long.MAX_VALUE : first.update.group();
    firstTakenAt = first == null ? 0 : first.takenAt;
  }

  /** Moves the switch's updates from the count in flight to its own list. */
  UnconfirmedChanges lag() {
    if (lacks == null) {
      lacks = new UnconfirmedChanges();
      lacksChanged = true;
      for (Delivery delivery : deliveries) {
        list(delivery, lacks);
      }
    }
    return lacks;
  }

  void dropUpdates() {
    lag();
    if (!deliveries.isEmpty()) {
      unlistedFrom = oldestGroup();
      unlistedThrough = deliveries.getLast().update.group();
      deliveries.clear();
      noteFirst();
      rules = 0;
      growth = 0;
      moved = 0;
    }
  }

  /** The version has reached the group, but the table may not be what the version says. */
  void written(long group) {
    lag();
    unprovenThrough = removeThrough(group) ? lastConfirmed : unprovenThrough;
  }

  /** The switch has every update through the group, which the replica has computed. */
  void confirm(long group) {
    boolean proven = unprovenThrough != 0 && unprovenThrough <= group;
    unprovenThrough = proven ? 0 : unprovenThrough;
    if ((removeThrough(group) || proven || allConfirmed()) && lacks != null) {
      lacks.confirm(group);
      lacksChanged = true;
      if (allConfirmed()) {
        lacks = null;
      }
    }
  }

  /** Returns whether there was anything to remove. */
  private boolean removeThrough(long group) {
    long before = lastConfirmed;
    if (unlistedThrough != 0 && unlistedThrough <= group) {
      lastConfirmed = unlistedThrough;
      unlistedThrough = 0;
    }
    while (hasUpdates() && firstGroup <= group) {
      Delivery delivery = deliveries.removeFirst();
      lastConfirmed = firstGroup;
      noteFirst();
      rules -= delivery.update.size();
      growth -= delivery.update.growth();
      moved -= delivery.update.moved();
      if (lacks == null) {
        delivery.release();
      }
    }
    return lastConfirmed != before;
  }

  /** Whether {@link #takeLacks} would give something new. */
  boolean lacksChanged() {
    return lacksChanged;
  }

  List<UnconfirmedRange> takeLacks() {
    lacksChanged = false;
    return lacks == null ? List.of() : lacks.list();
  }
}
