package dev.tern.input.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.log.InstalledSpan;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InstallDatesTest {
  @Test
  void aMemberThatBeginsLateGivesTheSameDatesFromThenOn() {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      var recorded = new InstalledChanges();
      var early = new InstallDates();
      var late = new InstallDates();
      early.keep(1, recorded);
      for (long index = 2; index < 40; index++) {
        long last = 1L + random.nextInt(50);
        long from = random.nextInt(20) == 0 ? 0 : Math.max(0, last - random.nextInt(4));
        var spans = List.of(new InstalledSpan(7, from, last));
        long through = random.nextLong(index / 2);
        recorded.add(through, spans, InstalledChanges.SHARED_SPANS);
        early.add(index, through, spans);
        late.add(index, through, spans);
        if (index == 20) {
          late.keep(index, recorded);
        }
      }
      for (int group = 1; group <= 50; group++) {
        var plain = new ChangeScope(group, List.of(7), List.of());
        assertThat(early.of(plain) < 40).isEqualTo(recorded.covers(plain.awaited()));
        for (ChangeScope change : List.of(plain, plain.takingAway())) {
          assertThat(late.of(change)).isEqualTo(Math.max(20, early.of(change)));
        }
      }
    }
  }
}
