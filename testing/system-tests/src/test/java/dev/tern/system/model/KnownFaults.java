package dev.tern.system.model;

import dev.tern.system.Rack;
import dev.tern.system.model.Feature.Dialogue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Open bugs that lose a packet, by their files in {@code journal/bugs}. A required packet that
 * meets one is only permitted, unless {@code -Dtern.known.faults=true}. What is forbidden stays so,
 * and the conversation goes on. Whoever fixes one deletes its line.
 */
final class KnownFaults {
  private static final boolean DRAWN = Boolean.getBoolean("tern.known.faults");

  /** A packet that must arrive. */
  record Case(Way way, boolean reply, Memory memory, Dialogue dialogue, Verdicts verdicts) {}

  private static final Map<String, Predicate<Case>> FAULTS =
      Map.of(
          "openers-fragments-teach-no-gateway",
          KnownFaults::fragmentsCorrectAGateway,
          "server-waits-after-failover-and-migration",
          KnownFaults::onlyALateGatewayKnows,
          "connection-stalls-when-both-ends-forget",
          packet ->
              packet.verdicts.pickedUp()
                  && packet.reply
                  && packet.way.fromATarget
                  && !packet.way.balanced()
                  && !packet.memory.serverIsSure(),
          "stale-pin-refuses-the-next-member",
          packet ->
              packet.reply
                  && packet.way.balanced()
                  && packet.memory.pinnedToAnother()
                  && !packet.memory.serverHolds(),
          "call-through-a-migrating-appliance-is-contested",
          packet -> packet.verdicts.pickedUpByAnAppliance() && lacksItsReverse(packet),
          "measured-fragments-teach-no-unfiltered-server",
          KnownFaults::onlyItsClientTrackedTheFragments,
          "filtering-stalls-tcp-that-had-fragments",
          packet -> Rack.KERNEL && packet.memory.filtersAstray());

  private KnownFaults() {}

  static Optional<String> met(Case packet) {
    return FAULTS.keySet().stream()
        .filter(name -> !DRAWN && FAULTS.get(name).test(packet))
        .findAny();
  }

  /** For {@code appliance-is-nudged-for-a-contested-call}. */
  static boolean excusesANudge(Intent.Machine receiver, Family family, String source) {
    return !DRAWN && receiver.forwardsTo(family, source);
  }

  private static boolean lacksItsReverse(Case packet) {
    return !Groups.allow(packet.way, !packet.reply, packet.dialogue.service(true));
  }

  private static boolean onlyItsClientTrackedTheFragments(Case packet) {
    Way back = packet.way;
    return packet.reply
        && packet.dialogue.sequenced()
        && !back.translated()
        && back.stations.getFirst().kind() == Station.Kind.UNFILTERED
        && back.at.equals(back.entry.switchName())
        && !back.cameFrom.isEmpty()
        && back.view().mtu(back.tenant, back.cameFrom) < back.view().mtu(back.tenant, back.network)
        && !packet.memory.serverHolds()
        && !packet.memory.sure(0)
        && lacksItsReverse(packet);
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
