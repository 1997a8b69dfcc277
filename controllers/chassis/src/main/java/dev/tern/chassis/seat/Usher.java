package dev.tern.chassis.seat;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import dev.tern.chassis.ovsdb.Interface;
import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.Loop;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Reply;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.Seat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks after the interfaces of one real switch for one connection, on its driver's loop. Two rules
 * keep a port's traffic from any other interface:
 *
 * <ul>
 *   <li>An interface is moved to a seat only by a {@link Chart} that the switch has confirmed, and
 *       that the {@link Fence} does not stop.
 *   <li>A bundle that gives a seat to a new owner needs a fence that stops the charts of its former
 *       owners. It commits only once the seat is empty, muted, or held by an interface that the
 *       database shows to be that owner.
 * </ul>
 *
 * Muting needs no database, so a database that is down or missing delays no bundle for long.
 */
public final class Usher {
  /** Hears from an usher, on the driver's loop. */
  public interface Listener {
    void sighted(Sighting sighting);

    /** The fence has passed the chart. */
    void chartWanted();
  }

  /** How long a bundle waits for the database. It is less than a switch is given to answer. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(50);

  /** The same when going on without it would mute interfaces that may well be right. */
  private static final long LONG_PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  private final Loop loop;
  private final Listener listener;
  private final Occupants occupants;
  private final @Nullable DatabaseLink database;

  private boolean closed;
  private boolean standalone;
  private @Nullable Chart chart;
  private @Nullable Sighting reported;
  private @Nullable Fence askedPast;

  private long lastReuse = Long.MAX_VALUE;
  private @Nullable SeatHandover handover;
  private long handoverBegan;
  private @Nullable Runnable commit;
  private Loop.@Nullable Handle alarm;

  /** Starts on an OpenFlow connection that is ready. The database is read afresh for each. */
  public Usher(Loop loop, Link link, SwitchPut record, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    this.occupants = new Occupants(link);
    Endpoint address = record.ovsdb();
    this.database =
        address == null
            ? null
            : new DatabaseLink(loop, record.name(), record.datapathId(), address, this::act);
    if (database != null) {
      database.dial();
    }
  }

  /** The OpenFlow connection has ended. Nothing is heard after this. */
  public void close() {
    closed = true;
    endHandover();
    if (database != null) {
      database.close();
    }
  }

  /** To be called twice a second. */
  public void tick() {
    askedPast = null;
    if (database != null) {
      database.tick();
      if (database.trouble() != null || fenced()) {
        act();
      }
    }
  }

  /** Null withdraws the last chart, and the switch is then left alone. */
  public void follow(@Nullable Chart next) {
    chart = next;
    act();
  }

  /** Returns whether the message was about ports. */
  public boolean handle(Reply reply) {
    switch (reply) {
      case Reply.Ports part -> occupants.listed(part);
      case Reply.Failure failure when failure.xid() == Occupants.XID -> occupants.failed(failure);
      case Reply.PortStatus status -> {
        if (occupants.changed(status) && intrudes(status.port())) {
          occupants.silence(status.port().number());
        }
      }
      default -> {
        return false;
      }
    }
    act();
    return true;
  }

  /** With no database nobody is seated, so whatever comes to a seat has asked for it by itself. */
  private boolean intrudes(SwitchPort arrival) {
    return database == null
        && chart != null
        && chart.firstHand()
        && chart.seats().stream().anyMatch(seat -> seat.number() == arrival.number());
  }

  /**
   * The table was found with no version, and with these rules. A bridge that is not {@code secure}
   * puts one rule in an emptied table, and OpenFlow shows nothing else of its mode.
   */
  public void foundEmptied(List<EncodedRule> rules) {
    standalone =
        rules.size() == 1
            && rules.getFirst().table() == 0
            && rules.getFirst().priority() == 0
            && rules.getFirst().decode().isEmpty();
    act();
  }

  /** From this group on, no seat has been given twice. */
  public void reusedAt(long group) {
    lastReuse = group;
  }

  /** A bundle with this effect, which ends at this group, is being sent. */
  public void beginHandover(SeatChanges effect, long cluster, long group) {
    endHandover();
    Set<Seat> given = effect.given();
    var next = new SeatHandover(given, new Fence(cluster, Math.min(lastReuse, group)));
    if (!given.isEmpty() && !needless(next)) {
      handover = next;
      handoverBegan = loop.nanoTime();
      act();
    }
  }

  /** Usually the seats are new, and so there is nothing to prepare or to wait for. */
  private boolean needless(SeatHandover next) {
    Bridge bridge = bridge();
    return bridge != null
        && occupants.known()
        && next.seats().stream().allMatch(seat -> occupants.at(seat.number()) == null)
        && next.preparation(bridge).isEmpty();
  }

  /** Whether the bundle that is being sent may have to wait before it commits. */
  public boolean handingOver() {
    return handover != null;
  }

  /** Runs the bundle's commit as soon as it is safe, unless the handover ends first. */
  public void whenSafe(Runnable commitBundle) {
    if (handover == null) {
      commitBundle.run();
    } else {
      commit = commitBundle;
      act();
    }
  }

  public void endHandover() {
    handover = null;
    commit = null;
    if (alarm != null) {
      alarm.cancel();
      alarm = null;
    }
  }

