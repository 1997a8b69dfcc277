package dev.tern.config.schema;

import dev.tern.config.change.Outlets;
import dev.tern.config.change.Resolver;
import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Addresses;
import dev.tern.model.FloatingIp;
import dev.tern.model.Kind;
import dev.tern.model.Outlet;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.Subnet;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A floating IP in the API. {@link Outlets} chooses its address and its switch. */
public final class FloatingIpSchema extends Schema<FloatingIp> {
  private static final FieldSet<FloatingIp> FIELDS = new FieldSet<>();

  public static final Field<String> EXTERNAL_NETWORK =
      FIELDS
          .reference(
              0, "external_network", Kind.EXTERNAL_NETWORK, floating -> floating.outlet().network())
          .required();
  public static final Field<Integer> IP =
      FIELDS
          .value(1, "ip", ValueType.IP, floating -> floating.outlet().ip())
          .kept()
          .echoed()
          .about("Allocated if left out.");
  static final Field<String> PORT =
      FIELDS
          .reference(2, "port", Kind.PORT, FloatingIp::port)
          .about("Its subnet's router must have the same external network.");
  static final Field<String> GATEWAY_SWITCH = Outlets.gatewaySwitch(FIELDS, 3);

  /** In an external network. Routers and the network's gateway have one too. */
  public static final Unique ADDRESSES = new Unique(IP, ip -> Addresses.ip((int) ip));

  private static final Unique PORTS = new Unique(PORT, _ -> "the port");

  static final FloatingIpSchema INSTANCE = new FloatingIpSchema();

  private FloatingIpSchema() {
    super(FloatingIp.class, FIELDS);
  }

  /** The port's floating IP, if it has one. */
  public static @Nullable Resource of(Port port, Store store) {
    return store.owner(PORTS.claim(port.tenant(), port.key()));
  }

  @Override
  public FloatingIp build(Written it) {
    int port = it.keyOf(PORT);
    int network = it.keyOf(EXTERNAL_NETWORK);
    boolean same =
        it.draft().continued() instanceof FloatingIp old
            && old.port() == port
            && old.outlet().network() == network;
    if (!same && port != Resource.NO_KEY && it.draft().writtenBy >= 0 && !it.draft().putBack) {
      checkWayOut(it, (Port) it.resolver().store().get(Kind.PORT, port), network);
    }
    Outlet outlet =
        it.resolver()
            .outlets()
            .of(it, EXTERNAL_NETWORK, IP, port != Resource.NO_KEY, same && !portIsReaddressed(it));
    return new FloatingIp(it.tenant(), it.key(), it.name(), it.revision(), outlet, port);
  }

  private static boolean portIsReaddressed(Written it) {
    String name = it.fields().get(PORT);
    Draft port =
        name == null
            ? null
            : it.resolver().drafts().find(it.draft().name.referent(Kind.PORT, name));
    return it.resolver().level() >= FeatureLevel.MENDED
        && port != null
        && port.before instanceof Port old
        && port.after instanceof Port now
        && old.ip() != now.ip();
  }

  private static void checkWayOut(Written it, Port port, int network) {
    Resolver resolver = it.resolver();
    ResourceName name = it.draft().name;
    var subnet =
        (Subnet)
            resolver.referent(name.referent(Kind.PORT, port.name()), Kind.SUBNET, port.subnet());
    if (!(subnet.routed()
        && resolver.referent(
                name.referent(Kind.SUBNET, subnet.name()), Kind.ROUTER, subnet.router())
            instanceof Router router
        && router.outlet() != null
        && router.outlet().network() == network)) {
      throw new Refusal(
              Problem.Code.CONFLICT,
              "subnet "
                  + subnet.name()
                  + " has no router with external network "
                  + it.get(EXTERNAL_NETWORK))
          .in(PORT);
    }
  }

  @Override
  List<Claim> claims(FloatingIp floating, Resources others) {
    List<Claim> claims = Outlets.claims(floating.outlet());
    if (floating.port() != Resource.NO_KEY) {
      claims.add(PORTS.claim(floating.tenant(), floating.port()));
    }
    return claims;
  }
}
