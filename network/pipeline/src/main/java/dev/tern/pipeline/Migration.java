package dev.tern.pipeline;

import static dev.tern.universal.HandOverNote.RELAY_MACS;

import dev.tern.model.AddressPair;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.HandOverNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A port on two switches. All others go on sending to the first, which delivers each packet and
 * also relays it to the second. It relays for a while after the end too, so no sender has to be up
 * to date at any moment. A sender that is ahead, or a whole migration behind, may pick another of
 * the port's switches, so each relays to wherever else the VM may be. A relayed frame is addressed
 * to the seat. It is relayed again only if the port has left that seat while an earlier source
 * still relays, which may be the one that lags. Each such step leads to a later seat, so none goes
 * round.
 *
 * <p>Until the VM has moved, the second switch sees only one half of each connection, and its
 * tracker would take the rest for invalid. So there, only the VM's own packets make it remember a
 * TCP connection. Its SYN-ACK, if the ingress rules allow the connection, passes as a reply that
 * the receiver's switch must prove. On the kernel's datapath the agents also copy what the first
 * switch remembers, as a {@link HandOverNote} tells them.
 */
final class Migration {
  private static final int PRIORITY = Switching.PORT_PRIORITY + 1;

  private Migration() {}

  static List<Rule> base() {
    Match arriving = Register.ARRIVING.is(1);
    return List.of(
        Table.VERDICT.rule(
            3,
            arriving
                .and(Register.INBOUND.is(1))
                .and(Register.STORE.is(1))
                .and(Register.UNKNOWN.is(1))
                .and(Register.PROTOCOL.is(Packets.TCP))
                .withCtState(0, CtState.REPLY),
            Register.STORE.set(0),
            Table.VERDICT.call()),
        // This entry has no owner, and so proves nothing. It only shows that the VM is here.
        Table.DOUBT.rule(
            2,
            arriving
                .and(Register.PROTOCOL.is(Packets.TCP))
                .and(Register.UNKNOWN.is(1))
                .and(Register.ALLOWED.is(0))
                .and(Register.ALLOWED_AS_REPLY.is(1)),
            VouchedRole.UNPROVEN_REPLY.make(),
            Register.OWNER.set(0),
            Register.ALLOWED.set(1),
            Table.VERDICT.call()),
        Connections.byHeaders(
            arriving.and(Register.INBOUND.is(0)).and(Tracking.NOT_VALID).and(Packets.TCP_SYN_ACK),
            1,
            MatchField.IP_DST,
            MatchField.TCP_SRC,
            VouchedRole.UNPROVEN_REPLY));
  }

  /**
   * The rules that a migration adds on the switch of one of the port's bindings.
   *
   * @param shared the port's {@link SharedAddresses}
   */
  static List<Rule> local(Port port, Port.Binding here, int network, List<AddressPair> shared) {
    Port.Binding home = Objects.requireNonNull(port.binding());
    Port.Binding second = port.migratingTo();
    Match toPort = Switching.to(network, port.mac());
    List<Action> arrival = Switching.arrival(port, here);
    List<Rule> rules = new ArrayList<>(2);
    if (here.equals(home)) {
      if (second != null) {
        rules.add(rule(toPort, relayingTo(second, arrival)));
      }
    } else {
      List<Action> actions =
          here.equals(second) ? relayingTo(home, arrival) : relayingTo(second, relay(home));
      rules.add(rule(toPort.and(Packets.FROM_TUNNEL), actions));
      for (AddressPair pair : shared) {
        rules.add(
            rule(
                SharedAddresses.toSlot(network, pair).and(Packets.FROM_TUNNEL),
                SharedAddresses.offer(port, here)));
      }
    }
    Match relayed = Switching.to(network, RELAY_MACS | here.seat());
    if (!port.sources().contains(here)) {
      List<Action> actions = after(Action.set(MatchField.ETH_DST, port.mac()), arrival);
      if (second != null) {
        boolean arriving = here.equals(second);
        int peer = (arriving ? home : second).tunnelIp();
        var note = new HandOverNote(port.key(), second.zone(), arriving, here.zone(), peer);
        actions = after(note.action(), actions);
      }
      rules.add(rule(relayed, actions));
    } else if (!here.equals(port.sources().getLast())) {
      rules.add(rule(relayed, relayingTo(second, relay(home))));
    }
    return rules;
  }

  private static List<Action> relayingTo(Port.@Nullable Binding other, List<Action> rest) {
    return other == null ? rest : after(new Action.Clone(relay(other)), rest);
  }

  private static List<Action> relay(Port.Binding to) {
    return after(
        Action.set(MatchField.ETH_DST, RELAY_MACS | to.seat()),
        after(Register.TURNED.set(1), Switching.departure(to)));
  }

  private static List<Action> after(Action first, List<Action> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }

  private static Rule rule(Match match, List<Action> actions) {
    return new Rule(Table.LOCATE.id(), PRIORITY, match, actions);
  }
}
