package dev.tern.config.store;

import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import io.netty.buffer.ByteBufUtil;
import java.util.List;

/** Bounds a tenant's names together, since the event of one change may list them all. */
public final class NameRoom {
  private NameRoom() {}

  /** Throws a {@link Refusal} if a new resource has no room. The store must hold the change. */
  public static void check(List<Draft> drafts, Store store) {
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (draft.before == null && draft.after != null && draft.name.kind().inTenant()) {
        Holdings holdings = store.holdings(draft.after.tenant());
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
