package dev.tern.config;

import dev.tern.model.Network;
import java.util.List;

/** A network in the API. It has a name and no fields. */
final class NetworkSchema extends Schema<Network> {
  private static final FieldSet<Network> FIELDS = new FieldSet<>();

  static final NetworkSchema INSTANCE = new NetworkSchema();

  private NetworkSchema() {
    super(Network.class, FIELDS);
  }

  @Override
  Network build(Written it) {
    return new Network(it.tenant(), it.key(), it.name(), it.revision());
  }

  @Override
  List<Claim> claims(Network network, Resources others) {
    return List.of();
  }
}
