package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.model.Tenant;
import dev.tern.node.Digests;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * For each tenant and kind, the revision of the last change that deleted one. A write that gives an
 * earlier revision for a name that does not exist may be of a resource that was deleted since. If
 * nothing was deleted, it comes from another cluster's export. It is kept from {@link
 * FeatureLevel#MENDED} on.
 */
final class Deletions implements Section {
  /** Deleted tenants stay in here, so their names share a bounded number of places. */
  private static final long TENANT_PLACES = 1 << 20;

  private SharedTable<Void> revisions = SharedTable.ofNumbers();
  private long edition = SharedTable.newEdition();

  boolean anySince(ResourceName name, long revision) {
    return revisions.number(place(name.kind(), name.owner())) > revision
        || (name.kind().inTenant()
            && revisions.number(place(Kind.TENANT, name.owner())) > revision);
  }

  void add(List<Draft> drafts, long revision) {
    for (Draft draft : drafts) {
      if (!draft.live && draft.before != null) {
        set(place(draft.name.kind(), draft.name.owner()), revision);
      }
    }
    for (Draft draft : drafts) {
      if (!draft.live && draft.before instanceof Tenant tenant) {
        Operation.KINDS.stream()
            .filter(Kind::inTenant)
            .forEach(kind -> set(place(kind, tenant.name()), 0));
      }
    }
  }

  private void set(long place, long revision) {
    revisions = revisions.withNumber(edition, place, revision);
  }

  private static long place(Kind kind, String owner) {
    long hash = Digests.HASH.hashLongLongToLong(kind.id(), Digests.HASH.hashCharsToLong(owner));
    return kind == Kind.TENANT ? 1 + Math.floorMod(hash, TENANT_PLACES) : hash;
  }

  Deletions copy() {
    var copy = new Deletions();
    copy.revisions = revisions;
    edition = SharedTable.newEdition();
    return copy;
  }

  @Override
  public int since() {
    return FeatureLevel.MENDED;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    SharedTable<Void> frozen = copy().revisions;
    return List.of(
        out -> {
          Map<Long, Long> sorted = new TreeMap<>();
          frozen.forEachNumber(sorted::put);
          Wire.writeList(
              out,
              sorted.entrySet(),
              (to, each) -> to.writeLong(each.getKey()).writeLong(each.getValue()));
        });
  }

  @Override
  public void read(ByteBuf in) {
    for (int left = Wire.readCount(in); left > 0; left--) {
      set(in.readLong(), in.readLong());
    }
  }
}
