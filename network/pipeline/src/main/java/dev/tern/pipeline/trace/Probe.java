package dev.tern.pipeline.trace;

import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.SecurityGroup;
import dev.tern.pipeline.core.Packets;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * A packet to trace, as the first of its connection.
 *
 * @param destinationMac if empty, the sender asks for it as a VM would: by ARP or a solicitation
 *     for the destination, or for the next hop that its lease gives it
 */
public record Probe(
    Port from,
    Protocol protocol,
    long sourceMac,
    IpAddress sourceIp,
    int sourcePort,
    OptionalLong destinationMac,
    IpAddress destinationIp,
    int destinationPort,
    int ttl) {
  /**
   * What kind of packet it is. ARP is a request, or in IPv6 a neighbour solicitation, and ICMP an
   * echo request. There is one instance of each.
   */
  public static final class Protocol {
    private static final List<Protocol> BY_NUMBER =
        IntStream.range(0, 256).mapToObj(Protocol::new).toList();

    public static final Protocol ARP = BY_NUMBER.getFirst();
    public static final Protocol ICMP = BY_NUMBER.get(Packets.ICMP);
    public static final Protocol TCP = BY_NUMBER.get(Packets.TCP);
    public static final Protocol UDP = BY_NUMBER.get(Packets.UDP);

    final int number;

    private Protocol(int number) {
      this.number = number;
    }

    /** Takes {@code arp}, or an IP protocol's name or number, in any case. */
    public static Protocol valueOf(String text) {
      return BY_NUMBER.stream()
          .filter(
              each ->
                  each == ARP
                      ? text.equalsIgnoreCase("arp")
                      : text.equals(Integer.toString(each.number))
                          || text.equalsIgnoreCase(SecurityGroup.Protocol.NAMES.get(each.number)))
          .findAny()
          .orElseThrow(() -> new IllegalArgumentException("no such protocol: " + text));
    }
  }
}
