package dev.tern.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader's lines carry 2 Mbit/s, and the line between the other two is quick. */
class NarrowLeaderTest {
  @TempDir Path root;

  @Test
  void aShortChangeIsSavedInTimeBehindALongOne() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      var narrow = new AtomicReference<>("");
      members.slowDown(name -> name.equals(narrow.get()) ? 2_000_000 : 1_000_000_000);
      members.found();
      String leader = members.leader();
      String follower = members.followers().getFirst();
      members.save(follower, "first");

      narrow.set(leader);
      var _ = members.propose(leader, "x".repeat(4 << 20));
      Thread.sleep(200);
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
  @KnownBug(value = "long-change-on-narrow-line-gets-504", sometimes = true)
  void aFollowerKeepsItsLeaderWhileItSendsALongChange() throws Exception {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      var narrow = new AtomicReference<>("");
      members.slowDown(name -> name.equals(narrow.get()) ? 2_000_000 : 1_000_000_000);
      members.found();
      List<String> leaders = new ArrayList<>();
      for (String follower : members.followers()) {
        members.save(follower, "before " + follower);
        narrow.set(follower);
        var outcome = members.propose(follower, follower.repeat(3 << 20));
        for (int look = 0; look < 100; look++) {
          leaders.add(members.log(follower).status().leader());
          Thread.sleep(20);
        }
        narrow.set("");
        var _ = outcome.join();
      }
      KnownBugs.demand(() -> assertThat(leaders).doesNotContainNull());
    }
  }
}
