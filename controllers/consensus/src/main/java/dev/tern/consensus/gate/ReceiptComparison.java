package dev.tern.consensus.gate;

import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.Receipts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one member's log against the receipts that witnesses have shown. Raft elects only a log
 * with every committed entry, so a member that lacks one could lead only if a voter had forgotten
 * it. Used from one thread.
 */
public final class ReceiptComparison {
  /** The member's log. */
  public interface Log {
    /** Whether it has that very entry, or a snapshot that may. */
    boolean has(Receipt receipt);
  }

  private static final int MOST_UNFOUND = 128;

  private final Log log;
  private final Receipts shown = new Receipts();

  /** Kept beside each giver's latest, which another witness may have from after the loss. */
  private final Set<Receipt> unfound = new LinkedHashSet<>();

  /** A committed entry stays, so it is read once. */
  private final Set<Receipt> found = new HashSet<>();

  public ReceiptComparison(Log log) {
    this.log = log;
  }

  public void shown(Receipt receipt) {
    shown.add(receipt);
    if (unfound.size() < MOST_UNFOUND) {
      unfound.add(receipt);
    }
  }

  /** Each giver's latest, and those that the log lacks. */
  public List<Receipt> all() {
    return Stream.concat(shown.all().stream(), unfound.stream()).distinct().toList();
  }

  /**
   * The receipt of the latest term for an entry that the log lacks. What an earlier era lost has
   * been given up.
   *
   * @param voters as this member's log has them
   */
  public @Nullable Receipt refutation(Promises disk, List<String> voters) {
    return lacked(disk, voters).stream().max(Comparator.comparingLong(Receipt::term)).orElse(null);
  }

  /** All such receipts. */
  public List<Receipt> lacked(Promises disk, List<String> voters) {
    found.retainAll(shown.all());
    List<Receipt> lacked = lackedOf(all(), disk, voters);
    unfound.retainAll(lacked);
    return lacked;
  }

  public List<Receipt> lackedOf(List<Receipt> receipts, Promises disk, List<String> voters) {
    List<Receipt> lacked = new ArrayList<>();
    for (Receipt receipt : receipts) {
      if (receipt.cluster() == disk.cluster()
          && Eras.of(receipt.term()) >= Eras.of(disk.term())
          && counts(receipt, voters)
          && !found.contains(receipt)) {
        if (log.has(receipt)) {
          found.add(receipt);
        } else {
          lacked.add(receipt);
        }
      }
    }
    return lacked;
  }

  /**
   * Whoever gave it has saved an entry, and nothing says which of two logs is the old copy. But a
   * receipt without an opening may be from a removed member's key, so then its giver must be a
   * voter here too. A sole voter may be an old image, and takes anyone's word.
   */
  private static boolean counts(Receipt receipt, List<String> voters) {
    return receipt.hasOpening()
        || voters.size() == 1
        || (!receipt.alone() && voters.contains(receipt.giver()));
  }
}
