package dev.tern.agent.answer;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.universal.Question;

/** All that the agent does for shared addresses. */
final class SharingAnswers {
  private SharingAnswers() {}

  static void register(
      HandlerRegistry handlers, Sharers sharers, LocalSwitch ovs, RestartNotes claims) {
    var witness = new LastAnnouncers(handlers.out);
    handlers.reads(Question.RESUME, (rules, _) -> witness.resumingTableHas(rules));
    handlers.reads(
        Question.STANDBY,
        (rules, now) -> {
          sharers.tableHas(rules, now, handlers.out);
          witness.keep();
        });
    handlers.answers(Question.ANNOUNCED, (packet, now) -> sharers.heard(packet, now, handlers.out));
    handlers.answers(Question.HOLDS, (packet, now) -> sharers.answered(packet, now, handlers.out));
    handlers.ticks(
        sharers::busy,
        now -> {
          if (sharers.wantsCount(now)) {
            sharers.counted(AnnouncementCounters.read(ovs), now, handlers.out);
          }
          sharers.tick(now, handlers.out);
          claims.keep(sharers.claims());
        });
  }
}
