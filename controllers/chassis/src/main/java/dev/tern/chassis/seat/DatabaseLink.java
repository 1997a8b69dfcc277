package dev.tern.chassis.seat;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import dev.tern.chassis.ovsdb.Database;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Loop;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a connection to one switch's database up, with one transaction on it at a time. */
final class DatabaseLink implements Database.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseLink.class);
  private static final long FIRST_REDIAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long LAST_REDIAL_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final String switchName;
  private final long datapathId;
  private final Endpoint address;
  private final Runnable changed;

  private @Nullable Database database;
  private long redialNanos = FIRST_REDIAL_NANOS;
  private boolean closed;

  private @Nullable Bridge bridge;
  private boolean awaited = true;
  private @Nullable String trouble;
  private @Nullable BridgeTransaction open;
  private @Nullable String refusal;

  /** The summary of a transaction that has been refused since the last tick. */
  private @Nullable List<String> lastRefused;

  DatabaseLink(Loop loop, String switchName, long datapathId, Endpoint address, Runnable changed) {
    this.loop = loop;
    this.switchName = switchName;
    this.datapathId = datapathId;
    this.address = address;
    this.changed = changed;
  }

  void dial() {
    if (!closed) {
      database = new Database(switchName, datapathId, this);
      loop.connect(address, Framing.BYTES, database);
    }
  }

  void close() {
    closed = true;
    if (database != null) {
      database.close();
    }
  }

  void tick() {
    lastRefused = null;
    if (database != null) {
      database.tick();
    }
  }

  /** Null while it cannot be seen. */
  @Nullable Bridge bridge() {
    return bridge;
  }

  /** Whether the first attempt to see the bridge is still under way. */
  boolean awaited() {
    return awaited;
  }

  boolean busy() {
    return open != null;
  }

  @Nullable String trouble() {
    return trouble != null ? trouble : refusal;
  }

  /** Sends the transaction, unless the same was refused since the last tick. */
  void write(BridgeTransaction transaction) {
    if (database != null && !transaction.summary().equals(lastRefused)) {
      open = transaction;
      database.transact(transaction);
    }
  }

  /** Nothing is left to write, so no refusal matters. */
  void satisfied() {
    refusal = null;
  }

  @Override
  public void seen(@Nullable Bridge now) {
    bridge = now;
    redialNanos = FIRST_REDIAL_NANOS;
    awaited = false;
    trouble =
        now == null
            ? "its database has no bridge with datapath id %016x".formatted(datapathId)
            : null;
    changed.run();
  }

  @Override
  public void committed() {
    if (open != null && !open.summary().isEmpty()) {
      LOG.info("switch {}: {}", switchName, open.summary());
    }
    overtaken();
  }

  @Override
  public void overtaken() {
    open = null;
    changed.run();
  }

  @Override
  public void refused(String reason) {
    if (open != null) {
      lastRefused = open.summary();
      refusal = "its database refused to %s: %s".formatted(open.summary(), reason);
    }
    overtaken();
  }

  @Override
  public void lost(String reason) {
    database = null;
    bridge = null;
    open = null;
    awaited = false;
    trouble = "its database is not connected: " + reason;
    if (!closed) {
      loop.schedule(redialNanos, this::dial);
      redialNanos = Math.min(2 * redialNanos, LAST_REDIAL_NANOS);
      changed.run();
    }
  }
}
