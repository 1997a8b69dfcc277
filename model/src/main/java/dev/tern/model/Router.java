package dev.tern.model;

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
}
