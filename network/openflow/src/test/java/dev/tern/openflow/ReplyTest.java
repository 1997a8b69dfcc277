package dev.tern.openflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReplyTest {
  private static final int ROUNDS = Integer.getInteger("tern.fuzz.rounds", 50_000);

  private static Reply read(String hex) {
    return Reply.read(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
  }

  @Test
  void tellsWhetherASwitchSpeaksOurVersion() {
    assertThat(read("0600000800000001")).isEqualTo(new Reply.Hello(1, true));
    assertThat(read("0400000800000001")).isEqualTo(new Reply.Hello(1, false));
    assertThat(read("07000010000000010001000800000090")).isEqualTo(new Reply.Hello(1, false));
    assertThat(read("06000010000000010001000800000052")).isEqualTo(new Reply.Hello(1, true));
  }

  @Test
  void damagedMessagesDecodeOrAreRefusedAndNothingElse() {
    var random = new Random(Long.getLong("tern.seed", 1));
    var samples = new ArrayList<byte[]>();
    new RandomRules(2).next(200).forEach(rule -> samples.add(dump(rule.encode())));
    samples.add(ByteBufUtil.getBytes(Messages.hello(Unpooled.buffer())));
    samples.add(HexFormat.of().parseHex("06210010000000050000000100050000"));
    samples.add(HexFormat.of().parseHex("0601000c000000050011000e"));
    int refused = 0;
    int foreign = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] message = Garbage.from(samples.get(random.nextInt(samples.size())), random);
      try {
        if (Reply.read(Unpooled.wrappedBuffer(message)) instanceof Reply.Flows flows) {
          foreign += checkUsable(flows.rules());
        }
      } catch (OpenFlowException _) {
        refused++;
      }
    }
    assertThat(refused).isBetween(ROUNDS / 20, ROUNDS / 2);
    assertThat(foreign).isGreaterThan(ROUNDS / 20);
  }

  /** Returns how many are foreign. */
  private static int checkUsable(List<EncodedRule> rules) {
    for (EncodedRule rule : rules) {
      assertThat(rule.toString()).startsWith("table=" + rule.table());
      rule.decode().ifPresent(decoded -> assertThat(decoded.encode()).isEqualTo(rule));
      ByteBuf delete = Messages.bundleAdd(Unpooled.buffer(), 1, 1, FlowCommand.DELETE_STRICT, rule);
      assertThat(delete.getUnsignedShort(2)).isEqualTo(delete.readableBytes());
    }
    return (int) rules.stream().filter(rule -> rule.decode().isEmpty()).count();
  }

  private static byte[] dump(EncodedRule rule) {
    byte[] bytes = rule.bytes();
    int match = rule.tailBytes(FlowCommand.DELETE_STRICT);
    int entry = 24 + 8 + rule.tailBytes(FlowCommand.ADD);
    ByteBuf out = Unpooled.buffer().writeShort(0x0613).writeShort(16 + entry).writeInt(1);
    out.writeShort(1).writeZero(6).writeShort(entry).writeShort(0);
    out.writeShort(rule.table() << 8).writeShort(rule.priority()).writeZero(16);
    out.writeBytes(bytes, 16, match).writeInt(4).writeInt(0);
    return ByteBufUtil.getBytes(out.writeBytes(bytes, 16 + match, bytes.length - 16 - match));
  }
}
