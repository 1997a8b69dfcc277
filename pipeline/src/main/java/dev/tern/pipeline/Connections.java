package dev.tern.pipeline;

import static dev.tern.openflow.CtState.INVALID;
import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.openflow.CtState.REPLY;
import static dev.tern.openflow.CtState.TRACKED;
import static dev.tern.pipeline.Packets.IP;

import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * What makes security groups stateful.
 *
 * <p>A tracked connection never lets a packet through by itself. It only says how the connection's
 * first packet looked, and that packet is judged again by today's rules. So revoking a rule stops
 * its connections at once, unless another rule allows them too.
 *
 * <p>A port's zone is its ofport, which a later port may inherit with the connections still in it.
 * So each connection is marked with its port's key, and one with another mark counts for nothing.
 */
final class Connections {
  private static final Slice ZONE = Register.PORT.lowBits(16);

  private Connections() {}

  static List<Rule> base() {
    Match allowed = Register.ALLOWED.is(1);
    var rules =
        new ArrayList<>(
            List.of(
                Table.FILTER.rule(
                    1, IP.and(Register.FILTERED.is(1)), Action.track(ZONE, Table.CONNECTION.id())),
                Table.FILTER.rule(Match.ANY, Table.PASSED.call()),
                Table.CONNECTION.rule(3, Match.ANY.withCtState(TRACKED | INVALID, 0)),
                Table.CONNECTION.rule(1, Match.ANY.withCtState(TRACKED | RELATED, 0)),
                Table.CONNECTION.rule(Match.ANY, Table.ORIENT.call()),
                Table.VERDICT.rule(1, allowed.and(Register.KNOWN.is(1)), Table.PASSED.call()),
                // Forced, so that it replaces an earlier port's connection in the other direction.
                Table.VERDICT.rule(
                    IP.and(allowed),
                    Action.forceCommit(ZONE, Register.OWNER.copyTo(Field.CT_MARK)),
                    Table.PASSED.call())));
    for (int inbound = 0; inbound <= 1; inbound++) {
      Match packet = IP.and(Register.INBOUND.is(inbound));
      Match reply = packet.withCtState(TRACKED | REPLY, INVALID);
      Field near = inbound == 1 ? Field.CT_NW_DST : Field.CT_NW_SRC;
      Field far = inbound == 1 ? Field.CT_NW_SRC : Field.CT_NW_DST;
      rules.add(
          orient(packet.withCtState(TRACKED, REPLY | INVALID), inbound, far, Field.CT_TP_DST));
      rules.add(orient(reply.and(Register.KNOWN.is(1)), 1 - inbound, near, Field.CT_TP_DST));
      // This only looks like a reply to an earlier port's connection: it is a first packet.
      rules.add(orient(reply.and(Register.KNOWN.is(0)), inbound, near, Field.CT_TP_SRC));
    }
    return rules;
  }

  private static Rule orient(Match match, int ingress, Field remote, Field servicePort) {
    return Table.ORIENT.rule(
        match,
        Register.INGRESS.set(ingress),
        Register.ADDRESS.copyFrom(remote),
        Register.PROTOCOL.copyFrom(Field.CT_NW_PROTO),
        Register.SERVICE_PORT.copyFrom(servicePort),
        Table.GROUPS.call(),
        Table.VERDICT.call());
  }

  /** Recognises the connections that carry the port's mark. */
  static Rule ownedBy(Port port, int ofport) {
    return Table.CONNECTION.rule(
        2,
        Register.PORT.is(ofport).with(Field.CT_MARK, port.key()),
        Register.KNOWN.set(1),
        Table.ORIENT.call());
  }
}
