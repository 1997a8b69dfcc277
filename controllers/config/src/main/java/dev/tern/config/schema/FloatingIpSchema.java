package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.FloatingIp;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.Subnet;
import java.util.List;

/** A floating IP in the API. {@code OutsideAddressAllocator} chooses its address and its switch. */
public final class FloatingIpSchema extends Schema<FloatingIp> {
  private static final KindFields<FloatingIp> FIELDS = new KindFields<>();

  public static final Field<String> EXTERNAL_NETWORK =
      FIELDS
          .reference(
              0,
              "external_network",
              Kind.EXTERNAL_NETWORK,
              floating -> floating.outsideAddress().network())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .required();
  public static final Field<Integer> IP =
      FIELDS
          .value(1, "ip", ValueType.IP, floating -> floating.outsideAddress().ip())
          .is(Dependants.NONE, Allocation.outsideAddressOn(EXTERNAL_NETWORK), Loss.byLeaving())
          .kept()
          .echoed()
          .about("Allocated if left out.");
  static final Field<String> PORT =
      FIELDS
          .reference(2, "port", Kind.PORT, FloatingIp::port)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .about("Its subnet's router must have the same external network.");
  static final Field<String> GATEWAY_SWITCH = OutsideAddressFields.gatewaySwitch(FIELDS, 3);

  private static final Unique PORTS = new Unique(PORT, _ -> "the port");

  static final FloatingIpSchema INSTANCE = new FloatingIpSchema();

  private FloatingIpSchema() {
    super(FloatingIp.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.OWN, Loss.byDeletion());
  }

  @Override
  public FloatingIp build(Written it) {
    int port = it.keyOf(PORT);
    int network = it.keyOf(EXTERNAL_NETWORK);
    boolean same =
        it.continued() instanceof FloatingIp old
            && old.port() == port
            && old.outsideAddress().network() == network;
    if (!same && port != Resource.NO_KEY && it.isNamed() && !it.isPutBack()) {
      checkWayOut(it, (Port) it.saved(Kind.PORT, port), network);
    }
    OutsideAddress outsideAddress =
        it.outsideAddress(EXTERNAL_NETWORK, IP, port != Resource.NO_KEY, same && !it.follows(PORT));
    return new FloatingIp(it.tenant(), it.key(), it.name(), it.revision(), outsideAddress, port);
  }

  private static void checkWayOut(Written it, Port port, int network) {
    var subnet = (Subnet) it.referent(port, Kind.SUBNET, port.subnet());
    if (!(subnet.routed()
        && it.referent(subnet, Kind.ROUTER, subnet.router()) instanceof Router router
        && router.outsideAddress() != null
        && router.outsideAddress().network() == network)) {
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
    List<Claim> claims = OutsideAddressFields.claims(floating.outsideAddress());
    if (floating.port() != Resource.NO_KEY) {
      claims.add(PORTS.claim(floating.tenant(), floating.port()));
    }
    return claims;
  }
}
