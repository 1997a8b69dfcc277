package dev.tern.agent.answer;

import dev.tern.agent.ovs.RestartNotes;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.NameNotes;
import dev.tern.universal.Question;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Announces the addresses of a public prefix that has come to this gateway, or got another outside
 * MAC. The physical router would go on sending them to the MAC that it knows.
 */
final class PrefixAnnouncer {
  /** No table has this number, so no other reading has it as its xid. */
  static final int XID = 0x601;

  private static final int MOST_AT_ONCE = 128;
  private static final int READINGS_AT_ONCE = 4;
  private static final int CALLS = 3;

  /** A router trusts a MAC for up to so long (RFC 4861), so ports that come until then count. */
  private static final long TRUSTED_MILLIS = 45_000;

  /** Between readings of one prefix. Each of its addresses adds a millisecond. */
  private static final long REST_MILLIS = 1000;

  private record Prefix(long mark, long high, long mac) {
    String line() {
      return mark + " " + high + " " + mac;
    }
  }

  private record Call(Prefix prefix, long low, int left) {}

  private static final class Arrival {
    final Prefix prefix;
    final long cameAt;
    final Set<Long> announced = new HashSet<>();
    long readAt;

    Arrival(Prefix prefix, long now) {
      this.prefix = prefix;
      cameAt = now;
      readAt = now;
    }
  }

  private final Outbox out;
  private final RestartNotes known;
  private final LongPredicate holdsMac;
  private final Map<Prefix, Arrival> arrivals = new HashMap<>();
  private final SequencedSet<Call> due = new LinkedHashSet<>();
  private Set<Prefix> held = Set.of();

  PrefixAnnouncer(HandlerRegistry handlers, RestartNotes known, LongPredicate holdsMac) {
    this.out = handlers.out;
    this.known = known;
    this.holdsMac = holdsMac;
    handlers.reads(Question.PREFIXES, this::prefixesAre);
    handlers.overhears(
        (reply, _) -> {
          if (reply instanceof Reply.Flows part && part.xid() == XID) {
            part.rules().forEach(rule -> rule.decode().ifPresent(this::found));
          }
        });
    handlers.ticks(() -> !arrivals.isEmpty(), this::readSome);
    handlers.ticks(() -> !due.isEmpty(), _ -> announceSome());
  }

  private void prefixesAre(List<EncodedRule> rules, long now) {
    held =
        rules.stream()
            .flatMap(each -> each.decode().stream())
            .filter(rule -> rule.note().isPresent())
            .map(
                rule ->
                    new Prefix(
                        rule.match().value(InterfaceMap.MARK),
                        rule.match().value(Question.HOP6_HIGH),
                        Question.loadedBy(rule, Question.MAC.field())))
            .collect(Collectors.toSet());
    arrivals.keySet().retainAll(held);
    held.stream()
        .filter(prefix -> !known.lines().contains(prefix.line()))
        .forEach(prefix -> arrivals.put(prefix, new Arrival(prefix, now)));
    known.keep(held.stream().map(Prefix::line).collect(Collectors.toSet()));
  }

  private void readSome(long now) {
    List<Arrival> waiting =
        arrivals.values().stream()
            .filter(arrival -> arrival.readAt <= now)
            .sorted(Comparator.comparingLong(arrival -> arrival.readAt))
            .limit(READINGS_AT_ONCE)
            .toList();
    for (Arrival arrival : waiting) {
      if (arrival.readAt - arrival.cameAt > TRUSTED_MILLIS) {
        arrivals.remove(arrival.prefix);
      } else {
        arrival.readAt = now + REST_MILLIS + arrival.announced.size();
        Match within = Match.ANY.with(NameNotes.HIGH, arrival.prefix.high);
        Messages.dumpFlows(out.bytes(), XID, NameNotes.ALIASES, 0, 0, within);
      }
    }
  }

  private void found(Rule address) {
    long high = address.match().value(NameNotes.HIGH);
    long low = address.match().value(NameNotes.LOW);
    for (Arrival arrival : arrivals.values()) {
      if (arrival.prefix.high == high && low != 0 && arrival.announced.add(low)) {
        due.add(new Call(arrival.prefix, low, CALLS));
      }
    }
  }

  private void announceSome() {
    for (int count = Math.min(MOST_AT_ONCE, due.size()); count > 0; count--) {
      Call call = due.removeFirst();
      Prefix prefix = call.prefix;
      if (held.contains(prefix) && holdsMac.test(prefix.mac)) {
        out.toInterface(
            prefix.mark, Discovery.announce(new Bits(prefix.high, call.low), prefix.mac));
      }
      if (call.left > 1) {
        due.add(new Call(prefix, call.low, call.left - 1));
      }
    }
  }
}
