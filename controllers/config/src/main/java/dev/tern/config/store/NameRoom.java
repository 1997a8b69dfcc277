package dev.tern.config.store;

import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the names of a tenant, and those that a change reaches, since one event lists them all.
 */
public final class NameRoom {
  private long reachedBytes;
  private @Nullable String lastTenant;
  private boolean severalTenants;

  /** Counts what one change reaches without naming it. Any one tenant can always be deleted. */
  public void reach(ResourceName name) {
    reachedBytes += ByteBufUtil.utf8Bytes(name.tenant()) + ByteBufUtil.utf8Bytes(name.name());
    severalTenants |= lastTenant != null && !lastTenant.equals(name.tenant());
    lastTenant = name.tenant();
    if (severalTenants && reachedBytes > Limits.NAME_BYTES_PER_TENANT) {
      throw new Refusal(
          Problem.Code.TOO_LARGE,
          "the names that the change reaches take over "
              + Limits.NAME_BYTES_PER_TENANT
              + " bytes; split it");
    }
  }

  /** Throws a {@link Refusal} if a new resource has no room. The store must hold the change. */
  public static void check(List<Draft> drafts, Store store) {
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (draft.before == null && draft.after != null && draft.name.kind().inTenant()) {
        TenantResources holdings = store.holdings(draft.after.tenant());
        long ofTenant = ByteBufUtil.utf8Bytes(draft.name.tenant());
        if (holdings.nameBytes() + ofTenant * holdings.records.size()
            > Limits.NAME_BYTES_PER_TENANT) {
          throw new Refusal(
              Problem.Code.TOO_LARGE,
              "the names in tenant "
                  + draft.name.tenant()
                  + ", each with the tenant's own, would take over "
                  + Limits.NAME_BYTES_PER_TENANT
                  + " bytes");
        }
      }
    }
  }
}
