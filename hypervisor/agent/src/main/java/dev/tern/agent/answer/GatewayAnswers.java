package dev.tern.agent.answer;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.Reply;
import dev.tern.universal.ClaimSignatures;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** All that the agent does for a way out. */
final class GatewayAnswers {
  private GatewayAnswers() {}

  static void register(
      Desk desk,
      BooleanSupplier onKernel,
      ClaimSignatures signatures,
      Consumer<Set<Long>> uplinks,
      LocalSwitch ovs) {
    var addresses = new OutsideAddresses(desk.out, uplinks);
    var neighbours = new NextHops(desk.out, addresses, () -> NextHops.inUse(ovs));
    var rivals =
        new Rivals(
            desk.out,
            signatures,
            (rules, now) -> {
              addresses.tableHas(rules, now);
              neighbours.askForRouters();
            });
    // Both are read before the addresses, which are announced at once.
    desk.reads(InterfaceMap.TO, addresses::mapHas);
    desk.reads(Question.FLAGS, (rules, _) -> rivals.tableHas(rules));
    var outside =
        desk.reads(
            Question.OUTSIDE,
            (rules, now) -> {
              addresses.rulesGive(rules, now);
              rivals.addressesAre(rules, now);
            });
    desk.reads(InterfaceMap.TO, (rules, _) -> rivals.mapHas(rules));
    desk.reads(Question.NEIGHBOURS, neighbours::tableHas);
    var prefixes =
        desk.reads(
            Question.PREFIXES,
            (rules, _) -> {
              addresses.prefixesAre(rules);
              rivals.prefixesAre(rules);
              if (!rules.isEmpty()) {
                neighbours.askForRouters();
              }
            });
    desk.overhears(
        (reply, now) -> {
          if (reply instanceof Reply.Flows version && version.xid() == InterfaceMap.VERSION) {
            rivals.versionIs(version, outside.current(), prefixes.current(), now);
          }
        });
    var _ =
        new PrefixAnnouncer(desk, new Bequest(ovs.ownFile("public-prefixes")), addresses::holdsMac);
    desk.answers(Question.NEIGHBOUR_WANTED, neighbours::wanted);
    desk.answers(Question.NEIGHBOUR_FOUND, neighbours::found);
    desk.answers(Question.RIVAL, rivals::heard);
    desk.answers(Question.PING_ID, (packet, _) -> PingIds.answer(packet, desk.out));

    desk.answers(Question.ORPHAN, new Orphans(desk.out, onKernel)::end);
    desk.ticks(addresses::busy, addresses::tick);
    desk.ticks(rivals::busy, rivals::tick);
    desk.ticks(neighbours::busy, neighbours::tick);
  }
}
