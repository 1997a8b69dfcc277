package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Network;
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
              "The largest IP packet. Guests learn it by DHCP. The underlay must carry 50 bytes more.");

  static final NetworkSchema INSTANCE = new NetworkSchema();

  private NetworkSchema() {
    super(Network.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.TUNNEL, Loss.byDeletion());
  }

  @Override
  public Network build(Written it) {
    return new Network(
        it.tenant(), it.key(), it.name(), it.revision(), it.hasGuests() ? it.get(MTU) : 0);
  }

  @Override
  List<Claim> claims(Network network, Resources others) {
    return List.of();
  }
}
