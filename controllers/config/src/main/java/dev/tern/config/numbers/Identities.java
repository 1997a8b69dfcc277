package dev.tern.config.numbers;

import dev.tern.node.Digests;
import java.util.UUID;

/**
 * What follows from a cluster's id. The id is random, and a restore draws another, so this keeps a
 * cluster apart from those before it, whose rules and VMs may still be there.
 */
public record Identities(long cluster) {
  /** A random-looking UUID of version 4, for a port that gets its id in this revision. */
  public String ifaceId(int portKey, long revision) {
    long high = Digests.HASH.hashLongLongLongToLong(cluster, portKey, revision);
    long low = Digests.HASH.hashLongLongLongToLong(revision, portKey, ~cluster);
    return new UUID((high & ~0xf000L) | 0x4000L, low >>> 2 | Long.MIN_VALUE).toString();
  }

  /** A number below {@code bound} for each scope. It is always 0 if the id is below 2^32. */
  public int draw(int scope, int bound) {
    long mixed = (cluster >>> Integer.SIZE) * (Digests.HASH.hashIntToLong(scope) | 1);
    return (int) Math.unsignedMultiplyHigh(mixed, bound);
  }

  /**
   * Where a restored cluster goes on in a ring of numbers from 1 to {@code most}: between a quarter
   * and three quarters of the way round from where its backup stopped.
   */
  int farFrom(int last, int scope, int most) {
    return (int) (((long) last + most / 4 + draw(scope, most / 2)) % most);
  }
}
