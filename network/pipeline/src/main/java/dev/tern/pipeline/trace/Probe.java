package dev.tern.pipeline.trace;

import dev.tern.model.Port;
import java.util.OptionalLong;

/**
 * A packet to trace, as the first of its connection.
 *
 * @param destinationMac if empty, the sender asks for it as a VM would: by ARP for the destination,
 *     or for its gateway when the destination is outside its subnet
 */
public record Probe(
    Port from,
    Protocol protocol,
    long sourceMac,
    int sourceIp,
    int sourcePort,
    OptionalLong destinationMac,
    int destinationIp,
    int destinationPort,
    int ttl) {
  /** What kind of packet it is. ARP is a request, and ICMP an echo request. */
  public enum Protocol {
    ARP,
    ICMP,
    TCP,
    UDP
  }
}
