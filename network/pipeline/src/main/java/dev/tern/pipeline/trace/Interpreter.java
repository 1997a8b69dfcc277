package dev.tern.pipeline.trace;

import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.trace.RuleIndex.Entry;
import dev.tern.universal.Association;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import dev.tern.universal.ServedPort;
import dev.tern.universal.Vlans;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's rules on the switches of its span, run as OpenFlow says. It decodes the very bytes
 * that switches are sent, and knows nothing of what they are for. Connections that one packet
 * commits are there for the next.
 */
final class Interpreter {

  /** One look-up, with the packet as it then was. A miss has no entry. */
  record Visit(int switchKey, Table table, @Nullable Entry entry, Packet packet) {}

  /** These stand for the seat of an {@link Exit} that is not a port's. */
  static final int UPLINK = Packets.TUNNEL_OFPORT - 1;

  static final int AGENT = Packets.TUNNEL_OFPORT - 2;
  static final int SERVICES = Packets.TUNNEL_OFPORT - 3;

  /** The agent only notes these, or finds nobody. */
  private static final Set<Integer> UNANSWERED =
      Set.of(
          Question.FLOODED.code(),
          Question.NEIGHBOUR_FOUND.code(),
          Question.NEIGHBOUR_WANTED.code());

  /** Where and as what a packet left a switch. */
  record Exit(int switchKey, int seat, Packet packet) {}

  /**
   * All that happened to one packet. It was dropped if there is no exit.
   *
   * @param toPorts each copy that has left for a port
   */
  record Walk(List<Visit> visits, @Nullable Exit exit, List<Exit> toPorts) {}

  private final RuleIndex rules;
  private final DormantPorts dormant = new DormantPorts();

  private final TrackedFlows tracker = new TrackedFlows();
  private final Map<Long, Integer> switchOfTunnelIp = new HashMap<>();

  /** The marks of the provider networks. */
  private final Set<Long> segments = new HashSet<>();

  private final Deque<Bits> stack = new ArrayDeque<>();
  private List<Visit> visits = new ArrayList<>();
  private @Nullable Exit exit;
  private List<Exit> toPorts = new ArrayList<>();

  private final Listeners listeners;

  Interpreter(Collection<? extends Resource> resources, Listeners listeners) {
    this.listeners = listeners;
    rules = new RuleIndex(resources);
    rules.add(
        resources.stream()
            .filter(each -> !(each instanceof Port port && dormant.add(port)))
            .toList());
    for (Resource resource : resources) {
      if (resource instanceof Network network && network.segment() != null) {
        segments.add(Vlans.mark(network.segment().label(), network.segment().vlan()));
      }
      resource
          .bindings()
          .forEach(
              at -> switchOfTunnelIp.put(Integer.toUnsignedLong(at.tunnelIp()), at.switchKey()));
    }
  }

  Walk send(int switchKey, int seat, Packet packet) {
    rules.add(dormant.takeAt(switchKey, seat));
    visits = new ArrayList<>();
    exit = null;
    toPorts = new ArrayList<>();
    lookUp(switchKey, Table.ENTER.id(), packet.copy().set(MatchField.IN_PORT, seat));
    return new Walk(visits, exit, toPorts);
  }

  private void lookUp(int switchKey, int table, Packet packet) {
    rules.add(dormant.takeFor(packet));
    if (!listeners.follows(switchKey, table, packet)) {
      return;
    }
    if (table == Table.OFFER.id()) {
      rules.add(dormant.takeAt(switchKey, packet.get(Register.SEAT)));
    }
    if (InterfaceMap.hasTable(table)) {
      playAgent(switchKey, table, packet);
      return;
    }
    Entry entry = rules.find(switchKey, table, packet);
    visits.add(new Visit(switchKey, Table.withId(table), entry, packet.copy()));
    if (entry != null) {
      entry.rule().actions().forEach(action -> run(switchKey, action, packet));
    }
  }

