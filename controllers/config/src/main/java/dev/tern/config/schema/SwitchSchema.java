package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Addresses;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import dev.tern.node.FeatureLevel;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A switch in the API. */
public final class SwitchSchema extends Schema<Switch> {
  private static final KindFields<Switch> FIELDS = new KindFields<>();

  static final Field<SwitchAddress> ADDRESS =
      FIELDS
          .value(22, "address", ValueType.LISTENER, Switch::address)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.never())
          .required()
          .about("The OpenFlow listener: tcp:HOST:PORT or ssl:HOST:PORT.");
  public static final Field<SwitchAddress> OVSDB =
      FIELDS
          .value(33, "ovsdb", ValueType.LISTENER, Switch::ovsdb)
          .is(Dependants.REFERRERS_WHEN_SET, Allocation.GIVEN, Loss.byAnyChange())
          .since(FeatureLevel.IDENTITY)
          .kept()
          .about(
              "No controller dials it. Setting it makes the ports that are bound by_number go by"
                  + " their iface_id. Kept if left out.");
  public static final Field<Long> DATAPATH_ID =
      FIELDS
          .value(23, "datapath_id", ValueType.HEX_ID, Switch::datapathId)
          .is(Dependants.IDENTITY, Allocation.GIVEN, Loss.byLeaving())
          .required();
  public static final Field<Integer> TUNNEL_IP =
      FIELDS
          .value(24, "tunnel_ip", ValueType.IP, Switch::tunnelIp)
          .is(Dependants.REFERRERS, Allocation.GIVEN, Loss.byLeaving())
          .required();
  static final Field<Long> ADOPT_FROM =
      FIELDS
          .value(25, "adopt_from", ValueType.HEX_ID, SwitchSchema::adoptFrom)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byAnyChange())
          .kept()
          .noColumn()
          .about("The id of another cluster whose rules on this switch may be replaced.");
  public static final Field<String> ZONE =
      FIELDS
          .value(26, "zone", ValueType.NAME, Switch::zone)
          .is(Dependants.FAILOVERS, Allocation.GIVEN, Loss.never())
          .since(FeatureLevel.REGION)
          .kept()
          .about(
              "What it fails together with. A gateway's tenants fail over to another zone. Kept if"
                  + " left out.");

  private static final Unique DATAPATHS = new Unique(DATAPATH_ID, HexFormat.of()::toHexDigits);
  private static final Unique TUNNEL_IPS = new Unique(TUNNEL_IP, ip -> Addresses.ip((int) ip));

  static final SwitchSchema INSTANCE = new SwitchSchema();

  private SwitchSchema() {
    super(Switch.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.OWN, Loss.byDeletion());
  }

  /** The cluster that the operation adopts a switch from, if it does nothing else; or 0. */
  public static long onlyAdoptsFrom(Operation op) {
    return op.verb() == Operation.Verb.PATCH
            && op.fields().get(ADOPT_FROM) != null
            && op.ifRevision() == Operation.ANY_REVISION
            && op.readAt() == 0
            && op.fields().with(ADOPT_FROM, null).isEmpty()
        ? op.fields().require(ADOPT_FROM)
        : 0;
  }

  @Override
  public Switch build(Written it) {
    return new Switch(
        it.key(),
        it.name(),
        it.revision(),
        it.get(ADDRESS),
        it.get(DATAPATH_ID),
        it.get(TUNNEL_IP),
        it.continued() instanceof Switch old ? old.createdGroup() : it.group(),
        it.fields().getOr(ADOPT_FROM, 0L),
        false,
        it.fields().get(OVSDB),
        it.fields().get(ZONE));
  }

  @Override
  List<Claim> claims(Switch node, Resources others) {
    return List.of(claimOf(node.datapathId()), TUNNEL_IPS.claim(Unique.CLUSTER, node.tunnelIp()));
  }

  public static Claim claimOf(long datapathId) {
    return DATAPATHS.claim(Unique.CLUSTER, datapathId);
  }

  private static @Nullable Long adoptFrom(Switch node) {
    return node.adoptFrom() == 0 ? null : node.adoptFrom();
  }
}
