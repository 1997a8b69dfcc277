package dev.tern.agent.answer;

import dev.tern.agent.ovs.Bequest;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.universal.Question;

/** All that the agent does for shared addresses. */
final class SharingAnswers {
  private SharingAnswers() {}

  static void register(Desk desk, Sharers sharers, LocalSwitch ovs, Bequest claims) {
    var witness = new Witness(desk.out);
    desk.reads(Question.RESUME, (rules, _) -> witness.resumingTableHas(rules));
    desk.reads(
        Question.STANDBY,
        (rules, now) -> {
          sharers.tableHas(rules, now, desk.out);
          witness.keep();
        });
    desk.answers(Question.ANNOUNCED, (packet, now) -> sharers.heard(packet, now, desk.out));
    desk.answers(Question.HOLDS, (packet, now) -> sharers.answered(packet, now, desk.out));
    desk.ticks(
        sharers::busy,
        now -> {
          if (sharers.wantsCount(now)) {
            sharers.counted(Tallies.read(ovs), now, desk.out);
          }
          sharers.tick(now, desk.out);
          claims.keep(sharers.claims());
        });
  }
}
