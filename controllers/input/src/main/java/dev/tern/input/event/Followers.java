package dev.tern.input.event;

import dev.tern.config.command.UpPorts;
import dev.tern.input.history.GroupHistory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets readers of the event feed sleep until there is news for them. While any is there, one job
 * reads each new event once for all of them. So they add nothing to the path of a change, and an
 * idle one costs nothing. A change is news once it is installed, so nobody is woken only to wait,
 * and a wide change's followers do not compete with its installing. Thread-safe.
 */
public final class Followers {
  private static final long PAUSE_MILLIS = 20;

  /** After so long a change's followers look by themselves, since the delay may be another's. */
  private static final long UNTOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** A place in the feed: the next group, and the next port event. */
  record Mark(long group, long portEvent) {}

  /**
   * One reader's sleep.
   *
   * @param woken gives a mark such that nothing from {@code from} until there concerns the reader
   */
  record Watch(FollowerFilter interest, Mark from, CompletableFuture<Mark> woken) {}

  final EventIndex index;
  final DecodedChanges decoded = new DecodedChanges();
  private final GroupHistory history;
  private final Supplier<UpPorts> ports;
  private final BooleanSupplier ready;
  private final LongSupplier installed;
  private final Executor later;

  /** By topic. Only this and the two below need the lock. */
  private final Int2ObjectMap<Set<Watch>> watches = new Int2ObjectOpenHashMap<>();

  /** All before this has woken whom it concerns. */
  private Mark next = new Mark(0, 0);

  private boolean scanning;

  /**
   * @param ready whether this node has all changes; if not, everyone is woken
   * @param installed the group through which every change may be called installed
   */
  public Followers(
      GroupHistory history,
      Supplier<UpPorts> ports,
      BooleanSupplier ready,
      LongSupplier installed,
      Executor worker) {
    this.history = history;
    this.ports = ports;
    this.ready = ready;
    this.installed = installed;
    index = new EventIndex(history, ports);
    later = CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, worker);
  }

  /** Call before looking, so that nothing falls between the look and the sleep. */
  synchronized Watch watch(FollowerFilter interest) {
    if (!scanning) {
      scanning = true;
      next = end();
      later.execute(this::scan);
    }
    var watch = new Watch(interest, next, new CompletableFuture<>());
    watches.computeIfAbsent(interest.topic(), _ -> new HashSet<>(2)).add(watch);
    return watch;
  }

  /** Ends a sleep with no news, unless it has ended. Every watch must come to this. */
  void wake(Watch watch) {
    Mark reached;
    synchronized (this) {
      Set<Watch> some = watches.get(watch.interest.topic());
      if (some == null || !some.remove(watch)) {
        return;
      }
      if (some.isEmpty()) {
        watches.remove(watch.interest.topic());
      }
      reached = next;
    }
    watch.woken.complete(reached);
  }

  /** Gives what {@link Watch#woken} does, after so long at the latest. */
  CompletableFuture<Mark> sleep(Watch watch, long nanos) {
    var alarm =
        new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS);
    var _ = alarm.thenRun(() -> wake(watch));
    return watch.woken.whenComplete((_, _) -> alarm.complete(false));
  }

  private Mark end() {
    return new Mark(history.newest() + 1, ports.get().next());
  }

  private Mark endOfNews(Mark from) {
    Mark end = end();
    if (end.group <= from.group) {
      return end;
    }
    long ripe =
        Math.max(installed.getAsLong(), history.appliedBy(history.nanoTime() - UNTOLD_NANOS));
    return new Mark(Math.clamp(ripe + 1, from.group, end.group), end.portEvent);
  }

  private void scan() {
    Mark from;
    synchronized (this) {
      from = next;
      scanning = !watches.isEmpty();
      if (!scanning) {
        return;
      }
    }
    Mark to = endOfNews(from);
    IntSet topics = new IntOpenHashSet();
    boolean all =
        !ready.getAsBoolean()
            || !gather(from, to, topics)
            || topics.contains(FollowerFilter.ANY_SWITCH);
    if (!to.equals(from)) {
      topics.add(FollowerFilter.EVERYTHING);
    }
    List<Watch> concerned = new ArrayList<>();
    synchronized (this) {
      next = to;
      for (int topic : (all ? watches.keySet() : topics).toIntArray()) {
        concerned.addAll(Objects.requireNonNullElse(watches.remove(topic), Set.of()));
      }
    }
    concerned.forEach(watch -> watch.woken.complete(from));
    later.execute(this::scan);
  }

  /** Returns false if some of the events are no longer kept. */
  private boolean gather(Mark from, Mark to, IntSet topics) {
    for (long group = from.group; group < to.group; group++) {
      GroupHistory.Entry entry = history.find(group);
      if (entry == null) {
        return false;
      }
      entry.changes().forEach(change -> FollowerFilter.topicsOf(change, topics::add));
    }
    List<UpPorts.Event> events = ports.get().from(from.portEvent, Integer.MAX_VALUE);
    if (events != null) {
      events.forEach(event -> FollowerFilter.topicsOf(event, topics::add));
    }
    return events != null;
  }
}
