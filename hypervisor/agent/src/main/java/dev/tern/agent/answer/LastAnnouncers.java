package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.LearningRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.util.List;

/**
 * Has the switch note who last announced a shared address to each port. The agent knows of a port
 * only once it has heard something for it, so until then that port has no {@link
 * AnnouncementCounters}.
 */
final class LastAnnouncers {
  private static final int PRIORITY = 3;
  private static final Match ARP = Match.ANY.with(MatchField.ETH_TYPE, AnnouncementCounters.ARP);

  /** The agents' own messages pass unnoted. So does what a tally counts. */
  private static final List<EncodedRule> RULES =
      List.of(
          Rule.of(Question.STANDBY, PRIORITY, ARP.with(MatchField.ARP_TPA, 0)).encode(),
          LearningRule.of(
              Rule.of(Question.STANDBY, 0, ARP),
              PRIORITY,
              List.of(
                  Question.NETWORK,
                  Question.OWNER,
                  Question.ASKER,
                  Question.MAC,
                  MatchField.ETH_DST.all()),
              MatchField.ETH_SRC.all(),
              Question.MAC));

  private final Outbox out;
  private boolean wanted;

  LastAnnouncers(Outbox out) {
    this.out = out;
  }

  /** The controllers of rules that ask no agent take any rule in its tables for a stray one. */
  void resumingTableHas(List<EncodedRule> rules) {
    wanted = !rules.isEmpty();
    keep();
  }

  /** Writes its rules again, which somebody may have edited. */
  void keep() {
    RULES.forEach(wanted ? out::add : out::remove);
  }

  /** Goes by the key, since the switch spells the action in its own way. */
  static boolean has(EncodedRule rule) {
    return RULES.stream().anyMatch(own -> own.key().equals(rule.key()));
  }

  /** Whether this rule is a note, and says that the last to announce had this MAC. */
  static boolean names(Rule rule, long mac) {
    return rule.priority() == PRIORITY
        && rule.actions().equals(List.of(Action.set(Question.MAC, mac)));
  }
}
