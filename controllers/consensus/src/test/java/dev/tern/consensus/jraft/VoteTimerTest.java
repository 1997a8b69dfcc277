package dev.tern.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Pause;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteTimerTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCandidacyLastsUntilEveryVoterHasAnsweredOrOneRefuses(boolean refusal) {
    var timer = new VoteTimer(() -> 5);
    var givenUp = new CompletableFuture<Void>();
    timer.newTimeout(_ -> givenUp.complete(null), 1, TimeUnit.MILLISECONDS);
    Pause.sleep(Duration.ofMillis(50));
    for (int voter = 0; voter < 3; voter++) {
      timer.asked(5);
    }
    timer.ended(5, false);
    timer.ended(4, true);
    Pause.sleep(Duration.ofMillis(50));
    assertThat(givenUp).isNotDone();

    timer.ended(5, refusal);
    if (!refusal) {
      timer.ended(5, false);
    }
    assertThat(givenUp).succeedsWithin(Duration.ofSeconds(60));
    timer.stop();
  }
}
