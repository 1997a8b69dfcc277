package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvedSwitchesTest {
  /** A group comes every 10 ms, and some switches are stuck at group 50. */
  @ParameterizedTest
  @CsvSource({
    "400, 21, 3000, true",
    "400, 20, 3000, false",
    "400, 150, 2000, false",
    "20, 7, 9000, false"
  })
  void onlyManySwitchesThatOweForSecondsCount(int switches, int stuck, int forMs, boolean counts) {
    var starvation = new StarvedSwitches();
    long oldest = 0;
    for (long head = 1; head <= 50 + forMs / 10; head++) {
      var owed = new LongArrayList(Collections.nCopies(stuck, Math.min(head, 50)));
      oldest = starvation.oldest(owed, switches, head, head * 10_000_000);
    }
    assertThat(oldest).isEqualTo(counts ? 50 : Long.MAX_VALUE);
  }
}
