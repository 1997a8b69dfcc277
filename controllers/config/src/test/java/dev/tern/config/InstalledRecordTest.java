package dev.tern.config;

import static dev.tern.config.command.Caller.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.log.InstalledSpan;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstalledRecordTest {
  private final Driver driver = Driver.withTenants();

  private boolean covers(AwaitedChange change) {
    return driver.machine.appliedLog().installed().covers(change);
  }

  @Test
  void itCoversJustWhatWasRecordedAndOutlastsASnapshotButNoRestore() {
    driver.apply(
        new Command.Installed(
            2,
            List.of(
                new InstalledSpan(7, 5, 6),
                new InstalledSpan(8, 0, 6),
                new InstalledSpan(~9, 6, 6))));
    driver.apply(new Command.Installed(1, List.of(new InstalledSpan(7, 8, 8))));
    driver.reload();
    assertThat(List.of(2, 3, 4, 5, 6, 7, 8, 9))
        .filteredOn(group -> covers(new AwaitedChange(group, 7)))
        .containsExactly(2, 5, 6, 8);
    assertThat(covers(new AwaitedChange(6, 7).asRepeat())).isFalse();
    assertThat(covers(new AwaitedChange(6, 8).asRepeat())).isTrue();
    assertThat(covers(new AwaitedChange(6, new int[] {7, 8}, new int[] {9}))).isTrue();
    assertThat(covers(new AwaitedChange(6, 7, 9))).isFalse();
    driver.restore();
    assertThat(covers(new AwaitedChange(2, 7))).isFalse();
    assertThat(covers(new AwaitedChange(6, 7))).isFalse();
  }

  @Test
  void aKeptAnswerSaysWhetherItsChangeCouldBeARepeat() {
    for (int sending = 0; sending < 2; sending++) {
      assertThat(
              Driver.accepted(driver.send(OPERATOR, "first", "put network acme/new")).effective())
          .isTrue();
      assertThat(
              Driver.accepted(driver.send(OPERATOR, "again", "put network acme/new")).effective())
          .isFalse();
      driver.reload();
    }
  }

  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void itOutlastsThousandsOfChangesThatAreHeldUp(int level, boolean outlasts) {
    Driver member = Driver.atLevel(level);
    for (int group = 2; group < 10_000; group += 2) {
      member.apply(new Command.Installed(0, List.of(new InstalledSpan(7, group, group))));
    }
    member.reload();
    var installed = member.machine.appliedLog().installed();
    assertThat(installed.covers(new AwaitedChange(2, 7))).isEqualTo(outlasts);
    assertThat(installed.covers(new AwaitedChange(3, 7))).isFalse();
    assertThat(installed.covers(new AwaitedChange(9000, 7))).isTrue();
  }

  @Test
  void whenTheRoomIsFullTheOldestRecordOfAnyTenantGoes() {
    var installed = new InstalledChanges();
    for (int group = 2; group <= 10_000; group += 2) {
      installed.add(0, List.of(new InstalledSpan(group <= 6000 ? 7 : 8, group, group)), 2000);
    }
    assertThat(installed.covers(new AwaitedChange(2, 7))).isFalse();
    assertThat(installed.covers(new AwaitedChange(3000, 7))).isTrue();
    assertThat(installed.covers(new AwaitedChange(6002, 8))).isTrue();
    assertThat(installed.spans()).hasSizeLessThanOrEqualTo(2000 + 2 * 1024);
  }

  @Test
  void levelNineDropsWhatAnOlderReleaseRecordedOfGroupsToCome() {
    Driver member = Driver.atLevel(FeatureLevel.SOUND).addTenants();
    long now = member.machine.position().group();
    var reaching = new InstalledSpan(7, now, now + 9);
    var ahead = new InstalledSpan(8, now + 5, now + 5);
    var past = new InstalledSpan(9, now, now);
    member.apply(new Command.Installed(0, List.of(reaching, ahead, past)));
    member.reload();
    assertThat(member.machine.appliedLog().installed().spans()).hasSize(3);
    member.apply(new Command.RaiseLevel(FeatureLevel.STEADY));
    assertThat(member.machine.appliedLog().installed().spans())
        .containsExactlyInAnyOrder(new InstalledSpan(7, now, now), past);
  }
}
