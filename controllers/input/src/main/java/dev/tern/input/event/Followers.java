package dev.tern.input.event;

import dev.tern.config.command.UpPorts;
import dev.tern.input.history.GroupHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets readers of the event feed sleep until there is news for them. While any is there, one job
 * reads each new event once for all of them. So they add nothing to the path of a change, and an
 * idle one costs next to nothing. Thread-safe.
 */
public final class Followers {
  private static final long PAUSE_MILLIS = 20;

  /** A place in the feed: the next group, and the next port event. */
  record Mark(long group, long portEvent) {}

  /**
   * One reader's sleep.
   *
   * @param over whether it is to be woken without news
   * @param woken gives a mark such that nothing from {@code from} until there concerns the reader
   */
  record Watch(Interest interest, BooleanSupplier over, Mark from, CompletableFuture<Mark> woken) {}

  final EventIndex index;
  final DecodedChanges decoded = new DecodedChanges();
  private final GroupHistory history;
  private final Supplier<UpPorts> ports;
  private final BooleanSupplier ready;
  private final Executor later;
  private final List<Watch> watches = new ArrayList<>();

  /** The watches that joined since the last scan. Only this and the two below need the lock. */
  private final List<Watch> joined = new ArrayList<>();

  private Mark next = new Mark(0, 0);
  private boolean scanning;

  /**
   * @param ready whether this node has all changes; if not, everyone is woken
   */
  public Followers(
      GroupHistory history, Supplier<UpPorts> ports, BooleanSupplier ready, Executor worker) {
    this.history = history;
    this.ports = ports;
    this.ready = ready;
    index = new EventIndex(history, ports);
    later = CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, worker);
  }

  /** Call before looking, so that nothing falls between the look and the sleep. */
  synchronized Watch watch(Interest interest, BooleanSupplier over) {
    if (!scanning) {
      scanning = true;
      next = end();
      later.execute(this::scan);
    }
    var watch = new Watch(interest, over, next, new CompletableFuture<>());
    joined.add(watch);
    return watch;
  }

  private Mark end() {
    return new Mark(history.newest() + 1, ports.get().next());
  }

  private void scan() {
    Mark from;
    Mark to;
    synchronized (this) {
      from = next;
      to = next = end();
      watches.addAll(joined);
      joined.clear();
      scanning = !watches.isEmpty();
      if (!scanning) {
        return;
      }
    }
    var concerned = new Interest.Concerned();
    boolean all = !ready.getAsBoolean() || !gather(from, to, concerned);
    watches.removeIf(
        watch -> {
          if (all || concerned.includes(watch.interest)) {
            watch.woken.complete(from);
          } else if (watch.over.getAsBoolean()) {
            watch.woken.complete(to);
          }
          return watch.woken.isDone();
        });
    later.execute(this::scan);
  }

  /** Returns false if some of the events are no longer kept. */
  private boolean gather(Mark from, Mark to, Interest.Concerned concerned) {
    for (long group = from.group; group < to.group; group++) {
      GroupHistory.Entry entry = history.find(group);
      if (entry == null) {
        return false;
      }
      entry.changes().forEach(concerned::add);
    }
    List<UpPorts.Event> events = ports.get().from(from.portEvent, Integer.MAX_VALUE);
    if (events != null) {
      events.forEach(concerned::add);
    }
    return events != null;
  }
}
