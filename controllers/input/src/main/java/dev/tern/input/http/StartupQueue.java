package dev.tern.input.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a flood of changes waits, unparsed, for a starting controller and for the layers below it.
 * Refusing them would bring the next ones at once, on cold code. Letting them in would slow those
 * layers' load, and admission would refuse many for want of progress: see journal/sums.md. A
 * controller that meets no flood before its log is ready holds nothing back. Thread-safe.
 */
public final class StartupQueue {
  /** A flood is so many changes beyond one in each {@link #GAP_NANOS}. */
  private static final int FLOOD = 500;

  /** So many changes before the log is ready are a few clients that poll, and no outage. */
  private static final int FEW = 100;

  private static final long GAP_NANOS = MILLISECONDS.toNanos(1);

  private record Visitor(long sinceNanos, CompletableFuture<Boolean> letIn) {}

  private final Loop loop;
  private final BooleanSupplier logReady;
  private final Consumer<Consumer<Boolean>> lowerLayersLoaded;
  private final ArrayDeque<Visitor> waiting = new ArrayDeque<>();
  private volatile boolean open;
  private long calmNanos;
  private long turnedAway;
  private @Nullable Long readyNanos;
  private volatile long rushEndsNanos;

  /**
   * @param lowerLayersLoaded answers on the loop
   */
  public StartupQueue(
      Loop loop, BooleanSupplier logReady, Consumer<Consumer<Boolean>> lowerLayersLoaded) {
    this.loop = loop;
    this.logReady = logReady;
    this.lowerLayersLoaded = lowerLayersLoaded;
    calmNanos = rushEndsNanos = loop.nanoTime();
  }

  /**
   * Null if a change may go on at once. Otherwise it tells, within {@link Deadlines#UNREAD},
   * whether the change may go on or is to be refused.
   */
  public @Nullable CompletableFuture<Boolean> knock() {
    return open ? null : queue();
  }

  /**
   * Whether many changes had to wait for this controller's start, and so lately that it may still
   * be serving them. They all come at once, and the speed of cold code says nothing of what it can
   * do.
   */
  public boolean afterOutage() {
    return loop.nanoTime() - rushEndsNanos < 0;
  }

  private synchronized @Nullable CompletableFuture<Boolean> queue() {
    long now = loop.nanoTime();
    calmNanos = now + Math.clamp(calmNanos - now, 0, 2 * FLOOD * GAP_NANOS) + GAP_NANOS;
    if (waiting.isEmpty()) {
      if (logReady.getAsBoolean()) {
        open = true;
      } else if (++turnedAway > FEW) {
        rushEndsNanos = now + Deadlines.PROMISE;
      }
      if (open || calmNanos - now <= FLOOD * GAP_NANOS) {
        return null;
      }
      loop.execute(this::look);
    }
    var visitor = new Visitor(now, new CompletableFuture<>());
    waiting.add(visitor);
    return visitor.letIn;
  }

  private void look() {
    lowerLayersLoaded.accept(
        loaded -> leaving(loaded).forEach(visitor -> visitor.letIn.complete(open)));
  }

  private synchronized List<Visitor> leaving(boolean loaded) {
    long now = loop.nanoTime();
    if (logReady.getAsBoolean()) {
      long since = readyNanos == null ? now : readyNanos;
      readyNanos = since;
      open = loaded || now - since > Deadlines.DEADLINE;
    }
    rushEndsNanos = now + Deadlines.PROMISE;
    List<Visitor> leaving = new ArrayList<>();
    while (!waiting.isEmpty() && (open || now - waiting.element().sinceNanos > Deadlines.UNREAD)) {
      leaving.add(waiting.remove());
    }
    if (!waiting.isEmpty()) {
      loop.schedule(Deadlines.TICK, this::look);
    }
    return leaving;
  }
}
