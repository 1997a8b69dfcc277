package dev.tern.chassis.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.ChassisRecord;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionTest {
  private static final EncodedRule ANY = Rule.of(Version.TABLE, 1, Match.ANY).encode();

  @Test
  void theStampedRuleIsTheRuleSpelledOutAndReadsBack() {
    var random = new Random(1);
    for (int i = 0; i < 100; i++) {
      var version =
          new Version(
              random.nextLong(), 1 + i % 20, i, random.nextLong(), random.nextLong(1L << 48));
      assertThat(version.rule()).isEqualTo(version.spelledOut().encode());
      assertThat(Version.in(List.of(ANY, version.rule()))).isEqualTo(version);
    }
  }

  /** Release 0.2.0 has rules version 1, and takes all of xreg1 for the cluster. */
  @Test
  void onlyTheFirstRulesVersionNamesTheClusterAsItIs() {
    assertThat(new Version(0xc1, 1, 9, 0xd, 3).rule())
        .hasToString(
            Rule.of(
                    250,
                    1,
                    Match.ANY
                        .with(MatchField.METADATA, 9)
                        .with(MatchField.XREG0, 0xd)
                        .with(MatchField.XREG1, 0xc1)
                        .with(MatchField.XREG2, 3))
                .toString());
    assertThat(new Version(0xc1, 2, 9, 0xd, 3).spelledOut().match().value(MatchField.XREG1))
        .isNotEqualTo(0xc1);
  }

  @Test
  void aSwitchThatANewHistoryCreatedReadsAsItWasWritten() {
    long created = 1_799_250_000_000_000L;
    var version = new Version(0xc1, ChassisRecord.RULES_VERSION, created + 9, 0xd, created);
    assertThat(Version.in(List.of(version.rule()))).isEqualTo(version);
  }

  @Test
  void whatRelease040WroteForSuchASwitchIsOfItsClusterAndRules() {
    long created = 1_799_250_000_000_000L;
    EncodedRule spilled =
        Rule.of(
                250,
                1,
                Match.ANY
                    .with(MatchField.METADATA, created + 9)
                    .with(MatchField.XREG0, 0xd)
                    .with(MatchField.XREG1, 0xc1 + 3)
                    .with(MatchField.XREG2, 3L << 48 | created))
            .encode();
    Version read = Version.in(List.of(spilled));
    assertThat(read.cluster()).isEqualTo(0xc1);
    assertThat(read.rules()).isEqualTo(4);
    assertThat(read.rule()).isEqualTo(spilled);
    assertThat(read.withRules(5)).isEqualTo(new Version(0xc1, 5, created + 9, 0xd, created));
  }

  /** That release reads a multiple of 4 as another cluster's rules 4. */
  @Test
  void rules7AreWrittenAsRelease070DidAndItTakesRules8ForNewer() {
    assertThat(new Version(0xc1, 7, 9, 0xd, 3).spelledOut().match().value(MatchField.XREG2))
        .isEqualTo(6L << 48 | 3);
    assertThat(new Version(0xc1, 8, 9, 0xd, 3).spelledOut().match().value(MatchField.XREG2))
        .isEqualTo(8L << 48 | 3);
  }

  @Test
  void aStrayRuleInTheTableIsNoVersion() {
    Rule stray = Rule.of(Version.TABLE, 1, Match.ANY.with(MatchField.METADATA, 7));
    assertThat(Version.in(List.of(stray.encode(), ANY))).isNull();
  }
}
