package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.LocalSwitch;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The thread that does each chore in turn, every few seconds and at any news. */
public final class Upkeep implements Runnable {
  /** One thing to look after. */
  interface Chore {
    /** Returns what is still wrong, if anything. */
    @Nullable String tend(Bridge bridge) throws IOException;
  }

  private final Database database;
  private final Zones zones;
  private final Uplinks uplinks;
  private final Complaints complaints;
  private final ConnectionTable connections;
  private final Map<String, Chore> chores;

  public Upkeep(
      LocalSwitch ovs, Database database, Zones zones, Uplinks uplinks, Complaints complaints) {
    this.uplinks = uplinks;
    this.database = database;
    this.zones = zones;
    this.complaints = complaints;
    this.connections = new ConnectionTable(ovs, zones);
    this.chores =
        Map.of(
            "bridge",
            new BridgeRepair(ovs),
            "labels",
            new SeenLabels(ovs),
            "prefix trees",
            new PrefixTrees(ovs),
            Complaints.FIRST,
            uplinks,
            "certificate",
            new CertificateRenewal(ovs),
            "listener",
            new SecondTries(ovs),
            "authorities",
            new AuthorityRetirement(ovs),
            "ports' limits",
            new PortLimits(ovs, zones),
            "connection table",
            connections);
  }

  @Override
  public void run() {
    Thread self = Thread.currentThread();
    database.onNews(() -> LockSupport.unpark(self));
    uplinks.onNews(() -> LockSupport.unpark(self));
    zones.onNews(() -> LockSupport.unpark(self));
    while (true) {
      Database.Reading reading = database.reading();
      if (reading != null) {
        chores.forEach((topic, chore) -> complaints.set(topic, tend(topic, chore, reading)));
      }
      LockSupport.parkNanos(connections.restNanos());
    }
  }

  static @Nullable String tend(String topic, Chore chore, Database.Reading reading) {
    try {
      return chore.tend(reading.bridge());
    } catch (IOException e) {
      return "its agent cannot look after its " + topic + ": " + e.getMessage();
    }
  }
}
