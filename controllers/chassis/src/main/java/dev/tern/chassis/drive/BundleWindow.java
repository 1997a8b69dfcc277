package dev.tern.chassis.drive;

import dev.tern.node.Loop;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a driver's bundles on their way, so that under load switches wait here, where their
 * updates go on merging, and not in the queues of sockets, where a bundle is already closed. The
 * switch that is due first goes first. While any switch waits, a place is given back after two
 * periods at the latest, so silent switches cannot fill the window.
 *
 * <p>A distant switch needs only a fraction of a place, since its bundle spends most of its time on
 * the wire. Distance is the switch's fastest bundle: a usual time would grow with the window. So
 * does one that {@linkplain #straggles straggles}, which would only keep the others waiting.
 */
final class BundleWindow {
  /** A switch whose fastest bundle took twice as long as this takes half a place. */
  private static final long NEAR_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private static final int PARTS_PER_PLACE = 64;
  private static final int STRAGGLING_MEDIANS = 8;
  private static final int MEDIAN_STEPS = 32;

  /** The parts taken during one period. */
  private static final class Cohort {
    int held;
  }

  /** The room that one bundle holds. */
  final class Place {
    private final Cohort cohort = current;
    private final int parts;

    private Place(long distanceNanos) {
      parts = (int) Math.ceilDiv(PARTS_PER_PLACE * NEAR_NANOS, Math.max(NEAR_NANOS, distanceNanos));
      cohort.held += parts;
    }

    void giveBack() {
      cohort.held -= parts;
      callSoon.run();
    }
  }

  /** One switch's wait for one place. */
  static final class Ticket implements Comparable<Ticket> {
    private final long dueAt;
    private @Nullable Holder holder;

    private Ticket(Holder holder, long dueAt) {
      this.holder = holder;
      this.dueAt = dueAt;
    }

    @Override
    public int compareTo(Ticket other) {
      return Long.signum(dueAt - other.dueAt);
    }

    long dueAt() {
      return dueAt;
    }

    void cancel() {
      holder = null;
    }
  }

  interface Holder {
    /** How long its bundles take through no doing of this driver's, or 0. */
    long distanceNanos();

    /** The place is the holder's until it gives it back. */
    void admitted(Place place);
  }

  private final Loop loop;
  private final int parts;
  private final long periodNanos;

  /** Leads to a {@link #call}, once the driver has decided all that is pending. */
  private final Runnable callSoon;

  private final PriorityQueue<Ticket> line = new PriorityQueue<>();
  private Cohort current = new Cohort();
  private Cohort previous = new Cohort();
  private boolean timing;
  private long medianNanos = NEAR_NANOS;

  BundleWindow(Loop loop, int places, long periodNanos, Runnable callSoon) {
    this.callSoon = callSoon;
    this.loop = loop;
    this.parts = places * PARTS_PER_PLACE;
    this.periodNanos = periodNanos;
  }

  /** Puts the holder in line. It is admitted by a later {@link #call}. */
  Ticket join(Holder holder, long dueAt) {
    var ticket = new Ticket(holder, dueAt);
    line.add(ticket);
    return ticket;
  }

  /** A bundle has been committed, so long after it was admitted. */
  void took(long nanos) {
    long step = medianNanos / MEDIAN_STEPS;
    medianNanos = Math.max(NEAR_NANOS, medianNanos + (nanos > medianNanos ? step : -step));
  }

  /** Whether a switch with this usual time is slow by itself. Load slows them all alike. */
  boolean straggles(long usualNanos) {
    return usualNanos > 2 * periodNanos + STRAGGLING_MEDIANS * medianNanos;
  }

  /** Admits as many as there is room for. */
  void call() {
    while (!line.isEmpty() && current.held + previous.held < parts) {
      Ticket ticket = line.remove();
      Holder holder = ticket.holder;
      if (holder != null) {
        holder.admitted(new Place(holder.distanceNanos()));
      }
    }
    if (!line.isEmpty() && !timing) {
      timing = true;
      loop.schedule(periodNanos, this::endPeriod);
    }
  }

  private void endPeriod() {
    timing = false;
    previous = current;
    current = new Cohort();
    callSoon.run();
  }
}
