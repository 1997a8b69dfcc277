package dev.tern.chassis.drive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.report.UnconfirmedRange;
import org.junit.jupiter.api.Test;

class UnconfirmedChangesTest {
  private final UnconfirmedChanges lacks = new UnconfirmedChanges();

  @Test
  void moreUpdatesOfACarriedTenantAreNoNews() {
    assertThat(lacks.add(7, 10, false)).isTrue();
    assertThat(lacks.add(7, 11, false)).isFalse();
    assertThat(lacks.list()).containsExactly(new UnconfirmedRange(7, 10, UnconfirmedRange.OPEN));
    lacks.confirm(10);
    assertThat(lacks.list()).containsExactly(new UnconfirmedRange(7, 11, UnconfirmedRange.OPEN));
    lacks.confirm(11);
    assertThat(lacks.list()).isEmpty();
  }

  @Test
  void groupsBetweenLeavingAndReturningAreNotLacked() {
    lacks.add(7, 10, false);
    lacks.add(7, 12, true);
    lacks.add(7, 20, false);
    assertThat(lacks.list())
        .containsExactly(
            new UnconfirmedRange(7, 10, 12), new UnconfirmedRange(7, 20, UnconfirmedRange.OPEN));
  }

  @Test
  void endlessChurnStaysBoundedAndStillCoversEveryUpdate() {
    for (int group = 1; group <= 5000; group++) {
      lacks.add(group, group, true);
    }
    assertThat(lacks.list())
        .hasSize(512)
        .startsWith(new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 1, 4489));
    assertThat(lacks.list().get(1)).isEqualTo(new UnconfirmedRange(4490, 4490, 4490));
  }
}
