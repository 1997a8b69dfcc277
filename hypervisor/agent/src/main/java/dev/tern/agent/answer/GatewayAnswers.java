package dev.tern.agent.answer;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.universal.ClaimSignatures;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** All that the agent does for a way out, and for routers' other next hops. */
final class GatewayAnswers {
  private GatewayAnswers() {}

  static void register(
      HandlerRegistry handlers,
      BooleanSupplier onKernel,
      ClaimSignatures signatures,
      Consumer<Set<Long>> uplinks,
      LocalSwitch ovs) {
    var addresses = new OutsideAddresses(handlers.out, uplinks);
    var neighbours = new NextHops(handlers.out, addresses, () -> NextHops.inUse(ovs));
    var fencing =
        new GatewayFencing(
            handlers.out,
            signatures,
            (rules, now) -> {
              addresses.tableHas(rules, now);
              neighbours.askForRouters();
            });
    // Both are read before the addresses, which are announced at once.
    handlers.reads(InterfaceMap.TO, addresses::mapHas);
    handlers.reads(Question.FLAGS, (rules, _) -> fencing.tableHas(rules));
    var outside =
        handlers.reads(
            Question.OUTSIDE,
            (rules, now) -> {
              addresses.rulesGive(rules, now);
              fencing.addressesAre(rules, now);
            });
    handlers.reads(InterfaceMap.TO, (rules, _) -> fencing.mapHas(rules));
    handlers.reads(Question.NEIGHBOURS, neighbours::tableHas);
    var prefixes =
        handlers.reads(
            Question.PREFIXES,
            (rules, _) -> {
              addresses.prefixesAre(rules);
              fencing.prefixesAre(rules);
              if (!rules.isEmpty()) {
                neighbours.askForRouters();
              }
            });
    handlers.overhears(
        (reply, now) -> {
          if (reply instanceof Reply.Flows version && version.xid() == InterfaceMap.VERSION) {
            fencing.versionIs(version, outside.current(), prefixes.current(), now);
          }
        });
    var _ =
        new PrefixAnnouncer(
            handlers, new RestartNotes(ovs.ownFile("public-prefixes")), addresses::holdsMac);
    var guests = new GuestAnswers(handlers.out, () -> ThreadLocalRandom.current().nextLong());
    handlers.reads(Question.ANSWERED, guests::tableHas);
    handlers.ticks(guests::busy, guests::tick);
    answerEither(handlers, Question.NEIGHBOUR_WANTED, guests::wanted, neighbours::wanted);
    answerEither(handlers, Question.NEIGHBOUR_FOUND, guests::heard, neighbours::found);
    handlers.answers(Question.RIVAL, fencing::heard);
    handlers.answers(Question.PING_ID, (packet, _) -> PingIds.answer(packet, handlers.out));

    handlers.answers(Question.ORPHAN, new OrphanedFlows(handlers.out, onKernel)::end);
    handlers.ticks(addresses::busy, addresses::tick);
    handlers.ticks(fencing::busy, fencing::tick);
    handlers.ticks(neighbours::busy, neighbours::tick);
  }

  private static void answerEither(
      HandlerRegistry handlers,
      Question question,
      ObjLongConsumer<PacketIn> ofAGuest,
      ObjLongConsumer<PacketIn> outside) {
    handlers.answers(
        question,
        (packet, now) ->
            (GuestAnswers.concerns(packet, question) ? ofAGuest : outside).accept(packet, now));
  }
}
