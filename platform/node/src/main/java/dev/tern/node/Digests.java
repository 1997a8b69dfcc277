package dev.tern.node;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The one 64-bit hash (XXH3) behind every digest and chain. It detects accidents, not forgery. */
public final class Digests {
  public static final Hasher64 HASH = Hashing.xxh3_64();

  private Digests() {}

  public static long of(byte[] bytes) {
    return HASH.hashBytesToLong(bytes);
  }

  /** Extends a digest of a sequence by one item, so that order matters. */
  public static long chain(long before, byte[] item) {
    return HASH.hashLongLongToLong(before, of(item));
  }
}
