package dev.tern.universal;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * What DHCP tells one guest. Its port's rule carries it to the agent.
 *
 * @param routed whether the gateway leads anywhere. It stands for the server in any case
 * @param hostname empty if the port has none, as the domain is if its subnet has none
 */
public record Lease(
    int ip,
    int prefix,
    int gateway,
    boolean routed,
    List<Integer> dnsServers,
    List<Route> routes,
    String hostname,
    String domain) {
  public record Route(int base, int prefix, int nexthop) {}

  public byte[] encode() {
    return Wire.toBytes(
        out -> {
          out.writeInt(ip).writeByte(prefix).writeInt(gateway).writeBoolean(routed);
          Wire.writeList(out, dnsServers, ByteBuf::writeInt);
          Wire.writeList(
              out,
              routes,
              (to, route) ->
                  to.writeInt(route.base).writeByte(route.prefix).writeInt(route.nexthop));
          if (!hostname.isEmpty() || !domain.isEmpty()) {
            Wire.writeString(out, hostname);
            Wire.writeString(out, domain);
          }
        });
  }

  public static Lease decode(byte[] note) {
    ByteBuf in = Unpooled.wrappedBuffer(note);
    return new Lease(
        in.readInt(),
        in.readByte(),
        in.readInt(),
        in.readBoolean(),
        Wire.readList(in, ByteBuf::readInt),
        Wire.readList(in, from -> new Route(from.readInt(), from.readByte(), from.readInt())),
        in.isReadable() ? Wire.readString(in) : "",
        in.isReadable() ? Wire.readString(in) : "");
  }
}
