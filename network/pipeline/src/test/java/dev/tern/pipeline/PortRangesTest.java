package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortRangesTest {
  @Test
  void onlyAnUnalignedRangeNeedsTheDigits() {
    assertThat(PortRanges.needsDigits(1, 2000)).isTrue();
    assertThat(PortRanges.needsDigits(1024, 2047)).isFalse();
  }

  @Test
  void aRangeIsCoveredExactlyByAtMostSevenMatches() {
    var random = new Random(1);
    assertCovered(1, 65_534);
    assertCovered(0, 65_535);
    assertCovered(65_535, 65_535);
    for (int i = 0; i < 60; i++) {
      int min = random.nextInt(65_536);
      assertCovered(min, Math.min(65_535, min + random.nextInt(1 << random.nextInt(17))));
    }
  }

  @Test
  void commonRangesTakeOneOrTwo() {
    assertThat(PortRanges.cover(443, 443)).hasSize(1);
    assertThat(PortRanges.cover(8080, 8089)).hasSize(1);
    assertThat(PortRanges.cover(1024, 65_535)).hasSize(2);
  }

  private static void assertCovered(int min, int max) {
    List<Match> matches = PortRanges.cover(min, max);
    assertThat(matches).hasSizeLessThanOrEqualTo(7);
    int[] covered =
        IntStream.range(0, 65_536)
            .filter(port -> matches.stream().anyMatch(match -> meets(match, port)))
            .toArray();
    assertThat(covered).hasSize(max - min + 1).startsWith(min).endsWith(max);
  }

  private static boolean meets(Match match, int port) {
    return match.terms().stream().allMatch(t -> (value(t.field(), port) & t.mask()) == t.value());
  }

  private static long value(MatchField register, int port) {
    return switch (register) {
      case REG7 -> port;
      case REG10 -> unary(port >> 12) << 16 | unary(port >> 8);
      case REG11 -> unary(port >> 4) << 16 | unary(port);
      default -> throw new AssertionError(register);
    };
  }

  private static long unary(int digit) {
    return (1L << (digit & 15)) - 1;
  }
}
