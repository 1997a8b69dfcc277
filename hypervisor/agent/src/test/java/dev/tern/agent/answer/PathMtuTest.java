package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathMtuTest {
  private static final int HEADERS = Headers.IP + Headers.IP_BYTES;

  private static ByteBuf frame(int payload, int flags) {
    byte[] bytes = Headers.ip(1, 2, 3, 4, 17, Unpooled.buffer().writeZero(payload));
    return Unpooled.wrappedBuffer(bytes).setShort(Headers.IP_FRAGMENT, flags);
  }

  private static void assertWholeWithNoSmallPiece(int payload, int flags, int mtu) {
    List<byte[]> pieces = PathMtu.fragments(frame(payload, flags), mtu);
    assertThat(pieces.stream().mapToInt(piece -> piece.length - HEADERS).sum()).isEqualTo(payload);
    for (byte[] piece : pieces) {
      boolean last = (piece[Headers.IP_FRAGMENT] & 0x20) == 0;
      assertThat(piece.length - Headers.IP).isBetween(last ? 0 : 400, mtu);
    }
  }

  @Test
  void onlyADatagramsLastPieceIsSmall() {
    for (int payload = 557; payload <= 1480; payload++) {
      assertWholeWithNoSmallPiece(payload, 0, 576);
    }
    assertWholeWithNoSmallPiece(1480, 0x2000, 576);
    assertWholeWithNoSmallPiece(1480, 0x2000, 1450);
  }

  @Test
  void aFragmentThatFitsGoesOnThoughItMayNotBeCut() {
    byte[] frame = ByteBufUtil.getBytes(frame(1000, 0x6000));
    var out = new Outbox(Unpooled.buffer());
    PathMtu.answer(new PacketIn(0, frame, Match.ANY.with(Question.MTU, 1450), new byte[1]), out);
    assertThat(ByteBufUtil.getBytes(out.bytes())).endsWith(frame);
  }
}
