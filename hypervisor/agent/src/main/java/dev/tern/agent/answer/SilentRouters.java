package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The uplinks behind which the physical router, and every other host, has stopped answering. Each
 * is reported until its router is heard again. Its addresses leave meanwhile, so the router is
 * asked from none, and a rule of the agent's own listens for it.
 */
final class SilentRouters {
  private static final long APART_MILLIS = 2000;

  /** Before a report. The silence so far may have been the agent's own pause. */
  private static final int QUESTIONS = 3;

  private record Silence(int router, long asker, int asked) {}

  private final Outbox out;
  private final Consumer<Set<Long>> listener;
  private final Map<Long, Silence> byUplink = new HashMap<>();
  private long askedAt;

  /** The listener is told the marks of those uplinks. */
  SilentRouters(Outbox out, Consumer<Set<Long>> listener) {
    this.out = out;
    this.listener = listener;
    report();
  }

  void lost(Hop router, OutsideAddresses.Address own) {
    byUplink.putIfAbsent(router.mark(), new Silence(router.ip(), own.asker(), 0));
  }

  void heard(long uplink) {
    Silence silence = byUplink.remove(uplink);
    if (silence != null) {
      out.remove(listening(uplink, silence.router));
      report();
    }
  }

  boolean busy() {
    return !byUplink.isEmpty();
  }

  void tick(long now) {
    if (busy() && Math.abs(now - askedAt) >= APART_MILLIS) {
      askedAt = now;
      report();
      byUplink.replaceAll(this::ask);
    }
  }

  private Silence ask(long uplink, Silence silence) {
    out.add(listening(uplink, silence.router).expiring(0, 5));
    out.toInterface(
        uplink, Headers.arpRequest(Headers.BROADCAST, silence.asker, 0, silence.router));
    return new Silence(silence.router, silence.asker, Math.min(QUESTIONS, silence.asked + 1));
  }

  private void report() {
    listener.accept(
        byUplink.entrySet().stream()
            .filter(each -> each.getValue().asked == QUESTIONS)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet()));
  }

  /** A copy of each frame that enters comes by there, to be counted. */
  private static EncodedRule listening(long uplink, int router) {
    Match fromRouter =
        Match.ANY
            .with(InterfaceMap.MARK, uplink)
            .with(Question.CODE, Question.SENT.code())
            .with(MatchField.ETH_TYPE, 0x0806)
            .with(MatchField.ARP_SPA, Integer.toUnsignedLong(router));
    return Rule.of(
            Question.QUIET,
            100,
            fromRouter,
            Action.set(Question.CODE, Question.NEIGHBOUR_FOUND.code()),
            new Action.Controller(Question.AGENT, "00"))
        .encode();
  }
}
