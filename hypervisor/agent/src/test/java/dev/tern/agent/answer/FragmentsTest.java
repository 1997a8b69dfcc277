package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FragmentsTest {
  private final Fragments fragments = new Fragments();
  private final List<PacketIn> passed = new ArrayList<>();

  @Test
  void tinyFragmentsInPaddedFramesHoldLittleMemory() {
    for (int place = 1; place < 8000; place++) {
      send(1, 7, place);
    }
    send(1, 7, 0);
    assertThat(passed.stream().mapToInt(each -> each.frame().length).sum()).isLessThan(2 << 20);
  }

  @Test
  void onePortsUnfinishedDatagramsPushOutNoOthers() {
    send(2, 7, 1);
    for (int id = 0; id < 1000; id++) {
      send(1, id, 1);
    }
    send(2, 7, 0);
    assertThat(passed).hasSize(2);
  }

  private void send(int zone, int id, int place) {
    byte[] frame = Arrays.copyOf(Headers.ip(1, 2, 3, 4, 17, Unpooled.copyLong(0)), 1400);
    Unpooled.wrappedBuffer(frame)
        .setInt(Headers.IP_FRAGMENT - 2, id << 16 | DatagramPiece.MORE | place);
    var packet = new PacketIn(0, frame, Match.ANY.with(Question.ASKER, zone), new byte[1]);
    fragments.take(packet, 0, _ -> passed::add);
  }
}
