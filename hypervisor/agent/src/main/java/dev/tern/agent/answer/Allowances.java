package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How often each port or outside address may ask. One that asks more is shut out by a rule for a
 * second or two, so that its packets end in the datapath, and crowd out nobody else's.
 */
final class Allowances {
  /** An asker may be this far ahead of its rate. */
  private static final long BURST_MICROS = 2_000_000;

  /** Strangers can cause these, so each has an allowance of its own. */
  private static final Set<Question> APART = Set.of(Question.ASSOCIATION, Question.ORPHAN);

  private record Asker(long zone, @Nullable Question only) {
    Match match() {
      Match all = Match.ANY.with(Question.ASKER, zone);
      return only == null ? all : all.with(Question.CODE, only.code());
    }
  }

  private final Outbox out;

  /** Until which microsecond each has used up its allowance. There are 65,536 zones at most. */
  private final Map<Asker, Long> spentUntil = new HashMap<>();

  private final Map<Asker, Long> hushedAt = new HashMap<>();

  Allowances(Outbox out) {
    this.out = out;
  }

  boolean admits(PacketIn packet, Question question, long now) {
    var asker = new Asker(packet.get(Question.ASKER), APART.contains(question) ? question : null);
    long micros = TimeUnit.MILLISECONDS.toMicros(now);
    long until = Math.max(micros, spentUntil.getOrDefault(asker, micros)) + microsOf(question);
    if (until - micros <= BURST_MICROS) {
      spentUntil.put(asker, until);
      return true;
    }
    Long last = hushedAt.get(asker);
    if (last == null || now - last >= 1000) {
      hushedAt.put(asker, now);
      out.add(
          Rule.of(Question.QUIET, 0, asker.match(), Action.set(Question.HUSHED, 1))
              .encode()
              .expiring(0, 1));
    }
    return false;
  }

  private static int microsOf(Question question) {
    return switch (question) {
      case DHCP, ORPHAN -> 50_000;
      case ANNOUNCED, HOLDS -> 10_000;
      case ASSOCIATION -> 200;
      default -> 1_000;
    };
  }
}
