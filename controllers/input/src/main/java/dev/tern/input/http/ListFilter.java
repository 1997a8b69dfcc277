package dev.tern.input.http;

import dev.tern.config.field.Ipv6Literals;
import dev.tern.config.field.Labels;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.store.Catalog;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The query parameters that narrow a list. Each is null if it was not given; all must hold. */
public record ListFilter(
    @Nullable Predicate<Labels> labels,
    @Nullable String subnet,
    @Nullable IpAddress ip,
    @Nullable Long mac,
    @Nullable String ifaceId,
    @Nullable String migratingTo,
    @Nullable String migratedFrom) {
  private static final List<String> FOR_PORTS =
      List.of("label", "subnet", "ip", "mac", "iface_id", "migrating_to", "migrated_from");

  public static List<String> parameters(Kind kind) {
    return kind == Kind.PORT ? FOR_PORTS : FOR_PORTS.subList(0, 1);
  }

  public static ListFilter of(Call call, Kind kind) {
    Map<String, List<String>> query = call.request().query();
    for (String name : FOR_PORTS) {
      if (query.containsKey(name) && !parameters(kind).contains(name)) {
        throw Call.invalid(name, "kind=port with it", kind.toString());
      }
    }
    for (String name : List.of("iface_id", "migrating_to", "migrated_from")) {
      if (query.containsKey(name) && !call.access().isOperator()) {
        throw new Refusal(Problem.Code.FORBIDDEN, "only operators see a port's " + name);
      }
    }
    return new ListFilter(
        given(
            call,
            "label",
            _ -> Labels.selector(String.join(",", query.getOrDefault("label", List.of())))),
        given(call, "subnet", Literals::name),
        given(call, "ip", Ipv6Literals::anyIp),
        given(call, "mac", Literals::mac),
        given(call, "iface_id", Function.identity()),
        given(call, "migrating_to", Literals::name),
        given(call, "migrated_from", Literals::name));
  }

  private static <T> @Nullable T given(Call call, String name, Function<String, T> parse) {
    return call.parameter(name, parse.andThen(Optional::of), Optional.<T>empty()).orElse(null);
  }

  /** By name, the only ports of a tenant that can be wanted, or null if no index tells. */
  public @Nullable Stream<Resource> candidates(Catalog catalog, int tenant) {
    if (ifaceId != null) {
      return catalog.portsWithId(ifaceId).stream().filter(port -> port.tenant() == tenant);
    }
    return ip != null && !ip.isV6()
        ? catalog.portsWithIp(tenant, ip.toInt()).stream()
        : mac != null ? catalog.portsWithMac(tenant, mac).stream() : null;
  }

  /** Takes items up to the next one that is wanted, and gives that or null. */
  public @Nullable Resource next(Iterator<Resource> items, Catalog catalog) {
    while (items.hasNext()) {
      Resource item = items.next();
      if ((!(item instanceof Port port) || takes(port, catalog))
          && (labels == null || labels.test(catalog.labels(item)))) {
        return item;
      }
    }
    return null;
  }

  private boolean takes(Port port, Catalog catalog) {
    return (ip == null || ip.equals(port.address(ip.family())))
        && (mac == null || mac == port.mac())
        && (ifaceId == null || ifaceId.equals(port.ifaceId()))
        && (migratingTo == null
            || (port.migratingTo() != null
                && migratingTo.equals(catalog.name(Kind.SWITCH, port.migratingTo().switchKey()))))
        && (migratedFrom == null
            || port.sources().stream()
                .anyMatch(at -> migratedFrom.equals(catalog.name(Kind.SWITCH, at.switchKey()))))
        && (subnet == null || subnet.equals(catalog.get(Kind.SUBNET, port.subnet()).name()));
  }
}
