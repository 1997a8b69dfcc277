package dev.tern.input.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptsTest {
  private final List<String> logged = new ArrayList<>();
  private final Attempts attempts = new Attempts((what, cause) -> logged.add(what + ": " + cause));

  @Test
  void aFailureIsLoggedOnceHoweverOftenItRepeats() {
    for (int turn = 0; turn < 3; turn++) {
      assertThat(attempts.idle()).isTrue();
      attempts.add(CompletableFuture.completedFuture("x").thenApply(Integer::parseInt));
    }
    assertThat(logged).singleElement().asString().contains("failed", "NumberFormatException");
  }

  @Test
  void anAttemptThatNeverEndsDoesNotStopTheDuty() {
    attempts.add(new CompletableFuture<>());
    assertThat(IntStream.range(1, Attempts.MOST_TURNS)).noneMatch(_ -> attempts.idle());
    assertThat(attempts.idle()).isTrue();
    assertThat(logged).singleElement().asString().contains("does not end");
  }
}
