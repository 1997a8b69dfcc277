package dev.tern.system.model;

import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Packet.End;

/** Who sends a conversation's first packet, and how it is addressed. */
public record Opening(Party client, Family family, End from, End to, int ttl) {
  /** From a guest's own address. */
  public static Opening of(Machine client, Family family, End to) {
    var from = new End(client.mac(), client.address(family));
    return new Opening(new Party.Guest(client), family, from, to, Packet.TTL);
  }

  /** Addressed as the guest would, after asking who has the address. */
  public static Opening of(World world, Machine client, Family family, String address) {
    String mac =
        Range.within(address, Intent.text(client.subnet(), family.field("cidr")))
            ? world
                .intent()
                .owner(family, client.tenant(), client.network(), address)
                .map(Machine::mac)
                .orElseGet(() -> family.mac(World.SHARED_MACS, address))
            : World.GATEWAY_MAC;
    return of(client, family, new End(mac, address));
  }

  public Opening from(String address) {
    return new Opening(client, family, new End(from.mac(), address), to, ttl);
  }

  public Packet carrying(Packet.Body body) {
    return new Packet(family, from, to, body).withTtl(ttl);
  }
}
