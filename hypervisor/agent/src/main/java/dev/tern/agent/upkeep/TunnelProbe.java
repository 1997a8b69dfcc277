package dev.tern.agent.upkeep;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.TUN_DST;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.PacketListener;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.node.Pause;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Messages;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.AgentReport;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Portion;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread that tries the tunnel to each hypervisor that the rules name. The other switch answers
 * by a rule. A peer that is merely dead does not answer either, so input controllers believe a
 * complaint only if both ends make it.
 */
public final class TunnelProbe implements Runnable {
  private static final int XID = 1;

  /** A probe passes for ARP, which the rules never send through the tunnel. */
  private static final int ETHER_TYPE = 0x0806;

  private static final long QUESTION = 0x02_00_00_00_00_01L;
  private static final long ANSWER = 0x02_00_00_00_00_02L;

  /** The end of the source MAC says who was asked. */
  private static final int PEER_AT = 8;

  private static final Duration ROUND = Duration.ofSeconds(3);
  private static final Duration ROUND_IN_DOUBT = Duration.ofSeconds(1);
  private static final long LIST_NANOS = SECONDS.toNanos(8);

  /** A large table is read less often, so that reading it stays a small part of a switch's work. */
  private static final long LIST_NANOS_PER_RULE = MILLISECONDS.toNanos(50);

  /** The bridge's setting that turns probes off. */
  private static final String SETTING = "tern-probes";

  /** It sorts last, since its complaint must end the note. */
  private static final String TOPIC = "~tunnel";

  /** They stand beside the map's entries. */
  public static final Set<EncodedRule> RULES =
      Set.of(
          rule(
              QUESTION,
              Action.move(MatchField.TUN_SRC, TUN_DST),
              Action.set(ETH_DST, ANSWER),
              Action.IN_PORT),
          rule(ANSWER, PacketListener.TUNNEL_PROBES.action()));

  private final LocalSwitch ovs;
  private final Database database;
  private final BooleanSupplier rulesInPlace;
  private final Complaints complaints;

  public TunnelProbe(
      LocalSwitch ovs, Database database, BooleanSupplier rulesInPlace, Complaints complaints) {
    this.ovs = ovs;
    this.database = database;
    this.rulesInPlace = rulesInPlace;
    this.complaints = complaints;
  }

  private static EncodedRule rule(long kind, Action... actions) {
    Match match =
        Match.ANY
            .with(MatchField.IN_PORT, Seat.TUNNEL)
            .with(MatchField.TUN_ID, 0)
            .with(MatchField.ETH_TYPE, ETHER_TYPE)
            .with(ETH_DST, kind);
    return Rule.of(InterfaceMap.FROM, 0, match, actions).encode();
  }

  private boolean wanted() {
    Database.Reading reading = database.reading();
    return rulesInPlace.getAsBoolean()
        && reading != null
        && !"off".equals(reading.bridge().externalIds().get(SETTING));
  }

  @Override
  public void run() {
    while (true) {
      if (wanted()) {
        try (SwitchLink link = ovs.openFlow()) {
          probe(link);
        } catch (IOException _) {
          // It starts afresh with the switch.
        }
        complaints.set(TOPIC, null);
      }
      Pause.sleep(ROUND);
    }
  }

  private void probe(SwitchLink link) throws IOException {
    PacketListener.TUNNEL_PROBES.subscribe(link, XID);
    var peers = new TunnelPeers();
    long listAt = System.nanoTime();
    int rules = 0;
    while (wanted()) {
      if (System.nanoTime() - listAt >= 0) {
        rules = list(link, peers, Portion.first(rules));
        listAt = System.nanoTime() + LIST_NANOS + rules * LIST_NANOS_PER_RULE;
      }
      Duration round = peers.settled() ? ROUND : ROUND_IN_DOUBT;
      peers.nextRound().forEach(peer -> ask(link, peer));
      link.flush();
      Pause.sleep(round);
      for (Reply reply = link.receive(0); reply != null; reply = link.receive(0)) {
        hear(reply, peers);
      }
      List<String> silent = peers.silent();
      complaints.set(TOPIC, silent.isEmpty() ? null : AgentReport.unansweredBy(silent));
    }
  }

  private static void hear(@Nullable Reply reply, TunnelPeers peers) {
    if (reply instanceof PacketIn answer) {
      peers.answered(ByteBuffer.wrap(answer.frame()).getInt(PEER_AT));
    }
  }

  /**
   * Reads who the peers are, and returns how many rules that took. Bundles pass between portions.
   */
  private static int list(SwitchLink link, TunnelPeers peers, Portion first) throws IOException {
    Set<Integer> listed = new HashSet<>();
    int rules = 0;
    for (Portion each = first; each.index() < each.count(); each = each.next()) {
      rules += list(link, peers, each, listed);
    }
    peers.keepOnly(listed);
    return rules;
  }

  private static int list(SwitchLink link, TunnelPeers peers, Portion portion, Set<Integer> listed)
      throws IOException {
    Messages.dumpFlows(
        link.out(), XID, Question.LOCATE, portion.index(), portion.mask(), Match.ANY);
    Messages.barrier(link.out(), XID);
    int rules = 0;
    for (Reply reply = null;
        !(reply instanceof Reply.Barrier);
        reply = link.receive(ROUND.toMillis())) {
      hear(reply, peers);
      if (reply instanceof Reply.Flows part) {
        part.rules().forEach(rule -> addPeer(rule, listed));
        rules += part.rules().size();
      }
    }
    return rules;
  }

  private static void addPeer(EncodedRule rule, Set<Integer> peers) {
    for (Action action : rule.decode().map(Rule::actions).orElse(List.of())) {
      if (action instanceof Action.SetField set && set.field() == TUN_DST) {
        peers.add((int) set.value());
      }
    }
  }

  private static void ask(SwitchLink link, int peer) {
    ByteBuffer frame = ByteBuffer.allocate(60).putLong(QUESTION << 16 | 0x0200).putInt(peer);
    frame.putShort((short) ETHER_TYPE);
    List<Action> actions =
        List.of(Action.set(TUN_DST, Integer.toUnsignedLong(peer)), Action.output(Seat.TUNNEL));
    PacketIn.send(link.out(), XID, actions, frame.array());
  }
}
