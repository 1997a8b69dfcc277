package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;
import static dev.tern.pipeline.Packets.NETWORK_BITS;
import static dev.tern.pipeline.Packets.TUNNEL_OFPORT;

import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.universal.UniversalRule;
import java.util.List;

/**
 * Delivery by network and MAC, here or through the tunnel.
 *
 * <p>The tunnel carries the network's key and never an ofport, and the receiver looks the MAC up
 * again. So a switch that lags can reach only the network that it believes in, whoever has the
 * address or the ofport by now. A packet from the tunnel cannot go back into it, since OpenFlow
 * skips an output to the port that a packet came from.
 */
final class Switching {
  private static final Slice VNI = Field.TUN_ID.slice(0, NETWORK_BITS);
  private static final Slice NETWORK = Register.NETWORK.lowBits(NETWORK_BITS);

  private Switching() {}

  static List<Rule> base() {
    return List.of(
        Table.ADMIT.rule(
            Packets.IP.with(Field.IN_PORT, TUNNEL_OFPORT), move(VNI, NETWORK), Table.LOCATE.call()),
        Table.FORWARD.rule(Match.ANY, Table.FILTER.call()),
        Table.PASSED.rule(Match.ANY, Table.LOCATE.call()),
        Table.TUNNEL.rule(Match.ANY, move(NETWORK, VNI), Action.output(TUNNEL_OFPORT)),
        Table.ARRIVE.rule(Match.ANY, Table.FILTER.call()),
        Table.PASSED.rule(
            2, Register.INBOUND.is(1), new Action.OutputField(Register.PORT.lowBits(16))));
  }

  static UniversalRule location(Port port, Port.Binding binding, int network) {
    Match match = Register.NETWORK.is(network).with(Field.ETH_DST, port.mac());
    return UniversalRule.located(
        port.tenant(),
        binding.switchKey(),
        Table.LOCATE.rule(
            match,
            Register.PORT.set(binding.ofport()),
            Register.beginFiltering(/* inbound= */ true, port.filtered()),
            Table.ARRIVE.call()),
        Table.LOCATE.rule(
            match, set(Field.TUN_DST, Packets.unsigned(binding.tunnelIp())), Table.TUNNEL.call()));
  }
}
