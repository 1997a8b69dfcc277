package dev.tern.config.table;

/** Brings an array into the cache by reading it. The caller must use the sums. */
public final class CacheLines {
  private static final int LINE_BYTES = 64;
  private static final int MOST_BYTES = 4 << 10;

  private CacheLines() {}

  /** Reads each line of a small array, as do the next two. A large one's tenant is seldom cold. */
  static long touch(long[] words) {
    long sum = 0;
    int end = words.length <= MOST_BYTES / Long.BYTES ? words.length : 0;
    for (int i = 0; i < end; i += LINE_BYTES / Long.BYTES) {
      sum += words[i];
    }
    return sum;
  }

  public static long touch(int[] words) {
    long sum = 0;
    int end = words.length <= MOST_BYTES / Integer.BYTES ? words.length : 0;
    for (int i = 0; i < end; i += LINE_BYTES / Integer.BYTES) {
      sum += words[i];
    }
    return sum;
  }

  public static long touch(byte[] bytes, int used) {
    long sum = 0;
    int end = used <= MOST_BYTES ? used : 0;
    for (int i = 0; i < end; i += LINE_BYTES) {
      sum += bytes[i];
    }
    return sum;
  }
}
