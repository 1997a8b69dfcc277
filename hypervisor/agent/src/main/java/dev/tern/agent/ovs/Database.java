package dev.tern.agent.ovs;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Pause;
import dev.tern.node.Tls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Follows the bridge in the local database, on a thread of its own. Any thread may ask it.
 *
 * <p>The server sends all earlier changes before any answer. So an empty transaction proves that
 * the copy here has everything that was written before it was asked for.
 */
public final class Database implements Runnable {
  /**
   * The bridge as it now is.
   *
   * @param ticket it has all that was written before this {@link #ticket} was taken
   */
  public record Reading(Bridge bridge, long ticket) {}

  static final String NAME = "Open_vSwitch";
  private static final String TOPIC = "database";
  private static final Duration REDIAL = Duration.ofMillis(50);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final LocalSwitch ovs;
  private final Complaints complaints;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> ticketListeners = new CopyOnWriteArrayList<>();

  private @Nullable JsonRpc link;
  private @Nullable Bridge bridge;
  private @Nullable Tls keys;
  private long taken;
  private long sent;
  private long sentAt;
  private long answered;

  public Database(LocalSwitch ovs, Complaints complaints) {
    this.ovs = ovs;
    this.complaints = complaints;
  }

  /** The listener is run on the database's thread whenever the bridge may have changed. */
  public void onNews(Runnable listener) {
    listeners.add(listener);
  }

  /** The same for a reading that has only a newer ticket. */
  public void onTicket(Runnable listener) {
    ticketListeners.add(listener);
  }

  /** Null while the database is away, or has no such bridge. */
  public synchronized @Nullable Reading reading() {
    if (link != null && sent > answered && System.nanoTime() - sentAt > PATIENCE_NANOS) {
      complaints.set(TOPIC, "its database does not answer, so no new interface comes up");
    }
    return bridge == null ? null : new Reading(bridge, answered);
  }

  /** Whether the bridge is known to use the kernel's datapath. */
  public synchronized boolean onKernel() {
    return bridge != null && bridge.onKernel();
  }

  /** Those of the last reading, also while the database is away. */
  public synchronized @Nullable Tls keys() {
    return keys;
  }

  /** Asks for a reading that has everything written so far. */
  public synchronized long ticket() {
    taken++;
    ask();
    return taken;
  }

  /** One call is open at a time, so a server that has stopped blocks nobody. */
  private void ask() {
    if (link != null && sent == answered && taken > sent) {
      try {
        call(link, "transact", List.of(NAME));
      } catch (IOException _) {
        // The reading thread hears of it too.
      }
    }
  }

  private void call(JsonRpc on, String method, List<?> parameters) throws IOException {
    sent = taken;
    sentAt = System.nanoTime();
    on.call(sent, method, parameters);
  }

  @Override
  public void run() {
    while (true) {
      try (var opened = new JsonRpc(ovs.database())) {
        follow(opened);
      } catch (IOException _) {
        synchronized (this) {
          link = null;
          bridge = null;
        }
        complaints.set(TOPIC, "its database is not connected, so no new interface comes up");
      }
      Pause.sleep(REDIAL);
    }
  }

  private void follow(JsonRpc opened) throws IOException {
    var mirror = new DatabaseMirror();
    synchronized (this) {
      link = opened;
      taken++;
      call(opened, "monitor", List.of(NAME, 0, DatabaseMirror.COLUMNS));
    }
    Bridge now = null;
    while (true) {
      JsonNode message = opened.receive();
      if (message.hasNonNull("error")) {
        throw new IOException(message.get("error").toString());
      }
      boolean answer = message.has("result");
      JsonNode tables = answer ? message.get("result") : message.path("params").path(1);
      if (tables.isObject()) {
        mirror.update(tables);
        now = mirror.bridge(ovs.bridge());
      }
      synchronized (this) {
        bridge = now;
        keys = now == null ? keys : now.keys();
        answered = answer ? sent : answered;
        ask();
        complaints.set(TOPIC, now == null ? "its database has no bridge " + ovs.bridge() : null);
      }
      (tables.isObject() ? listeners : ticketListeners).forEach(Runnable::run);
    }
  }
}
