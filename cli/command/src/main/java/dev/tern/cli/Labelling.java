package dev.tern.cli;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import dev.tern.chassis.ovsdb.Database;
import dev.tern.chassis.ovsdb.Interface;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One visit to a switch's database, which names each port on the interface at its number. */
final class Labelling implements Database.Listener {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * A port and the interface at its number.
   *
   * @param ifaceId the interface's own label if it has one, since its hypervisor will write that
   *     again; otherwise the port's
   */
  record Match(JsonNode port, Interface plugged, String ifaceId) {}

  private final List<JsonNode> ports;
  private final boolean dryRun;
  private final Database database;
  private final CompletableFuture<List<Match>> done = new CompletableFuture<>();
  private @Nullable Bridge bridge;
  private boolean writing;

  private Labelling(String name, long datapathId, List<JsonNode> ports, boolean dryRun) {
    this.ports = ports;
    this.dryRun = dryRun;
    this.database = new Database(name, datapathId, this);
  }

  /**
   * Labels the interfaces of these ports, which are or were plugged by number.
   *
   * @throws IllegalStateException if the database cannot be read or written
   */
  static List<Match> run(
      Loop loop, Endpoint address, JsonNode node, List<JsonNode> ports, boolean dryRun) {
    long datapathId = Long.parseUnsignedLong(node.path("datapath_id").asString(), 16);
    var visit = new Labelling(node.path("name").asString(), datapathId, ports, dryRun);
    loop.execute(
        () -> {
          loop.schedule(PATIENCE.toNanos(), () -> visit.lost("it does not answer"));
          loop.connect(address, Framing.BYTES, visit.database);
        });
    try {
      return visit.done.join();
    } catch (CompletionException e) {
      throw new IllegalStateException(
          "its database at " + address + ": " + Objects.requireNonNull(e.getCause()).getMessage(),
          e);
    } finally {
      loop.execute(visit.database::close);
    }
  }

  @Override
  public void seen(@Nullable Bridge now) {
    bridge = now;
    if (now == null) {
      lost("no bridge has the switch's datapath id");
    } else if (!writing && !done.isDone()) {
      label(now);
    }
  }

  private void label(Bridge now) {
    var transaction = new BridgeTransaction(now);
    var matches = new ArrayList<Match>();
    for (JsonNode port : ports) {
      Interface plugged = at(now, port.path("ofport").asInt());
      if (plugged != null && (port.has("by_number") || !hasOtherMac(plugged, port))) {
        String label = plugged.label();
        matches.add(
            new Match(port, plugged, label == null ? port.path("iface_id").asString() : label));
        if (label == null) {
          transaction.label(plugged, matches.getLast().ifaceId());
        }
      }
    }
    if (dryRun || transaction.isEmpty()) {
      done.complete(matches);
    } else {
      writing = true;
      database.transact(transaction);
    }
  }

  /** A restored port's number may have passed to another machine since the backup. */
  private static boolean hasOtherMac(Interface plugged, JsonNode port) {
    String mac = plugged.externalIds().get("attached-mac");
    return mac != null && !mac.equalsIgnoreCase(port.path("mac").asString());
  }

  /** The interface that has the number or, failing that, will have it when its device is back. */
  private static @Nullable Interface at(Bridge bridge, int number) {
    return bridge.interfaces().stream()
        .filter(each -> (each.present() ? each.ofport() : each.request()) == number)
        .max(Comparator.comparing(Interface::present))
        .orElse(null);
  }

  @Override
  public void committed() {
    overtaken();
  }

  @Override
  public void overtaken() {
    writing = false;
    seen(bridge);
  }

  @Override
  public void refused(String reason) {
    lost(reason);
  }

  @Override
  public void lost(String reason) {
    done.completeExceptionally(new IllegalStateException(reason));
  }
}
