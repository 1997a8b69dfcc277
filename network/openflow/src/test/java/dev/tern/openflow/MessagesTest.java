package dev.tern.openflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class MessagesTest {
  private final ByteBuf out = Unpooled.buffer();

  @Test
  void nothingOfAMessageThatIsTooLongIsWritten() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Messages.echoReply(out, new Reply.EchoRequest(1, new byte[65_528])));
    assertThatIllegalArgumentException().isThrownBy(() -> Messages.end(out.writeZero(65_536), 0));
    assertThat(out.readableBytes()).isZero();
    Messages.echoReply(out, new Reply.EchoRequest(1, new byte[65_527]));
    assertThat(out.getUnsignedShort(2)).isEqualTo(out.readableBytes());
  }
}
