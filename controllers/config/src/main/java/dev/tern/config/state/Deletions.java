package dev.tern.config.state;

import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.store.Draft;
import dev.tern.config.table.StoredTable;
import dev.tern.model.Kind;
import dev.tern.model.Tenant;
import dev.tern.node.Digests;
import dev.tern.node.FeatureLevel;
import java.util.List;

/**
 * For each tenant and kind, the revision of the last change that deleted one. A write that gives an
 * earlier revision for a name that does not exist may be of a resource that was deleted since. If
 * nothing was deleted, it comes from another cluster's export. It is kept from {@link
 * FeatureLevel#MENDED} on.
 */
public record Deletions(StoredTable revisions) {
  /** Deleted tenants stay in here, so their names share a bounded number of places. */
  private static final long TENANT_PLACES = 1 << 20;

  public boolean anySince(ResourceName name, long revision) {
    return revisions.get(place(name.kind(), name.owner())) > revision
        || (name.kind().inTenant() && revisions.get(place(Kind.TENANT, name.owner())) > revision);
  }

  public void add(List<Draft> drafts, long revision) {
    for (Draft draft : drafts) {
      if (!draft.live && draft.before != null) {
        revisions.set(place(draft.name.kind(), draft.name.owner()), revision);
      }
    }
    for (Draft draft : drafts) {
      if (!draft.live && draft.before instanceof Tenant tenant) {
        for (Kind kind : Operation.KINDS) {
          if (kind.inTenant()) {
            revisions.set(place(kind, tenant.name()), 0);
          }
        }
      }
    }
  }

  private static long place(Kind kind, String owner) {
    long hash = Digests.HASH.hashLongLongToLong(kind.id(), Digests.HASH.hashCharsToLong(owner));
    return kind == Kind.TENANT ? 1 + Math.floorMod(hash, TENANT_PLACES) : hash;
  }

  Deletions copy() {
    return new Deletions(revisions.copy());
  }
}
