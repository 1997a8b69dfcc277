package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A distributed router. Its key comes from the same 24-bit space as those of networks.
 *
 * @param routes no two have the same destination
 */
public record Router(int tenant, int key, String name, long revision, List<Route> routes)
    implements Resource {
  /** A static route. It drops its traffic if no port has the next hop's address. */
  public record Route(Cidr destination, int nexthop) {}

  @Override
  public Kind kind() {
    return Kind.ROUTER;
  }

  @Override
  public void writeFields(ByteBuf out) {
    Wire.writeList(
        out, routes, (to, route) -> route.destination.writeTo(to).writeInt(route.nexthop));
  }

  static Router read(int tenant, int key, String name, long revision, ByteBuf in) {
    List<Route> routes = Wire.readList(in, from -> new Route(Cidr.read(from), from.readInt()));
    return new Router(tenant, key, name, revision, List.copyOf(routes));
  }
}
