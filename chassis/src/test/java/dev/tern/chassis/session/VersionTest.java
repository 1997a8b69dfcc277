package dev.tern.chassis.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionTest {
  @Test
  void theStampedRuleIsTheRuleSpelledOutAndReadsBack() {
    var random = new Random(1);
    for (int i = 0; i < 100; i++) {
      var version = new Version(random.nextLong(), i, random.nextLong(), random.nextLong());
      assertThat(version.rule()).isEqualTo(version.spelledOut().encode());
      assertThat(Version.in(List.of(Version.GUARD, version.rule()))).isEqualTo(version);
    }
  }

  @Test
  void aStrayRuleInTheTableIsNoVersion() {
    Rule stray = Rule.of(Version.TABLE, 1, Match.ANY.with(Field.METADATA, 7));
    assertThat(Version.in(List.of(stray.encode(), Version.GUARD))).isNull();
  }
}
