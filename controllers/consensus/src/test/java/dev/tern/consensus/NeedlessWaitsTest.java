package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.disk.NoteFile;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Loop;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members that have lost nothing that was saved, and cannot know it. */
class NeedlessWaitsTest {
  @TempDir Path root;

  @Test
  @KnownBug("rebooted-member-waits-needlessly")
  void aWholeDiskServesAfterARebootWhileAnotherMemberIsDown() throws IOException {
    try (var members = new Members(root, Map.of(), "a", "b", "c").found()) {
      members.save("a", "before");
      members.stop("a", "b");
      members.loseNote("b");
      members.start("b");
      members.await("the link", () -> members.log("b").voters().size() == 2);
      Pause.sleep(Duration.ofSeconds(1));
      boolean served = members.log("b").ready();

      members.start("a");
      assertThat(members.read("b")).containsExactly("before");
      KnownBugs.demand(() -> assertThat(served).isTrue());
    }
  }

  /** The wait ends when the others elect a leader, which can come before it is seen. */
  @Test
  @KnownBug(value = "rebooted-member-waits-needlessly", sometimes = true)
  void anEntryThatOnlyOneDiskEverHadIsNotMissed() throws IOException {
    try (var members =
        new Members(root, Map.of("election_timeout_ms", 1000L), "a", "b", "c").found()) {
      String leader = members.leader();
      members.save(leader, "before");
      members.stop(members.others(leader).toArray(String[]::new));
      PathUtils.copyDirectory(members.data(leader), root.resolve("old"));
      long saved = members.log(leader).status().lastIndex();
      // Its lease lasts for 15 s.
      Sequencer sequencer = members.fieldOf(leader, Sequencer.class, "leadership", "sequencer");
      members.part(leader, "loop", Loop.class).execute(sequencer::appendEmpty);
      members.await("the entry", () -> members.log(leader).status().lastIndex() > saved);
      members.stop(leader);
      Path note = NoteFile.pathOf(members.cluster.member(leader));
      byte[] memory = Files.readAllBytes(note);
      members.losePower();
      members.wipe(leader);
      Files.move(root.resolve("old"), members.data(leader));
      Files.write(note, memory);

      members.start("a", "b", "c");
      var log = members.log(leader);
      members.await(
          "its verdict",
          () -> log.ready() || String.valueOf(log.status().waitingFor()).endsWith("trust-disk"));
      KnownBugs.demand(() -> assertThat(log.ready()).isTrue());
    }
  }
}
