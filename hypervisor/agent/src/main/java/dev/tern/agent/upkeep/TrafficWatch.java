package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PortTraffic;
import dev.tern.openflow.Reply;
import dev.tern.universal.AgentReport;
import dev.tern.universal.Claimant;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The thread that reads the ports' counters, and complains of {@link LossAfterNewRules}. A rollout
 * goes back on that word.
 */
public final class TrafficWatch implements Runnable {
  private static final int XID = 1;
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final String TOPIC = "traffic";

  private final LocalSwitch ovs;
  private final Complaints complaints;

  public TrafficWatch(LocalSwitch ovs, Complaints complaints) {
    this.ovs = ovs;
    this.complaints = complaints;
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink link = ovs.openFlow()) {
        watch(link);
      } catch (IOException _) {
        complaints.set(TOPIC, null); // It starts afresh with the switch.
      }
      Pause.sleep(PERIOD);
    }
  }

  private void watch(SwitchLink link) throws IOException {
    var loss = new LossAfterNewRules();
    Map<Integer, PortTraffic> last = Map.of();
    while (true) {
      Map<Integer, PortTraffic> ports = new HashMap<>();
      long rules = read(link, ports);
      long in = 0;
      long out = 0;
      long delivered = 0;
      for (PortTraffic port : ports.values()) {
        PortTraffic before = last.getOrDefault(port.number(), port);
        in += Math.max(0, port.in() - before.in());
        long sent = Math.max(0, port.out() - before.out());
        out += sent;
        delivered += port.number() == Seat.TUNNEL ? 0 : sent;
      }
      last = ports;
      complaints.set(
          TOPIC, loss.sample(rules, in, out, delivered) ? AgentReport.LOSES_PACKETS : null);
      Pause.sleep(PERIOD);
    }
  }

  /** Fills in the ports, and returns what stands for the rules version. */
  private static long read(SwitchLink link, Map<Integer, PortTraffic> ports) throws IOException {
    PortTraffic.askAll(link.out(), XID);
    Messages.dumpFlows(link.out(), XID, InterfaceMap.VERSION, 0, 0, Match.ANY);
    Messages.barrier(link.out(), XID);
    List<EncodedRule> versions = new ArrayList<>();
    for (Reply reply = null;
        !(reply instanceof Reply.Barrier);
        reply = link.receive(PERIOD.toMillis())) {
      if (reply instanceof Reply.Traffic part) {
        part.ports().forEach(port -> ports.put(port.number(), port));
      } else if (reply instanceof Reply.Flows part) {
        versions.addAll(part.rules());
      }
    }
    return Claimant.Version.rulesCodeIn(versions);
  }
}
