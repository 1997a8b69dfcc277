package dev.tern.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader's lines carry 2 Mbit/s, and the line between the other two is quick. */
class NarrowLeaderTest {
  @TempDir Path root;

  @Test
  void aShortChangeIsSavedInTimeBehindALongOne() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      var narrow = new AtomicReference<>("");
      members.slowDown(name -> name.equals(narrow.get()) ? 2_000_000 : SlowLine.QUICK);
      members.found();
      members.save("a", "first");
      String leader = members.leader();
      String follower = members.others(leader).getFirst();

      narrow.set(leader);
      long before = members.log(leader).status().lastIndex();
      var wide = members.propose(leader, "x".repeat(4 << 20));
      members.await(
          "its entry", () -> wide.isDone() || members.log(leader).status().lastIndex() > before);
      long end = System.nanoTime() + SECONDS.toNanos(10);
      boolean saved = false;
      while (!saved && System.nanoTime() - end < 0) {
        Thread.sleep(50);
        var outcome = members.propose(follower, "short").join();
        saved = !(outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown);
      }
      boolean inTime = saved && System.nanoTime() - end < 0;
      narrow.set("");
      members.save(follower, "last");
      assertThat(inTime).isTrue();
    }
  }

  /** So it is with a leader that was deposed, and must pass on its client's long change. */
  @Test
  void aFollowerKeepsItsLeaderWhileItSendsALongChange() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      var narrow = new AtomicReference<>("");
      members.slowDown(name -> name.equals(narrow.get()) ? 2_000_000 : SlowLine.QUICK);
      members.dialOneWay();
      members.found();
      var kept = new AtomicBoolean();
      members.await(
          "a follower that takes the change",
          () -> {
            String leader = members.leader();
            String follower = members.others(leader).getFirst();
            BooleanSupplier follows = () -> leader.equals(members.log(follower).status().leader());
            narrow.set(follower);
            var outcome = members.propose(follower, "x".repeat(3 << 20));
            if (outcome.isDone()) {
              return false;
            }
            members.await("the outcome", () -> outcome.isDone() || !follows.getAsBoolean());
            kept.set(outcome.isDone() && follows.getAsBoolean());
            return true;
          });
      narrow.set("");
      assertThat(kept).isTrue();
    }
  }

  @Test
  void aShortChangePassesALongOneOnAFollowersNarrowLine() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      var narrow = new AtomicReference<>("");
      members.slowDown(name -> name.equals(narrow.get()) ? 500_000 : SlowLine.QUICK);
      members.found();
      members.awaitReady();
      String follower = members.others(members.leader()).getFirst();
      narrow.set(follower);
      var _ = members.propose(follower, "x".repeat(7 << 20));
      members.save(follower, "short");
      assertThat(members.read(follower)).map(String::length).containsExactly(5);
      narrow.set("");
    }
  }

  @Test
  void aDeflatedChangeCrossesNarrowLinesInTime() throws Exception {
    assertThat(outcomeOnNarrowLines(new byte[7 << 20])).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  @KnownBug("long-change-on-narrow-line-gets-504")
  void soDoesOneThatIsRandom() throws Exception {
    var change = new byte[3 << 20];
    new Random(1).nextBytes(change);
    var outcome = outcomeOnNarrowLines(change);
    KnownBugs.demand(() -> assertThat(outcome).isInstanceOf(Outcome.Applied.class));
  }

  private Outcome<Integer> outcomeOnNarrowLines(byte[] change) throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      members.slowDown(2_000_000);
      members.found();
      String follower = members.others(members.leader()).getFirst();
      byte[] deflated = Deflated.ifWorthIt(change);
      var last = new AtomicReference<Outcome<Integer>>();
      members.await(
          "the change to be taken",
          () -> {
            var outcome = new CompletableFuture<Outcome<Integer>>();
            members.log(follower).propose(deflated, false, outcome::complete);
            last.set(outcome.join());
            return !(last.get() instanceof Outcome.Refused);
          });
      return last.get();
    }
  }
}
