package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeflatedTest {
  @ParameterizedTest
  @CsvSource({"1000, 0, false", "100000, 0, true", "100000, 80000, true", "100000, 100000, false"})
  void aCommandComesBackAndCountsAsItWas(int length, int noise, boolean shrinks) {
    var random = new byte[noise];
    new Random(1).nextBytes(random);
    byte[] command = Arrays.copyOf(random, length);
    command[0] = 1;
    byte[] sent = Deflated.ifWorthIt(command);
    assertThat(sent.length < length).isEqualTo(shrinks);
    assertThat(Deflated.plain(sent)).isEqualTo(command);
    assertThat(new ProposedCommand(1, 1, sent).size()).isGreaterThan(length);

    byte[] head = {41, 2, 3};
    assertThat(Deflated.plain(Deflated.prefixed(head, sent)))
        .isEqualTo(ByteBuffer.allocate(3 + length).put(head).put(command).array());
  }
}
