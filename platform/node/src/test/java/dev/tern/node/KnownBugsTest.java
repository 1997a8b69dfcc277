package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugsTest {
  @KnownBug("example")
  void marked() {}

  private static void judge(Runnable test) throws Throwable {
    KnownBugs.judge(
        () -> {
          test.run();
          return null;
        },
        KnownBugsTest.class.getDeclaredMethod("marked").getAnnotation(KnownBug.class));
  }

  @Test
  void onlyABrokenDemandIsExcused() {
    Runnable broken = () -> assertThat("got").isEqualTo("wanted");
    assertThatThrownBy(() -> judge(() -> KnownBugs.demand(broken)))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> judge(broken)).isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> judge(() -> KnownBugs.demand(() -> Integer.parseInt("harness"))))
        .isInstanceOf(NumberFormatException.class);
    assertThatThrownBy(() -> judge(() -> {})).hasMessageContaining("no longer shows");
  }
}
