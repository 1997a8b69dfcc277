package dev.tern.agent.answer;

import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.NameNotes;
import dev.tern.universal.Question;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Announces the addresses of a public prefix whose outside MAC has changed, as it does with its
 * router's address. The physical router would keep the former MAC, which no heir announces.
 */
final class PrefixAnnouncer {
  /** No table has this number, so no other reading has it as its xid. */
  static final int XID = 0x601;

  private static final int MOST_AT_ONCE = 128;
  private static final int CALLS = 3;

  private record Prefix(long mark, long high) {}

  private record Call(Prefix prefix, long low, int left) {}

  private final Outbox out;
  private final LongPredicate holdsMac;
  private final Set<Prefix> changed = new HashSet<>();
  private final SequencedSet<Call> due = new LinkedHashSet<>();
  private Map<Prefix, Long> macs = Map.of();

  PrefixAnnouncer(Desk desk, LongPredicate holdsMac) {
    this.out = desk.out;
    this.holdsMac = holdsMac;
    desk.reads(Question.PREFIXES, (rules, _) -> prefixesAre(rules));
    desk.overhears(
        (reply, _) -> {
          if (reply instanceof Reply.Flows part && part.xid() == XID) {
            part.rules().forEach(rule -> rule.decode().ifPresent(this::found));
          }
        });
    desk.ticks(() -> !due.isEmpty(), _ -> announceSome());
  }

  private void prefixesAre(List<EncodedRule> rules) {
    Map<Prefix, Long> before = macs;
    macs = new HashMap<>();
    for (Rule rule : rules.stream().flatMap(each -> each.decode().stream()).toList()) {
      if (rule.note().isPresent()) {
        var prefix =
            new Prefix(
                rule.match().value(InterfaceMap.MARK), rule.match().value(Question.HOP6_HIGH));
        long mac = Question.loadedBy(rule, Question.MAC.field());
        macs.put(prefix, mac);
        if (before.getOrDefault(prefix, mac) != mac) {
          changed.add(prefix);
          Messages.dumpFlows(
              out.bytes(),
              XID,
              NameNotes.ALIASES,
              0,
              0,
              Match.ANY.with(NameNotes.HIGH, prefix.high));
        }
      }
    }
    changed.retainAll(macs.keySet());
  }

  private void found(Rule address) {
    for (Prefix prefix : changed) {
      if (prefix.high == address.match().value(NameNotes.HIGH)
          && address.match().value(NameNotes.LOW) != 0) {
        due.add(new Call(prefix, address.match().value(NameNotes.LOW), CALLS));
      }
    }
  }

  private void announceSome() {
    for (int count = Math.min(MOST_AT_ONCE, due.size()); count > 0; count--) {
      Call call = due.removeFirst();
      Long mac = macs.get(call.prefix);
      if (mac != null && holdsMac.test(mac)) {
        out.toInterface(
            call.prefix.mark, Discovery.announce(new Bits(call.prefix.high, call.low), mac));
      }
      if (call.left > 1) {
        due.add(new Call(call.prefix, call.low, call.left - 1));
      }
    }
  }
}
