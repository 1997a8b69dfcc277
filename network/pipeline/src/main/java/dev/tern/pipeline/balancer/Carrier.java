package dev.tern.pipeline.balancer;

import static dev.tern.openflow.Action.move;

import dev.tern.model.IpAddress;
import dev.tern.model.IpAddress.Family;
import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.universal.Balanced;
import java.util.List;
import java.util.stream.Stream;

/** TCP or UDP in one family, and the fields that its packets have. */
record Carrier(Family family, int protocol) {
  static final List<Carrier> ALL =
      Stream.of(Family.values())
          .flatMap(
              family ->
                  Stream.of(new Carrier(family, Packets.TCP), new Carrier(family, Packets.UDP)))
          .toList();

  static Match of(Family family) {
    return family == Family.IPV6 ? Packets.IP6 : Packets.IP;
  }

  /** Loads the address that {@link #writeServer} writes. */
  static List<Action> loadServer(IpAddress address) {
    Action low = Action.set(Balanced.SERVER_LOW, address.low());
    return address.isV6()
        ? List.of(Action.set(Balanced.SERVER_HIGH, address.high()), low)
        : List.of(low);
  }

  static List<Action> writeServer(MatchField address) {
    return address.wide()
        ? List.of(
            move(Balanced.SERVER_HIGH, Aliases.high(address)),
            move(Balanced.SERVER_LOW, Aliases.low(address)))
        : List.of(move(Balanced.SERVER_LOW.field().slice(0, Integer.SIZE), address.all()));
  }

  Match packets() {
    return of(family).with(MatchField.IP_PROTO, protocol);
  }

  Match whole() {
    return packets().with(Fragment.NO);
  }

  MatchField source() {
    return family == Family.IPV6 ? MatchField.IPV6_SRC : MatchField.IP_SRC;
  }

  MatchField destination() {
    return family == Family.IPV6 ? MatchField.IPV6_DST : MatchField.IP_DST;
  }

  MatchField sourcePort() {
    return protocol == Packets.TCP ? MatchField.TCP_SRC : MatchField.UDP_SRC;
  }

  MatchField destinationPort() {
    return protocol == Packets.TCP ? MatchField.TCP_DST : MatchField.UDP_DST;
  }

  List<Action> loadService(MatchField port) {
    return List.of(Register.PROTOCOL.set(protocol), Register.SERVICE_PORT.copyFrom(port));
  }
}