  /**
   * Every port's interface is taken to be plugged in, at the number of its seat. So is every
   * uplink, and its neighbours answer. The tracker reads the ports of every protocol.
   */
  private void playAgent(int switchKey, int table, Packet packet) {
    if (table == Question.NEIGHBOURS) {
      packet.set(Question.MAC.field(), 2);
    } else if (table == Question.ANSWERED && packet.get(Question.MAC) == 0) {
      listeners.holderOfNextHop(packet).ifPresent(port -> packet.set(Question.MAC, port.mac()));
    } else if (table == Question.FLAGS) {
      packet.set(Association.UNREAD, 0);
    } else if (table == InterfaceMap.TO && packet.get(InterfaceMap.MARK) == ServedPort.MARK) {
      exit = new Exit(switchKey, SERVICES, packet.copy());
    } else if (table == InterfaceMap.TO
        && (packet.get(Register.LEAVING) == 1
            || segments.contains(packet.get(InterfaceMap.MARK)))) {
      exit = new Exit(switchKey, UPLINK, packet.copy());
    }
    for (Seat seat : rules.seatsOn(switchKey)) {
      if (table == InterfaceMap.FROM
          && seat.mark() != Seat.UNMARKED
          && seat.number() == packet.get(MatchField.IN_PORT)) {
        packet.set(InterfaceMap.MARK, seat.mark());
      } else if (table == InterfaceMap.TO && seat.mark() == packet.get(InterfaceMap.MARK)) {
        output(switchKey, seat.number(), packet);
      }
    }
  }

  private void run(int switchKey, Action action, Packet packet) {
    switch (action) {
      case Action.SetField(Match.Term term) -> packet.set(term);
      case Action.Move(Slice from, Slice to) -> packet.write(to, packet.read(from));
      case Action.Push(Slice from) -> stack.push(packet.read(from));
      case Action.Pop(Slice to) -> packet.write(to, stack.pop());
      case Action.Resubmit(int table) -> lookUp(switchKey, table, packet);
      case Action.DecTtl _ -> packet.set(MatchField.NW_TTL, packet.get(MatchField.NW_TTL) - 1);
      case Action.Output output when output.equals(Action.IN_PORT) ->
          leave(switchKey, (int) packet.get(MatchField.IN_PORT), packet);
      case Action.Output(int port) -> output(switchKey, port, packet);
      case Action.OutputField(Slice port) -> output(switchKey, (int) packet.get(port), packet);
      case Action.Ct ct -> track(switchKey, ct, packet.copy());
      case Action.CtClear _ -> packet.set(MatchField.CT_STATE, 0);
      case Action.Clone(List<Action> actions) -> {
        Packet copy = packet.copy();
        actions.forEach(each -> run(switchKey, each, copy));
      }
      case Action.Controller _
          when packet.isV6()
              && packet.asks()
              && packet.get(Question.MAC) == 0 -> {} // The agent has no answer.
      case Action.Controller _ when UNANSWERED.contains(packet.get(Register.QUESTION)) -> {}
      case Action.Controller _ -> exit = new Exit(switchKey, AGENT, packet.copy());
      case Action.HashSource hash -> packet.set(hash.to(), hash.of(packet.get(MatchField.ETH_SRC)));
      case Action.Note _ -> {}
      case Action.CheckLength _ -> {} // A traced packet is small.
      default -> throw new IllegalStateException("trace cannot follow the action " + action);
    }
  }

  private void output(int switchKey, int seat, Packet packet) {
    if (seat != packet.get(MatchField.IN_PORT)) {
      leave(switchKey, seat, packet);
    }
  }

  /** The underlay is taken to reach every switch. */
  private void leave(int switchKey, int seat, Packet packet) {
    if (seat == Packets.TUNNEL_OFPORT) {
      Packet received =
          packet
              .headers()
              .set(MatchField.TUN_ID, packet.get(MatchField.TUN_ID))
              .set(MatchField.IN_PORT, seat);
      lookUp(
          Objects.requireNonNull(switchOfTunnelIp.get(packet.get(MatchField.TUN_DST))),
          Table.ENTER.id(),
          received);
    } else {
      exit = new Exit(switchKey, seat, packet.copy());
      toPorts.add(exit);
    }
  }

  private void track(int switchKey, Action.Ct ct, Packet packet) {
    tracker.visit(switchKey, ct, packet, action -> run(switchKey, action, packet));
    if (ct.table() != Action.Ct.NO_TABLE) {
      lookUp(switchKey, ct.table(), packet);
    }
  }
}
