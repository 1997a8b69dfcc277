package dev.tern.input.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PacedBarrierTest {
  private final List<CompletableFuture<Void>> begun = new ArrayList<>();
  private final ArrayDeque<Runnable> pauses = new ArrayDeque<>();
  private final PacedBarrier barrier =
      new PacedBarrier(
          () -> {
            begun.add(new CompletableFuture<>());
            return begun.getLast();
          },
          pauses::add);

  @Test
  void nobodyPassesByABarrierThatWasBegunBeforeTheyAsked() {
    var first = barrier.pass();
    var later = List.of(barrier.pass(), barrier.pass());
    begun.getFirst().complete(null);
    assertThat(first).isCompleted();
    assertThat(later).noneMatch(CompletableFuture::isDone);

    pauses.remove().run();
    assertThat(begun).hasSize(2);
    begun.getLast().completeExceptionally(new IllegalStateException());
    assertThat(later).allMatch(CompletableFuture::isCompletedExceptionally);

    pauses.remove().run();
    assertThat(pauses).isEmpty();
    var _ = barrier.pass();
    assertThat(begun).hasSize(3);
  }
}
