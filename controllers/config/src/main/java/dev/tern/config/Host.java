package dev.tern.config;

import dev.tern.model.Resource;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A switch, and who has each of its numbers. An owner is a {@link Store#id}. */
final class Host extends Holder {
  private SharedTable<Void> owners = SharedTable.ofNumbers();

  Host(int key, @Nullable Host other, long writer) {
    super(key, other == null ? null : other.owner, writer);
    if (other != null) {
      owners = other.owners;
    }
  }

  /** The owner, or {@link Resource#NO_KEY}. */
  long owner(Claim claim) {
    return owners.number(place(claim));
  }

  /** {@link Resource#NO_KEY} frees it. */
  void set(long edition, Claim claim, long owner) {
    owners = owners.withNumber(edition, place(claim), owner);
  }

  /** In no order. */
  void forEachOwner(Unique unique, LongConsumer action) {
    owners.forEachNumber(
        (place, owner) -> {
          if (place >>> Integer.SIZE == unique.index) {
            action.accept(owner);
          }
        });
  }

  @Override
  boolean isEmpty() {
    return owners.size() == 0;
  }

  private static long place(Claim claim) {
    return (long) claim.unique().index << Integer.SIZE | Math.toIntExact(claim.value());
  }
}
