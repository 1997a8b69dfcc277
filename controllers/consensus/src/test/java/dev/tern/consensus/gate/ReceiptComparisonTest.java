package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.receipt.Receipt;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptComparisonTest {
  /** The member is of cluster 1 and era 1, and its log has no entry that a receipt names. */
  @ParameterizedTest
  @CsvSource({
    "its own history, 1, 1000002, a, false, a b c, true",
    "a later history, 1, 2000002, a, false, a b c, true",
    "a history that was given up, 1, 2, a, false, a b c, false",
    "another cluster, 2, 1000002, a, false, a b c, false",
    "an old image that led alone, 1, 1000002, a, true, a b c, false",
    "old images of removed members, 1, 1000002, d, false, a b c, false",
    "its own as sole voter, 1, 1000002, a, true, a, true",
    "one that joined a sole voter, 1, 1000002, b, false, a, true",
  })
  void whichReceiptsCount(
      String from,
      long cluster,
      long term,
      String giver,
      boolean alone,
      String voters,
      boolean counts) {
    var receiptComparison = new ReceiptComparison(_ -> false);
    receiptComparison.shown(Receipt.of(cluster, giver, alone, term, 5, 7, 3));
    var disk = new Promises(1, 1_000_001, "", new LogEnd(1_000_001, 4));
    assertThat(receiptComparison.refutation(disk, List.of(voters.split(" "))) != null)
        .as(from)
        .isEqualTo(counts);
  }

  @Test
  void aGiversLaterReceiptAtAnotherWitnessHidesNoLostOne() {
    var receiptComparison = new ReceiptComparison(receipt -> receipt.term() == 3);
    var disk = new Promises(1, 3, "", new LogEnd(3, 9));
    List<String> voters = List.of("a", "b", "c");
    var lost = Receipt.of(1, "b", false, 2, 5, 7, 5);
    receiptComparison.shown(Receipt.of(1, "b", false, 3, 9, 7, 9));
    receiptComparison.shown(lost);
    assertThat(receiptComparison.refutation(disk, voters)).isEqualTo(lost);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "9, true"})
  void aStrangersReceiptCountsIfTheWitnessKeptItsOpening(long opening, boolean counts) {
    var receiptComparison = new ReceiptComparison(_ -> false);
    receiptComparison.shown(Receipt.of(1, "d", true, 2, 5, 7, 3).withOpening(opening));
    var disk = new Promises(1, 1, "", new LogEnd(1, 3));
    assertThat(receiptComparison.lacked(disk, List.of("a", "b", "c"))).hasSize(counts ? 1 : 0);
  }
}
