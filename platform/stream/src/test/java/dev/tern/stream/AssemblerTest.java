package dev.tern.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.Digests;
import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AssemblerTest {
  private final Assembler assembler = new Assembler(at(0));

  @Test
  void aGroupSplitBetweenSendersWithItsMarkerFirstComesOutWholeAndOnce() throws Mismatch {
    assembler.add(marker(1, 0, "a", "b", "c"));
    assembler.add(0, records(1, 0, "a", "b"));
    assertThat(taken(assembler)).isEmpty();

    assembler.add(1, records(1, 1, "b", "c"));
    assembler.add(1, records(1, 0, "a"));
    assembler.add(marker(1, 0, "a", "b", "c"));
    assertThat(taken(assembler)).containsExactly("1:abc");
  }

  @Test
  void aLaterGroupWaitsForTheOneItFollows() throws Mismatch {
    assembler.add(0, records(9, 0, "z"));
    assembler.add(marker(9, 4, "z"));
    assertThat(assembler.complete().group()).isZero();

    assembler.add(0, records(4, 0, "y"));
    assembler.add(marker(4, 0, "y"));
    assertThat(taken(assembler)).containsExactly("4:y", "9:z");
  }

  @Test
  void anyOrderOfTwoSendersFramesGivesTheSameGroups() throws Mismatch {
    for (int seed = 0; seed < 500; seed++) {
      var frames = new ArrayList<Message>();
      for (int group = 2; group <= 80; group += 2) {
        frames.add(records(group, 0, "a", "b"));
        frames.add(records(group, 1, "b", "c"));
        frames.add(records(group, 2, "c"));
        frames.add(marker(group - 1, group - 2));
        frames.add(marker(group, group - 1, "a", "b", "c"));
        frames.add(marker(group, group - 2, "a", "b", "c"));
      }
      var random = new Random(seed);
      Collections.shuffle(frames, random);
      var shuffled = new Assembler(at(0));
      for (Message frame : frames) {
        if (frame instanceof Records records) {
          shuffled.add(random.nextInt(2), records);
        } else {
          shuffled.add((Marker) frame);
        }
      }
      assertThat(taken(shuffled)).as("seed %d", seed).hasSize(40).allMatch(g -> g.endsWith(":abc"));
      assertThat(shuffled.partialBytes()).isZero();
    }
  }

  @Test
  void recordsThatDoNotMatchTheirMarkerAreNeverReleased() throws Mismatch {
    assembler.add(0, records(1, 0, "a", "x"));
    assertThatThrownBy(() -> assembler.add(marker(1, 0, "a", "b"))).isInstanceOf(Mismatch.class);
    assertThat(taken(assembler)).isEmpty();

    assembler.dropPartial();
    assembler.add(1, records(1, 0, "a", "b"));
    assembler.add(marker(1, 0, "a", "b"));
    assertThat(taken(assembler)).containsExactly("1:ab");
  }

  @Test
  void aTwinThatDisagreesLaterIsNoticed() throws Mismatch {
    assembler.add(0, records(1, 0, "a"));
    assembler.add(marker(1, 0, "a"));
    assertThatThrownBy(() -> assembler.add(marker(1, 0, "b"))).isInstanceOf(Mismatch.class);
  }

  @Test
  void aMarkerCannotSkipAGroupThatHasRecords() throws Mismatch {
    assembler.add(0, records(1, 0, "a"));
    assertThatThrownBy(() -> assembler.add(marker(2, 0))).isInstanceOf(Mismatch.class);
    assertThat(assembler.complete().group()).isZero();
  }

  private static Position at(long group) {
    return new Position(7, group, group * 31);
  }

  private static Records records(long group, int first, String... texts) {
    return new Records(
        false, 7, group, first, Arrays.stream(texts).map(text -> text.getBytes(UTF_8)).toList());
  }

  private static Marker marker(long group, long after, String... texts) {
    long digest = 0;
    for (String text : texts) {
      digest = Digests.chain(digest, text.getBytes(UTF_8));
    }
    return new Marker(false, at(group), after, texts.length, digest);
  }

  private static List<String> taken(Assembler assembler) {
    var groups = new ArrayList<String>();
    while (assembler.nextGroup() != Long.MAX_VALUE) {
      var group = assembler.take();
      var text = new StringBuilder().append(group.position().group()).append(':');
      group.records().forEach(record -> text.append(new String(record, UTF_8)));
      groups.add(text.toString());
    }
    return groups;
  }
}
