package dev.tern.agent.answer;

import static dev.tern.agent.answer.Disputes.SILENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class DisputesTest {
  private static final int ESP = 50;

  private final Outbox out = new Outbox(Unpooled.buffer());
  private final Disputes disputes = new Disputes(out);

  @Test
  void aFlowStaysShutUntilTheSecondGuestHasBeenSilent() {
    assertThat(opens(0, 0)).isFalse();
    assertThat(opens(1, SILENCE_MILLIS - 1)).isFalse();
    assertThat(opens(0, SILENCE_MILLIS)).isFalse();
    assertThat(opens(0, 2 * SILENCE_MILLIS - 1)).isFalse();
    assertThat(opens(0, 2 * SILENCE_MILLIS)).isTrue();
  }

  /** Whether the agent sets the destination of a packet to the router's address. */
  private boolean opens(int leaving, long now) {
    byte[] frame = Headers.ip(0x0a74_cb00_710aL, 1, 2, 3, ESP, Unpooled.buffer().writeLong(0));
    out.bytes().clear();
    disputes.heard(
        new PacketIn(0, frame, Match.ANY.with(Question.LEAVING, leaving), new byte[1]), now);
    return ByteBufUtil.hexDump(out.bytes()).contains("04cb00710a");
  }
}
