package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Kind;
import dev.tern.model.Quota;
import dev.tern.model.Tenant;
import dev.tern.node.FeatureLevel;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A tenant in the API. Every kind that lives in a tenant has a quota. */
public final class TenantSchema extends Schema<Tenant> {
  private static final KindFields<Tenant> FIELDS = new KindFields<>();

  /** A quota's stored id is its kind's and this, wrapping at {@link Field#IDS}. */
  private static final int QUOTA_IDS = 24;

  private static final FieldSet<Quota> QUOTA_FIELDS = new FieldSet<>();
  private static final Map<Kind, Field<Integer>> QUOTAS = quotas();

  public static final Field<Fields> QUOTA =
      FIELDS
          .object(31, "quota", QUOTA_FIELDS, TenantSchema::quota)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.never())
          .kept()
          .about("Set by operators.");

  public static final Field<Integer> SHARE =
      FIELDS
          .value(
              0,
              "share",
              ValueType.number(1, Limits.SHARES),
              tenant -> tenant.share() == 1 ? null : tenant.share())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.never())
          .since(FeatureLevel.REGION)
          .kept()
          .about(
              "How many tenants' worth of requests it may make; 1 unless set. Set by operators.");

  static final TenantSchema INSTANCE = new TenantSchema();

  private TenantSchema() {
    super(Tenant.class, FIELDS, Referrers.ARE_OWNED, Keys.OWN, Loss.byDeletion());
  }

  @Override
  public Tenant build(Written it) {
    Fields given = it.fields().getOr(QUOTA, Fields.EMPTY);
    Quota quota = Quota.NONE;
    for (var each : QUOTAS.entrySet()) {
      quota = quota.with(each.getKey(), given.getOr(each.getValue(), Quota.UNSET));
    }
    return new Tenant(it.key(), it.name(), it.revision(), quota, it.fields().getOr(SHARE, 1));
  }

  @Override
  List<Claim> claims(Tenant tenant, Resources others) {
    return List.of();
  }

  private static Map<Kind, Field<Integer>> quotas() {
    Map<Kind, Field<Integer>> quotas = new EnumMap<>(Kind.class);
    for (Kind kind : Kind.values()) {
      if (kind.inTenant()) {
        Field<Integer> field =
            QUOTA_FIELDS.value(
                (QUOTA_IDS + kind.id()) % Field.IDS,
                kind.plural(),
                ValueType.number(0, Integer.MAX_VALUE),
                quota -> quota.counts().get(kind));
        quotas.put(kind, field.since(kind.level()));
      }
    }
    return quotas;
  }

  private static @Nullable Quota quota(Tenant tenant) {
    return tenant.quota().equals(Quota.NONE) ? null : tenant.quota();
  }
}
