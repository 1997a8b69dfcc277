package dev.tern.pipeline.trace;

import dev.tern.model.IpAddress;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The connection trackers of all switches, for the packets of one trace. */
final class TrackedFlows {
  private static final Slice HIGH_LABEL = MatchField.CT_LABEL.slice(Long.SIZE, Long.SIZE);

  /** A ping's source port is its type, and its destination port the type of its answer. */
  private record Flow(
      int switchKey,
      long zone,
      long protocol,
      IpAddress source,
      long sourcePort,
      IpAddress target,
      long port) {
    static Flow of(int switchKey, long zone, Packet packet) {
      long protocol = packet.get(MatchField.IP_PROTO);
      boolean ping = protocol == packet.icmp();
      long type = packet.get(MatchField.ICMP_TYPE);
      return new Flow(
          switchKey,
          zone,
          protocol,
          packet.source(),
          ping ? type : packet.get(Packet.SOURCE_PORT),
          packet.destination(),
          ping
              ? type ^ packet.echoRequest() ^ packet.echoReply()
              : packet.get(Packet.DESTINATION_PORT));
    }

    Flow reversed() {
      return new Flow(switchKey, zone, protocol, target, port, source, sourcePort);
    }

    Flow translated(Action.Nat nat) {
      IpAddress address = IpAddress.v4(nat.address());
      return nat.source()
          ? new Flow(switchKey, zone, protocol, address, sourcePort, target, port)
          : new Flow(switchKey, zone, protocol, source, sourcePort, address, port);
    }
  }

  /** Its first packet, before and after any translation. */
  private record Connection(Flow first, Flow translated, long mark, long label, long highLabel) {}

  /** By the first packet, and by what a reply looks like before it is translated. */
  private final Map<Flow, Connection> connections = new HashMap<>();

  /**
   * Gives the packet the tracker's fields, and translates it.
   *
   * @param run does one of the actions that set the mark or the label
   */
  void visit(int switchKey, Action.Ct ct, Packet packet, Consumer<Action> run) {
    Flow own = Flow.of(switchKey, packet.get(Objects.requireNonNull(ct.zoneField())), packet);
    Flow translated =
        !ct.exec().isEmpty() && ct.exec().getFirst() instanceof Action.Nat nat && nat.address() != 0
            ? own.translated(nat)
            : own;
    Connection known = connections.getOrDefault(own, new Connection(own, translated, 0, 0, 0));
    Flow first = known.first();
    boolean reply = !first.equals(own);
    Flow now = reply ? first.reversed() : known.translated();
    int unknown = packet.needsConnection() ? CtState.INVALID : CtState.NEW;
    packet
        .between(now.source(), now.target())
        .set(
            MatchField.CT_STATE,
            CtState.TRACKED | (reply ? CtState.ESTABLISHED | CtState.REPLY : unknown))
        .set(MatchField.CT_ZONE, own.zone())
        .set(MatchField.CT_MARK, known.mark())
        .set(MatchField.CT_LABEL, known.label())
        .set(HIGH_LABEL, known.highLabel())
        .set(MatchField.CT_NW_PROTO, first.protocol())
        .set(packet.isV6() ? MatchField.CT_IPV6_SRC : MatchField.CT_NW_SRC, first.source())
        .set(MatchField.CT_TP_SRC, first.sourcePort())
        .set(packet.isV6() ? MatchField.CT_IPV6_DST : MatchField.CT_NW_DST, first.target())
        .set(MatchField.CT_TP_DST, first.port());
    if (ct.commit()) {
      ct.exec().stream().filter(action -> !(action instanceof Action.Nat)).forEach(run);
      var stored =
          new Connection(
              first,
              known.translated(),
              packet.get(MatchField.CT_MARK),
              packet.get(MatchField.CT_LABEL),
              packet.get(HIGH_LABEL));
      connections.put(first, stored);
      connections.put(known.translated().reversed(), stored);
    }
  }
}
