package dev.tern.input.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.tier.InstallStatus.Reporter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which replicas admission goes by. */
class ChassisProgressTest {
  private static final long LOADED = 3;
  private static final long DUE = 6;

  private static Reporter replica(int shard, long written, boolean cutOff) {
    return new Reporter(
        "chassis", shard, 2, true, false, written, 0, written, written, 5, cutOff, false);
  }

  private static Reporter release(int rulesVersion, boolean loaded, long head, long written) {
    return new Reporter(
        "chassis",
        0,
        1,
        loaded,
        false,
        written,
        0,
        head,
        head,
        rulesVersion,
        false,
        written < LOADED);
  }

  private static long drained(Reporter... reporters) {
    return new ChassisProgress(List.of(reporters)).atWork().drained(DUE);
  }

  @Test
  void aShardThatIsCutOffFromTheLogicalLayerHoldsNoOtherUp() {
    assertThat(drained(replica(0, 3, true), replica(0, 4, true), replica(1, 9, false)))
        .isEqualTo(9);
  }

  @Test
  void aShardIsCutOffOnlyIfAllItsReplicasAre() {
    var some = List.of(replica(0, 3, true), replica(0, 3, false), replica(1, 3, false));
    var all = List.of(replica(0, 3, true), replica(0, 3, true), replica(1, 3, false));
    assertThat(new ChassisProgress(some).anyShardCutOff()).isFalse();
    assertThat(new ChassisProgress(all).anyShardCutOff()).isTrue();
    assertThat(new ChassisProgress(all).newerRelease().anyShardCutOff()).isFalse();
  }

  @Test
  void aShardThatIsOnlySlowStillDoes() {
    assertThat(drained(replica(0, 3, true), replica(0, 4, false), replica(1, 9, false)))
        .isEqualTo(4);
  }

  @Test
  void soDoesALogicalShardThatNobodyHears() {
    var cold = new Reporter("cold", 1, 2, false, false, 0, 0);
    assertThat(drained(replica(0, 3, true), replica(1, 4, true), cold)).isEqualTo(3);
  }

  @Test
  void anOldTierThatKeepsUpDoesNotHideWhatANewerHasYetToCompute() {
    assertThat(drained(release(4, true, 9, 9), release(5, true, 5, 5))).isEqualTo(5);
  }

  @Test
  void aNewerThatLoadsOrTakesSwitchesOverHoldsNothingUp() {
    assertThat(drained(release(4, true, 9, 9), release(5, false, 0, 0))).isEqualTo(9);
    assertThat(drained(release(4, true, 9, 9), release(5, true, 9, 2))).isEqualTo(9);
  }

  @Test
  void switchesThatANewerHasTakenOverCountOnceTheyAreLate() {
    assertThat(drained(release(4, true, 9, 9), release(5, true, 9, DUE))).isEqualTo(9);
    assertThat(drained(release(4, true, 9, 9), release(5, true, 9, 4))).isEqualTo(4);
  }
}
