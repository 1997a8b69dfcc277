package dev.tern.node.receipt;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Each giver's latest receipt. One for each, since a giver that has gone back and written on would
 * otherwise cover the others' with its own. Thread-safe.
 */
public final class Receipts {
  private static final int MOST = 32;

  private record Source(long cluster, String giver, boolean alone) {}

  private final SequencedMap<Source, Receipt> latest = new LinkedHashMap<>();

  /** Says whether it is news. */
  public synchronized boolean add(Receipt receipt) {
    var source = new Source(receipt.cluster(), receipt.giver(), receipt.alone());
    Receipt kept = latest.get(source);
    boolean news = kept == null || receipt.follows(kept);
    if (news) {
      latest.putLast(source, receipt);
    }
    if (latest.size() > MOST) {
      latest.pollFirstEntry();
    }
    return news;
  }

  /** The latest to come is last. */
  public synchronized List<Receipt> all() {
    return List.copyOf(latest.values());
  }
}
