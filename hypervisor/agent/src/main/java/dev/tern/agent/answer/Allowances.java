package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.util.HashMap;
import java.util.Map;

/**
 * How often each port or outside address may ask. One that asks more is shut out by a rule for a
 * second or two, so that its packets end in the datapath, and crowd out nobody else's.
 */
final class Allowances {
  /** An asker may be this far ahead of its rate. */
  private static final long BURST_MILLIS = 2000;

  private final Outbox out;

  /** By asker, of which there are 65,536 at most: until when it has used up its allowance. */
  private final Map<Long, Long> spentUntil = new HashMap<>();

  private final Map<Long, Long> hushedAt = new HashMap<>();

  Allowances(Outbox out) {
    this.out = out;
  }

  boolean admits(PacketIn packet, Question question, long now) {
    long asker = packet.get(Question.ASKER);
    long until = Math.max(now, spentUntil.getOrDefault(asker, now)) + millisOf(question);
    if (until - now <= BURST_MILLIS) {
      spentUntil.put(asker, until);
      return true;
    }
    Long last = hushedAt.get(asker);
    if (last == null || now - last >= 1000) {
      hushedAt.put(asker, now);
      out.add(
          Rule.of(
                  Question.QUIET,
                  0,
                  Match.ANY.with(Question.ASKER, asker),
                  Action.set(Question.HUSHED, 1))
              .encode()
              .expiring(0, 1));
    }
    return false;
  }

  private static int millisOf(Question question) {
    return switch (question) {
      case DHCP -> 50;
      case ANNOUNCED, HOLDS -> 10;
      default -> 1;
    };
  }
}