  private void act() {
    if (!closed && occupants.known()) {
      release();
      write();
      report();
    }
  }

  private void release() {
    if (handover == null || commit == null) {
      return;
    }
    Set<Seat> doubtful = new HashSet<>(handover.seats());
    doubtful.removeAll(rightlyHeld(doubtful));
    long wait = patience(handover) - (loop.nanoTime() - handoverBegan);
    if (wait > 0) {
      if (alarm != null) {
        alarm.cancel();
      }
      alarm = loop.schedule(wait, this::act);
      return;
    }
    boolean safe = true;
    for (Seat seat : doubtful) {
      safe &= occupants.silence(seat.number());
    }
    if (safe) {
      Runnable now = commit;
      endHandover();
      now.run();
    }
  }

  private long patience(SeatHandover pending) {
    Bridge bridge = bridge();
    if (bridge != null) {
      return pending.preparation(bridge).isEmpty() ? 0 : PATIENCE_NANOS;
    } else if (database == null || !database.awaited()) {
      return 0;
    }
    return pending.seats().stream().map(seat -> occupants.at(seat.number())).allMatch(Usher::deaf)
        ? PATIENCE_NANOS
        : LONG_PATIENCE_NANOS;
  }

  private static boolean deaf(@Nullable SwitchPort port) {
    return port == null || port.muted();
  }

  /** Those of the seats at which OpenFlow and the database both show the right interface. */
  private Set<Seat> rightlyHeld(Set<Seat> seats) {
    var held = new HashSet<Seat>();
    Bridge bridge = bridge();
    if (bridge != null) {
      for (Interface each : bridge.interfaces()) {
        var seat = new Seat(each.ofport(), each.mark());
        SwitchPort port = occupants.at(each.ofport());
        boolean hears =
            each.present() && port != null && port.isNamed(each.name()) && !port.muted();
        if (hears && seats.contains(seat)) {
          held.add(seat);
        }
      }
    }
    return held;
  }

  private void write() {
    Bridge bridge = bridge();
    if (database == null || bridge == null || database.busy()) {
      return;
    }
    if (handover != null) {
      BridgeTransaction preparation = handover.preparation(bridge);
      if (!preparation.isEmpty()) {
        database.write(preparation);
      }
    } else if (chart != null) {
      BridgeTransaction step = Moves.seating(bridge, chart.seats(), occupants);
      step = step.isEmpty() ? Moves.mending(bridge) : step;
      if (step.isEmpty()) {
        database.satisfied();
      } else if (fenced()) {
        askForChart(Fence.of(bridge));
      } else {
        new Fence(chart.cluster(), chart.group()).raise(step);
        database.write(step);
      }
    }
  }

  private boolean fenced() {
    Bridge bridge = bridge();
    Fence fence = bridge == null ? null : Fence.of(bridge);
    return chart != null && fence != null && fence.stops(chart);
  }

  private @Nullable Bridge bridge() {
    return database == null ? null : database.bridge();
  }

  private void askForChart(@Nullable Fence fence) {
    if (fence != null && !fence.equals(askedPast)) {
      askedPast = fence;
      listener.chartWanted();
    }
  }

  private void report() {
    Bridge bridge = bridge();
    var now =
        new Sighting(bridge != null && chart != null ? taken(bridge, chart) : null, trouble());
    if (!now.equals(reported)) {
      reported = now;
      listener.sighted(now);
    }
  }

  /** A seat is not taken while its device is down, or a request stands that would outlive it. */
  private Set<Seat> taken(Bridge bridge, Chart by) {
    Set<Seat> taken = rightlyHeld(by.seats());
    for (Interface each : bridge.interfaces()) {
      taken.remove(new Seat(each.request(), each.mark()));
      if (!occupants.up(each.ofport()) && !each.madeBySwitch()) {
        taken.remove(new Seat(each.ofport(), each.mark()));
      }
    }
    return taken;
  }

  /** A tunnel that names its peer or key gets packets first, on whichever bridge it is. */
  private @Nullable String hostTrouble() {
    Bridge bridge = bridge();
    if (bridge == null) {
      return null;
    }
    return bridge.geneve().stream()
        .filter(each -> each.present() && !each.equals(Moves.tunnel(bridge)))
        .map(each -> "another Geneve port takes its tunnel's traffic: " + each.name())
        .min(String::compareTo)
        .orElse(bridge.externalIds().get("tern-trouble"));
  }

  private @Nullable String trouble() {
    if (database != null && database.trouble() != null) {
      return database.trouble();
    } else if (database == null && standalone) {
      return "its fail_mode is not secure";
    } else if (!deaf(occupants.at(Seat.TUNNEL))) {
      boolean stranded = database == null && chart != null && !chart.seats().isEmpty();
      return stranded ? "it has no ovsdb, so its ports cannot come up" : hostTrouble();
    }
    Bridge bridge = bridge();
    Interface tunnel = bridge == null ? null : Moves.tunnel(bridge);
    return "it has no working tunnel at OpenFlow port "
        + Seat.TUNNEL
        + (tunnel == null || tunnel.error().isEmpty() ? "" : ": " + tunnel.error());
  }
}
