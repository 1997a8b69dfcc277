package dev.tern.input.route;

import dev.tern.config.field.Ipv6Literals;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.store.Catalog;
import dev.tern.input.health.SwitchHealth;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.InstallWaits;
import dev.tern.input.waits.InstallWaits.Standing;
import dev.tern.model.IpAddress;
import dev.tern.model.IpAddress.Family;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.http.Response;
import dev.tern.pipeline.trace.Probe;
import dev.tern.pipeline.trace.Trace;
import dev.tern.pipeline.trace.Tracer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Traces a packet through the rules of the latest saved configuration, and says whether the
 * tenant's switches have confirmed those rules.
 */
public record TraceRoutes(
    Configuration configuration,
    InstallWaits waits,
    Supplier<SwitchHealth> health,
    Workers workers) {
  private static final Duration INSTALL_WAIT = Duration.ofMillis(500);
  private static final int LAST_PORT = SecurityGroup.Rule.LAST_PORT;
  private static final int DEFAULT_SOURCE_PORT = 49_152;
  private static final int DEFAULT_TTL = 64;
  private static final Pattern ADDRESS_LIKE = Pattern.compile("[0-9]+(\\.[0-9]+){3}|.*[:/].*");

  /** A trace through one group's rules, printed but for how those stand. */
  private record Traced(ChangeScope reach, Response printed) {}

  public void addTo(Routes routes) {
    routes.forTenants(
        "GET /v1/tenants/{tenant}/ports/{name}/trace"
            + "?to&from&protocol&dst_port&src_port&src_ip&src_mac&dst_mac&ttl&family",
        this::trace);
  }

  private CompletableFuture<Response> trace(Call call) {
    return configuration
        .read(call, workers.compiler(call), catalog -> trace(call, catalog))
        .thenCompose(
            traced ->
                waits
                    .untilAndStill(
                        traced.reach,
                        System.nanoTime() + INSTALL_WAIT.toNanos(),
                        workers.bulk(call))
                    .thenApplyAsync(
                        standing -> answer(call, traced, standing), call.request().thread()));
  }

  private Traced trace(Call call, Catalog catalog) {
    boolean inward = call.request().parameter("from") != null;
    Port port = port(call, catalog, call.variable("name"));
    int tenant = port.tenant();
    List<Resource> resources = catalog.resourcesOf(tenant);
    IntFunction<String> switchName = key -> catalog.get(Kind.SWITCH, key).name();
    Trace trace =
        inward
            ? Tracer.traceFromOutside(resources, switchName, inward(call, port))
            : unlessNamesake(
                call, catalog, Tracer.trace(resources, switchName, outward(call, catalog, port)));
    // From outside, the address may lead to other ports than the one that holds it.
    boolean takesPart = !inward || (trace.port() == null && !isBalanced(port, resources));
    List<String> down =
        Stream.of(takesPart ? port.name() : null, trace.port())
            .filter(Objects::nonNull)
            .distinct()
            .filter(
                name ->
                    !configuration
                        .upPorts()
                        .isUp(new ResourceName(Kind.PORT, call.variable("tenant"), name)))
            .toList();
    if (!down.isEmpty()) {
      String but =
          ", but only by the rules: "
              + String.join(" and ", down)
              + (down.size() == 1 ? " is" : " are")
              + " not up";
      trace = trace.withReason(reason -> reason + but);
    }
    List<String> hosts =
        trace.steps().stream().map(Trace.Step::host).filter(Objects::nonNull).distinct().toList();
    if (IntStream.range(1, hosts.size())
        .anyMatch(hop -> health.get().blocked(hosts.get(hop - 1), hosts.get(hop)))) {
      String but = down.isEmpty() ? ", but only by the rules: " : ", and ";
      trace =
          trace.withReason(reason -> reason + but + "the physical network is blocked on the way");
    }
    return new Traced(
        new ChangeScope(catalog.position().group(), List.of(tenant), List.of()),
        Response.json(
            Map.of(
                "not_up",
                down,
                "trace",
                call.access().isOperator() ? trace : trace.withoutPlacement())));
  }

  private static boolean isBalanced(Port port, List<Resource> resources) {
    return resources.stream()
        .anyMatch(
            each ->
                each instanceof LoadBalancer balancer && balancer.address().port() == port.key());
  }

  /** Two networks may use one address, and a packet for it reaches the port in the sender's. */
  private static Trace unlessNamesake(Call call, Catalog catalog, Trace trace) {
    String to = call.parameter("to", Literals::composed, "");
    String reached = trace.port();
    if (reached == null || reached.equals(to) || ADDRESS_LIKE.matcher(to).matches()) {
      return trace;
    }
    Family family = family(call);
    IpAddress ip = address(port(call, catalog, to), family);
    String reason =
        "nothing reaches %s: from here, its address %s is that of %s".formatted(to, ip, reached);
    return ip.equals(port(call, catalog, reached).address(family))
        ? new Trace(Trace.DROPPED, null, reason, trace.steps(), null)
        : trace;
  }

  private static Response answer(Call call, Traced traced, Standing standing) {
    return Responses.merge(
        Responses.object(
            json ->
                standing.writeTo(
                    json.writeNumberProperty("group", traced.reach.group()), call.access())),
        traced.printed);
  }

  private static Probe inward(Call call, Port port) {
    for (String name : List.of("to", "src_ip", "src_mac", "dst_mac")) {
      String given = call.request().parameter(name);
      if (given != null) {
        throw Call.invalid(name, "none beside from", given);
      }
    }
    IpAddress own = address(port, family(call));
    Probe probe = probe(call, port, address(call, "from", own), own);
    if (probe.protocol() == Probe.Protocol.ARP) {
      throw Call.invalid("protocol", "an IP protocol beside from", "arp");
    }
    return probe;
  }

  private static Probe outward(Call call, Catalog catalog, Port from) {
    String to = call.parameter("to", Literals::composed, "");
    if (to.isEmpty()) {
      throw Call.invalid("to", "a port's name or an address", to);
    }
    IpAddress own = address(from, family(call));
    return probe(
        call,
        from,
        address(call, "src_ip", own),
        ADDRESS_LIKE.matcher(to).matches()
            ? address(call, "to", own)
            : address(port(call, catalog, to), own.family()));
  }

  /** The one that the call names, or else that of its addresses. */
  private static Family family(Call call) {
    boolean ipv6 =
        Stream.of("to", "from", "src_ip")
            .anyMatch(name -> call.parameter(name, Ipv6Literals::isMeant, false));
    String text = call.parameter("family", String::strip, ipv6 ? "ipv6" : "ipv4");
    return Stream.of(Family.values())
        .filter(family -> family.name().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(() -> Call.invalid("family", "ipv4 or ipv6", text));
  }

  private static IpAddress address(Call call, String parameter, IpAddress own) {
    IpAddress given = call.parameter(parameter, Ipv6Literals::anyIp, own);
    if (given.family() != own.family()) {
      throw Call.invalid(
          parameter, own.isV6() ? "an IPv6 address" : "an IPv4 address", given.toString());
    }
    return given;
  }

  private static IpAddress address(Port port, Family family) {
    IpAddress address = port.address(family);
    if (address == null) {
      throw Refusal.invalid(
          "port " + port.name() + " has no IPv6 address, since its subnet has no cidr6");
    }
    return address;
  }

  private static Probe probe(Call call, Port from, IpAddress source, IpAddress destination) {
    boolean hasPort = call.request().parameter("dst_port") != null;
    Probe.Protocol protocol = protocol(call, hasPort);
    boolean needsPort = protocol == Probe.Protocol.TCP || protocol == Probe.Protocol.UDP;
    if (needsPort != hasPort) {
      throw Call.invalid(
          "dst_port",
          needsPort ? "a port number for tcp and udp" : "none for arp and icmp",
          call.parameter("dst_port", Function.identity(), ""));
    }
    return new Probe(
        from,
        protocol,
        call.parameter("src_mac", Literals::mac, from.mac()),
        source,
        (int) call.number("src_port", DEFAULT_SOURCE_PORT, 1, LAST_PORT),
        call.parameter("dst_mac", mac -> OptionalLong.of(Literals.mac(mac)), OptionalLong.empty()),
        destination,
        (int) call.number("dst_port", 0, 1, LAST_PORT),
        (int) call.number("ttl", DEFAULT_TTL, 0, 255));
  }

  private static Probe.Protocol protocol(Call call, boolean hasPort) {
    String text = call.parameter("protocol", Function.identity(), hasPort ? "tcp" : "icmp");
    try {
      return Probe.Protocol.valueOf(text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw Call.invalid("protocol", "arp, or an IP protocol's name or number", text);
    }
  }

  private static Port port(Call call, Catalog catalog, String name) {
    return (Port)
        catalog.resource(call.access(), new ResourceName(Kind.PORT, call.variable("tenant"), name));
  }
}
