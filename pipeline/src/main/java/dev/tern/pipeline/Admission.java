package dev.tern.pipeline;

import static dev.tern.pipeline.Packets.unsigned;

import dev.tern.model.Port;
import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;

/** Anti-spoofing: a port sends only IPv4 and ARP requests, and only as itself. */
final class Admission {
  private static final Match ARP_REQUEST = Packets.ARP.with(Field.ARP_OP, Packets.ARP_REQUEST);

  private Admission() {}

  static Rule ip(Port port, int ofport, int network) {
    return Table.ADMIT.rule(
        from(Packets.IP, port, ofport).with(Field.IP_SRC, unsigned(port.ip())),
        Register.NETWORK.set(network),
        Register.PORT.set(ofport),
        Register.beginFiltering(/* inbound= */ false, port.filtered()),
        Table.FORWARD.call());
  }

  static Rule arp(Port port, int ofport, int network) {
    return Table.ADMIT.rule(
        from(ARP_REQUEST, port, ofport)
            .with(Field.ARP_SPA, unsigned(port.ip()))
            .with(Field.ARP_SHA, port.mac()),
        Register.NETWORK.set(network),
        Table.ARP.call());
  }

  private static Match from(Match kind, Port port, int ofport) {
    return kind.with(Field.IN_PORT, ofport).with(Field.ETH_SRC, port.mac());
  }
}
