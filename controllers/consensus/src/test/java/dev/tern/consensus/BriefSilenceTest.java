package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member hears neither peer for a while, as when their cores or disks are busy. */
class BriefSilenceTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsChangesWaitAndAreSaved(boolean leads) throws IOException {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      members.slowDown(1L << 30);
      members.found();
      String member = leads ? members.leader() : members.followers().getFirst();
      members.save(member, "before");

      members.hold(members.others(member), List.of(member));
      var sent = members.propose(member, "sent");
      members.awaitWaiting(member, "cannot reach a majority");
      assertThat(members.log(member).ready()).as("its view is not to be trusted").isFalse();
      var during = members.propose(member, "during");
      members.heal();

      assertThat(List.of(sent.join(), during.join()))
          .allSatisfy(outcome -> assertThat(outcome).isInstanceOf(Outcome.Applied.class));
      assertThat(members.read(member)).containsExactly("before", "sent", "during");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ifItLastsTheyAreGivenUpBeforeTheirDeadline(boolean leads) throws IOException {
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      members.slowDown(1L << 30);
      members.found();
      String member = leads ? members.leader() : members.followers().getFirst();

      members.hold(members.others(member), List.of(member));

      assertThat(members.propose(member, "sent").join())
          .asString()
          .contains("cannot reach a majority");
    }
  }
}
