package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class WaitingPacketsTest {
  @Test
  void framesAreKeptByTheirBytes() {
    assertThat(keptOf(1514)).isEqualTo(16);
    assertThat(keptOf(9014)).isEqualTo(2);
    assertThat(keptOf(60_000)).isZero();
  }

  private static int keptOf(int bytes) {
    var waiting = new WaitingPackets();
    for (int i = 0; i < 20; i++) {
      waiting.add(new PacketIn(0, new byte[bytes], Match.ANY, new byte[1]));
    }
    var out = new Outbox(Unpooled.buffer());
    waiting.resume(out);
    return out.bytes().readableBytes() / bytes;
  }
}
