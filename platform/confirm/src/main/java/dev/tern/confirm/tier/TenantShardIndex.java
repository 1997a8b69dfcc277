package dev.tern.confirm.tier;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The shards that mention each tenant, as rows of bits in one array. Tenants come and go with each
 * report, so a row that falls empty is the next to be used, and the array stays small and cached.
 */
final class TenantShardIndex {
  private static final int NO_ROW = -1;

  private final int wordsPerRow;
  private final Int2IntOpenHashMap rowByTenant = new Int2IntOpenHashMap();
  private final IntArrayList freeRows = new IntArrayList();
  private long[] words;

  TenantShardIndex(int shards) {
    wordsPerRow = Math.ceilDiv(shards, Long.SIZE);
    words = new long[wordsPerRow];
    rowByTenant.defaultReturnValue(NO_ROW);
  }

  void set(int tenant, int shard, boolean mentioned) {
    int row = rowByTenant.get(tenant);
    if (mentioned) {
      row = row == NO_ROW ? newRow(tenant) : row;
      words[row + shard / Long.SIZE] |= 1L << shard;
    } else if (row != NO_ROW) {
      words[row + shard / Long.SIZE] &= ~(1L << shard);
      if (isEmpty(row)) {
        freeRows.push(rowByTenant.remove(tenant));
      }
    }
  }

  /** A row is known by the place of its first word. */
  private int newRow(int tenant) {
    int row = freeRows.isEmpty() ? rowByTenant.size() * wordsPerRow : freeRows.popInt();
    if (row == words.length) {
      words = Arrays.copyOf(words, 2 * row);
    }
    rowByTenant.put(tenant, row);
    return row;
  }

  private boolean isEmpty(int row) {
    long any = 0;
    for (int i = 0; i < wordsPerRow; i++) {
      any |= words[row + i];
    }
    return any == 0;
  }

  void addTo(BitSet shards, int tenant) {
    int row = rowByTenant.get(tenant);
    if (row != NO_ROW) {
      shards.or(BitSet.valueOf(Arrays.copyOfRange(words, row, row + wordsPerRow)));
    }
  }
}
