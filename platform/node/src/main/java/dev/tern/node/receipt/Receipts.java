package dev.tern.node.receipt;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Each giver's latest receipt. One for each, since a giver that has gone back and written on would
 * otherwise cover the others' with its own.
 */
public final class Receipts {
  private static final int MOST = 32;

  private record Source(long cluster, String giver, boolean alone) {}

  private final SequencedMap<Source, Receipt> latest = new LinkedHashMap<>();

  public void add(Receipt receipt) {
    var source = new Source(receipt.cluster(), receipt.giver(), receipt.alone());
    Receipt kept = latest.get(source);
    if (kept == null || receipt.follows(kept)) {
      latest.putLast(source, receipt);
    }
    if (latest.size() > MOST) {
      latest.pollFirstEntry();
    }
  }

  public Collection<Receipt> all() {
    return latest.values();
  }
}
