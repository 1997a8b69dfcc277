package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import java.util.List;

/** A network in the API. */
public final class NetworkSchema extends Schema<Network> {
  private static final KindFields<Network> FIELDS = new KindFields<>();

  public static final Field<Integer> MTU =
      FIELDS
          .value(0, "mtu", ValueType.MTU, network -> network.mtu() == 0 ? null : network.mtu())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.never())
          .since(FeatureLevel.GUESTS)
          .byDefault(Network.DEFAULT_MTU)
          .about(
              "The largest IP packet. Guests learn it by DHCP. The underlay must carry 50 bytes more. A provider network has that of its segment.");

  public static final Field<String> EXTERNAL_NETWORK =
      FIELDS
          .reference(
              1,
              "external_network",
              Kind.EXTERNAL_NETWORK,
              network ->
                  network.segment() == null ? Resource.NO_KEY : network.segment().externalNetwork())
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.STEADY)
          .operatorsOnly()
          .kept()
          .noColumn()
          .about("Its guests are on that physical segment. Given only when the network is made.");

  public static final Field<Boolean> BROADCAST =
      FIELDS
          .value(2, "broadcast", ValueType.FLAG, network -> network.broadcast() ? true : null)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .since(FeatureLevel.STEADY)
          .noColumn()
          .about(
              "Broadcast, multicast and link-local packets reach its ports. Absent while it is off.");

  static final NetworkSchema INSTANCE = new NetworkSchema();

  private NetworkSchema() {
    super(Network.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.TUNNEL, Loss.byDeletion());
  }

  @Override
  public Network build(Written it) {
    ExternalNetwork outside = ProviderNetworks.segmentOfNetwork(it);
    boolean broadcast = it.fields().getOr(BROADCAST, false);
    if (broadcast && outside != null) {
      throw ProviderNetworks.notYet("broadcast", BROADCAST);
    }
    return new Network(
        it.tenant(),
        it.key(),
        it.name(),
        it.revision(),
        outside != null ? outside.mtu() : it.hasGuests() ? it.get(MTU) : 0,
        outside == null ? null : PhysicalSegment.of(outside),
        broadcast);
  }

  @Override
  List<Claim> claims(Network network, Resources others) {
    return List.of();
  }
}
