package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.LEAVING;
import static dev.tern.pipeline.core.Register.TALLIES;

import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Association;
import java.util.ArrayList;
import java.util.List;

/**
 * A router's address carries no GRE, ESP or other protocol without ports, since nothing tells whom
 * their answers are for. A floating IP does. What comes in is checked too, because the tracker may
 * have entries that earlier rules made.
 */
final class PortlessFlows {
  /** The tracker or the agent tells their flows apart. */
  private static final List<Integer> TOLD_APART =
      List.of(
          Packets.ICMP,
          Packets.TCP,
          Packets.UDP,
          Association.DCCP,
          Association.SCTP,
          Association.UDP_LITE);

  private PortlessFlows() {}

  static List<Rule> base() {
    Match noFloatingIp = IP.and(TALLIES.is(0));
    var rules =
        new ArrayList<>(
            List.of(
                Table.PORTLESS.rule(1, noFloatingIp),
                Table.PORTLESS.rule(LEAVING.is(1), Table.DEPART.call())));
    for (int protocol : TOLD_APART) {
      Match known = IP.with(MatchField.IP_PROTO, protocol);
      rules.add(Table.PORTLESS.rule(2, known.and(LEAVING.is(1)), Table.DEPART.call()));
      rules.add(Table.PORTLESS.rule(2, known.and(LEAVING.is(0)), Table.SENDER.call()));
    }
    return rules;
  }
}
