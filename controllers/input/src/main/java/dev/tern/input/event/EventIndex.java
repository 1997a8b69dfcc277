package dev.tern.input.event;

import dev.tern.config.command.UpPorts;
import dev.tern.input.history.GroupHistory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which recent groups and port events concern each switch and tenant, so that a follower passes
 * over the others unread. Without it, the followers of a controller that has died would each read
 * all that was saved since their last event. It is kept only as far as it is asked. Thread-safe.
 */
final class EventIndex {
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(90);
  private static final long SWEEP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** By topic, the rising numbers that concern it, of those from {@link #first} to {@link #end}. */
  private static final class Postings {
    final Int2ObjectMap<LongArrayList> byTopic = new Int2ObjectOpenHashMap<>();
    long first;
    long end;

    void note(int topic) {
      LongArrayList numbers = byTopic.computeIfAbsent(topic, _ -> new LongArrayList(2));
      if (numbers.isEmpty() || numbers.topLong() != end) {
        numbers.add(end);
      }
    }

    long next(int topic, long from) {
      if (from < first || from >= end) {
        return from;
      }
      LongArrayList numbers = byTopic.get(topic);
      return numbers == null || numbers.topLong() < from
          ? end
          : numbers.getLong(placeOf(from, numbers));
    }

    void dropBefore(long number) {
      first = Math.max(first, number);
      end = Math.max(end, number);
      byTopic.values().forEach(numbers -> numbers.removeElements(0, placeOf(number, numbers)));
      byTopic.values().removeIf(LongArrayList::isEmpty);
    }

    private static int placeOf(long number, LongArrayList numbers) {
      int place = Arrays.binarySearch(numbers.elements(), 0, numbers.size(), number);
      return place < 0 ? -1 - place : place;
    }
  }

  private final GroupHistory history;
  private final Supplier<UpPorts> ports;
  private Postings groups = new Postings();
  private Postings portEvents = new Postings();

  /** Loading a snapshot replaces it, and starts the history over. */
  private @Nullable UpPorts indexed;

  private long sweptNanos;

  EventIndex(GroupHistory history, Supplier<UpPorts> ports) {
    this.history = history;
    this.ports = ports;
  }

  /** The first group from this one on that may concern the follower. It may be yet to come. */
  synchronized long nextGroup(FollowerFilter interest, long from) {
    if (interest.wantsAll()) {
      return from;
    }
    catchUp();
    return Math.min(
        groups.next(interest.topic(), from), groups.next(FollowerFilter.ANY_SWITCH, from));
  }

  /** The same for port events. */
  synchronized long nextPortEvent(FollowerFilter interest, long from) {
    if (interest.wantsAll()) {
      return from;
    }
    catchUp();
    return portEvents.next(interest.topic(), from);
  }

  private void catchUp() {
    UpPorts source = ports.get();
    long now = history.nanoTime();
    boolean afresh = !source.equals(indexed);
    if (afresh) {
      indexed = source;
      groups = new Postings();
      portEvents = new Postings();
    }
    if (afresh || now - sweptNanos > SWEEP_NANOS) {
      sweptNanos = now;
      groups.dropBefore(Math.max(history.oldest(), history.appliedBy(now - KEPT_NANOS)));
      portEvents.dropBefore(source.oldest());
    }
    for (long newest = history.newest(); groups.end <= newest; ) {
      GroupHistory.Entry entry = history.find(groups.end);
      if (entry == null) {
        groups.dropBefore(Math.max(history.oldest(), groups.end + 1));
      } else {
        entry.changes().forEach(change -> FollowerFilter.topicsOf(change, groups::note));
        groups.end++;
      }
    }
    List<UpPorts.Event> events = source.from(portEvents.end, Integer.MAX_VALUE);
    if (events == null) {
      portEvents.dropBefore(source.oldest());
      return;
    }
    for (UpPorts.Event event : events) {
      FollowerFilter.topicsOf(event, portEvents::note);
      portEvents.end++;
    }
  }
}
