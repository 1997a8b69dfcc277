package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.gate.GateReport.Standing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When the gate of the empty member a starts an era, given what the others answer. */
class GateErasTest implements RestartGate.Effects {
  private static final Voters THREE = new Voters(List.of("a", "b", "c"), List.of());

  private final RestartGate gate =
      new RestartGate("a", Promises.NONE, THREE.current(), null, false, this);
  private List<String> listed = THREE.current();
  private long term;

  @Override
  public GateReport report() {
    return new GateReport(
        0, term, LogEnd.EMPTY, Standing.UNPROVEN, THREE, listed, List.of(), 0, true);
  }

  @Override
  public long nowSeconds() {
    return 0;
  }

  @Override
  public void spendVote(long next) {
    term = next;
  }

  @Override
  public void madeUp() {}

  @Override
  public void opened() {}

  private static GateReport disk(long term, long index, Voters voters, boolean forgetful) {
    return new GateReport(
        1,
        term,
        new LogEnd(1, index),
        Standing.UNPROVEN,
        voters,
        List.of(),
        List.of(),
        0,
        forgetful);
  }

  private void hear(GateReport b, GateReport c) {
    for (int round = 0; round < 4; round++) {
      Map.of("b", b, "c", c).forEach((peer, report) -> gate.heard(peer, gate.round(), report));
    }
  }

  @Test
  void notWhileAMachineInTheFileIsUnheard() {
    listed = List.of("a", "b", "c", "d", "e");
    hear(disk(1, 2, THREE, true), disk(1, 5, THREE, false));
    assertThat(gate.waitingFor()).endsWith("hears from d and e");
  }

  /** The change may never have been committed, and a and b have saved entries without c. */
  @Test
  void ifMostOfTheMembersBeforeAChangeForgot() {
    var changing = new Voters(List.of("a", "c"), THREE.current());
    hear(disk(1, 2, THREE, true), disk(1, 5, changing, false));
    assertOnlyOnAnOperatorsWord();
  }

  private void assertOnlyOnAnOperatorsWord() {
    assertThat(Eras.of(term)).isZero();
    assertThat(gate.waitingFor()).contains("tern members trust-disk a --force");
    assertThat(gate.trust()).isTrue();
    assertThat(Eras.of(term)).isOne();
  }

  @Test
  void ifTheLogThatItWasCatchingUpToIsLost() {
    hear(disk(1, 9, THREE, false), disk(1, 5, THREE, false));
    assertThat(Eras.of(term)).isZero();
    hear(disk(1, 2, THREE, true), disk(1, 5, THREE, false));
    assertOnlyOnAnOperatorsWord();
  }

  @Test
  void ifTheMemberThatLostThatLogHasStartedOneAlready() {
    hear(disk(1, 9, THREE, false), disk(1, 5, THREE, false));
    hear(disk(Eras.termAfter(0), 2, THREE, false), disk(1, 5, THREE, false));
    assertThat(Eras.of(term)).isOne();
  }

  @Test
  void notAmongEmptyDisksEvenOnAnOperatorsWord() {
    hear(report(), report());
    assertThat(gate.trust()).isFalse();
    assertThat(gate.waitingFor()).contains("every data folder is empty");
  }
}
