package dev.tern.chassis.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Link;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.universal.ClaimFrames;
import dev.tern.universal.ClaimSignatures;
import dev.tern.universal.Claimant;
import dev.tern.universal.Holding;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/**
 * Claims a gateway's outside addresses while its agent is down, for one connection. Otherwise a
 * gateway that had them before, and that no controller reaches, would go on serving them.
 */
final class StandIn {
  /** Of the messages sent here. Neither a job nor the watch of the map uses it. */
  static final int XID = 0x7fff_0010;

  private final Sessions shared;
  private final Link link;
  private final Claimant claimant;
  private List<EncodedRule> read = new ArrayList<>();
  private boolean inRound;
  private long nextRoundAt;

  StandIn(Sessions shared, Link link) {
    this.shared = shared;
    this.link = link;
    this.claimant = new Claimant(new ClaimSignatures(() -> shared.keys), XID);
    this.nextRoundAt = shared.loop.nanoTime();
  }

  /** The version is read first, so the addresses are no older. */
  void beginRoundIfDue() {
    long now = shared.loop.nanoTime();
    if (!inRound && now - nextRoundAt >= 0) {
      inRound = true;
      nextRoundAt = now + MILLISECONDS.toNanos(Claimant.ROUND_MILLIS);
      ByteBuf out = link.buffer(256);
      for (int table : List.of(InterfaceMap.VERSION, Question.OUTSIDE, Question.PREFIXES)) {
        Messages.dumpFlows(out, XID, table);
      }
      link.send(Messages.barrier(out, XID));
    }
  }

  /** Takes the replies with its {@link #XID}. */
  void handle(Reply reply) {
    if (reply instanceof Reply.Flows flows) {
      read.addAll(flows.rules());
    } else if (reply instanceof Reply.Barrier) {
      List<EncodedRule> rules = read;
      read = new ArrayList<>();
      shared.atLeisure(
          () -> claimsFor(rules),
          claims -> {
            inRound = false;
            link.send(link.buffer(claims.readableBytes()).writeBytes(claims));
          });
    }
  }

  private ByteBuf claimsFor(List<EncodedRule> rules) {
    ByteBuf out = Unpooled.buffer();
    var version = Claimant.Version.in(rules.stream().filter(StandIn::isVersion).toList());
    if (version != null) {
      List<Holding> held =
          List.copyOf(
              Holding.in(rules.stream().filter(rule -> !isVersion(rule)).toList()).values());
      if (version.restored()) {
        // The agent may have left its rules for the cluster before.
        ClaimFrames.ignoringNoticesOf(version.cluster())
            .forEach(rule -> Messages.flowMod(out, XID, FlowCommand.ADD, rule));
      }
      claimant.giveNotice(out, version, held);
      claimant.claim(out, version, held);
    }
    return out;
  }

  private static boolean isVersion(EncodedRule rule) {
    return rule.table() == InterfaceMap.VERSION;
  }
}
