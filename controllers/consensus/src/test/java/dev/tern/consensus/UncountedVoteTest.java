package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Loop;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A candidate that may not count a vote gives way, though it needs every member that runs. */
class UncountedVoteTest {
  @TempDir Path root;

  /** As in a handover, there is no pre-vote. */
  private static void askToStand(Members members, String asker, String candidate) {
    RaftCalls calls = members.part(asker, "calls", RaftCalls.class);
    Loop loop = members.part(asker, "loop", Loop.class);
    long term = members.log(candidate).status().term();
    members.await(
        candidate + " to stand",
        () -> {
          CompletableFuture.runAsync(() -> calls.askToStand(candidate, term), loop).join();
          return members.log(asker).status().term() > term;
        });
  }

  @Test
  void theVoteComesBeforeTheWitnessesAreHeard() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c").found()) {
      members.stop("a");
      members.save("b", "before");
      members.read("c");
      members.stop("c");
      var freed = members.holdWitnessLinks();
      try {
        members.start("c");
        // Nobody else can win, or send c what it may lack.
        members.await("c to lead", () -> members.log("c").leads() && members.log("c").ready());
        askToStand(members, "c", "b");
        members.await("c to lead again", () -> members.log("c").leads());
        members.save("c", "after");
      } finally {
        freed.complete(null);
      }
      assertThat(members.read("b")).endsWith("after");
    }
  }

  @Test
  void anEarlierVoterHasDied() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c", "d", "e")) {
      members.slowDown(SlowLine.QUICK);
      members.found().stop("d", "e");
      members.save("a", "before");
      List.of("a", "b", "c").forEach(members::read);
      String late = members.leader();
      String candidate = members.others(late).getFirst();
      String early = members.others(late).getLast();

      members.hold(List.of(late), List.of(candidate));
      askToStand(members, early, candidate);
      members.await(
          "the first vote",
          () ->
              !members.fieldOf(candidate, List.class, "calls", "voteHoldback", "voters").isEmpty()
                  && members.fieldOf(candidate, Long.class, "calls", "voteHoldback", "term")
                      == members.log(candidate).status().term());
      members.stop(early);
      members.heal();
      members.start(early);

      members.save(early, "after");
      assertThat(members.read(candidate)).endsWith("after");
    }
  }
}
