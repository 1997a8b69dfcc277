package dev.tern.config.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller.Token;
import dev.tern.config.command.Command;
import dev.tern.node.FeatureLevel;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryOpeningTest {
  private static final long NOW = 1_800_000_000_000L;

  private final Random random = new Random(1);

  /** Applies openings as the log does, and returns the new history's first group. */
  private long recover(Driver driver, long clock, long witnessed) {
    HistoryOpening opening = driver.machine.openHistory(false, clock, witnessed, random);
    assertThat(driver.machine.startHistory(opening.timeMillis(), false)).isEqualTo(opening.skips());
    opening.commands().forEach(driver::apply);
    return opening.skips() ? driver.machine.position().group() : recover(driver, clock, witnessed);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, FeatureLevel.TOP})
  void atEveryLevelTokensEndAndNumbersSkip(int level) {
    Driver driver = Driver.atLevel(level).addTenants();
    Token token = Token.of("secret");
    driver.apply(new Command.IssueToken("acme", token));
    assertThat(driver.machine.accessOf(token)).isNotNull();
    assertThat(recover(driver, NOW, 0)).isGreaterThanOrEqualTo(10 * NOW);
    assertThat(driver.machine.accessOf(token)).isNull();
    assertThat(driver.machine.levels().current()).isEqualTo(FeatureLevel.TOP);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, NOW - 300_000, NOW - 11_000})
  void withAnyClockItClearsWhatMayBeLostAndWhatWasSeen(long clock) {
    Driver driver = Driver.withTenants();
    long kept = recover(driver, NOW, 0);
    long second = recover(driver, clock, 0);
    assertThat(second).isGreaterThan(kept + 1_000_000_000);
    long seen = second + 1_000_000_000_000L;
    assertThat(recover(driver, clock, seen)).isGreaterThan(seen);
  }

  @Test
  void anAllocationStillPassesOverAnOfportThatTheSwitchHasYetToLetGo() {
    Driver driver = Driver.atLevel(FeatureLevel.MENDED).addTenants();
    driver.accept("put port acme/vm {subnet: 'web', switch: 'hv-1', ofport: 1}");
    driver.accept("delete port acme/vm");
    recover(driver, NOW, 0);
    driver.accept(
        "put tenant late",
        "put network late/net",
        "put subnet late/web {network: 'net', cidr: '10.0.0.0/24'}");
    driver.reload();
    driver.accept("put port late/vm {subnet: 'web', switch: 'hv-1'}");
    assertThat(driver.field("port late/vm", "ofport")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          patch port acme/vm {allowed_address_pairs: []}     | true
          patch port acme/vm {ip: '10.0.0.99'}               | true
          patch port acme/vm {switch: 'hv-1'}                | true
          patch floating_ip acme/f {port: null}              | true
          patch router acme/edge {external_network: null}    | true
          patch subnet acme/web {router: 'other'}            | true
          patch port bolt/vm {filtered: false}               | true
          put port acme/new {subnet: 'web', enabled: false}  | true
          patch port acme/vm {filtered: false}               | false
          patch subnet acme/web {description: 'd'}           | false
          put port acme/new {subnet: 'web', switch: 'hv-1'}  | false
          """)
  void whatMayCutTrafficOffIsMarkedInANewHistory(String op, boolean marked) {
    Driver driver = Driver.withWayOut();
    recover(driver, NOW, 0);
    driver.accept(
        "patch router acme/edge {description: 'new'}",
        "patch subnet acme/web {description: 'new'}",
        "put router acme/other",
        "put floating_ip acme/f {external_network: 'public', ip: '203.0.113.77', port: 'vm'}",
        "patch port acme/vm {allowed_address_pairs: [{ip: '10.0.0.88'}]}");
    driver.accept(op);
    assertThat(driver.lastGroup.revoking()).hasSize(marked ? 1 : 0);
  }

  @Test
  void aWriteThatChangesNothingIsMarkedBesideOneThatAdds() {
    Driver driver = Driver.withWayOut();
    driver.accept("patch port acme/vm {enabled: false}");
    recover(driver, NOW, 0);
    driver.accept("patch port acme/vm {enabled: false}", "put network acme/more");
    assertThat(driver.lastGroup.revoking()).hasSize(1);
  }

  @Test
  void aRightClockIsLeftAloneAndNonsenseIsNotBelieved() {
    assertThat(recover(Driver.withTenants(), NOW, 1L << 53)).isEqualTo(1000 * NOW);
  }

  @Test
  void quickRecoveriesKeepCloseToTheClock() {
    Driver driver = Driver.withTenants();
    long first = recover(driver, NOW, 0);
    assertThat(recover(driver, NOW + 1, 0)).isEqualTo(first + 1_000_000);
    assertThat(recover(driver, NOW + 5000, 0)).isEqualTo(1000 * (NOW + 5000));
  }

  @Test
  void atLevel5TheNumbersStillPassAnEarlierRecoveryOfRelease040() {
    long lost = 1000 * (NOW - 60_000);
    for (long witnessed : new long[] {0, lost}) {
      Driver driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants();
      assertThat(recover(driver, NOW, witnessed)).isEqualTo(1000 * NOW);
      assertThat(recover(driver, NOW + 5000, 1)).isEqualTo(1000 * (NOW + 5000));
    }
  }

  @Test
  void aRevisionOfAWiderHistoryRevivesNothing() {
    Driver driver = Driver.atLevel(FeatureLevel.GUESTS).addTenants();
    // Release 0.5.0 took a tenth of the clock at this level.
    assertThat(driver.machine.startHistory(NOW / 10, false)).isTrue();
    driver.apply(new Command.RaiseLevel(FeatureLevel.MENDED));
    driver.accept("put network acme/gone");
    driver.accept("delete network acme/gone");
    assertThat(driver.refuse("put network acme/gone {revision: " + 1000 * NOW + "}"))
        .startsWith("412");
  }

  @Test
  void aRestoreBeginsAtALevelThatRelease050Knows() {
    for (int level = FeatureLevel.FIRST; level <= FeatureLevel.TOP; level++) {
      HistoryOpening opening = Driver.atLevel(level).machine.openHistory(true, NOW, 0, random);
      assertThat(opening.level()).isEqualTo(Math.max(level, FeatureLevel.MENDED));
      assertThat(opening.skips()).isTrue();
    }
  }
}
