package dev.tern.agent.answer;

import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The thread that has guests speak on their idle TCP connections once their router has another
 * gateway. Only a packet from inside tells that gateway whose an outside port is.
 */
public final class FailoverNudges implements Runnable {
  private static final int READ = 2;

  /** The gateway may get its rules later than this switch, and a guest may miss a nudge. */
  private static final int ROUNDS = 3;

  private static final Duration APART = Duration.ofSeconds(2);
  private static final Duration REST = Duration.ofMillis(50);
  private static final long IDLE_MILLIS = 60_000;
  private static final int AT_ONCE = 50;
  private static final Duration PACE = Duration.ofMillis(10);

  private final LocalSwitch ovs;
  private final Database database;

  /** By router: its gateway's tunnel address, or 0 for this switch. */
  private Map<Long, Long> gateways = Map.of();

  private final Map<Long, Integer> roundsLeft = new HashMap<>();
  private boolean edited;
  private long nudgedAt = System.nanoTime();
  private int sent;

  public FailoverNudges(LocalSwitch ovs, Database database) {
    this.ovs = ovs;
    this.database = database;
  }

  @Override
  public void run() {
    while (true) {
      try (SwitchLink link = ovs.openFlow()) {
        serve(link);
      } catch (IOException | UncheckedIOException _) {
        Pause.sleep(APART);
      }
    }
  }

  private void serve(SwitchLink link) throws IOException {
    Match exits = Match.ANY.with(MatchField.ETH_DST, Headers.EXIT_MAC);
    Messages.monitorTable(link.out(), Outbox.XID, Question.LOCATE, exits);
    while (true) {
      edited = false;
      exitsAre(decoded(read(link, Question.LOCATE, exits)));
      if (!edited) {
        link.receive(roundsLeft.isEmpty() ? IDLE_MILLIS : APART.toMillis());
      }
      Pause.sleep(REST);
      if (roundsLeft.isEmpty()) {
        nudgedAt = System.nanoTime();
      } else if (System.nanoTime() - nudgedAt >= APART.toNanos()) {
        nudgedAt = System.nanoTime();
        Set<Long> routers = Set.copyOf(roundsLeft.keySet());
        roundsLeft.replaceAll((_, left) -> left - 1);
        roundsLeft.values().removeIf(left -> left == 0);
        nudge(link, routers);
      }
    }
  }

  private void exitsAre(List<Rule> rules) {
    Map<Long, Long> before = gateways;
    gateways = new HashMap<>();
    for (Rule rule : rules) {
      long router = rule.match().value(Question.NETWORK.field());
      long gateway = Question.loadedBy(rule, MatchField.TUN_DST);
      gateways.put(router, gateway);
      if (before.getOrDefault(router, gateway) != gateway) {
        roundsLeft.put(router, ROUNDS);
      }
    }
    roundsLeft.keySet().retainAll(gateways.keySet());
  }

  private void nudge(SwitchLink link, Set<Long> routers) throws IOException {
    Database.Reading reading = database.reading();
    if (reading == null) {
      return;
    }
    List<Match> subnets =
        decoded(read(link, Question.ROUTERS, Match.ANY)).stream()
            .filter(rule -> routers.contains(Question.loadedBy(rule, Question.ROUTER)))
            .map(Rule::match)
            .toList();
    var nudger =
        new ConnectionNudger(
            subnets,
            decoded(read(link, InterfaceMap.ADMIT, Match.ANY)),
            read(link, Seat.TABLE, Match.ANY),
            new Outbox(link.out()));
    if (nudger.hasGuests()) {
      ovs.connections(
          reading.bridge(),
          connection -> {
            if (nudger.nudges(connection) && ++sent % AT_ONCE == 0) {
              pace(link);
            }
          });
    }
  }

  private static void pace(SwitchLink link) {
    try {
      do {
        link.flush();
        Pause.sleep(PACE);
      } while (link.out().isReadable());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<EncodedRule> read(SwitchLink link, int table, Match match) throws IOException {
    Messages.barrier(Messages.dumpFlows(link.out(), READ, table, 0, 0, match), READ);
    List<EncodedRule> rules = new ArrayList<>();
    for (Reply reply = null; !(reply instanceof Reply.Barrier); reply = link.receive(IDLE_MILLIS)) {
      edited |= reply instanceof Reply.Edits;
      if (reply instanceof Reply.Flows part) {
        rules.addAll(part.rules());
      }
    }
    return rules;
  }

  private static List<Rule> decoded(List<EncodedRule> rules) {
    return rules.stream().flatMap(rule -> rule.decode().stream()).toList();
  }
}
