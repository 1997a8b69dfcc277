package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Lease;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Guests choose the frames that the agent is asked about. */
class ResponderTest {
  private static final byte[] LEASE =
      new Lease(2, 24, 1, true, List.of(), List.of(), "web", "shop.internal").encode();

  private final ByteBuf out = Unpooled.buffer();
  private HandlerRegistry handlers;
  private long now;

  @BeforeEach
  void register(@TempDir Path empty) {
    handlers =
        new Responder(
                new LocalSwitch(empty, "br-int"), _ -> {}, () -> true, () -> false, () -> null)
            .handlers(out);
  }

  @Test
  void everyQuestionThatRulesAskHasAnAnswer() {
    assertThat(handlers.questions())
        .isEqualTo(
            EnumSet.complementOf(EnumSet.of(Question.ERROR, Question.SENT, Question.RECEIVED)));
  }

  @Test
  void noFrameEndsItAndAPacketIsStillAnsweredAfterwards() throws IOException {
    var random = new Random(1);
    List<Question> questions = List.of(Question.values());
    for (int i = 0; i < 50_000; i++) {
      byte[] frame = new byte[random.nextInt(120)];
      random.nextBytes(frame);
      if (frame.length > Headers.IP) {
        Unpooled.wrappedBuffer(frame).setShort(12, List.of(0x0800, 0x0806, 0x86dd).get(i % 3));
      }
      ask(questions.get(random.nextInt(questions.size())), frame);
      if (i % 100 == 0) {
        handlers.tick(now);
      }
    }
    ask(Question.TOO_LARGE, large(0x0800));
    assertThat(out.isReadable()).isTrue();
  }

  @Test
  void whateverAFramesLengthOnlyWholeMessagesAreSent() {
    var random = new Random(1);
    int handedBack = 0;
    for (int length = 65_300; length <= 65_515; length++) {
      for (Question question : Question.values()) {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        payload[0] = 8; // An echo request.
        ask(question, Headers.ip(1, 2, 3, 4, 1, Unpooled.wrappedBuffer(payload)));
        handedBack += out.readableBytes() > length && question == Question.PING_ID ? 1 : 0;
        while (out.isReadable()) {
          assertThat(out.getShort(out.readerIndex())).isBetween((short) 0x600, (short) 0x620);
          int stated = out.getUnsignedShort(out.readerIndex() + 2);
          assertThat(stated).isBetween(8, out.readableBytes());
          out.skipBytes(stated);
        }
      }
    }
    assertThat(handedBack).as("those that fit are handed back").isBetween(50, 150);
  }

  @Test
  void aTaggedFrameGetsNoAnswer() {
    ask(Question.TOO_LARGE, large(0x8100));
    assertThat(out.isReadable()).isFalse();
  }

  private static byte[] large(int type) {
    byte[] frame = Headers.ip(1, 2, 3, 4, 17, Unpooled.buffer().writeZero(1480));
    Unpooled.wrappedBuffer(frame).setShort(12, type);
    return frame;
  }

  private void ask(Question question, byte[] frame) {
    out.clear();
    now += 100;
    Match fields = Match.ANY.with(Question.CODE, question.code()).with(Question.MTU, 1400);
    handlers.handle(new PacketIn(0, frame, fields, LEASE), now);
  }
}
