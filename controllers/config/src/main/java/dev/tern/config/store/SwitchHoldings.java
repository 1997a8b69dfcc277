package dev.tern.config.store;

import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Unique;
import dev.tern.config.table.TaggedIndex;
import dev.tern.model.Resource;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A switch, and who has each of its numbers. An owner is a {@link Store#id}. */
public final class SwitchHoldings extends Holder {
  private static final int OWNER_BITS = 40;
  private static final int UNIQUE_BITS = 8;
  private static final TaggedIndex NO_OWNERS = new TaggedIndex(OWNER_BITS);

  private TaggedIndex owners;

  SwitchHoldings(int key, @Nullable SwitchHoldings other, long writer) {
    super(key, other == null ? null : other.owner, writer);
    owners = other == null ? NO_OWNERS : other.owners;
  }

  /** The owner, or {@link Resource#NO_KEY}. */
  long owner(Claim claim) {
    int slot = owners.first(tag(claim));
    return slot == TaggedIndex.END ? Resource.NO_KEY : owners.value(slot);
  }

  /** Gives a free number to an owner. {@link Resource#NO_KEY} frees one. */
  void set(long edition, Claim claim, long owner) {
    if (owners.edition != edition) {
      owners = new TaggedIndex(owners, edition);
    }
    if (owner == Resource.NO_KEY) {
      owners.remove(tag(claim));
    } else {
      owners.add(tag(claim), owner);
    }
  }

  /** In no order. */
  void forEachOwner(Unique unique, LongConsumer action) {
    owners.forEach(
        entry -> {
          if ((byte) (entry >>> OWNER_BITS) == (byte) unique.index) {
            action.accept(entry & ~(-1L << OWNER_BITS));
          }
        });
  }

  @Override
  boolean isEmpty() {
    return owners.size() == 0;
  }

  @Override
  public long touch(int step) {
    return switch (step) {
      case 0 -> key;
      case 1 -> owners.size() + touchOwner(0);
      case 2 -> owners.length() + touchOwner(1);
      default -> owners.touch() + touchOwner(2);
    };
  }

  /** No two claims have the same. The factor is odd, and spreads numbers that count up. */
  private static long tag(Claim claim) {
    long spread = claim.value() * 40_503 + claim.unique().index * 7_919L;
    return (spread << UNIQUE_BITS | claim.unique().index) << OWNER_BITS;
  }
}
