package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A distributed router. Its key comes from the same 24-bit space as those of networks.
 *
 * @param routes no two have the same destination
 * @param outsideAddress the address behind which its subnets reach the outside, if they do
 */
public record Router(
    int tenant,
    int key,
    String name,
    long revision,
    List<Route> routes,
    @Nullable OutsideAddress outsideAddress)
    implements Resource {
  private static final int OUTLET_TAG = 1;

  /**
   * A static route, within one family. It drops its traffic if no port has the next hop's address.
   */
  public record Route(Cidr destination, IpAddress nexthop) {
    static void writeAll(ByteBuf out, List<Route> routes) {
      Wire.writeList(
          out, routes, (to, route) -> route.nexthop.writeTo(route.destination.writeTo(to)));
    }

    static List<Route> readAll(ByteBuf in) {
      return List.copyOf(Wire.readList(in, Route::read));
    }

    private static Route read(ByteBuf in) {
      Cidr destination = Cidr.read(in);
      return new Route(destination, IpAddress.read(destination.family(), in));
    }
  }

  public Router(int tenant, int key, String name, long revision, List<Route> routes) {
    this(tenant, key, name, revision, routes, null);
  }

  @Override
  public Kind kind() {
    return Kind.ROUTER;
  }

  @Override
  public List<Port.Binding> bindings() {
    return outsideAddress == null ? List.of() : outsideAddress.bindings();
  }

  @Override
  public void writeFields(ByteBuf out) {
    Route.writeAll(out, routes);
    if (outsideAddress != null) {
      outsideAddress.writeTo(out.writeByte(OUTLET_TAG));
    }
  }

  static Router read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Router(tenant, key, name, revision, Route.readAll(in));
  }

  @Override
  public @Nullable Router withAddition(int tag, ByteBuf in) {
    return tag == OUTLET_TAG
        ? new Router(tenant, key, name, revision, routes, OutsideAddress.read(in))
        : null;
  }
}
