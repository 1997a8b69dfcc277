package dev.tern.agent;

import dev.tern.agent.answer.FailoverNudges;
import dev.tern.agent.answer.Responder;
import dev.tern.agent.count.Counters;
import dev.tern.agent.handover.HandOver;
import dev.tern.agent.map.Binder;
import dev.tern.agent.map.UndoneSetUps;
import dev.tern.agent.misses.MissQueues;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.agent.services.ServiceKeeper;
import dev.tern.agent.upkeep.Feeders;
import dev.tern.agent.upkeep.TrafficWatch;
import dev.tern.agent.upkeep.TunnelProbe;
import dev.tern.agent.upkeep.Upkeep;
import dev.tern.agent.upkeep.Uplinks;
import dev.tern.agent.upkeep.Zones;
import dev.tern.node.LogQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a thread for each of the agent's jobs. If one fails, the process ends. */
public final class Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

  private Agent() {}

  /** Takes Open vSwitch's run folder, and the bridge's name. */
  public static void main(String[] arguments) {
    LogQueue.install();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LOG.error("the {} thread failed", thread.getName(), failure);
          LogQueue.lastWords();
          Runtime.getRuntime().halt(1);
        });
    var ovs = new LocalSwitch(Path.of(arguments[0]), arguments[1]);
    Supervisor supervisor;
    try {
      supervisor = new Supervisor(ovs.ownFile("pid"));
    } catch (IOException e) {
      LOG.error("cannot serve {}: {}", ovs.bridge(), e.toString());
      System.exit(1);
      return;
    }
    var complaints = new Complaints();
    var database = new Database(ovs, complaints);
    var uplinks = new Uplinks(new RestartNotes(ovs.ownFile("uplinks")));
    var fixedRules = new HashSet<>(TunnelProbe.RULES);
    fixedRules.add(HandOver.RULE);
    var binder =
        new Binder(ovs, database, complaints, fixedRules, uplinks::muted, supervisor::alive);
    var zones = new Zones(ovs);
    var upkeep = new Upkeep(ovs, database, zones, uplinks, complaints);
    start("database", database);
    start("map", binder);
    start("set-ups", new UndoneSetUps(database));
    start("zones", zones);
    start("upkeep", upkeep);
    start("feeders", new Feeders(ovs, database, zones, complaints));
    start(
        "answers",
        new Responder(
            ovs, uplinks::needed, binder::knowsGuests, database::onKernel, database::keys));

    start("nudges", new FailoverNudges(ovs, database));
    start("hand-over", new HandOver(ovs, database::onKernel, complaints));
    start("misses", new MissQueues(ovs, database::onKernel, complaints));
    start("services", new ServiceKeeper(ovs, database, complaints));
    start("counters", new Counters(ovs, database, complaints));
    start("traffic", new TrafficWatch(ovs, complaints));
    start("tunnel", new TunnelProbe(ovs, database, binder::called, complaints));
  }

  private static void start(String name, Runnable job) {
    Thread.ofPlatform().name(name).start(job);
  }
}
