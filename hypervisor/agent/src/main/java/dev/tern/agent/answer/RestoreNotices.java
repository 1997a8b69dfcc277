package dev.tern.agent.answer;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.LearningRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.Association;
import dev.tern.universal.ClaimFrames;
import dev.tern.universal.Claimant;
import dev.tern.universal.Question;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a gateway of a lost history yield while its agent is down. Rules cannot read the claims of
 * {@link GatewayFencing}, so a restored cluster's gateways also send a notice for each address and
 * prefix. An agent leaves rules behind by which the switch then shuts its router by itself.
 */
final class RestoreNotices {
  /** The priorities of its rules. Their table's others are lower. */
  private static final int SHUTS = 2;

  private static final int LEARNS = 3;
  private static final int IGNORES = ClaimFrames.IGNORES_OWN;
  private static final int DEAFENS = 5;

  private final Outbox out;

  private List<EncodedRule> shut = List.of();
  private List<EncodedRule> listening = List.of();

  RestoreNotices(Outbox out) {
    this.out = out;
  }

  /** Takes the rules of {@link Question#FLAGS}. */
  void tableHas(List<EncodedRule> rules) {
    shut = rules.stream().filter(rule -> rule.priority() == SHUTS).toList();
    listening =
        rules.stream()
            .filter(rule -> rule.priority() == LEARNS || rule.priority() == IGNORES)
            .toList();
  }

  /** Has the switch obey the notices of any other cluster. */
  void listen(long cluster) {
    List<EncodedRule> wanted =
        Stream.concat(
                ClaimFrames.ignoringNoticesOf(cluster).stream(),
                ClaimFrames.anyNotice().stream().map(RestoreNotices::obeying))
            .toList();
    missing(wanted, listening).forEach(out::add);
    missing(listening, wanted).forEach(out::remove);
    listening = wanted;
  }

  /** Notices are not signed, so none is obeyed for as long as an agent hears the claims instead. */
  void ignoreForNow() {
    for (Match notice : ClaimFrames.anyNotice()) {
      out.add(
          ClaimFrames.ignoring(DEAFENS, notice)
              .expiring(0, (int) (2 * Claimant.ROUND_MILLIS / 1000)));
    }
  }

  /** Undoes what the switch has shut. Call it once the agent has had time to hear the claims. */
  void takeOver() {
    shut.forEach(out::remove);
    shut = List.of();
  }

  private static EncodedRule obeying(Match notice) {
    return LearningRule.flagging(
        Rule.of(Question.FLAGS, LEARNS, notice),
        SHUTS,
        List.of(Question.ROUTER.all(), Association.UNREAD),
        Question.HUSHED);
  }

  private static Stream<EncodedRule> missing(List<EncodedRule> rules, List<EncodedRule> among) {
    return rules.stream()
        .filter(rule -> among.stream().noneMatch(other -> other.key().equals(rule.key())));
  }
}
