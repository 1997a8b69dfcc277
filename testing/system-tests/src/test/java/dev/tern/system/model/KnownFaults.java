package dev.tern.system.model;

import dev.tern.system.Rack;
import dev.tern.system.model.Feature.Dialogue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Open bugs that would fail a run, by their files in {@code journal/bugs}. The verdicts make no
 * allowance for them. A conversation ends instead of sending a packet that would meet one, unless
 * {@code -Dtern.known.faults=true}. Whoever fixes one deletes its line.
 */
final class KnownFaults {
  private static final boolean DRAWN = Boolean.getBoolean("tern.known.faults");

  /** A packet that is about to be sent. */
  record Case(Way way, boolean reply, Dialogue dialogue, Memory memory, boolean pickedUp) {}

  private static final Map<String, Predicate<Case>> FAULTS =
      Map.of(
          "openers-fragments-teach-no-gateway",
          KnownFaults::fragmentsCorrectAGateway,
          "server-waits-after-failover-and-migration",
          KnownFaults::onlyALateGatewayKnows,
          "connection-stalls-when-both-ends-forget",
          packet ->
              packet.pickedUp
                  && packet.reply
                  && packet.way.fromATarget
                  && !packet.way.balanced()
                  && !packet.memory.serverIsSure()
                  && Groups.allow(packet.way, true, packet.dialogue.service(false)),
          "filtering-stalls-tcp-that-had-fragments",
          packet -> Rack.KERNEL && packet.memory.filtersAstray());

  private KnownFaults() {}

  static Optional<String> met(
      List<Way> ways, boolean reply, Dialogue dialogue, Memory memory, boolean pickedUp) {
    return FAULTS.keySet().stream()
        .filter(_ -> !DRAWN)
        .filter(
            name ->
                ways.stream()
                    .anyMatch(
                        way ->
                            FAULTS
                                .get(name)
                                .test(new Case(way, reply, dialogue, memory, pickedUp))))
        .findAny();
  }

  private static boolean onlyALateGatewayKnows(Case packet) {
    return packet.reply
        && packet.memory.restsOnALatecomer()
        && (packet.way.balanced()
            || packet.way.fromATarget
            || !Groups.letOut(packet.way, false, packet.dialogue.service(true)));
  }

  private static boolean fragmentsCorrectAGateway(Case packet) {
    List<Station> stations = packet.way.stations;
    return !packet.reply
        && packet.way.inPieces()
        && stations.size() > 1
        && stations.get(1).kind() == Station.Kind.ENTRANCE
        && packet.memory.mayKnow(stations.get(1))
        && !packet.memory.sure(0)
        && !packet.memory.sure(1);
  }
}
