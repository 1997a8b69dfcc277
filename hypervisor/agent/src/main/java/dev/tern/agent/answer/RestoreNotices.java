package dev.tern.agent.answer;

import dev.tern.agent.answer.OutsideAddresses.Address;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.LearningRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.Association;
import dev.tern.universal.Question;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a gateway of a lost history yield while its agent is down. Rules cannot read the claims of
 * {@link Rivals}, so a restored cluster's gateways also send a notice for each address and prefix.
 * An agent leaves a rule behind by which the switch then shuts its router by itself.
 */
final class RestoreNotices {
  /** The entry is an IPv4 address, or the high half of a prefix. */
  record Notice(Address from, boolean prefix, long entry) {}

  private static final Match NOTICE =
      Match.ANY.with(MatchField.ETH_TYPE, Tallies.ARP).with(MatchField.ARP_OP, Question.ARP_NOTICE);

  private static final int SENDERS_MAC_AT = 22;

  /** Each notice goes out when its address comes, and is repeated in its turn. */
  private static final int REPEATED_EACH_ROUND = 4;

  /** The priorities of its rules. Their table's others are lower. */
  private static final int SHUTS = 2;

  private static final int LEARNS = 3;
  private static final int IGNORES = 4;

  private static final int DEAFENS = 5;

  private final Outbox out;

  /** The one that has waited longest comes first. */
  private final SequencedSet<Notice> noticed = new LinkedHashSet<>();

  private List<EncodedRule> shut = List.of();
  private List<EncodedRule> listening = List.of();

  RestoreNotices(Outbox out) {
    this.out = out;
  }

  void send(long cluster, List<Notice> all) {
    noticed.retainAll(Set.copyOf(all));
    Stream<Notice> fresh = all.stream().filter(notice -> !noticed.contains(notice));
    for (Notice notice :
        Stream.concat(fresh, noticed.stream().limit(REPEATED_EACH_ROUND)).toList()) {
      noticed.addLast(notice);
      out.toInterface(notice.from.mark(), frameOf(notice, cluster));
    }
  }

  private static byte[] frameOf(Notice notice, long cluster) {
    int high = (int) (notice.entry >>> Integer.SIZE);
    byte[] frame =
        Headers.arp(
            Headers.BROADCAST,
            Question.ARP_NOTICE,
            notice.from.asker(),
            high,
            inAMac(cluster),
            (int) notice.entry);
    if (notice.prefix) {
      Arrays.fill(frame, SENDERS_MAC_AT, SENDERS_MAC_AT + 6, (byte) 0);
    }
    return frame;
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
        List.of(
            Rule.of(Question.FLAGS, IGNORES, NOTICE.with(MatchField.ARP_THA, inAMac(cluster)))
                .encode(),
            LearningRule.flagging(
                Rule.of(Question.FLAGS, LEARNS, NOTICE),
                SHUTS,
                List.of(Question.ROUTER.all(), Association.UNREAD),
                Question.HUSHED));
    missing(wanted, listening).forEach(out::add);
    missing(listening, wanted).forEach(out::remove);
    listening = wanted;
  }

  /** Notices are not signed, so none is obeyed for as long as an agent hears the claims instead. */
  void ignoreForNow() {
    out.add(
        Rule.of(Question.FLAGS, DEAFENS, NOTICE)
            .encode()
            .expiring(0, (int) (2 * Rivals.ROUND_MILLIS / 1000)));
  }

  /** Undoes what the switch has shut. Call it once the agent has had time to hear the claims. */
  void takeOver() {
    shut.forEach(out::remove);
    shut = List.of();
  }

  private static Stream<EncodedRule> missing(List<EncodedRule> rules, List<EncodedRule> among) {
    return rules.stream()
        .filter(rule -> among.stream().noneMatch(other -> other.key().equals(rule.key())));
  }

  private static long inAMac(long cluster) {
    return cluster & MatchField.ARP_THA.fullMask();
  }
}
